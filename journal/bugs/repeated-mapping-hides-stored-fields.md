# Repeating an overridden mapping hid stored fields

- **Found by** an independent model's test of the core.
- **Symptom.** After `dynamic` went from `false` to `true` and back, a stored field matched nothing, and a deletion of `NOT level:error` removed the errors too.
- **Cause.** An update that equals a stored mapping skipped the check of stored fields, so that options which 0.1.0 ignored can be applied. It did so also if a later update had overridden that mapping.
- **Fix.** The check runs if such an update is not the latest one and replaces a rule.
- **Cost.** That update gets 400 unless it declares the fields.
- **Test.** `repeated_mapping_hides_stored_fields.py`.
