# A retry of `dunlin ingest` duplicated lines after an alias's rollover

- **Found by** an independent model's test of the clients. 0.3.0 has it too.
- **Symptom.** A bulk's response is lost, and the alias in `--index` gets another write index before the retry. The command reports 100 stored lines and exits with 0, and the alias holds 200.
- **Cause.** `send_documents` in `crates/dunlin/src/ingest/mod.rs` repeats the bulk to the alias, and an id is unique only in one index. By the code, a date math `--index` does the same across midnight (not run).
- **Attempts.** Three changes to the command were tried as HTTP requests against a cluster, and not implemented:
  - Resolve the write index with `GET /_alias/NAME`, and send the bulk and its retries there. The retry gets the expected 409, but a key with `create_doc` only on the alias gets 403. If the index is deleted meanwhile, the bulk recreates it without the alias: the line gets 201, and the alias does not find it.
  - Resolve it with an invalid document, as `fetch_declared_format` does. The refused item's `_index` is the alias.
  - Search the alias for the ids before a retry. A key without `read` gets 403. The search would also miss an attempt that is still in flight (not run).
- **Fix.** `POST /NAME/_write_index` evaluates date math, and returns a signed pin for an alias. The command sends a bulk and all its retries with that name and pin.
  - A plain index name as the parameter would let a key on the alias append to any of its indexes, also one that was never its write index. Hence the signature.
  - The signature alone would outlast the index's removal from the alias, which revokes the key's access. So each pinned bulk also checks that. If it fails, the command writes to the new index, and a note counts lines whose earlier attempt is undecided. The alias shows them once.
- **Cost,** by design: one more request for each bulk to an alias or a date math name, and none for a plain name.
- **Tests.** `tests/reproductions/ingest_retry_duplicates_lines_after_alias_rollover.py`, and `write_index.rs` in the API tests.
