# A declared keyword, number or date has a `.keyword` (a documented difference)

- **Found by** an independent model's test of queries.
- **Symptom.** `level.keyword:error` found lines although `level` is a `keyword` without that multi-field. OpenSearch finds none, and neither `_field_caps` nor a field pattern had the name.
- **Cause.** A name that ends in `.keyword` was resolved without a look at its parent's type.
- **Failed attempt** (8d2e4df). Only undeclared fields and those that are searchable as text kept the name.
- **Undone.** An alias filter that 0.3.0 stored with such a name would silently select no line after the upgrade, and a negated one every line. That is worse than the bug.
- **Tests.** `tests/reproductions/names_and_long_words_differ.py` asserts the documented behaviour. `keeps_keyword_subfield_of_declared_fields` and `web_filter_spans_keyword_and_text.py` cover what depends on the name.
- **Related.** `documented_names_differ.py`: a declared text field keeps its `.keyword`, and `-ALIAS` excludes the alias's indexes. Release 0.3.0 documented both, and one request cannot give that answer and OpenSearch's. Elasticsearch also keeps the `.keyword` of a text field that is declared after its first value, which a stored mapping does not record.
  `-ALIAS` is one branch of `resolve_expression`, but without it `_delete_by_query` on `logs-*,-keep` would delete the lines behind the alias `keep`, which `crates/dunlin/tests/api/security.rs` forbids. It was not changed.
- **Why it stays.** Both readings are documented uses of a release, which must keep working, and the same request cannot have two answers. `excluded_alias_and_keyword_differ_from_opensearch` is expected to fail.
