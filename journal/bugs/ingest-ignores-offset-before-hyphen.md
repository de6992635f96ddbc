# `dunlin ingest` ignored an offset before a hyphen

- **Found by** an independent model's test of unreleased changes.
- **Symptom.** `10:00:00 +02:00-INFO` was stored 2 hours off.
- **Cause.** The rule that keeps `EST-web01` from being a zone also applied to offsets.
- **Fix.** A numeric offset may precede a hyphen.
- **Test.** `ingest_ignores_offset_before_hyphen.py`. No cost.
