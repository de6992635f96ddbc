# An index's growth replaced settings that the catalog had lost

- **Found by** an independent model's review of [the remedies for an older catalog](older-catalog-has-no-remedy.md).
- **Symptom.** A restored catalog lacked a change of retention from 30 s to 400 days. Ordinary bulks grew the index, and all its lines expired.
- **Cause.** `grow_index` numbered the old settings above the lost version.
- **Fix.** After a shard's report of a lost version, the index does not grow until it is changed.
- **Cost,** by design: its writes stay limited to its present shards until then.
- **Limit,** by the code: growth in the seconds before a new owner of the catalog gets the report, a mapping update and an upgrade's lengthening of a retention still replace the lost settings.
- **Test.** `index_with_a_lost_version_grows_only_after_its_settings_are_updated` in `dunlin-catalog`.
