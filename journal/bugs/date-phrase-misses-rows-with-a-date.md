# A search for a date in text missed rows that also held a date

- **Found by** an independent model's test of queries.
- **Symptom.** `"2026-01-01"` did not find `["2026-05-05", "backup-2026-01-01.tar"]`.
- **Cause.** To keep the words of dates from matching, every row with a date was subtracted.
- **Fix.** In such a row, each token or phrase must occur in a string that is no date. A comparison such as `>5` over a list of `fields` still subtracts rows with a number from its reading as a word.
- **Cost.** By design, the strings of matching rows that hold a date are tokenized again.
- **Test.** `tests/reproductions/date_phrase_misses_rows_with_a_date.py`. The property tests' oracle had the same mistake, and now leaves out values.
