# `_all` selected a hidden index that had an alias

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** `PUT /_settings` cut a hidden index's retention from 400 days to one, and `/_all/_delete_by_query` emptied it.
- **Cause.** `expand_pattern` applied `index.hidden` to direct matches only, and `*` matches every alias.
- **Fix.** It applies to matches through an alias too. Listings of aliases include hidden indexes by default, as in Elasticsearch; they had relied on the bug.
- **Cost.** A deliberate difference: OpenSearch's source skips aliases only for a lone `*` or `_all`, so `*,-debug` reaches the index unless the alias is hidden too. Dunlin has no hidden aliases, and its manual says that wildcards skip the index.
- **Test.** `tests/reproductions/all_selects_hidden_index_with_alias.py`; `lists_aliases_of_hidden_indexes` in the API tests.
