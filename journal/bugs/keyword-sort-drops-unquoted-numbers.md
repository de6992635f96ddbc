# A sort by a keyword dropped unquoted numbers

- **Found by** an independent model's test of queries.
- **Symptom.** A scroll or `search_after` on a keyword that holds `20.50` returned 650 of 1,000 hits.
- **Cause.** The scan that narrows a sort's candidates opened the column again without its source texts, and compared `20.5` with the bound `20.50`.
- **Fix.** The scan uses the sort's own column.
- **Cost.** None.
- **Test.** `tests/reproductions/keyword_sort_drops_unquoted_numbers.py`.
