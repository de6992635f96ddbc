# The options of one update exhausted a node's memory

- **Found by** an independent model's test of keys and limits.
- **Symptom.** A bulk of 60 MB from a `create_doc` key ended the node that received it.
- **Cause.** A JSON tree was built for every unknown member of an update before the first was refused. Twins, from a model's review while fixing it: the list of an update's or an action line's members had no bound.
- **Fix.** The size of the options is checked before they are parsed, and those lists stop at the number of members that the caller needs.
- **Cost.** By design: an update has at most 1,024 members, and 256 KiB outside `doc` and `upsert`.
- **Test.** `tests/reproductions/update_options_exhaust_memory.py`; `refuses_oversized_update_options` in the API tests.
