# A dynamic template made a declared object flat

- **Found by** an independent model's review of [the fixes for strict fields](bug-strict-fields-differ-at-edges.md).
- **Symptom.** A declared `long` with `ignore_malformed: false` accepted an object, if its parent's name matched a dynamic template with `subobjects: false`.
- **Cause.** `check_document` applied that template to declared objects too.
- **Fix.** It skips them, as it does for other templates.
- **Cost.** Declaring a field below such an object declares the object, which then needs its own `subobjects: false`.
- **Test.** `tests/reproductions/flat_template_selects_declared_object.py`.
