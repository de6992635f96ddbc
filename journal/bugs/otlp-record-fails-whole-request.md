# One OTLP record failed its whole request

Found by an independent model's test of requests that write or delete.

- **Symptom:** a record of 18 MiB of NUL bytes got 413 for the request, which exporters do not retry. So did 8,192 records that share a 14 KB resource.
- **Cause:** a document past the document limit still counted towards the request's total, and exceeding that total failed the request.
- **Fix:** both limits reject single records, which `partial_success` counts. They are checked before the resource is copied.
- **Test:** tests/reproductions/otlp_record_fails_whole_request.py, and `rejects_only_the_records_past_the_total_size`.
