# A date among keywords matched its whole day

- **Found by** an independent model's test of queries.
- **Symptom.** With a dynamic template from strings to keywords, `label:2026-01-02` found and deleted `2026-01-02T03:04:05Z`, although the field also held `none`.
- **Cause.** Each value was typed by itself.
- **Fix.** If a live row in the time range has a word in the field, equality compares its dates as text. Ranges still compare dates, so that one stray word does not break `now-1h`. A deletion must match under both readings, so that such a word never widens a negation.
- **Cost.** Equality with a date on such a field reads every footer in the time range, and takes two more passes if the field has words. Not timed.
- **Test.** `tests/reproductions/undeclared_dates_and_numbers_match_too_much.py`.
