# `_mapping` listed other dynamic templates than those that applied

- **Found by** an independent model's test of upgrades.
- **Symptom.** An index whose mapping 0.3.0 had updated applied dynamic templates that `_mapping` did not list. So did a new index whose templates came from several definitions.
- **Cause.** `_mapping` showed the list of the last source, while the rules merged all lists by name. 0.3.0 also kept a template for numbers that an update had replaced.
- **Fix.** `_mapping` merges the lists by name, and takes their order and the types of undeclared fields from the index's rules. The upgrade removes replaced rules and keeps the order of the others.
- **Cost.** None.
- **Test.** `lists_dynamic_templates_in_the_order_in_which_they_apply` in `crates/dunlin/tests/api/mappings.rs`, and the test in `crates/dunlin-catalog/src/service/schema_upgrade.rs`.
