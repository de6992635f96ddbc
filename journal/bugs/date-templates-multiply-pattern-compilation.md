# A pattern was compiled for each pair of dynamic templates

- **Found by** an independent model's review of a fix.
- **Symptom.** With 64 templates to `date_nanos` and 1,000 for strings, a search for one word took over 15 s.
- **Cause.** A date template was identified by its position, and got its own nodes even if the predicate had no date.
- **Fix.** Equal date templates share one position. A template that reads no date in the predicate shares the nodes of the paths without a template.
- **Cost.** A date or a range is still compiled for each pair of distinct templates, and counts against the limit on clauses. With 64 formats and 1,000 values of `ignore_above`, a search of all fields for one gets 400 in under 2 s (one run of a development build). Excluding formatted dates from matches of tokens briefly made `web-1-2` take 20 s there, until keywords shared their nodes and the pairs were hashed.
- **Test.** `tests/reproductions/date_templates_multiply_pattern_compilation.py`.
