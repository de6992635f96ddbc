# `dunlin ingest` ignored two spellings of a zone

- **Found by** an independent model's test of the clients.
- **Symptom.** `--time-zone` shifted `12:00:00z`, and `GMT +0200` was read as UTC.
- **Cause.** `read_zone` knew only `Z`, and no space after `GMT` or `UTC`.
- **Fix.** It reads `z`, and after that space an offset with minutes.
- **Cost.** In a first line, `UTC +1000 rows` has an offset. Later, [the previous line decides](ingest-reads-signed-quantity-as-zone.md).
- **Test.** `ingest_ignores_zone_spelling_without_note.py`.
