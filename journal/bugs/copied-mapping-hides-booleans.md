# A copied `_mapping` hid the booleans among numbers

- **Found by** an independent model's test of queries.
- **Symptom.** A field with `true` and `0` was listed as `long`, so an index created from that mapping did not find `true`.
- **Cause.** No type holds both.
- **Fix.** `_mapping` adds `"meta": {"dunlin_mixed_with": "boolean"}`, and a field with that key stays undeclared. Listing `keyword` would break ranges in the copy, and omitting the field would hide it from clients.
- **Cost.** None.
- **Test.** `tests/reproductions/copied_mapping_hides_booleans.py`.
