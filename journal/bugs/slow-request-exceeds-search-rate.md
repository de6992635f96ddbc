# A slow request exceeded its key's search rate

Found by an independent model's test of the core.

- **Symptom:** a request that was over 2 s old got 429 for a limit of 10,000 searches a second, at 5 a second.
- **Cause:** the limiter was given the request's start as the current time, so its age counted as debt.
- **Fix:** it gets the current time.
- **Test:** tests/reproductions/slow_request_exceeds_search_rate.py
