# A pattern's link opens other lines

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** A pattern of 120 lines opened 482, and `500 502 503` opened every line.
- **Cause.** The link searched for each word, in any field and order, and in a range that ended at the click.
- **Fix.** The link has the counted range, and a filter that becomes a `category` query: the computed filter of ES|QL, with the expression that was counted. It reads one message for each template of a row group.
- **Rejected**, without being built. A phrase or the pattern as a `regexp` also matches a longer message, and `.keyword` may be missing or cut by `ignore_above`. A link to the ES|QL view is exact, but has no histogram, paging, export or surrounding lines.
- **Cost.** The DSL has one more query, which uses no index. On 1,000,000 lines, half of them matching, with one searcher on 3 busy cores: 49, 9, 8 and 9 ms, against 3, 2, 2 and 1 ms for the words.
- **Test.** `test_each_pattern_opens_exactly_its_lines`, `test_pattern_link_keeps_the_query_and_the_counted_range`, `groups_messages_by_pattern`.
