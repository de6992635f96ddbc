# A field list's filter misses its count for some declared types (open)

- **Found by** an independent model's test of the clients, and a comparison of mappings during the [fix for undeclared fields](web-breakdown-filter-selects-other-values.md).
- **Symptom.** `+` omits `date_nanos` values with digits after the millisecond, and selects a whole second for `epoch_second`. For `"-"`, it omits an index that holds it among undeclared numbers if another declares a `keyword`. Rows with the same label select each other's lines.
- **Cause.** A filter is one `match_phrase` on the label. A declared date's bucket is a range of one millisecond, which the page's URL cannot express.
- **Failed attempts.** A fraction padded to nine digits corrects `epoch_second` but not `date_nanos`. `.keyword` for every string key omits lines of `ip` and `constant_keyword` fields, since it holds the source's text.
- **Test.** `tests/reproductions/web_breakdown_filter_ignores_declared_type.py`, an expected failure.
