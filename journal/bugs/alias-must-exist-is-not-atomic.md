# `must_exist` was checked outside the transaction

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** Two concurrent swaps of one alias both got 200. It then had two indexes and refused every write. With a list of aliases, any one satisfied `must_exist`. A request with no action, or with only removals of missing aliases, got 200.
- **Cause.** The API matched removals against an earlier read, and sent the result without `must_exist`.
- **Fix.** The transaction matches the patterns, and checks each for `must_exist`. As in Elasticsearch, it matches the aliases from before the request, a request that matches nothing gets 404, and one without actions gets 400.
- **Cost.** A program that removes an alias that may be missing, and does nothing else in that request, must accept 404.
- **Test.** `tests/reproductions/alias_must_exist_is_not_atomic.py`; `removes_aliases_by_name_pattern_and_existence` in the API tests.
