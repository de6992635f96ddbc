# The ES|QL chart misleads

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** A line joined bursts 39 minutes apart. A status code was plotted as a series, and `KEEP` removed the chart. A percentile was `4264.459999999992`.
- **Cause.** Measures were guessed from the order and types of the columns, which cannot tell `BY status` from a count.
- **Fix.** `esql_syntax.js` reads the roles and the bucket's length from the query. A column without a known role is not plotted, nor are rows with equal keys. A missing bucket is a gap, since 0 would be wrong after a `WHERE` or for an average. The axis covers negative values. A measure loses the digits of a rounding error, and its tooltip has them.
- **Variant.** An independent test found empty buckets joined if `BUCKET` takes a count, since the length was inferred from the rows. The page now asks the server for the bucket before a row's, with one `ROW` query, instead of repeating its choice of a length.
- **Variants,** from the same test. An axis reached at least 1, so a ratio of 0.004 was flat, and a negative bar looked like a positive one. The axis now scales below 1, and a bar extends from 0 to its value.
- **Cost.** A table without `STATS` gets no chart. The page has a tokenizer for ES|QL, because roles in the response would change Elasticsearch's format.
- **Test.** `test_esql_chart_shows_measures_and_gaps`.
