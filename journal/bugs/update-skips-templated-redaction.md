# An update skipped a redaction that a template selected

- **Found by** an independent model's test of 0.5.0: `partial_update_skips_templated_redaction`, `update_is_overwritten_by_template_of_missing_fields`.
- **Symptom.** With `redact-{{{service}}}` in the final pipeline, an update without `service` stored its password. A `set` of `{{{method}}} {{{path}}}` stored a space.
- **Cause.** A template rendered a field that the update lacks as empty. `foreach`, and `size()` of an object, also took the update for the whole document.
- **Fix.** Such a template or `foreach` fails the update with an error that no handler catches. A condition that reads a whole object is true.
- **Cost.** Such an update must repeat the field. Reading the stored document instead would race with other writes.
- **Test.** `update_is_refused_if_its_result_depends_on_a_missing_field` in `incomplete_documents.rs`.
