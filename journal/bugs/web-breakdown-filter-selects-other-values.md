# A filter from the web page's field list selected other values

- **Found by** an independent model's test of the clients. 0.3.0 has it too.
- **Symptom.** `+` on `"-"` in a numeric field listed no lines, and `−` excluded none. On an undeclared date without a fraction, they selected or excluded the whole second or day. An expanded line's buttons reported an error for that `"-"`.
- **Cause.** `createBreakdown` in `crates/dunlin-api/web/fields.js` added a `match_phrase` on the bare field, but the bucket counts one exact text.
- **Fix.** If `_field_caps` lists the field only as numbers, booleans or dates, a bucket with a string key filters on `.keyword`. `addMatchingFilter` tries `.keyword` last. [Declared dates and keywords](web-breakdown-filter-ignores-declared-type.md) remain open.
- **Cost.** The list sends no additional request. Its filter also matches the same text in another index whose `ignore_malformed` keeps it out of the count.
- **Failed attempt.** Trying three forms of the filter until one matched the bucket's count. Buckets can share a label: for `long` in one index and `keyword` in another it chose `200.000000000`, which omits lines, and it refused dates with the format `yyyy-MM-dd`.
- **Test.** `tests/reproductions/web_breakdown_filter_selects_other_values.py`.
