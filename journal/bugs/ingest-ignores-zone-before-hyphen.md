# `dunlin ingest` ignored a zone before a hyphen, and split an event at ` ERROR:`

- **Found by** an independent model's comparison of unreleased changes with 0.3.0.
- **Symptom.** `CET-postgres-LOG:` was read as UTC without a note. An indented ` ERROR: duplicate key` started a document.
- **Cause.** The rules for `EST-web01` and for right-aligned levels matched too much.
- **Fix.** The zone is read if PostgreSQL's severity follows, and a note counts the other lines. After a text line with a time, an indented `ERROR`, `FATAL` or `WARNING` without one continues it.
- **Cost.** An undated logger's right-aligned errors join a dated logger's line in the same file.
- **Test.** `tests/reproductions/ingest_ignores_zone_before_hyphen.py`.
