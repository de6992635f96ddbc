# `inf` before a space was refused

Found by an independent model's test of the write path.

- **Symptom:** `{"ratio": inf }` got 400 instead of being quoted.
- **Cause:** the prefilter listed whitespace only after `NaN`.
- **Fix:** its patterns are the product of all words and all delimiters.
- **Test:** tests/reproductions/non_finite_before_whitespace_refused.py
