# A tail over four days failed

Found by an independent model's test of the clients.

- **Symptom:** `dunlin tail --since 4d` exited with a 400 for too many buckets.
- **Cause:** one `date_histogram` asked for every five-second bucket since the start.
- **Fix:** a `composite` aggregation returns the oldest 60,000. The start then moves forward, so later polls get the rest. Standard error has a note when it first moves.
- **Cost:** the change of aggregation was not timed. The command still sends one request for each bucket: 69,000 lines in as many buckets took 83 s in a development build on a loaded machine.
- **Test:** tests/reproductions/tail_fails_with_since_of_four_days.py
