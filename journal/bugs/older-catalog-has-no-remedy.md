# A catalog that was older than its shards could not be reconciled with them

- **Found by** a review of the restore procedure, and an independent model's test of the core.
- **Symptom.** After the catalog's log was given up, or its head went back without a copy, `verify` failed for good. The rows of an unknown index could not be deleted.
  A shard kept a lost retention of 60 s after a change to 400 days was acknowledged, and 1,000 lines expired.
- **Cause.** No request could name an unknown index. A setting that equalled the catalog's created no version. An older head also has an older epoch, so its new versions were below the shard's.
- **Fix.** `DELETE /_dangling/{uuid}`, as in Elasticsearch. An index's first update in each epoch of the catalog creates a version. The catalog numbers new versions above any lost one
  that a shard's new owner reports. `verify` names each remedy.
- **Gaps of the first fix,** found by an independent model's review. A failover of the catalog forgot a report, and a shard that the index had gained stayed outside its placement.
  A report of either loss now fails, so the shard repeats it and expires nothing. An update of the index's settings restores the placement, and `verify` compares it.
- **Rejected.** Deleting unknown indexes or overriding lost versions automatically: both delete lines on the word of an inconsistent bucket.
- **Limit.** After an older head, a change in the seconds before the shard's report can still be ignored. `verify` shows that and expiry stays stopped, unless the change got exactly the lost number.
- **Cost,** by design: an update that changes nothing is sent to the index's shards once per epoch. No index of a shard with a lost version expires until the operator acts.
- **Tests.** `report_of_a_lost_version_or_placement_fails_until_the_settings_are_updated` in `dunlin-catalog`, `older_catalog_has_no_remedy.py` and `lost_retention_change_survives_equal_setting.py`.
