# Fragments missed lines

- **Found by** the author of [fragment matching](../fragment-matching.md), as known limits. An independent model reproduced them.
- **Symptom.** With `match_fragments`, these found nothing: `localhost:8080` beside a deleted document with a field `localhost`; `1168?a`; and a fragment across the 255th character of a word.
- **Cause.** Footers decided whether a field is absent. `?` was only a wildcard. No stored token holds a fragment that crosses the split of a long word.
- **Fix.**
  - Live rows decide, as for [mixed fields](mixed-field-depends-on-segments.md). A row group without deletes inside the time range proves a field's presence with no further pass.
  - A term with `?` and no field name is searched as a wildcard and as text.
  - A column with a split word gets a saturated part sketch. Its values of over 255 bytes are then also searched with their words unsplit.
- **Rejected on paper.** Matching a token's suffix with the next token's prefix everywhere would scan every dictionary, and no identifier could skip a row group.
- **Cost**, by design and not timed:
  - Segment format version 4. The sketches of version 3 are computed again, so a searcher's first fragment reads the searched columns of those segments, as it does for version 2.
  - A fragment that is an identifier no longer skips a row group whose searched columns have a long word with punctuation, such as a JWT.
  - Building a sketch, and searching a small segment for a fragment, also check the lengths of the tokens.
- **Test.** `tests/reproductions/fragments_miss_lines.py`; `finds_fragments_across_the_split_of_a_long_word` in `dunlin-query`, with a version 3 fixture.
