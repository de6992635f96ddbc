# A phrase with slop scored arrays and repeated words otherwise than Lucene

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** Of 400 random phrases on 150 documents, 208 had other scores, and 74 others had other hits.
- **Cause.** Each value of an array was matched by itself, so a slop of 100 or more never spanned two. A phrase with a repeated word counted every start.
- **Fix.** A row's values are one list of positions with gaps of 100, and repeated words advance as in Lucene's matcher. All 400 then agreed within 0.01%. A final prefix also skips the tokens of the other words: of 400 such phrases, 322 differed before, and none by over 0.2% of the best score after.
- **Cost.** The values of an array are tokenized for each row, not once for each distinct value. Not timed. A match across two values is not highlighted.
- **Test.** `tests/reproductions/sloppy_phrase_scores_arrays_differently.py`.
