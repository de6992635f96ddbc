# `fields` returned the arrival time for an aliased `@timestamp`

- **Found by** an independent model's test of request semantics.
- **Symptom.** With `@timestamp` as an alias of `time`, a hit had a sort value of 2020 and a field of today.
- **Cause.** The name was given the row's time without a look at the mapping.
- **Fix.** An alias has no values at its own path, so the field is read from its target in the source.
- **Cost.** By design, a search with `@timestamp` as its only field now fetches sources also with `_source: false`, since it is parsed before its mappings are known.
- **Test.** `tests/reproductions/timestamp_alias_fields_return_arrival_time.py`, and `returns_timestamp_alias_without_source` in `crates/dunlin/tests/api/field_types.rs`.
