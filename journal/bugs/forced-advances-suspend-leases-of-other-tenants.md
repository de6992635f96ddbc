# One tenant's `refresh=wait_for` suspended every read lease of a shard

- **Found by** a review of the guarantees.
- **Cause.** A shard has one visible sequence number, so each forced advance invalidates all its leases, and five in 2 s suspend them for 10 s.
- **Fix.** While another tenant's index is leased, a tenant forces at most three advances in 2 s. Its further writes, refreshes and searches with a token wait for the next advance, as `wait_for` does in Elasticsearch.
  A search counts for the tenant that last wrote its first index, since checks are batched without an identity.
- **Rejected.** One budget for the shard: the busy tenant would then delay the others' `wait_for`. Leases per index: see `../read-leases.md`.
- **Cost.** Such a request waits up to 1.2 s. Nothing changes without API keys, or if the leased indexes are the tenant's own.
- **Limit.** Two such tenants on one shard still suspend its leases, and so do frequent changes of indexes.
- **Test.** `forced_advances_suspend_only_the_leases_of_their_own_tenant`.
