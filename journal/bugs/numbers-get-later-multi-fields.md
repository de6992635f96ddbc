# Numbers got the multi-fields of a later template

- **Found by** a model's comparison with OpenSearch.
- **Symptom.** After `double` to `float`, a template to `keyword` with a text multi-field let `labels.r\*:<5` match the float 10.5 as text.
- **Cause.** The field stayed undeclared, so the later template still gave it its multi-fields.
- **Fix.** If such a field has only numbers, the search declares it with the type of the earlier template.
- **Cost.** Such a field is inspected in every time range. With a string beside its numbers, it keeps the multi-fields.
- **Test.** `tests/reproductions/float_template_disables_keyword_template.py`.
- **Regression**, found by an independent model's review. That declaration rounded the field's integers to `float`, so deleting one epoch second deleted others.
  The field now stays undeclared, and the other templates exclude its path, unless it has a `*`: `one_float_rounds_stored_integers.py`.
