# `--time-field` refused times that the server accepts

- **Found by** an independent model's test of the command line.
- **Symptom.** With `--time-field @timestamp`, which a note of `dunlin ingest` recommends, `2026-01-02`, `2026-01-02T03:04` and an array of one time were refused.
- **Cause.** The member was read only with the formats of text lines, which need seconds.
- **Fix.** Without `--time-format`, the server's parser is tried next. `--time-zone` applies.
- **Cost.** None.
- **Test.** `time_field_accepts_the_forms_of_the_server` in `crates/dunlin/src/ingest/records/tests.rs`.
