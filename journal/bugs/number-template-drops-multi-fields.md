# A dynamic template for numbers dropped its multi-fields

- **Found by** an independent model's test of queries.
- **Symptom.** A search of `size.raw` found nothing.
- **Cause.** A rule for numbers, booleans or dates holds no multi-field.
- **Fix.** Such a mapping is refused as unsupported, unless the multi-field is `keyword`. Stored ones still load, without the multi-field.
- **Cost.** That 400.
- **Test.** `refuses_multi_fields_of_number_templates` in `crates/dunlin/tests/api/conversions.rs`.
