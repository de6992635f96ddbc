# An update whose `doc` equalled its `upsert` reset stored fields

- **Found by** an independent model's test of 0.5.0: `update_with_equal_upsert_resets_stored_fields`.
- **Symptom.** A default of the pipeline replaced a stored value.
- **Cause.** Equal bytes were taken for `doc_as_upsert`.
- **Fix.** Only the same slice of the body is.
- **Test.** `treats_an_equal_upsert_as_another_document` in `write_outcomes.rs`.
