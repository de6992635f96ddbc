# Range aggregations compared text

- **Found by** an independent model's test of queries.
- **Symptom.** `ip_range` on an undeclared or `keyword` field, and `range` on a `keyword` field, gave wrong counts with a 200.
- **Cause.** Each bucket was compiled as a `range` query, and the aggregation's type did not reach the plan.
- **Fix.** The request carries a `RangeType`. An undeclared field is read as addresses, numbers or dates, also under a dynamic template to `keyword`. A field of another declared type is a 400, as in Elasticsearch.
- **Cost**, by design: a `range` or `date_range` on a keyword or an address, which used to give a 200, is refused. The search message has one more field.
- **Test.** `tests/reproductions/ip_range_compares_text.py`, and `compares_ranges_by_type` in `crates/dunlin/tests/api/aggregations.rs`.
