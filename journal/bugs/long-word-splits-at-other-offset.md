# A word of over 255 characters is split at other offsets than in Lucene (a documented difference)

- **Found by** an independent model's test of queries.
- **Symptom.** 255 letters followed by `.request17` were not found by `request17`, since the token was `.request17`.
- **Cause.** The analyzer cut a word after every 255th character. Lucene scans a window of 255 UTF-16 code units, and restarts after each token.
- **Failed attempt** (3a4096f). The analyzer did the same, and 2,750 random long words from 11 alphabets got OpenSearch 3.5's offsets. A twelfth, of Hebrew letters with both kinds of quote, differs in short words too.
  But segments store tokens, and an older footer does not show whether a column has such a word. So no older token filter could be trusted.
  An independent model's test measured the result on 1.5 M lines that 0.3.0 stored: a cold search for one id fetched 69 MB instead of 1.7 MB.
- **Undone**, since that would affect every new searcher until all older segments expire, which is worse than the bug. Trusting the older filters would make results depend on merges.
- **Test.** `tests/reproductions/names_and_long_words_differ.py` asserts the documented behaviour.
- **Related.** Splitting a Hebrew word at its second quote (`documented_names_differ.py`) would also yield tokens that older filters lack. It was not built.
- **Why it stays.** A stored template keeps the boundaries with which it was built, and a phrase is matched on those. Two tokenizers at once would make an answer depend on whether a merge has rebuilt the line.
  `word_boundaries_differ_from_opensearch` is expected to fail.
