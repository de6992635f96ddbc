# An object that was missing during the upgrade broke its index

- **Found by** an independent model's test of 0.5.0 (`upgrade_with_damaged_object_stays_untyped`).
- **Symptom.** After the object was restored, ES|QL and deletions still got 400.
- **Cause.** A damaged segment marked the table as truncated and complete.
- **Fix.** The manifest lists the unread segments. They are tried every few seconds, and before a new owner's first view.
- **Test.** `test_upgrade_samples_an_object_once_it_is_restored`.
