# Overload gave a 503 or a reset where 429 is promised

Known from the benchmarks and the manual. Each case was reproduced on real processes before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| Bulks that were admitted before the store's bandwidth fell got 503, and were stored. | A fixed deadline | They [wait](large-bulk-never-succeeds.md) while uploads complete, or could still be running at 32 KiB/s. |
| One shard refused its part of a bulk for its size or its deletes, after another had logged its own. | The admission check knew neither limit, and the router gave up at its deadline. | The check covers both. A part that is still refused is repeated for up to 90 s. |
| A client that was sending a refused body got a reset. | From 1,800 delayed refusals on, bodies were not received. | They always are, for up to 5 s. |

- **Failed attempt:** counting only confirmed uploads as progress. At 300 KB/s, 8 of 24 bulks still got 503.
- **Result:** the simulation of [a ninth of the bandwidth](../write-admission.md#admitted-bulks-that-timed-out) now has one 503 in three seeds, where an earlier build had 227.
  85 other bulks outlasted their client's timeout.
- **Cost:** those bulks took up to 44 s. A bulk of 128 or more deletes for several shards asks them first. Receiving refused bodies took a quarter of a core in
  [an earlier flood](../write-admission.md#overload-of-the-cpu), which was not repeated.
- **Limits:** a client with a shorter timeout still retries a stored bulk. Eviction before a 429 has [its own record](evicted-refusal-gets-no-response.md).
- **Test:** tests/reproductions/overload_gives_503.py and overload_resets_refused_bulk.py, and `partly_applied_write_outlasts_overload_but_not_an_outage`.
