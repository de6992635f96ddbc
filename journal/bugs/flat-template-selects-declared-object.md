# A dynamic template made a declared object flat

- **Found by** an independent model's review of [the fixes for strict fields](strict-fields-differ-at-edges.md).
- **Symptom.** A declared `long` with `ignore_malformed: false` accepted an object, if its parent's name matched a dynamic template with `subobjects: false`.
- **Cause.** `check_document` applied that template to declared objects too.
- **Fix.** A declared strict field refuses an explicit object there.
- **Cost.** The first fix skipped the template for declared objects, which [refused valid dotted keys](mapping-update-disables-flat-template.md).
- **Test.** `tests/reproductions/flat_template_selects_declared_object.py`.
