# `dunlin search --all` failed when its point in time was lost

- **Found by** an independent model's comparison of unreleased changes with 0.3.0.
- **Symptom.** It stopped with a 404 if an unrelated index of `--index` was deleted, or the only searcher restarted.
- **Cause.** Both end a point in time, and the command opened only one.
- **Fix.** It opens another, continues at its cursor and prints a note. It fails if it ends with fewer matches than it counted at the start.
- **Cost.** After that note, a line that was overwritten meanwhile can be repeated or omitted.
- **Test.** `tests/reproductions/search_all_fails_when_point_in_time_is_lost.py`.
- **Later fix**, after an independent model's review. A request replaced a lost id only once, and now does so for `--retry-seconds`: `search_all_fails_during_repeated_index_deletions.py`.
