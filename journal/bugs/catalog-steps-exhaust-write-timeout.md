# On a slow store, a request that waited for a catalog change timed out

- **Found by** the simulator's `store-slow`, in which every store request takes 3 s longer.
- **Symptom.** In 60 seeds, 667 of 12,365 bulks failed, and 3 seeds fell below the scenario's two thirds. Gets and searches failed too.
- **Causes.** One timeout covered a refusal by a deleted index, the end of its deletion, the creation and the write: five store requests in turn. A get had one for all its rounds.
  A point in time that waited over 8 s for its commit also marked its shard as unavailable, so other searches failed after 200 ms.
- **Fix.** Each answer of the catalog restarts the timeout, for at most twelve rounds of one wait, so the limit follows the store's latency. A committed view's timeout marks nothing.
  The scenario now requires every bulk, get and search to succeed from its tenth second. A labelled result counts for a search that allows stale ones.
- **Result.** 0 of 300 seeds fail.
- **Failed attempts.** Counting every completed round, since a batch's timeout completes one too. Counting no round with an `Unavailable` result then failed 3 of 120 seeds, since "is still being deleted" is an answer. A batch's own failure is now a separate error.
- **Cost.** A write that waits for the catalog and then meets an outage gets its error 8.5 s after that answer, instead of after its arrival.
- **Open.** A point in time whose commit needs three uploads in turn still fails to open on such a store: `opens_every_point_in_time_on_a_slow_store`, an expected failure.
- **Test.** `keeps_promises_and_serves_in_every_scenario`, and `serves_every_request_on_a_slow_store` with the seeds that showed each cause.
