# One `_aliases` request killed every indexer

- **Found by** an independent model's test of keys and limits.
- **Symptom.** Adding 1,000 aliases to 100 indexes, or removing 20,000 by a wildcard, took the catalog's owner past its memory limit, and then each successor.
- **Cause.** Each action copied the index's record, and the undo log kept every copy.
- **Fix.** The actions are grouped by index, so each record is copied once. A filter is sent once per action, a record's size is measured without encoding it, and the memory limit is checked after each index.
- **Cost.** New limits per request: 250,000 added pairs of an index and an alias, and 4,000,000 comparisons for removals.
- **Test.** `tests/reproductions/alias_actions_kill_every_indexer.py`; `alias_request_has_bounded_work` in `dunlin-catalog`.
