# The manual's elasticdump commands altered strings that spell a large number

- **Found by** an independent model's test of the clients.
- **Symptom.** The span id `"1815162e34210815"` became `null` in a copy, and such an `_id` was replaced. A line with `{"$ref": "#/x"}` failed the export.
- **Cause.** `--support-big-int`, [an earlier fix](elasticdump-rounds-large-integers.md), unquotes such strings (`_replacer` in lib/jsonparser.js), and its parser resolves `$ref`.
- **Fix.** `--big-int-fields=_none` disables the unquoting, and `circularRefs: false` the pointers. The import parses each line with `lossless-json`.
- **Failed.** `--big-int-fields=_none` alone: the file reader turns large integers into strings. A copy of each line as text in `_json`: the import ignored edits of `_source`, and quoted the large integers of other files.
- **Cost.** The scripts depend on elasticdump's internals.
- **Regressions,** found by an independent model's test. The template discarded an added `--searchBody`, so `--delete` deleted every line. It now forwards that option.
  With `--searchAfter --pit`, the cursor's numbers were sent as objects. The export now serializes requests with `lossless-json` too.
- **Tests.** `elasticdump_alters_numeric_strings.py`, `elasticdump_export_ignores_search_body.py`, `elasticdump_import_depends_on_json_copy.py`, `elasticdump_export_fails_with_search_after.py`.
