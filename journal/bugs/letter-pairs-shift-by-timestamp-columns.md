# A repeated search for a word lost its matches, and a deletion by its negation deleted them

- **Found by** an independent model's test of 0.5.0 (`repeated_word_search_loses_matches`).
- **Symptom.** One `@timestamp` such as `1767323045.5` or `2027/01/10 06:58:31` in a segment of 1,024 or more rows made a word without a field, or with a field pattern,
  match 0 of 300 lines from the second or third search on. `_delete_by_query` with `NOT refused` then removed all 3,000 lines.
- **Cause.** Such a spelling is kept in a `@timestamp` column, which `list_columns` omits. `LetterPairs` was filled by position in that list and read by column id,
  so each later column was tested with another's pairs. The generated test data had no such column.
- **Fix.** The pairs are stored by column id.
- **Test.** `letter_pairs_keep_their_columns_beside_stored_timestamp_text`.
