# The upgrade dropped a stream's `data_retention` under a longer policy

- **Found by** an independent model's test of [an earlier fix](retention-reset-depends-on-present-template.md).
- **Symptom.** A stream of 0.3.0 had a `data_retention` of 400 days and a policy without a delete phase. After a reset of `index.retention`, a new 5 s delete phase expired its lines.
- **Cause.** The upgrade stored `data_retention` only if it exceeded the policy's retention at that time.
- **Fix.** It also stores a value that equals `index.retention`, or that does not change the result of a reset.
- **Cost.** After a reset such a stream follows its `data_retention` as a new one does, also if that is under the default 30 days or its policy is removed.
- **Test.** `upgrade_keeps_data_retention_for_a_later_shorter_policy` in `dunlin-catalog`.
