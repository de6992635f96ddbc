# Text output rounded numbers

Found by an independent model's test of the clients.

- **Symptom:** `dunlin search` and `tail` printed a 128-bit integer as a float, and 108.41179200000001 as 108.411792.
- **Cause:** `format_hit` parsed `_source` into `serde_json::Value`.
- **Fix:** it keeps the text of every number, at any depth. An older test expected `1.5` for a stored `1.50`, and now expects `1.50`.
- **Cost:** none known.
- **Test:** tests/reproductions/search_text_output_alters_numbers.py, and the unit test of search/output.rs
