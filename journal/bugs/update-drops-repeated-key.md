# An update dropped a repeated key's values

Found by an independent model's test of the write path.

- **Symptom:** after an update of another field, `{"tag":"first","tag":"second"}` had lost its first value.
- **Cause:** members were collected in a map with one value for each key.
- **Fix:** a key keeps all its values, and its own spelling. Twins: a key with half of a surrogate pair no longer fails every update, `-0.0` to `0.0` is no
  longer a noop, and an update with two `doc` members is refused instead of applying the last.
- **Not changed:** keys that are only reordered inside an array count as a change. That stores a new version, and loses nothing.
- **Test:** tests/reproductions/update_drops_repeated_key.py, and `keeps_repeated_and_unusual_keys`.
