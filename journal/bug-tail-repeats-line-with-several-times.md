# `dunlin tail` repeats a line with several times (open)

- **Found by** a check of `dunlin tail` after an independent model's test of the clients.
- **Symptom.** With `@timestamp` as an alias of a field with several dates in one line, the line is printed more than once.
- **Cause.** The histogram counts the line in the bucket of each value, and each bucket has its own record of printed lines.
- **Rejected**, from the design. Printing it only in the bucket of its least value omits it if that value is before `--since`. A set of printed lines is unbounded.
- **Test.** `tests/reproductions/tail_repeats_line_with_several_times.py`.
