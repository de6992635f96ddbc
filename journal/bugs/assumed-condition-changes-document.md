# A condition that was only assumed overwrote a field or hid a secret

- **Found by** an independent model's test of the fixes of the write path: `conditional_set_overwrites_stored_field_on_update`, `failed_line_skips_redaction`.
- **Symptom.** An update replaced a stored `owner` through `set` with `ctx.owner == null`. A failed line kept a value that its pipeline removes.
- **Cause.** A condition that reads a missing field is true, which is safe only for a removal. The check of a failed line also missed numeric keys, and the `target_field` of most processors.
- **Fix.** Under such a condition `set` adds no field, `append` to a present list fails, and any change of a failed line but `remove` and `gsub` leaves only its error. Both kinds of key are recorded.
- **Test.** `incomplete_documents.rs`.
