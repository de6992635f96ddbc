# A template to `epoch_second` was ignored after one for strings

- **Found by** an independent model's test of queries.
- **Symptom.** After `string` to `keyword`, the numbers of a `*_at` template were read as milliseconds, so a histogram was in 1970.
- **Cause.** A path has one template. Elasticsearch chooses between the two by the path's first value.
- **Fix.** A search that names such a path is refused, as it is for a template from `long` to `date`.
- **Cost.** That also refuses a path with only strings. Declaring the field, or putting the date template first, avoids it. A field pattern still reads the numbers as plain numbers.
- **Test.** `refuses_an_epoch_template_after_one_for_strings` in `crates/dunlin/tests/api/field_types.rs`.
