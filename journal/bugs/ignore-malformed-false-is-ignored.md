# `ignore_malformed: false` had no effect

- **Found by** an independent model's test of the known issues.
- **Symptom.** `"big"` in such a `long` field was acknowledged, and no search of the field found it.
- **Cause.** The option was accepted and not stored.
- **Fix.** The mapping lists those fields, and the router refuses a document with a scalar that does not fit one. A shard returns a batch that was validated under an older version of such an index. Indexes and templates that an earlier release stored refuse nothing until they are put again, so an upgrade makes no shipper drop lines.
- **Cost.** A document of such an index is parsed once more.
- **Test.** `refuses_malformed_values_of_strict_fields` in `crates/dunlin/tests/api/mappings.rs`, and `tests/reproductions/silently_different_results.py`.
