# A `gsub` without a match rewrote the document

Found by an independent model's test of 0.5.0 (`unmatched_gsub_rewrites_document`).

- **Symptom:** escapes, spaces and repeated keys changed.
- **Cause:** setting a field counted as a change, even to an equal value.
- **Fix:** only another value does.
- **Test:** `redactions_reach_every_value_that_they_name`.
