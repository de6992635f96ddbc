# An update was lost if its pipeline copied and removed the field

- **Found by** an independent model's test of 0.5.0: `partial_update_is_erased_by_copy_and_remove`.
- **Symptom.** 200 `noop`, and the value was in neither field.
- **Cause.** `set` was skipped whenever the update lacked its target.
- **Fix.** It runs if its value follows from the update. If it cannot, a later `remove` of its input, in either pipeline, fails the update.
- **Test.** `update_changes_the_fields_that_follow_from_it` in `incomplete_documents.rs`, and `refuses_an_update_that_two_pipelines_would_erase`.
