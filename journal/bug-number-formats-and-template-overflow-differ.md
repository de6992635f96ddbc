# Three differences in numbers (open)

Found by a model's test of the limits of the fixes for [formats](bug-number-formats-differ-from-java.md) and [overflows](bug-overflowing-float-stays-searchable.md). No fix was built.

| Symptom | Cause | Why it stays |
|---|---|---|
| A numeric bucket key or field ignores `epoch_millis`, where OpenSearch writes `epoch_millis1234` | Only metrics apply a pattern without a digit | A client that asks for an undeclared epoch number in that format would get unparsable text. |
| 1e23 is `1E23`, not `9.999999999999999E22`, and 2.5 under `0E0%` is `2E2%`, not `3E2%` | Dunlin writes the shortest digits and rounds a tie to even | It needs a copy of the JDK's digit generation. |
| Under a dynamic template from `double` to `float`, 1e39 matches `gt: 0` | `round_number` clamps | An absent value would widen a negated deletion. The second reading that prevents this covers only typed fields, not `ValueOptions`. |

`tests/reproductions/number_formats_and_template_overflow_differ.py` is an expected failure. Its expected values follow those earlier comparisons; it has not run against OpenSearch.
