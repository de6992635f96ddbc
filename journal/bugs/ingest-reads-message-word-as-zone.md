# `dunlin ingest` read the start of a message as a zone

- **Found by** an independent model's test of the clients.
- **Symptom.** `MST_USER`, `EST-web01` or `-1200.50` after a time moved the line by hours.
- **Cause.** The zone could be a part of a longer word.
- **Fix.** After a space it must end its word, unless a process id follows as in PostgreSQL's `EST-512`.
- **Test.** `tests/reproductions/ingest_reads_message_word_as_zone.py`.
