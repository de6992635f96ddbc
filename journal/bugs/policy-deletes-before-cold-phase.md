# A policy deleted lines before its cold phase

Found by an independent model's test of the known bugs.

- **Symptom:** with a rollover at 4 s, a cold phase at 90 days and a delete phase at `0ms`, a line was gone within 40 s.
- **Cause:** only the delete phase's `min_age` was read, and 0 selected the rollover's `max_age`. Elasticsearch runs the phases in order.
- **Fix:** the retention is at least the greatest `min_age` of all phases, rounded up to a second (`dunlin-dsl/src/lifecycle.rs`). Each takeover of the catalog
  reads the stored policies again, and lengthens, but never shortens, them and their indexes.
- **Rejected:** adding the rollover's `max_age` to `min_age`. Elasticsearch keeps an index's first line that long only if no size condition
  rolls it over earlier, so its users can rely on `min_age` alone, and the sum would change every documented retention.
- **Cost, from the design:** a takeover of the catalog visits each index once more.
- **Test:** tests/reproductions/policy_deletes_before_cold_phase.py, and `takeover_lengthens_the_retention_of_a_policy_that_an_earlier_release_stored`.
