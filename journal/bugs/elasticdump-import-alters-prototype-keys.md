# The elasticdump import drops `__proto__`, and quotes a number under `constructor`

- **Cause.** elasticdump holds each line as a JavaScript object, in which those two keys have a meaning.
- **No fix in Dunlin.** The bulk that arrives already lacks the key, and is valid. Passing lines through elasticdump as text [failed](elasticdump-alters-numeric-strings.md).
- **Alternative.** `dunlin search --all --json` and `dunlin ingest` parse no such object.
