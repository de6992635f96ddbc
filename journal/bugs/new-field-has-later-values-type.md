# A new field had a later value's type

- **Found by** an independent model's test of 0.5.0 (`new_field_has_later_values_type`).
- **Symptom.** With four shards, 22 of 30 searches had a wrong hit.
- **Cause.** The later value became visible first.
- **Fix.** A view with a new path waits until the other shards have answered.
- **Test.** `first_view_of_one_shard_has_the_kind_of_an_earlier_value_on_another`.
