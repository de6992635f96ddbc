# The fixes of pipelines broke other cases

Found by two independent models' tests of those fixes, before their release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A stored `[[:digit:]]` refused every line, and a stored `(?i)é` stopped matching `É`. | The parser's new rules applied to stored pipelines. | `Strictness::Stored`. See `../regex-engine.md`. | `stored_pipeline_keeps_the_patterns_that_are_now_refused` |
| A key with periods hid a written value from a later redaction. | Writes chose one spelling. | See `../dotted-keys-in-pipelines.md`. | `redactions_reach_every_value_that_they_name` |
| A failed line lost its text if a `target_field` ended with one of its keys. | Only the last key of the target was compared. | Every key is. | `failed_line_keeps_the_text_that_its_redactions_leave` |
| A failed line kept a secret that a `gsub` with an assumed condition had respelled. | `gsub` counted as safe to assume. | Only `remove` does. | The same |
| `dunlin ingest` ended before its lines were searchable, with a key for only an alias. | It refreshed only the items' indexes. | It also refreshes `--index`. | `ingest_skips_refresh_for_key_of_alias.py` |
| Grok's `(?i)[^a-z\w]` matched the Kelvin sign. The comparison with OpenSearch had been narrowed to ASCII texts for such patterns, which hid it. | A class with `\w` folded no member across ASCII's boundary. | Only the escapes' members are exempt, and the comparison has those texts again. | `tests/compat/pipelines/test_patterns.py` |

Open, with no fix tried: `ingest_splits_csv_cell_with_escaped_quote.py`, which the new CSV splitter introduced, and
`assumed_condition_overwrites_stored_field.py`, which 0.5.0 has too. Stored patterns in rarer foreign syntax, such as `\u{e9}`, must be stored again.
