# A bulk created its indexes in any order

Found by a model while it fixed another bug: the API test `limits_indexes` failed in 1 of 14 runs on a loaded machine.

- **Symptom:** the statuses of a bulk that exceeds a key's `max_indexes` differed from the expected ones. That run was not traced.
- **Cause, from the code:** each name was looked up and created by itself, so a bulk's creations could travel in several concurrent batches.
- **Fix:** up to 256 names of a bulk are looked up, and then created, as one ordered group.
- **Test:** `limits_indexes` in crates/dunlin/tests/api/security.rs.
