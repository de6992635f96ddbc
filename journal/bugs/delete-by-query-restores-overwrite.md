# A deletion by query exposes a row that 0.1.0 had overwritten (open)

- **Found by** an independent model's test of upgrades.
- **Symptom.** A query deletes the newer of an id's two rows, and a get then returns the older one, which searches showed all along.
- **Cause.** 0.1.0 stored an overwrite outside the id window exactly like a duplicate `create`: as a second row.
- **Why it is open.** Deleting both rows loses a document that the query does not match if they came from `create`, which
  `test_deletion_by_query_keeps_unmatched_rows_of_an_earlier_release` forbids. No rule passes both tests, since the rows do not say which case holds.
  Hiding the older row only from gets needs a permanent tombstone with the deleted id, which must leave the bucket within 26 hours. Neither was built.
  Both tests send the same deletion to the same fixture, so passing both means a search hit whose id a get does not find, also for an acknowledged `create` that nothing deleted.
- **Workaround.** A deletion by id removes both rows.
- **Test.** `delete_by_query_restores_overwritten_document.py`, an expected failure.
