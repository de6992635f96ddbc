# Valid updates got permanent item errors

Found by an independent model's tests of the write path and of the known bugs.

| Symptom | Cause | Fix | Script |
|---|---|---|---|
| Of 200 updates of 1 MB documents, 96 got a 400 that a retry did not get. | A bound on a request's memory was reported on its items. | The bounds end a log record. The next one reads the sources that it needs, and merges its own updates. | `valid_updates_get_item_errors` |
| Tiny updates beside 7,000 deletes got that error. | The sources of deleted and overwritten documents were read and counted. | Only those of updated ids are read. | `small_update_refused` |
| 19 of 30 updates of one 9 MB document got it. | Each was a record of its own. | A full record ends only before the update of another document. | `repeated_updates_refused` |

A twin: one condition anywhere in a batch made the owner write out every version of every updated document. That now applies only to the condition's own document.

- **Cost,** by design: a small request can rewrite gigabytes, for up to 5 minutes. Each 8 MiB passes admission again.
- **Test:** those scripts, `updates_past_the_limit_on_read_sources_all_apply` and `updates_past_the_limit_on_merged_versions_all_apply`.
