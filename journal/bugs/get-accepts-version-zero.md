# A get with `version=0` was a conflict

Found by an independent model's test of the API, as a lead.

- **Symptom:** 409, where Elasticsearch's `VersionType.INTERNAL` refuses the value with 400.
- **Cause:** a get did not validate its version.
- **Fix:** 0 is refused unless `version_type` is external, in `_mget` too.
- **Cost:** none known.
- **Test:** the test of external versions in crates/dunlin/tests/api/documents.rs.
