# `dunlin search` failed for a line without the target of a `@timestamp` alias

- **Found by** an independent model's test of the clients.
- **Symptom.** `the cluster's response is invalid: invalid number`.
- **Cause.** The line's sort value is `null`, and the command required a number.
- **Fix.** Such lines sort as the oldest, also in cursors and contexts, and their time is printed as `-`. No range matches them, as in Elasticsearch, so `--since`, `--until` and `dunlin tail` still omit them.
- **Cost.** None.
- **Test.** `tests/reproductions/search_fails_for_line_without_alias_target.py`.
