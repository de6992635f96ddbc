# A drain loses the usage of writes whose outcome is unknown

- **Status.** Fixed, unless every node stops during the stall.
- **Found by** an independent model's test of the operator's tools.
- **Symptom.** A bulk gets 503 while the log prefixes stall, and its node is drained before the stall ends. The lines are then stored and never counted.
- **Cause.** Only a task on the receiving node, in `dunlin-router/src/metering.rs`, has such a batch's key and line sizes. The drain neither waited for it nor stored them.
- **Partial fix.** After its last request, the node waits up to 10 s for those tasks, within the timeout for requests, and logs a warning if one remains.
- **Cost.** A node with a write in doubt exits up to 10 s later, as when the whole cluster stops under load. It still exits within 30 s.
- **Fix.** Waiting cannot cover a stall that outlasts the 30 s of a drain, and counting the batch in full would charge for lines that may never be stored. So within a second the node
  sends the batch's key and sizes to a random node that is not draining, which asks the owner for its outcome. The sender then stops, also if that call has no answer, so no batch is counted twice.
- **Rejected**, from the design. Counting at the owner, in the log record, would also survive a stop of every node. It needs the key in each record, and a position per shard in the ledger so that a replay counts nothing again: two new formats.
- **Tests.** `drain_loses_usage_after_short_stall.py` and `drain_loses_usage_of_unanswered_writes.py`.
