# An exclusion before the first wildcard was ignored

- **Found by** a model's review while fixing index expressions.
- **Symptom.** `logs,-logs-audit*` selected every index of the alias `logs`, and so did `logs,-logs-audit` with `ignore_unavailable`.
- **Cause.** Until the first wildcard, a term with a minus sign was read as a name or a pattern, which no index can match.
- **Fix.** Such a term is applied as an exclusion wherever it was silently skipped. Where it got 404, it still does.
- **Cost.** It differs from OpenSearch, which skips the term.
- **Test.** `resolves_wildcards_exclusions_aliases_and_options` in `dunlin-catalog`.
