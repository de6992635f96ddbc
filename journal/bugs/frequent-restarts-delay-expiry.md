# Frequent changes of owner delayed expiry

- **Found by** an independent model's test of the operator's tools, which saw rows leave up to 82 s late with a restart every 8 to 25 s.
- **Symptom.** In virtual time, with a restart about every 7 s, a row with a retention of 24 s was still there after 60 s.
- **Cause.** An ownership's first expiry round came after a whole maintenance interval of 7.5 to 15 s.
- **Fix.** It comes within 2 s after the shard is served.
- **Cost.** One more scan of the segment list per ownership.
- **Test.** `expires_rows_although_no_ownership_lasts_a_maintenance_interval` in `dunlin-indexer`.
