# A short outage duplicated lines of Loki, HEC and OTLP

Found by an independent model's test of 0.5.0 (`short_outage_duplicates_protocol_lines`).

- **Symptom:** a sender with a timeout of 5 s repeats a batch that is then stored too.
- **Cause:** those protocols have no ids, and a write can wait 8.5 s. The promises allow it.
- **Fix:** none in the code. The manual advises a timeout of 30 s.
