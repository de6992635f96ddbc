# A retry of `dunlin ingest` duplicates lines after an alias's rollover (open)

- **Found by** an independent model's test of the clients. 0.3.0 has it too.
- **Symptom.** A bulk's response is lost, and the alias in `--index` gets another write index before the retry. The command reports 100 stored lines and exits with 0, and the alias holds 200.
- **Cause.** `send_documents` in `crates/dunlin/src/ingest/mod.rs` repeats the bulk to the alias, and an id is unique only in one index. By the code, a date math `--index` does the same across midnight (not run).
- **Attempts.** None. A fix could resolve the write index before each bulk and send its retries there. Keys that have privileges only on the alias must keep working.
- **Test.** `tests/reproductions/ingest_retry_duplicates_lines_after_alias_rollover.py`, an expected failure.
