# rsyslog lost a line whose index name the API key allowed only in lowercase

Found by an independent model's test of the clients.

- **Symptom:** with a key for `logs-cron*`, a line for `logs-CRON` got a 403, which rsyslog does not read.
- **Cause:** the item was refused before its name was repaired.
- **Fix:** a name that the key does not allow is repaired before the refusal, if the key allows the result.
- **Test:** tests/reproductions/rsyslog_loses_line_if_key_allows_only_repaired_name.py
