# A highlight of `*` omitted the `.keyword` of an undeclared field

- **Found by** a model's comparison with OpenSearch (`highlight_omits_undeclared_keyword`).
- **Symptom.** `error` highlighted `level`, but not `level.keyword`.
- **Cause.** A pattern skips a `.keyword` that can add no match, and the highlighter used that list.
- **Fix.** The highlighter lists it too.
- **Test.** `highlight_omits_undeclared_keyword.py`.
