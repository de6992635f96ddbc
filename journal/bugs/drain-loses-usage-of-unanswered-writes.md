# A drain loses the usage of writes whose outcome is unknown

- **Status.** Fixed if the outcome arrives during the drain. Open for a longer stall.
- **Found by** an independent model's test of the operator's tools.
- **Symptom.** A bulk gets 503 while the log prefixes stall, and its node is drained before the stall ends. The lines are then stored and never counted.
- **Cause.** Only a task on the receiving node, in `dunlin-router/src/metering.rs`, has such a batch's key and line sizes. The drain neither waited for it nor stored them.
- **Partial fix.** After its last request, the node waits up to 10 s for those tasks, within the timeout for requests, and logs a warning if one remains.
- **Cost.** A node with a write in doubt exits up to 10 s later, as when the whole cluster stops under load. It still exits within 30 s.
- **Why the rest is open.** Waiting cannot cover a stall that outlasts the 30 s of a drain. Counting the batch in full would charge for lines that may never be stored. A fix must hand the batch to another node, which needs a new message or stored type.
- **Test.** `drain_loses_usage_after_short_stall.py` passes. `drain_loses_usage_of_unanswered_writes.py` is an expected failure.
