# Short aliases and settings killed every indexer

- **Found by** an independent model's test of keys and limits.
- **Symptom.** Aliases that counted as 18 MiB left the catalog's owner at 1,950 MB, and 100,000 settings on 300 indexes ended it and its successor.
- **Cause.** A record counted at its encoded size, and only the cluster's limit was checked after each index.
- **Fix.** An alias also counts 1 KiB and the copies of its names, and a setting 128 bytes. A record is checked before it is linked, against the cluster's limit and against what one request of a key may add. Loading checks nothing, and a request that adds no counted byte always passes.
- **Cost.** By design: a key has room for about 60,000 aliases beyond the allowance, also if they share a name. The allowance is 8 KiB of this overhead per index, so that 40,000 indexes with a few aliases and settings count nothing. Only `max_indexes` bounds it, at 400 MiB by default. One request changes at most 4,000,000 pairs of an index and a setting.
- **Test.** `tests/reproductions/catalog_memory_is_undercounted.py`; `charges_the_memory_of_short_aliases_and_settings_to_the_key` in `dunlin-catalog`.
