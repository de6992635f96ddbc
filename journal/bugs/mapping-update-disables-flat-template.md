# A mapping update disabled a template's `subobjects: false`

- **Found by** an independent model's test of [an earlier fix](flat-template-selects-declared-object.md).
- **Symptom.** Once an update declared the strict `metrics.time`, `{"metrics":{"time":1,"time.max":2}}` got 400.
- **Cause.** That fix applied no flat template to an object with a declared field. In Elasticsearch, an object that a document created keeps the option.
- **Fix.** The template applies again. Below it, only an explicit object in a declared strict field is refused.
- **Cost.** Whether a document or the declaration came first is not recorded. So dotted keys, and objects in undeclared fields, are also accepted below an object that was declared first. `{"time":{"max":2}}` is refused in either order, unless the object declares its own `subobjects: false`.
- **Rejected.** Recording the option at the update would not repair the indexes that are already updated.
- **Test.** `tests/reproductions/mapping_update_disables_flat_template.py`.
