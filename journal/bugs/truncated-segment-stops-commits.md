# A truncated data object stopped its shard's commits

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** A replayed delete had to read a truncated object. No index on the shard committed for the 45 s that were watched.
- **Cause.** A range past the object's end gets 416, which became `Unavailable`. A refresh defers deletes only after a permanent error.
- **Fix.** A 416 is `Corrupt`, like a range that ends early. It has no cost.
- **Tests.** `tests/reproductions/truncated_segment_stops_commits.py`, and `reads_ranges_and_reports_missing_or_short_objects` in `dunlin-store`.
