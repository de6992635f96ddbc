# A field list's filter misses its count for some declared types

- **Found by** an independent model's test of the clients, and a comparison of mappings during the [fix for undeclared fields](web-breakdown-filter-selects-other-values.md).
- **Symptom.** `+` omits `date_nanos` values with digits after the millisecond, and selects a whole second for `epoch_second`. For `"-"`, it omits an index that holds it among undeclared numbers if another declares a `keyword`. Rows with the same label select each other's lines.
- **Cause.** A filter is one `match_phrase` on the label. A declared date's bucket is a range of one millisecond, which the page's URL cannot express.
- **Failed attempts.** A fraction padded to nine digits corrects `epoch_second` but not `date_nanos`. `.keyword` for every string key omits lines of `ip` and `constant_keyword` fields, since it holds the source's text.
- **Fix.** The list itself counts `.keyword` for every field that is no string, so a label is the exact text that its filter matches. Over a declared and an undeclared index, a label's filter missed its count for 9 of 11 bare fields, and for no `.keyword`.
  The bare field is aggregated too, and is listed if more lines have it, as for a multi-field.
- **Rejected.** A range filter for dates would not have joined the rows of `1.5` and `"1.5"`, or of a `float` and a `double` 0.1.
- **Cost.** Two aggregations for each such open field. `1.5` and `1.50` are separate rows.
- **Tests.** `web_breakdown_filter_ignores_declared_type.py`, `test_filters_select_the_counted_lines_for_every_type`.
