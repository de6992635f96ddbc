# An upgraded index kept replaced dynamic templates

- **Found by** an independent model's test of upgrades.
- **Symptom.** Releases up to 0.3.0 merged an update's `dynamic_templates` into the index's. The same `PUT _mapping` after the upgrade gets a 200 and removes nothing, so searches still use the replaced template. A creation body behaves alike.
- **Cause.** In `extend_schema`, an update whose body is already stored never replaces the list. A schema does not record whether a source was an update.
- **Failed attempts.** Always replacing failed `lists_dynamic_templates_in_the_order_in_which_they_apply`. Replacing unless later lists only add names (24da9899) was reverted:
  without any upgrade, an index under a component template then refused its own mapping, as `repeated_mapping_gets_400_under_template.py` shows.
- **Rejected**, from the design. Replacing only if no stored field would change avoids that 400. The result of one request would then depend on whether a write came first, and an index that uses the old template would keep it.
- **Fix.** Both attempts kept the rule that an update is refused if it would retype an existing field. Elasticsearch needs no such rule, because it has declared
  those fields. So an update's list now always replaces the index's, and each existing field that this would change is first declared as `_mapping` lists it.
- **Cost.** An index that gets such declarations no longer shares its mapping.
  A `long` that is declared this way truncates later fractions. An update that would hide a field, or retype one of mixed numbers and strings, is still refused.
- **Test.** `repeated_mapping_keeps_dynamic_templates.py`, `repeated_mapping_gets_400_under_template.py` and `replaces_dynamic_templates`.
