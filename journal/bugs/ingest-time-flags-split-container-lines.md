# Time flags kept `dunlin ingest` from joining container lines

- **Found by** an independent model's test of unreleased changes.
- **Symptom.** With `--time-field` or `--no-parse-time`, records that had `@timestamp` stayed in parts.
- **Cause.** Only the path without these flags looked for a container record.
- **Fix.** Every dated document passes through `add_dated_document`.
- **Failed attempt.** The first fix ignored `time` under every `--time-field`, so a joined line lost its value of that member.
  The second split Fluent Bit's lines under `--time-field=date`: `ingest_time_field_date_splits_container_lines.py`. A `time` that is a timestamp may now differ.
- **Test.** `ingest_time_flags_split_container_lines.py`. No cost.
