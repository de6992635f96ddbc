# A deletion that got 503 erased writes that were acknowledged afterwards

- **Found by** an independent test with a store outage.
- **Symptom.** `DELETE /logs` got 503 after 30 s. A write was then sent through a node with a cached entry, and got 201 when the store returned. A second later the deletion erased it: in 5 of 20 indexes after an outage, and in 3 of 20 after hung uploads.
- **Cause.** The request's deadline bounded only the catalog's decision. Its log write and its delivery are repeated without end, and until then the shards knew nothing of it.
- **Fix.** The catalog decides a deletion only after every shard of the index has logged its *intent*. The intent has no effect until the request's deadline, before which the client gets no error.
  After it, or after a takeover, the shard asks the catalog before it logs a write to that index. If the deletion was decided, the shard logs it first, and the write goes to the index's successor.
  Otherwise the write proceeds, and an answer 25.5 s or more after the intent removes it. So nothing is rolled back, and no message has to arrive for writes to resume.
  The answer includes [decisions that are not yet durable](failed-creation-follows-later-deletion.md). An intent is stored as a catalog entry of the shard, so no record format changed.

| Rejected option, by reasoning | Why |
|---|---|
| A shard refuses a late deletion | Another shard, or another index of the request, may already have logged it. |
| The catalog undoes a deletion that became durable late | It misses a deletion that is durable in time and delivered late, and a successor cannot know whether it was delivered. A policy can also change while it ignores that index. |
| Never answer 503 | The client's own timeout has the same effect. |
| Shards accept writes only under a lease from the catalog | Every write would stop in a long outage of shard 0. |
| A first phase that blocks writes, and a rollback | Every deletion would delay writes, and a lost rollback would block an index for good. |

- **Failed attempt.** The shard first waited until the deletion was durable before it logged the write, within the write's one timeout. That failed a bulk in 2 of 50 seeds of `store-slow`.
  It now only appends the deletion, and the catalog's answer restarts the timeout.
- **Cost.** One more log round for a deletion. On a store with 50 to 300 ms of latency, in three runs each on busy cores, the median of 15 deletions rose from 0.70-0.76 s to 0.87-0.98 s,
  and one deletion of 1,000 indexes from 0.78-1.09 s to 1.06-1.21 s. With 1.5 s more for each log upload it rose from 6.1-6.4 s to 8.6-8.8 s.
  Every batch takes its shard's lock once more, which was not measured. After an interrupted deletion, a bulk with that index needs the catalog, and gets 503 without it.
  A deletion no longer begins while one of its shards is unreachable or needs over about 7 s for a log write, so it must be repeated.
  In an independent model's test with saturated uploads, the first attempt succeeded in 2 of 23 runs, against 11 of 16 before (`overloaded_shard_blocks_deletion.py`). Each attempt logs a new intent; reusing a durable one is untried.
- **Result.** That test also made about 1,100 deletions under faults, and lost none of 8,440 checked writes. The code before lost 56.
- **Test.** `late_deletions.rs` in the indexer's tests; `deletion_is_decided_only_after_every_shard_has_logged_its_intent`; `tests/reproductions/refused_deletion_erases_later_writes.py`.
  `pending_deletion_fails_partial_search.py` cut its link before the deletion, which would now never begin. It cuts it between the intent and the deletion.
  That script and `write_acknowledged_after_index_is_gone.py` could not fail, since the leader moved the catalog after 4.6 s. Both now pause it, and the second then fails on 0.5.0.
