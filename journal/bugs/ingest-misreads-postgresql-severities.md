# `dunlin ingest` misjudged a zone before some severities

- **Found by** an independent model's review of the fix for PostgreSQL's prefix.
- **Symptom.** `CET-user-QUERY:` and `LOCATION:` lines were read as UTC, and `EST-web01:ERROR: x` as EST.
- **Cause.** The list of severities lacked those two, and any text could precede one.
- **Fix.** It has them. After a colon, a severity needs PostgreSQL's two spaces.
- **Cost.** None known.
- **Test.** `tests/reproductions/ingest_ignores_zone_before_hyphen.py`.
