# A retention change of many large index records caused failovers

- **Found by** an independent model's test of operator procedures, at a load average of 100 to 170 on 32 cores.
- **Symptom.** The upgrade from 0.3.0 lengthened the retention of 9,000 data streams with 33 KB of settings each. Three runs had 2 to 8 failovers, and writes to new indexes got 429 for 60 s, 96 s and over 134 s.
  4,000 indexes also caused failovers, and 3,000 did not. A policy update does the same, also in 0.3.0. The two runs that counted documents lost none.
- **Cause.** By the code and the logs, `write_batches` puts all queued changes, about 300 MB, into one log record. It is encoded on the event loop, and again under the shard's lock.
  The leader removes the silent owner, and after an upgrade the successor builds the same batch.
- **Fix.** A batch of over 4 MiB is stored in parts under temporary names, beside a marker. One small write then deletes the marker and the previous copies, so the change stays atomic. A successor deletes whatever is under a marker.
- **Cost.** Other catalog changes wait for the parts. Such an entry's name has 24 more bytes until its next change.
- **Other options.** Storing only the changed fields needs a new record type, and does not bound a change of the settings themselves. Two more were rejected on reading the code.
  Splitting the queue by size breaks transactions: `restore_data_retentions` runs only while a template has the old form, and a policy changes atomically with its indexes.
  Splitting only the upgrade is insufficient, since deliveries then rewrite up to 16,384 of the same records in one batch.
- **Tests.** `upgrade_of_many_large_index_records_is_written_in_bounded_batches` and `large_change_applies_whole_or_not_at_all_through_failovers`.
