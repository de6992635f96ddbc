# Lines with equal times were reordered

- **Found by** an independent model's test of the command line.
- **Symptom.** One late line shuffled the text lines of its second. JSON with equal `@timestamp` values, or no time, was shuffled across shards.
- **Cause.** Only consecutive ties were counted, and such JSON was sent unchanged.
- **Fix.** At least 16,384 recent times each have a tie count. Undated JSON gets the read time. A repeated `@timestamp` gets its nanoseconds too, in the value's epoch unit or ISO 8601 offset.
- **Cost.** A repeated `@timestamp` is stored with other text than the file's, unless `--no-parse-time` is passed. The time is the only sort key that shards share.
- **Test.** `tests/reproductions/ingest_reorders_lines_with_equal_times.py`; `rewrites_timestamp_member_only_for_a_zone_or_a_tie`.
