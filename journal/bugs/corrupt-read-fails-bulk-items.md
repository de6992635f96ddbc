# One corrupt read gave permanent errors to every bulk item of a shard

- **Found by** an independent model's test of request histories under corrupt reads.
- **Symptom.** One bit of one range read changed in transit. A bulk over several shards got `corrupt_index_exception` on every item of that shard,
  including appends to other indexes. Clients do not retry an item error, so they dropped those lines.
- **Cause.** The owner reported `Corrupt` after one failed checksum, and failed its whole batch for one look-up. Since
  [an earlier fix](oversized-metadata-duplicates-lines.md), a shard's permanent error is the error of each of its items.
- **Fix.** A chunk is read up to three times. It is `Corrupt` only if all three reads fail with equal bytes, and `Unavailable` if they differ.
  A write records each damaged segment, and only the operations whose look-up needs one fail. If the scan of an index's id hashes meets
  damage, the write uses each segment's own filter.
- **Cost,** by design: three reads of a damaged chunk instead of one. A bulk that stores some of its items now gets item errors for the others, not 500.
  rsyslog and syslog-ng read none and their bulk fails, so their retry repeats any line without an id in that bulk: 186 documents for 100 lines in one run. rsyslog logs about 800 messages a second meanwhile.
- **Failed attempt.** The first fix always gave item errors. In an independent model's test, syslog-ng lost 100 of 100 lines while a segment was missing for 6 s
  (`damaged_segment_drops_syslog_ng_lines.py`). Another such test found that rsyslog drops its batch after the 500, as under 0.3.0, and that a repaired index name
  bypassed the check (`damaged_segment_drops_rsyslog_lines.py`). rsyslog's connection is now closed, so it retries until the object is restored.
- **Limit.** Three reads with the same corruption in transit cannot be told from a damaged object.
- **Tests.** `tests/reproductions/corrupt_read_fails_bulk_items.py`, and `damaged_segment_fails_only_the_writes_that_need_it` in `dunlin-indexer`.
