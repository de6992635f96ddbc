# `status.*` missed the unquoted values of `status.keyword`

- **Found by** an independent model's review of a fix.
- **Symptom.** `status.*:404` missed a plain 404, and a deletion by its negation removed that document. `fields: ["status.keyword", "*"]` omitted the named field.
- **Cause.** A pattern that ends with `*` was assumed to select the parent path too.
- **Fix.** That is tested for each path.
- **Cost.** None.
- **Test.** `tests/reproductions/trailing_wildcard_skips_unquoted_keywords.py`.
