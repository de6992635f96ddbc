# A declared keyword, number or date had a `.keyword`

- **Found by** an independent model's test of queries.
- **Symptom.** `level.keyword:error` found lines although `level` is a `keyword` without that multi-field. OpenSearch finds none, and neither `_field_caps` nor a field pattern had the name.
- **Cause.** A name that ends in `.keyword` was resolved without a look at its parent's type.
- **Fix.** Only undeclared fields and those that are searchable as text have it. A deletion takes the rows that match with and without it, since `NOT level.keyword:error` now matches every row. The web page relied on the name across indexes, and now filters on both names.
- **Cost.** Saved searches and alias filters with such a name must drop the suffix.
- **Test.** `tests/reproductions/names_and_long_words_differ.py`, `web_filter_spans_keyword_and_text.py`, and `gives_no_keyword_subfield_to_typed_fields` in `crates/dunlin/tests/api/field_types.rs`.
- **Open.** `documented_names_differ.py`: a declared text field keeps its `.keyword`, and `-ALIAS` excludes the alias's indexes. Release 0.3.0 documented both, and one request cannot give that answer and OpenSearch's. Elasticsearch also keeps the `.keyword` of a text field that is declared after its first value, which a stored mapping does not record.
