# `dunlin ingest` split a trace at an indented level name

Found by an independent model's test of the fixes of ingested times. A fix had caused it.

- **Symptom:** a traceback with the line `    DEBUG = env("DEBUG")` became three documents.
- **Cause:** any number of spaces before a level counted as its padding.
- **Fix:** padding has at most three spaces, and only one before a level that ends with a colon.
- **Test:** tests/reproductions/ingest_splits_trace_at_indented_level_name.py
