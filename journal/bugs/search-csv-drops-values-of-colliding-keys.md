# `dunlin search --csv` dropped values

- **Found by** an independent model's test of the clients.
- **Symptom.** A repeated key, or `"a.b"` beside `"a": {"b"}`, kept only its last value.
- **Cause.** Each value replaced its cell.
- **Fix.** Several values become an array, as in the web page's export.
- **Test.** `tests/reproductions/search_csv_drops_values_of_colliding_keys.py`.
