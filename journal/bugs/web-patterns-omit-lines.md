# The page's patterns fail on ECS logs and omit lines

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** "Unknown column [log]" for a line with `log.level`. Lines without a message were not counted.
- **Cause.** `_field_caps` lists objects, and the page named each in `COALESCE`. It then dropped the rows without an example.
- **Fix.** Objects are left out. Lines without a single, non-empty message form a row, also in an index without a message field. `dunlin patterns` reads one field and has a `null` pattern, so it had neither bug.
- **Variants.** An independent test found the same error for a `binary` or `geo_point` field, so the page now names only the types that ES|QL reads. A line with several times counted as an earlier one, since its comparison is null. If a line is in neither window, the page repeats the query with a condition on all its times.
- **Rejected.** Always using `MV_MAX`: 603 ms instead of 57 for 2 million lines (one run). `QSTR` would be exact, but the `WHERE` of an aggregate refuses it.
- **Failed attempt.** Comparing the least and greatest time missed a line with times before, in and after the range. The page now sorts the bounds among the times, and tests whether they are adjacent.
  That second query takes 5.0 to 5.6 s instead of 2.1 for 500,000 lines, in two runs each on three shared cores.
- **Cost.** A second, slower query if a line has several times. The count that detects it took 6-19 ms against 8-10 without it, for 2 million cached lines on a busy machine.
- **Test.** `test_each_pattern_opens_exactly_its_lines`, `test_pattern_counts_lines_under_rare_mappings`.
