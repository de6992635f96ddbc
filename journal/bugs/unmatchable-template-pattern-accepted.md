# A template that could match no index was accepted

Found by an independent model's test of requests that write or delete.

- **Symptom:** `"index_patterns": "audit-*,billing-*"` got 200, and audit indexes kept 30 days instead of 400.
- **Cause:** patterns were not validated.
- **Fix:** a pattern must be a valid index name once each `*` is replaced. That also refuses upper case, which Elasticsearch accepts: there the mistake costs
  no data, since nothing expires by default.
- **Test:** tests/reproductions/unmatchable_template_pattern_accepted.py, and `refuses_ambiguous_retentions`.
