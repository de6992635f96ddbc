# A point in time fails to open for over 30 s while an indexer's commits hang (open)

- **Found by** an independent model's review of changed fault tests, in simulation only. `commit-uploads-fail` checked no request for 60 s, while the manual allows failures for 30 s.
- **Symptom.** In `dunlin-sim --scenario commit-uploads-fail --seed 9`, a request that opens a point in time 39.8 s into the fault gets 503 after 8 s. No other of the seeds 0 to 29 has such a failure.
- **Cause.** The store loses only the indexer's PUTs of heads. Its first swaps fail 22 s into the fault, it is isolated after 46 s, and a successor serves after 48 s.
- **No fix was attempted.** The scenario now requires every other kind of request to succeed from 30 s on, which holds for those 30 seeds.
- **Test.** `points_in_time_open_30_seconds_after_commit_uploads_begin_to_fail` is expected to fail. It runs `head-uploads-lost`, which opens points in time from 30 s on.
