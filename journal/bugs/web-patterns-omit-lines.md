# The page's patterns fail on ECS logs and omit lines

- **Found by** an independent model's test of the page as a new user.
- **Symptom.** "Unknown column [log]" for a line with `log.level`. Lines without a message were not counted.
- **Cause.** `_field_caps` lists objects, and the page named each in `COALESCE`. It then dropped the rows without an example.
- **Fix.** Objects are left out. Lines without a single, non-empty message form a row, also in an index without a message field. `dunlin patterns` reads one field and has a `null` pattern, so it had neither bug.
- **Cost.** None.
- **Test.** `test_each_pattern_opens_exactly_its_lines`.
