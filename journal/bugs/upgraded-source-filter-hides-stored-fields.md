# An old mapping's filter of `_source` hid stored fields and doc values

- **Found by** an independent model's test of an upgrade from 0.1.0.
- **Symptom.** With `_source.enabled: false` or `excludes`, `stored_fields`, `docvalue_fields` and `collapse` returned no value.
- **Cause.** The filter was applied to the row, from which all three are read.
- **Fix.** It applies only to `_source`, `fields` and highlights.
- **Cost.** A mapping does not record `store`, so `stored_fields` returns any declared field that the filter hides, as earlier releases did.
- **Test.** `source_filter_of_mapping_keeps_stored_fields_and_doc_values` in `crates/dunlin-dsl/tests/dsl/responses.rs`.
