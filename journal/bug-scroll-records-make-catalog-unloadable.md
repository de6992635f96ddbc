# Scroll records made the catalog unloadable

- **Found by** an independent model's test of limits.
- **Symptom.** Three read-only keys with 99 scrolls each, sorted by a 7 MB value, made every indexer exceed its memory on each start.
- **Cause.** The second page stored its last hit, with the sort values, in the scroll's catalog record.
- **Fix.** A record is immutable and holds only the snapshot's id, its kind, two times and the shard count. The records of earlier releases are in another namespace. A takeover drops their values page by page, the catalog deletes them as it loads, and the next commit rewrites their pages.
- **Cost**, by design: a takeover of shard 0 reads 32 pages at a time instead of 128, and decodes pages over 512 KiB twice.
- **Test.** `tests/reproductions/scroll_records_make_catalog_unloadable.py`, `deletes_obsolete_scroll_records_when_it_loads` in `dunlin-catalog`, and `drops_the_values_and_pages_of_obsolete_entries` in `dunlin-indexer`.
