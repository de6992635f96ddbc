# `verify` passed a catalog that was older than the other shards

- **Found by** independent models' tests of the operator's tools and of restores.
- **Symptom.** A copy whose catalog preceded an index's deletion passed, and every wildcard search on it got 503.
- **Cause.** Each shard was checked alone.
- **Fix.** After replaying the logs, `verify` names each index that a shard has deleted, changed or created while the catalog does not know of it (`verify/logs.rs`).
  It reads the catalog last, so a running cluster causes no such error.
- **Not done.** The cluster does not finish such a deletion by itself, which would delete the index's other shards on the word of an inconsistent bucket. The operator deletes the named index again.
- **Tests.** `older_catalog_head_passes_verify.py`, and `verify_compares_shards_with_catalog.py` for the other differences and a running cluster.
