# `_field_caps` repeated a shared mapping for each index

- **Found by** a model's review while fixing [the copies in messages](shared-template-overflows-messages.md).
- **Symptom**, from the code: for 40,000 indexes of 5,000 fields it reserved 14 GB, so the memory budget refused it.
- **Cause.** Each index had a search that carried its mapping, a parse of that mapping, and a table entry for each declared field.
- **Fix.** Past 256 indexes a search covers several, and lists their fields by index. A mapping is parsed once, and its fields have one entry for all its indexes.
  Those 40,000 indexes took 0.8 to 2.1 s in one run of a debug build.
- **Cost**, by design: a listed field carries its index's name between nodes. Past 256 indexes, `index_filter` counts its matches instead of stopping at the first.
- **Test.** `tests/reproductions/many_indexes_of_large_template.py`, and `field_caps_combines_shared_declarations_with_the_fields_of_each_index` in `dunlin-dsl`.
