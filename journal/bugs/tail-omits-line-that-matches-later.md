# `dunlin tail` omits a line that begins to match as `now` advances

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** `dunlin tail "due:<now"` never prints a line whose `due` passes after a later line of its shard and 5 s bucket was printed.
- **Cause.** `BucketProgress::is_printed` treats every `_doc` value below the highest printed one as printed.
- **Fix.** A set holds the sort values of the first million printed lines, in about 36 MB. If the query has `now`, the shard scan also revisits 500 lines in each poll, since one line can replace another in a count.
- **No complete fix** fits in bounded memory: any subset of the stored lines can be the printed one. Past the million, `tail` prints a note and uses the highest `_doc` values again.
- **Test.** `tail_omits_line_that_matches_later.py`.
