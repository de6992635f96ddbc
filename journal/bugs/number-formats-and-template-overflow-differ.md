# Three differences in numbers

Found by a model's test of the limits of the fixes for [formats](number-formats-differ-from-java.md) and [overflows](overflowing-float-stays-searchable.md).

| Symptom | Cause | Fix |
|---|---|---|
| A numeric bucket key or `docvalue_fields` ignored `epoch_millis`, where OpenSearch writes `epoch_millis1234` | Only metrics applied a pattern without a digit | Keys, range bounds and `docvalue_fields` select their format as metrics do. |
| 1e23 was `1E23`, not `9.999999999999999E22`, and 2.5 under `0E0%` was `2E2%`, not `3E2%` | Dunlin wrote the shortest digits and rounded every tie to even | Whole numbers get the JDK's digits and rounding. |
| Under a dynamic template from `double` to `float`, 1e39 matched `gt: 0`, also in a deletion | `round_number` clamped | The value is absent. A deletion's second, clamped reading now covers undeclared fields, so no negated clause widens. |

- **Check.** Of 200,000 random numbers under 11 patterns, 8,147 differed from JDK 25's `DecimalFormat` before, and 42 of those still do. The 24 that were inspected differ in the 17th digit.
- **Cost**, not timed. Under such a template, `exists` and `value_count` read float columns, and a deletion evaluates its query twice.
- **Limit.** `fields` keeps a number under a date pattern, since Grafana names its time field so, and an undeclared one may hold epoch numbers. A `composite` key stays a number under any format.
- **Tests.** `number_formats_and_template_overflow_differ.py` and `overflowing_float_stays_searchable.py` in `tests/reproductions`; `formats_numbers`. They have not run against OpenSearch.
