# `dunlin ingest` misreported the lines of a pipeline

Found by an independent model's test of 0.5.0 (`ingest_misreports_lines_of_pipelines`).

- **Symptom:** lines that conflicted on a pipeline's `_id` or were dropped counted as stored, and routed lines were not yet searchable at its end.
- **Cause:** it took every 409 for its own retry, and refreshed only `--index`.
- **Fix:** it reads each item's `_id`, `_index` and `result`. A conflict on another id is a refusal, or after a retry, when that cannot be told, a note. Responses are larger by those three members.
- **Test:** `ingest_reports_what_a_pipeline_made_of_its_lines`.
