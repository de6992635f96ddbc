# A quota refused the repaired lines of a stored bulk

Found by an independent model's test of the fixes of the write path.

- **Symptom:** a syslog-ng bulk that crossed `max_lines_per_day` and had one invalid line failed with its valid lines stored, so a retry stored them twice.
- **Cause:** the write of the repaired lines checked the quota again.
- **Fix:** a request is checked once, before its first write.
- **Cost:** none known.
- **Test:** tests/reproductions/quota_splits_syslog_bulk.py
