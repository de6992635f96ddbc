# The manual's elasticdump commands altered strings that spell a large number

- **Found by** an independent model's test of the clients.
- **Symptom.** The span id `"1815162e34210815"` became `null` in a copy, and such an `_id` was replaced. A line with `{"$ref": "#/x"}` failed the export.
- **Cause.** `--support-big-int`, [an earlier fix](bug-elasticdump-rounds-large-integers.md), unquotes such strings (`_replacer` in lib/jsonparser.js), and its parser resolves `$ref`.
- **Fix.** `--big-int-fields=_none` disables the unquoting, and `circularRefs: false` the pointers. Transforms carry each line as text through the file.
- **Failed.** `--big-int-fields=_none` alone: the file reader turns large integers into strings.
- **Cost.** The file is 2.2 times as large. An export and import of 20,000 lines ran at 2,800 lines/s before and after (one run each, on a busy machine).
  The transforms depend on elasticdump's own `lossless-json`. A file without `_json` is imported with its large integers in quotes.
- **Regressions,** found by an independent model's test. The template discarded an added `--searchBody`, so `--delete` deleted every line. It now forwards that option.
  Still open: the import ignores edits of `_source`, and quotes the large integers of other files. The export fails with `--searchAfter --pit` (`elasticdump_export_fails_with_search_after.py`). The fix stays, since destroying ids in a plain copy was worse.
- **Tests.** `elasticdump_alters_numeric_strings.py`, `elasticdump_export_ignores_search_body.py`, and the expected failure `elasticdump_import_depends_on_json_copy.py`.
