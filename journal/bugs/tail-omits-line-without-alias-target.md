# `dunlin tail` omits a line without the target of a `@timestamp` alias

- **Found by** a model's review of the clients.
- **Symptom.** Such a line was never printed.
- **Cause.** `tail` finds lines by time buckets, and this line has no time.
- **Fix.** Each poll also looks for matches without a time, and prints those above the highest `_doc` value that it has seen for their index and shard. Those that exist at its start are skipped, since `--since` cannot select among them.
- **Cost.** One more search for each poll, which took under 1 ms on 1,000,000 lines without an alias (7 ms the first time). An index that has such lines adds one search, and one for each shard with them.
- **Test.** `tail_prints_new_lines_without_the_target_of_the_time_alias`.
