# A pattern was compiled for each pair of dynamic templates

- **Found by** an independent model's review of a fix.
- **Symptom.** With 64 templates to `date_nanos` and 1,000 for strings, a search for one word took over 15 s.
- **Cause.** A date template was identified by its position, and got its own nodes even if the predicate had no date.
- **Fix.** Equal date templates share one position. A template that reads no date in the predicate shares the nodes of the paths without a template.
- **Cost.** None known. A search for a date is still compiled for each pair of distinct templates. Not timed.
- **Test.** `tests/reproductions/date_templates_multiply_pattern_compilation.py`.
