# Distinct Loki tenants shared an index

- **Found by** an independent model's test of 0.5.0: `loki_tenants_share_index`.
- **Symptom.** The key of the tenant `team_a` read the lines of `team-a`, `Team_A` and `team(a`, of the service `team_a-billing` without a tenant, and of another tenant's OTLP export.
- **Cause.** The tenant was lowercased and its other characters replaced, services share the tenants' namespace, and OTLP ignored `X-Scope-OrgID`.
- **Fix.** The tenant is escaped injectively. That alone let an upgraded tenant skip the redaction of its former name (`upgrade_moves_tenant_past_its_pipeline`),
  so such a push gets 429 until the operator has prepared the new name: see `renamed-tenant-loses-former-setup.md`. Keeping the former name would keep it shared.
- **Open.** The service `acme-billing`, without a tenant or in OTLP, matches the pattern of the tenant `acme`. `tenant_pattern_matches_service.py` is an expected failure.
  `~` in every service's name would move `logs-checkout-api` in clusters that have no tenant, and another prefix for all tenants would give every tenant's key 403.
- **Failed attempt,** in bf26d53b: a tenant's first write recorded its prefix in the catalog, and later services under it got `~`. A second model's test showed that a rollover then moved a service
  out of its alias and past its redaction, that a narrow key or a deleted index still reached the prefix, and that one key could fill the table. A name that depends on history is not stable, so it was undone.
- **Test.** `separates_tenants` and `holds_a_tenant_whose_new_name_lacks_its_former_pipeline` in `write_outcomes.rs`.
