# A drain loses the usage of writes whose outcome is unknown

- **Status.** Open.
- **Found by** an independent model's test of the operator's tools.
- **Symptom.** A bulk gets 503 while the log prefixes stall, and its node is drained before the stall ends. The lines are then stored and never counted, and no warning is logged.
- **Cause.** Only a task on the receiving node, in `dunlin-router/src/metering.rs`, has such a batch's key and line sizes. `leave_cluster` neither waits for it nor stores them.
- **Options, none of them built.** Waiting cannot cover a stall that outlasts the 30 s of a drain. Counting the batch in full would charge for lines that may never be stored. A fix must hand the batch to another node, which needs a new message or stored type.
- **Test.** `drain_loses_usage_of_unanswered_writes.py`, an expected failure.
