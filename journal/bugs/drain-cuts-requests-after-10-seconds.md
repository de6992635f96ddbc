# A drain cut requests after 10.5 s

Found by an independent model's test of the operator's tools.

- **Symptom:** a bulk whose body took 14 s was reset by a node that had 30 s to exit.
- **Cause:** the timeouts for work and for requests were chosen to sum to 27 s, but they run concurrently.
- **Fix:** requests get all that the 30 s leave: 23.5 s.
- **Cost,** by design: a node with a stalled client exits 13 s later.
- **Test:** tests/reproductions/drain_cuts_requests_after_10_seconds.py
