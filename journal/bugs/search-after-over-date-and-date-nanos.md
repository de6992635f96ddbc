# Paging over `date` and `date_nanos` skipped every other document

- **Found by** an independent model's test of the read path.
- **Symptom.** Ids 0 to 11 came back as 0, 1, 3, 5, 7, 9, 11.
- **Cause.** That of [the cursor that each index read in its own type](search-after-across-date-and-date-nanos.md).
- **Fix.** The same.
- **Cost**, by design: the same.
- **Test.** `tests/reproductions/search_after_over_date_and_date_nanos.py`.
