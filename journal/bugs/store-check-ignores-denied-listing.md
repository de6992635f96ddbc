# The start-up check ignored a denied listing

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** On a store that denied listings, an indexer started and acknowledged a write that no takeover could read.
- **Cause.** The check discarded its listing's error, and inferred the permission from the status of a missing key.
- **Fix.** It lists its own object, and fails if the listing fails or lacks that object.
- **Cost,** by design: one more listing, concurrent with other requests of the check.
- **Tests.** `tests/reproductions/store_check_ignores_denied_listing.py`, and `start_up_check_refuses_a_store_that_does_not_list_a_new_object`
  in `dunlin-store`.
