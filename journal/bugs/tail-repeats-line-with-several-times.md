# `dunlin tail` repeated a line with several times

- **Found by** a check of `dunlin tail` after an independent model's test of the clients.
- **Symptom.** With `@timestamp` as an alias of a field with several dates in one line, the line was printed more than once.
- **Cause.** The histogram counts the line in the bucket of each value, and each bucket has its own record of printed lines.
- **Fix.** Only the bucket of its least value prints it. The histogram also returns that bucket if it is before `--since`, so it now starts after the last evicted bucket.
- **Rejected.** A set of printed lines is unbounded.
- **Cost**, from the design: a batch with such a line, or with an alias of a number, can take one search for each bucket.
- **Regression.** [Omitted lines](tail-omits-line-outside-its-bucket.md).
- **Test.** `tests/reproductions/tail_repeats_line_with_several_times.py`.
