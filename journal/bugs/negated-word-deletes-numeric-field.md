# A negated word deleted every row of a numeric field with one string

- **Found by** an independent model's test of the fixes.
- **Symptom.** `NOT status:abc` was refused for numbers, and deleted everything once a row had `"-"`. Its twin: through a pattern, `NOT client*:abc` ignored that a dynamic template makes `client_ip` an address.
- **Cause.** Any value fit a field that held a string, and a pattern's check knew only declared types.
- **Fix.** If the value fits only the field's strings, the root counts rows (`plan/negation.rs`). It refuses the deletion if no row matches and words are not the majority. The inspection lists the paths that a template types.
- **Cost.** One more search for each such clause, over all time. Refusing every word on such a field was rejected: `NOT level:error` is valid beside numeric levels.
- **Test.** `refuses_negated_words_on_mostly_numeric_fields` and `checks_template_types_through_patterns` in `crates/dunlin/tests/api/deletions.rs`.
