# An empty `--index` searched every index

- **Found by** an independent model's test of the clients.
- **Symptom.** `dunlin search` with `.`, `..` or an empty name exported everything.
- **Cause.** A URL has no segment for those names.
- **Fix.** `search`, `tail` and `usage` refuse them, as `ingest` did.
- **Test.** `tests/reproductions/search_dot_index_searches_every_index.py`.
