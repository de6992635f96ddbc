# A dynamic template's `format` and `date_nanos` were ignored

- **Found by** an independent model's test of queries.
- **Symptom.** With `match_mapping_type: date`, sorts and queries used milliseconds, and values in the format were no dates.
- **Cause.** The rule did not keep the template's mapping.
- **Fix.** `RuleEffect::Dates`, which no release has stored, holds it. Queries, patterns, sorts, metrics, date aggregations and `fields` apply it to each value. Unlike in Elasticsearch, that also happens in a field without an ISO 8601 date, and never to a number.
- **Cost.** Such a field is parsed entry by entry. A pattern is refused in a mapping with over 64 templates for dates.
- **Test.** `tests/reproductions/undeclared_dates_and_numbers_match_too_much.py`.
