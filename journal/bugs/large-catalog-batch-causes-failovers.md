# A retention change of many large index records caused failovers

- **Found by** an independent model's test of operator procedures, at a load average of 100 to 170 on 32 cores.
- **Symptom.** The upgrade from 0.3.0 lengthened the retention of 9,000 data streams with 33 KB of settings each. Three runs had 2 to 8 failovers, and writes to new indexes got 429 for 60 s, 96 s and over 134 s.
  4,000 indexes also caused failovers, and 3,000 did not. A policy update does the same, also in 0.3.0. The two runs that counted documents lost none.
- **Cause.** By the code and the logs, `write_batches` puts all queued changes, about 300 MB, into one log record. It is encoded on the event loop, and again under the shard's lock.
  The leader removes the silent owner, and after an upgrade the successor builds the same batch.
- **Fix.** A batch of over 4 MiB is stored in parts under temporary names, beside a marker. One small write then deletes the marker and the previous copies, so the change stays atomic. A successor deletes whatever is under a marker.
  That alone did not help: the next commit rewrote the same bytes as manifest pages on the event loop. Shard 0 now does that off the loop, and deliveries count a record's size, so that they settle in small batches.
- **Result** of a policy update of 9,000 indexes with 33 KB of random settings each, with five processes on two cores, one run each:

  | Version | Shards taken over | Writes to new indexes that failed |
  |---|--:|--:|
  | Before | 7 | 11 of 19 |
  | In parts | 8 | 8 of 17 |
  | And pages off the event loop | 0 | 10 of 41 |
  | And small deliveries | 0 | 3 of 81 |

- **Open.** Other catalog changes wait for the parts, about 25 s here, and the update itself got 503 after 30 s, while its deliveries went on: `creation_does_not_wait_for_a_large_change`, an expected failure. The owner's memory peaked at 2.8 GB, against 3.3 GB.
- **Cost.** A staged entry's name has 24 more bytes until its next change.
- **Other options.** Storing only the changed fields needs a new record type, and does not bound a change of the settings themselves. Two more were rejected on reading the code.
  Splitting the queue by size breaks transactions: `restore_data_retentions` runs only while a template has the old form, and a policy changes atomically with its indexes.
  Splitting only the upgrade is insufficient, since deliveries then rewrite up to 16,384 of the same records in one batch.
- **Tests.** `upgrade_of_many_large_index_records_is_written_in_bounded_batches` and `large_change_applies_whole_or_not_at_all_through_failovers`.
