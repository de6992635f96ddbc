# `exists` matched a keyword past `ignore_above` through its multi-field

- **Found by** an independent model's test of clients.
- **Symptom.** `exists` on a keyword with a text multi-field matched a value that the keyword ignores.
- **Cause.** `exists` also selects `NAME.*`, for objects, and that pattern selected the multi-fields.
- **Fix.** The pattern leaves out every field that reads the path `NAME` itself, declared or from a dynamic template.
- **Cost.** None by design.
- **Test.** `tests/reproductions/exists_ignores_ignore_above_with_multi_field.py`.
