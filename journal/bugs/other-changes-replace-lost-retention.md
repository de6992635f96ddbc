# A mapping update or growth replaced a retention that the catalog had lost

- **Found by** an independent model's test of [the fixes for an older catalog](older-catalog-has-no-remedy.md).
- **Symptom.** The catalog's head was restored without its copies, which lost a change from 30 s to 400 days. All 1,000 lines then expired after `PUT _mapping` (4 of 4 runs), or after a restart of the catalog's owner under load (2 of 3). 0.3.0 kept them.
- **Cause**, from the code: both changes number the catalog's old settings above the lost version. `change_schemas` has no guard, and that of growth, `outdated_version_numbers`, is only in memory.
- **Fix.** A delivery names the longest retention that the catalog knows it to replace. A shard with a longer one logs the new version with its own retention, unless the request named `index.retention`. That also covers policies, other settings and upgrades. `verify` compares retentions, and advises putting lost mappings again.
- **Cost.** Protocol version 7. A request that names an unchanged retention is sent to the shards.
- **Limit.** Any new version replaces a lost mapping. Added shards needed [another fix](added-shards-ignore-lost-retention.md).
- **Tests.** `mapping_update_overrides_lost_retention.py`, `catalog_failover_grows_outdated_index.py` and `only_a_named_retention_replaces_one_that_the_catalog_does_not_know`.
