# A partial result changed a field's type

- **Found by** an independent model's test of 0.5.0 (`partial_result_changes_field_type`).
- **Symptom.** Without the first value's shard, a search returned documents that did not match.
- **Cause.** The type came from the shards that answered.
- **Fix.** Each shard has the decided kind. Rows whose type is still provisional are left out of such a result.
- **Test.** `kind_is_provisional_while_the_shard_of_the_first_value_is_unavailable`, `partial_search_omits_the_rows_whose_type_an_unavailable_shard_may_decide`.
