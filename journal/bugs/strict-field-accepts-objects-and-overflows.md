# `ignore_malformed: false` accepted objects and overflows

- **Found by** independent models' tests of the earlier fixes of that option.
- **Symptom.** An object, or 300 in a `byte`, got 201. The option had no effect as an index setting or in a dynamic template's multi-field, and some templates checked only strings. A strict `*` template refused a boolean that an earlier component's template selects.
- **Cause.** The mapping kept only what searches need: no integer width, no JSON types of a template, and no template that changes no search.
- **Fix.** It keeps those as write options, which merge like its other rules. An undeclared value is checked against the first template that selects its path and JSON type. The options reuse `RuleEffect::StrictFields`, so no stored type changes.
- **Check.** 366 of 378 pairs of a mapping and a value get OpenSearch 3.5's status. It accepts `"NaN"` in narrow integers (4). It refuses numbers from 2^63 on in a date or an undeclared field, where Dunlin keeps their value (8).
- **Cost.** A mapping repeats the paths of its narrow integers. Stored mappings are parsed once more at the upgrade.
- **Test.** `tests/reproductions/strict_field_accepts_objects_and_overflows.py`, the `strict_*` tests in `crates/dunlin-dsl/tests/dsl/mapping.rs`, and `applies_the_ignore_malformed_setting` in `crates/dunlin/tests/api/mappings.rs`.
