# The first fixes of retention left or caused six faults

Found by an independent model's test of those fixes, before they were released.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Rollover at 30 days, warm at 1 day and delete at `0ms` kept 1 day, where 0.3.0 kept 30 | Any phase's age replaced the rollover's | With delete at 0, the rollover's `max_age` is a lower bound | `deletes_after_the_latest_phase` |
| A rollover's `min_age` was ignored beside a delete phase's | Only phases counted | It is added, since no size condition can roll over before it | policy_ignores_rollover_age.py |
| `PUT /_data_stream/*/_lifecycle` expired a plain `logs-audit-2026` | Such names had just been made streams for that endpoint | A wildcard only lengthens a plain index's retention | data_stream_wildcard_expires_plain_index.py |
| A component's `index.retention` of 400 days became a template's `data_retention` of 7, and a legacy template's `null` escaped the check of equal orders | A later `data_retention` always replaced the setting; the check did not see resets | It replaces only a shorter one; resets count | template_discards_index_retention.py |
| A stored template's short `data_retention` still beat a longer policy | 0.3.0 stored it as `index.retention` | A takeover of the catalog separates the two. An existing index does not record which it had, so the changelog has a step for it | `separates_the_data_retention_of_a_stored_template` |
| A stored, overlapping template was refused when put again unchanged | Parsed templates were compared, and their representation had changed | Their JSON is compared | Checked against 0.3.0 with the tester's script |
