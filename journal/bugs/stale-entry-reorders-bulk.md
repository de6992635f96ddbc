# A bulk's items for one id applied in reverse after its index was recreated

- **Found by** an independent model's test of the write path.
- **Symptom.** A node had cached an index that was then deleted and created again. In its bulk `delete X, index X, <invalid line>`, X got 201 and was gone.
- **Cause.** One name had a target for each `AutoCreate`, and each was resolved by itself. The invalid line refreshed only its own target, whose items
  were sent first. The delete went to the deleted index, was refused as stale, and was sent again after them.
- **Fix.** Whenever a target is fetched, all targets with its evaluated name are too, from one look-up (`resolve_write_targets`). Each target's flag is checked
  against that result. After a fetch, all targets of one index get its newest entry.
- **Twins**, from that model's notes and a model's review while fixing this:
  - A `require_data_stream` target bypassed the cache while the plain target of its name used it.
  - Two spellings of one name, such as `logs` and `<logs>`, were separate targets.
  - With two versions of one entry, an item for a generated id on a new shard waited a round while a later one was sent. No test reaches this; one entry per index excludes it.
  - If items with and without `require_data_stream` created one name, the first decided its kind. It is now a data stream, so both succeed.
  - `_mget` resolved a name once per document, so one request could read both sides of an alias swap. It now does so once per batch of documents. No test.
  - The `_source` of an update was read by name, and could come from an index that had replaced the updated one. It is now omitted then. No test.
- **Leads that did not occur**, by reading: a write evaluates all date math at one time. A shard that refuses an item as stale refuses the rest of the request's
  items for that index, also in a resumed batch. `_mget` evaluates date math for each document, which was left as it is.
- **Cost.** None for a bulk to cached names. No stored format changed.
- **Test.** `tests/reproductions/stale_entry_reorders_bulk.py`, `crates/dunlin/tests/api/catalog_changes.rs`, and the simulation's `ItemOrder` check
  (`ordering_workload.rs`): bulks write two ids through four names on random nodes, while the names are deleted, created and made aliases.
  Before the fix, 39 of the seeds 0 to 39 failed that check. After it, none of the seeds 0 to 199 did.
