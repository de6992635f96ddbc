# A renamed tenant lost the setup of its former index name

- **Found by** an independent model's test of the fix in `loki-tenants-share-index.md`: `renamed_tenant_skips_former_pipeline`, `renamed_tenant_gets_permanent_refusal`
  and `renamed_tenant_loses_retention_and_alias`. By reading, it also found that a deleted index was created again without the check.
- **Symptom.** After an upgrade from 0.5.0, a template `logs-*-*` let an OTLP export skip its redaction, a key for the former name got 403, and lines got 30 days instead of 365 and left their alias.
- **Cause.** The check compared only templates and pipeline names, took any template that did not match the former name for the tenant's own, skipped unauthorized names, and cached a pass for good.
- **Fix.** OTLP ignores `X-Scope-OrgID` again, as 0.5.0 documented. A Loki push gets 429 if its key covers only the former name. It creates an index only if the templates are equal or one has a pattern
  with the escaped tenant, and the former index has nothing beyond its templates. An index that passes only because it exists is looked up on each push.
- **Rejected.** 429 whenever the former index exists: it stops every hyphenated tenant at the upgrade although nothing was configured, and `team-a` in a new cluster that has `team_a`.
  The node's catalog cache for the look-up: it keeps an index that another node has deleted.
- **Cost,** not measured. One request to shard 0 for each push to an index that the operator had to create, until the former index is deleted and the node restarts.
  The key of `team_a` gets 429 instead of 403 for a push as `team-a`, since it cannot be told from the former key of `team-a`. A node remembers that an index may be created, also after the tenant's template is deleted.
- **Test.** `separates_tenants` and `blocks_a_renamed_tenant_until_*` in `write_outcomes.rs`.
