# A small definition exhausted a node's memory

- **Found by** an independent model's test of keys and limits.
- **Symptom.** An administrative request of 0.5 to 3 MB ended the node that received it.
- **Cause.** One long string was copied per member before any limit was checked: a setting's prefix, an action's filter, or the target of a field alias. Twins, from a model's review while fixing it: the paths of objects, and of multi-fields in dynamic templates.
- **Fix.** The mapping parser counts paths and copied targets as it goes, and stops at 16 MiB. A setting's name has a limit, and an action holds its filter once.
- **Cost.** By design: a new limit, at twice what the catalog stores.
- **Test.** `tests/reproductions/definition_parsing_exhausts_memory.py`; `refuses_a_mapping_that_expands_beyond_the_limit` in `dunlin-dsl`.
