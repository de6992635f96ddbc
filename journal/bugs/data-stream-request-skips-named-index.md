# A data stream request skipped a plain index that it named

- **Found by** an independent model's comparison with OpenSearch, and a model's review while fixing index expressions.
- **Symptom.** `PUT /_data_stream/{name}/_lifecycle` got 200 and left the retention unchanged if the name was an alias of a plain index, or date math for one. A deletion by date math did likewise.
- **Cause.** The check for plain indexes compared their names with the path before date math, and ignored aliases.
- **Fix.** It compares the evaluated terms with names and aliases, and answers 404.
- **Cost.** None.
- **Test.** `evaluates_date_math_once` in the API tests.

A wildcard skips plain indexes. For a `logs-a-b` that a write created without a template, see journal/bugs/default-retention-under-a-policy.md.
Including it could shorten the retention of an index that was created as a plain one.
