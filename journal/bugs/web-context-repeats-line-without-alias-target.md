# The web page repeated a line that lacks the target of a `@timestamp` alias

- **Found by** an independent model's test of [the command's fix](search-fails-for-line-without-alias-target.md).
- **Symptom.** The surrounding lines had it before and after the match, dated 1970. The hint about the newest line also named 1970.
- **Cause.** Its sort value is `null`, which sorted last in both directions and was formatted as the epoch.
- **Fix.** As in the command, it sorts as the oldest and its time is `-`. It gives no hint.
- **Cost.** None.
- **Test.** `tests/reproductions/web_context_repeats_line_without_alias_target.py`.
