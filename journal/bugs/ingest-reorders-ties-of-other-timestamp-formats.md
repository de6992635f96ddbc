# `dunlin ingest` reordered ties of `@timestamp` outside RFC 3339

- **Found by** an independent model's test of the clients.
- **Symptom.** 20 lines of `2026-01-02 03:04:05` came back in another order.
- **Cause.** Only RFC 3339 got a tie's nanoseconds, since a mapping's `format` may read another spelling differently.
- **Fix.** Every date that starts with the year gets them. Replacing a number would change its type, so a note counts those ties and names `--time-field @timestamp`.
- **Cost**, from the design: such a tied value is stored in RFC 3339.
- **Test.** `tests/reproductions/ingest_reorders_ties_of_other_timestamp_formats.py`.
