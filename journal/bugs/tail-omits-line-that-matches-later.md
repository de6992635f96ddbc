# `dunlin tail` omits a line that begins to match as `now` advances (open)

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** `dunlin tail "due:<now"` never prints a line whose `due` passes after a later line of its shard and 5 s bucket was printed.
- **Cause.** `BucketProgress::is_printed` treats every `_doc` value below the highest printed one as printed.
- **No fix was implemented.** A set of the printed `_doc` values would grow with the output, so it needs a bound first.
- **Test.** `tail_omits_line_that_matches_later.py` is expected to fail.
