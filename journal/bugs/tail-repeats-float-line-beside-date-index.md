# `dunlin tail` repeats lines if aliases of `@timestamp` differ in type

- **Found by** an independent model's test of the fixes for `dunlin tail`.
- **Symptom.** With a `float` alias in one index and a `date` alias in another, it printed 418 lines for 401. 0.3.0 exited with an error.
- **Probable cause.** A `float` rounds the bounds of the other index's bucket, so a line matches two buckets.
- **Fix.** [The set of printed lines](tail-omits-line-that-matches-later.md) spans all buckets.
- **Tests.** `tail_repeats_float_line_beside_date_index.py`, `tail_repeats_line_with_several_float_times.py`.
