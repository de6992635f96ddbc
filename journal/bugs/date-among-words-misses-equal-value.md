# A date among other words missed that date in a field of words

- **Found by** an independent model's review of [an earlier fix](date-among-words-matches-other-days.md).
- **Symptom.** `release:(stable 2026-01-02)` missed the value `2026-01-02`, and its negation deleted it.
- **Cause.** Such a text matched no stored date, whatever else the field held.
- **Fix.** If the field has a word, its dates are text for such a query, as in OpenSearch. A deletion takes only the rows that match in both readings. Matching the equal date in every field was rejected, since OpenSearch finds none in a field of dates.
- **Cost.** Such a query inspects the strings of its fields, and runs twice if one has a word. Under a template's date format, so does any text with a space and two runs of digits. Not timed.
- **Test.** `date_among_words_misses_equal_value.py` in `tests/reproductions`.
