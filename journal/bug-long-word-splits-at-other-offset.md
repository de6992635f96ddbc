# A word of over 255 characters was split at other offsets than in Lucene

- **Found by** an independent model's test of queries.
- **Symptom.** 255 letters followed by `.request17` were not found by `request17`, since the token was `.request17`.
- **Cause.** The analyzer cut a word after every 255th character. Lucene scans a window of 255 UTF-16 code units, and restarts after each token.
- **Fix.** The analyzer does the same. Segments store tokens, so they have format version 5. An older column is checked on its first read, and tokenized again if it has such a word.
- **Check.** 2,750 random long words from 11 alphabets get OpenSearch 3.5's offsets. A twelfth, of Hebrew letters with both kinds of quote, differs in short words too.
- **Cost.** In older segments, a searcher's first search for a token reads the searched columns of every row group in its time range, and merges regroup instead of copying ([details](../docs/segment-format.md#version-4)). Neither was measured.
- **Test.** `crates/dunlin-segment/tests/segment/long_words.rs`, with a stored segment of version 4, and `splits_long_words_as_lucene_does`.
