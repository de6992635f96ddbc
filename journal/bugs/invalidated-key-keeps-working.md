# A key that was listed as invalidated kept working

- **Found by** two independent models' tests, of keys and limits and of recorded histories.
- **Symptom.** After a client timeout or a kill of the receiving node, the key was listed as invalidated, and nodes that had cached it accepted it without a time limit.
- **Cause.** The records and the key generation were separate catalog changes, for updates too. An invalidation also overwrote a concurrent update, and could apply to only some of its keys.
- **Fix.** All records and the generation are one transaction, conditional on the values that were read, and repeated after a conflict. The handler of an administrative change keeps running when its client disconnects.
  A key that 0.3.0 left half invalidated needs no repair: its record is marked, and only the memory of a 0.3.0 process held the older one.
- **Cost.** One message changed; no stored format did. By design: one log round fewer. A list of several ids reads all keys, in one request.
- **Test.** `tests/reproductions/invalidated_key_keeps_working.py` and `interrupted_key_invalidation_never_applies.py`; `resources_are_written_together_or_not_at_all` in `dunlin-catalog`; `invalidates_keys_during_their_updates` and `finishes_invalidation_after_disconnect` in the API tests.

Read for the same mistake, with none found: key creation, index and data stream creation, settings, policies and aliases are one transaction each, and
what they check beforehand (a UUID, whether it is a data stream) cannot change. Templates [had it](template-outlives-its-component.md).
