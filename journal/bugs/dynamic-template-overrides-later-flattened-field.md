# A dynamic template overrode a later `flattened` field

- **Found by** an independent model's test of dynamic templates.
- **Symptom.** The leaves of a `flattened` field that a mapping update or a later component template declared took the type of a dynamic template. `term labels.app: web` matched `web-canary`, and `_delete_by_query` deleted it.
- **Cause.** `merge_rules` appends the field's rule, and `find_template_index` took the first rule that selected the path.
- **Fix.** `find_template_index` tries the rules of `flattened` fields first. Stored mappings need no rewrite.
- **Cost.** One more pass over the rules per look-up.
- **Test.** `tests/reproductions/dynamic_template_overrides_later_flattened_field.py`.
