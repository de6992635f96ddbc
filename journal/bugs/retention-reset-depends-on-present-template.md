# A retention reset shortened a stream of 0.3.0 whose template had changed

- **Found by** an independent model's reading of [an earlier fix](retention-reset-discards-upgraded-data-retention.md).
- **Symptom.** Once its template had lost a `data_retention` of 400 days, `{"retention": null}` left a stream 30 days, or its 5 s policy.
- **Cause.** The reset read `data_retention` from the present templates.
- **Fix.** The transaction that upgrades the templates also copies it to their indexes.
- **Cost.** That transaction rewrites the records of those indexes once.
- **Open.** The template may have changed before the upgrade. The stream's record then equals one whose `index.retention` was set, and keeping that value would disable the reset of every such setting.
- **Test.** `retention_reset_depends_on_present_template.py`. `upgraded_bucket_lacks_metadata.py` is an expected failure, which also shows [hourly names beside dates](stored-hourly-names-are-described-as-dates.md).
