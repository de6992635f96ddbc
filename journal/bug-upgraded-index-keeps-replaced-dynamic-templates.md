# An upgraded index kept replaced dynamic templates

- **Found by** an independent model's test of upgrades.
- **Symptom.** Releases up to 0.3.0 merged an update's `dynamic_templates` into the index's. The same `PUT _mapping` after the upgrade got a 200 and removed nothing, so searches still used the replaced template.
- **Cause.** An update whose body was already stored never replaced the list.
- **Fix.** It replaces the list, after the usual check of stored fields, unless later lists only added templates of other names. The API and the catalog share that decision.
- **Cost.** Such an update gets a 400 if a stored field uses a template that it omits. That includes the body of an index's creation, if an index template gave it further templates. In the excepted case the body is stored a second time, without its list.
- **Failed attempts.** Always replacing the list failed `lists_dynamic_templates_in_the_order_in_which_they_apply`, which requires that an index template's mapping can be sent again without effect. A schema does not record whether a source was an update. So after the updates `[a]` and `[b]` in an earlier release, `[a]` still keeps `b`, unless its body differs, as by `_meta`.
- **Test.** `replaces_merged_dynamic_templates_by_a_stored_list` in `crates/dunlin/tests/api/field_types.rs`, and `repeated_update_with_a_stored_template_list_is_idempotent` in `crates/dunlin-catalog/src/service/definitions.rs`.
