# `--time-zone` shifted a time with a literal `+00:00`

- **Found by** an independent model's test of 5040ecb, which caused it.
- **Symptom.** Under the format `dd.MM.yyyy HH:mm:ss'+00:00'`, `--time-zone=+02:00` stored 12:00 UTC as 10:00 UTC.
- **Cause.** Only the literals `Z`, `UTC` and `GMT` counted as a zone.
- **Fix.** A zero offset counts too. No cost.
- **Test.** `ingest_time_zone_shifts_literal_offset.py`.
