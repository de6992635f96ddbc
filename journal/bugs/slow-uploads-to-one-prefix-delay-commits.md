# A data prefix that delayed only uploads held a commit until its timeout

- **Found by** the design's own list of limits.
- **Symptom.** Each upload to that prefix held its commit for 15 s plus 1 s per 100 KB, again whenever the 30 s of avoidance had ended.
- **Cause.** The probes of a slow prefix are reads.
- **Fix.** An upload that has run for 3.5 s sends one byte to its prefix and to the next. If only the next answers, the object is renamed, 5 s after its start.
- **Cost.** Two small PUTs every 3.5 s for each such upload, and none while the log is congested.
- **Test.** `commit_leaves_a_data_prefix_that_delays_only_uploads`.
