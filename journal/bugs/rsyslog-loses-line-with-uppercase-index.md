# rsyslog lost the lines of an invalid index name

Found by an independent model's test of the fixes of the write path. 0.3.0 has it too.

- **Symptom:** with a dynamic index name such as `logs-CRON`, each line got an item error, which rsyslog does not read.
- **Cause:** only documents were repaired for such senders, not names.
- **Fix:** an append that failed for its name is written again under the repaired name, which is authorized separately.
  The repair follows the failure, because an alias may have uppercase letters.
- **Cost,** by design: a bulk with such a line takes a second write.
- **Repaired later:** [other invalid actions](rsyslog-loses-lines-with-unrepairable-action.md).
- **Test:** tests/reproductions/rsyslog_loses_line_with_uppercase_index.py
