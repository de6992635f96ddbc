# The elasticdump import dropped a lone surrogate and altered a later line

- **Found by** an independent model's test of [an earlier fix](elasticdump-alters-numeric-strings.md).
- **Symptom.** `"truncated \ud83d"` was stored as `"truncated "`, and the next line with a `\u` escape gained U+FFFD.
- **Cause.** elasticdump's file reader, `jsonparse`, keeps `highSurrogate` after the end of a string.
- **Fix.** The manual's import replaces that reader, and parses each line with `lossless-json`.
- **Cost.** The import fails on a file that does not have one document per line.
- **Test.** `elasticdump_import_alters_lines_after_lone_surrogate.py`.
