# rsyslog lost the lines of some invalid actions

Found by an independent model's test of the fixes of the write path.

- **Symptom:** lines were dropped for the index names `-`, `*`, `..` and the empty one, and for `index` with an id under an invalid name. The twins were
  a name of over 319 bytes, invalid date math, an unescaped quote or backslash in the name, an empty or long id, and an invalid document with an id.
- **Cause:** the repair could give another invalid name, ran only after the router, and skipped every item with an id, so as to overwrite nothing.
- **Fix:** a name that no alias can have is repaired before authorization, and falls back to `logs-unnamed`. A renamed item becomes a `create`.
  If its id has another document, it gets a generated id. So a retry stores it once, and nothing is replaced.
- **Cost,** by design: one more check of each name from these senders, and a get after a renamed item's conflict.
- **Not repaired:** a name that the API key does not allow, and a failed version condition.
- **Test:** `repairs_the_actions_of_syslog_daemons`.
