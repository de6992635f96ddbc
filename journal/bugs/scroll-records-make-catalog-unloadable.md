# Scroll records made the catalog unloadable

- **Found by** an independent model's test of limits.
- **Symptom.** Three read-only keys with 99 scrolls each, sorted by a 7 MB value, made every indexer exceed its memory on each start.
- **Cause.** The second page stored its last hit, with the sort values, in the scroll's catalog record.
- **Fix.** A record is immutable and holds only the snapshot's id, its kind, two times and the shard count. The records of earlier releases are in another namespace. A takeover drops their values page by page, the catalog deletes them as it loads, and the next commit rewrites their pages.
- **Cost**, by design: a takeover of shard 0 reads 32 pages at a time instead of 128, and decodes pages over 512 KiB twice.
- **Measured** once each, with 150 records of 6.7 MB of random text that 0.3.0 wrote at a peak of 2.9 to 3.1 GB: the upgraded indexer peaked at 449 MB, and at 575 MB with an uncommitted log.
- **Test.** `tests/reproductions/scroll_records_make_catalog_unloadable.py`, `deletes_obsolete_scroll_records_when_it_loads` in `dunlin-catalog`, and `drops_the_values_and_pages_of_obsolete_entries` in `dunlin-indexer`.
