# A line with millions of escapes failed the web page's search

- **Found by** an independent model's test of the clients.
- **Symptom.** "Maximum call stack size exceeded", and no line was listed.
- **Cause.** The pattern for JSON strings kept backtracking state for each escape.
- **Fix.** Escapes are masked before the text is split.
- **Test.** `tests/reproductions/web_search_fails_on_line_with_many_escapes.py`.
