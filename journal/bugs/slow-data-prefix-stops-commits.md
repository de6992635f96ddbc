# A refresh that needed a slow data prefix stopped its shard's commits

- **Found by** the review in [slow-prefixes.md](../slow-prefixes.md), which listed it as a limit.
- **Symptom.** A replayed delete had to find its row in a segment whose prefix did not answer. No index on the shard committed for the 45 s that were watched.
- **Cause.** A commit refreshes every buffered index, and deferred such a delete only after a permanent error.
- **Fix.** A refresh that no request waits for abandons its read once the prefix is known to be slow. The commit then defers the delete, as it does for a damaged segment.
- **Cost.** Each commit logs an error until the prefix answers. Searches of that one index still wait or fail. They hold its lock meanwhile, so commits were up to 14 s apart instead of 10.
- **Test.** `tests/reproductions/truncated_segment_stops_commits.py --slow-prefix`.
- **Failed attempts.** A plain overwrite before the crash does not show it, since its log record names the row. `dunlin verify` cannot detect the commit, since it reads the slow prefix.
