# A non-ASCII OTLP index prefix was ignored

Found by an independent model's test of requests that write or delete.

- **Symptom:** with `X-Dunlin-Index-Prefix: équipe-`, records went to `logs-*` with a 200.
- **Cause:** a header that is not ASCII counted as absent.
- **Fix:** it is read as UTF-8, and anything else gets a 400.
- **Test:** tests/reproductions/otlp_prefix_falls_back_to_default.py
