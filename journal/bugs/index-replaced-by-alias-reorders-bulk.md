# A bulk applied in reverse after an index was replaced by an alias

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** `orders` was deleted and made an alias of `orders-v2`. A node that had both cached wrote X to `orders` and then to `orders-v2`. The first item won.
- **Cause.** The first item was refused as stale, and then resolved to the index that had applied the second. Nothing had been fetched, so no refresh could have shown it.
- **Fix.** Names that share an id within a write are linked (`linked_targets.rs`). If all are cached, the catalog is asked whether their indexes still exist.
  The change can also come after that check. So before an item is sent again, all linked names are resolved anew, and the write fails with 503 if the item
  would follow a later one for its id.
- **Options that were rejected.** Requiring the catalog's answer would stop bulks that write each id to two indexes whenever shard 0 fails over, so the check
  gives up after 1 s and leaves safety to the 503. A 404 on the overtaken item would be an item error that a retry changes.
- **Cost**, by design: a bulk with several targets hashes its client ids once. One that uses an id under two cached names adds one round trip to shard 0,
  or 1 s while that is down. A bulk with generated ids or distinct ids adds no look-up.
- **Test.** `tests/reproductions/index_replaced_by_alias_reorders_bulk.py`, the unit tests of `linked_targets.rs`, and the simulation's `ItemOrder` check.
  With the 503 removed, 6 of the seeds 0 to 199 failed that check, so a look-up before sending is not enough.
