# `dunlin tail` omitted a line whose sort value is in no bucket that it reads

- **Found by** an independent model's test of [an earlier fix](tail-repeats-line-with-several-times.md).
- **Symptom.** With `@timestamp` as an alias of a `float`, nothing was printed. A new line with a current time and a time in an evicted bucket was omitted.
- **Cause.** Only the bucket of a line's sort value printed it. A `float`'s sort value is its shortest decimal form, which can be in another bucket.
  A `float` field also rounds a bucket's `gte` and `lt` to the same value, so the range is empty.
- **Fix.** A bucket skips a line only if the sort value is exact, and its bucket remains after the current poll's eviction.
  A bucket's search without hits is repeated with `lte`.
- **Cost, still open.** A line with several times can be repeated if they are floating-point numbers, or once buckets are evicted.
- **Rejected**, from the design. Comparing with the previous poll's eviction omits a line that arrives during a poll.
- **Tests.** `tail_omits_line_outside_its_bucket.py`, and the expected failure `tail_repeats_line_with_several_float_times.py`.
