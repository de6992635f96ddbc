# A point in time failed to open for over 30 s while an indexer's commits hung

- **Found by** an independent model's review of changed fault tests, in simulation only.
- **Symptom.** In 40 seeds of `head-uploads-lost`, the last failed request to open one was sent up to 37 s into the fault. The manual allows 30 s.
- **Cause.** Probes started only after a swap had failed, which takes 15 s, and then needed three rounds of 5 s.
- **Fix.** A head that is unanswered for 4 s starts [a comparison with a peer](../upload-comparison.md), which has the cost.
- **Test.** `points_in_time_open_30_seconds_after_commit_uploads_begin_to_fail`.
