# The page's filter buttons failed beside an index with `dynamic: false`

- **Found by** an independent model's test of unreleased changes.
- **Symptom.** `+` got a 400 from an index that did not have the line.
- **Cause.** The page read the line's indexed value with an aggregation, which every index of the expression must accept.
- **Fix.** It reads the value from the hit's `fields`.
- **Test.** `web_filter_fails_beside_unmapped_index.py`. No cost.
