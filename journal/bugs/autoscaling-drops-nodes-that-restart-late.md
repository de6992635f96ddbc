# After a full stop, the autoscaling signal dropped nodes that started late

- **Found by** an independent test of the operator's tools.
- **Symptom.** Five of six searchers started 15 s after the leader, and the signal was 2.
- **Cause.** A leader that inherits no signal adopted the current count for only 10 s.
- **Fix.** In a cluster that has run before, it does so for 2 minutes, or until a node drains. The chart's window of 60 s covers the time in which nodes are still missing.
- **Cost.** Scale-in after a full stop begins 110 s later. The count is not stored, so a node that starts later still is dropped.
- **Test.** `nodes_that_start_late_after_a_full_stop_are_kept`.
