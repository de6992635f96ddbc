# A write by name overwrote a later write through an alias

- **Found by** an independent model's check of request histories.
- **Symptom.** After an index was recreated through another node, a bulk wrote one id by name and then through an alias. The first item won.
- **Cause.** The name came from the cache and the alias from the catalog. The first item was refused as stale, and was sent again after the second.
- **Fix.** Names that share an id are linked, and if one is fetched, all are. See [the general case](index-replaced-by-alias-reorders-bulk.md).
- **Cost**, by design: those names join a look-up that the alias needed anyway.
- **Test.** `tests/reproductions/bulk_reorders_writes_after_index_recreation.py`, `stale_entry_reorders_bulk.py --alias`, and the simulation's `ItemOrder` check.
