# Released shards waited for the slow prefixes of their old log

- **Found by** an independent test.
- **Symptom.** Both log prefixes of an indexer hang. It releases its shards after 2.5 s, but they are served only 15 or 31 s later (4 of 4 runs).
- **Cause.** The successor began to fence that log just before the release, and read the head again only when the attempt had timed out. Its read of the seal markers could hang likewise.
- **Fix.** Beside either wait it reads the head every second, and starts again once that no longer names a stream that it waits for.
- **Rejected** without a run: starting again at any change of the head. An owner that keeps committing would then cancel every slow seal.
- **Cost,** by design: one GET a second for each takeover that has lasted over a second.
- **Result.** In the script of the find, the longest gap between acknowledged writes fell from 18 to 34 s to 4 s, in two runs.
- **Tests.** `successor_that_waits_for_the_old_log_notices_a_release`, which takes 26 s of simulated time without the fix. `replay_from_outdated_head_loses_nothing_and_reports_no_corruption` now hides the head until the seal, to reach its case.
