# Distinct Loki tenants shared an index

- **Found by** an independent model's test of 0.5.0: `loki_tenants_share_index`.
- **Symptom.** The key of the tenant `team_a` read the lines of `team-a`, `Team_A` and `team(a`, of the service `team_a-billing` without a tenant, and of another tenant's OTLP export.
- **Cause.** The tenant was lowercased and its other characters replaced, services share the tenants' namespace, and OTLP ignored `X-Scope-OrgID`.
- **Fix.** The tenant is escaped injectively, and OTLP uses it. A tenant's first write records its prefix in the catalog, and a new service under that prefix gets `~` for its hyphens.
- **Rejected** without a run: `~` in every service's name would move `logs-checkout-api` in clusters that have no tenant. Another prefix for all tenants would give every tenant's key 403 at the upgrade.
- **Cost.** A node reads the catalog once for each new service with a hyphen. A tenant's first write adds two reads and a change. Not measured.
- **Open.** A service keeps an index that is older than the tenant's record. Nothing stored says whose lines it has, the tenant's pattern matches it anyway, and moving the service would skip the pipelines of its index. `tenant_pattern_matches_older_service.py` is an expected failure.
- **Test.** `separates_tenants` and `separates_a_tenant_from_services_with_its_name` in `write_outcomes.rs`.
