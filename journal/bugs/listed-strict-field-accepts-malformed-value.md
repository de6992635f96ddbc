# A field that `_mapping` listed as strict accepted a malformed value

- **Found by** an independent model's test of the fix of `ignore_malformed: false`.
- **Symptom.** `"big"` in a `long` got 201 if the option came from a dynamic template, or if an update had declared the field again without it.
- **Cause.** Only declared fields were checked. A later declaration replaces a field's options, but `_mapping` merged them, `ignore_above` too.
- **Fix.** The mapping also lists its strict templates. `_mapping` shows a field's latest declaration. It omits the option from the fields of a template that keeps each value's JSON type, since no value is malformed there.
- **Cost.** A write to an index with a strict template is validated on the CPU pool, and matches each undeclared path against the templates.
- **Test.** `refuses_malformed_values_of_strict_templates` and `lists_only_the_options_of_the_latest_declaration` in `crates/dunlin/tests/api/mappings.rs`.
