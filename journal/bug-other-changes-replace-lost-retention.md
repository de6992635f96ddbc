# A mapping update or growth replaces a retention that the catalog has lost (open)

- **Found by** an independent model's test of [the fixes for an older catalog](bug-older-catalog-has-no-remedy.md).
- **Symptom.** The catalog's head was restored without its copies, which lost a change from 30 s to 400 days. All 1,000 lines then expired after `PUT _mapping` (4 of 4 runs), or after a restart of the catalog's owner under load (2 of 3). 0.3.0 kept them.
- **Cause**, from the code: both changes number the catalog's old settings above the lost version. `change_schemas` has no guard, and that of growth, `outdated_version_numbers`, is only in memory.
- **No fix was tried.** A version that changes no setting would have to leave the shard's retention alone.
- **Test.** `mapping_update_overrides_lost_retention.py` and `catalog_failover_grows_outdated_index.py`, in `tests/reproductions` and expected to fail.
