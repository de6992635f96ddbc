# Distinct Loki tenants shared an index

- **Found by** an independent model's test of 0.5.0: `loki_tenants_share_index`.
- **Symptom.** The key of the tenant `team_a` read the lines of `team-a`, `Team_A` and `team(a`, of the service `team_a-billing` without a tenant, and of another tenant's OTLP export.
- **Cause.** The tenant was lowercased and its other characters replaced, services share the tenants' namespace, and OTLP ignored `X-Scope-OrgID`.
- **Fix.** The tenant is escaped injectively, and OTLP uses it. That alone let an upgraded tenant skip the redaction of its former name (`upgrade_moves_tenant_past_its_pipeline`),
  so such a write gets 429 until the operator has created the new index or a template for it. Keeping the former name would keep it shared.
- **Cost.** A node reads the catalog once for each index of a renamed tenant. Not measured. Two tenants whose names collided may need a template that they did not before.
- **Open.** The service `acme-billing` without a tenant matches the pattern of the tenant `acme`. `tenant_pattern_matches_service.py` is an expected failure.
  `~` in every service's name would move `logs-checkout-api` in clusters that have no tenant, and another prefix for all tenants would give every tenant's key 403.
- **Failed attempt,** in bf26d53b: a tenant's first write recorded its prefix in the catalog, and later services under it got `~`. A second model's test showed that a rollover then moved a service
  out of its alias and past its redaction, that a narrow key or a deleted index still reached the prefix, and that one key could fill the table. A name that depends on history is not stable, so it was undone.
- **Test.** `separates_tenants` and `holds_a_tenant_whose_new_name_lacks_its_former_pipeline` in `write_outcomes.rs`.
