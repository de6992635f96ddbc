# The upgrade adopted the `data_retention` of a template that never applied

- **Found by** an independent model's test of [an earlier fix](upgrade-drops-data-retention-under-longer-policy.md).
- **Symptom.** After a reset of `index.retention` and the removal of its policy, a stream of 0.3.0 got a later template's 5 s.
- **Cause.** The upgrade compared the template's value only with the policy of that time.
- **Fix.** The value is only a lower bound, unless it is from the stream's own template and equals its `index.retention`.
- **Cost.** Only `index.retention` can go below that bound.
- **Test.** `upgrade_adopts_unrelated_data_retention.py`.
