# A small probe hid the timeouts of hung large uploads

- **Found by** an independent model's review of [the fix for slow uploads](slow-and-hung-log-uploads-look-alike.md).
- **Symptom.** One indexer's PUTs of over 32 KiB hung during a bulk of 1 MB. Small writes failed for 74 and 114 s, against 18 to 20 s before that fix.
- **Cause.** Any successful probe discarded the upload's timeout, even one that showed ample bandwidth.
- **Fix.** A second probe starts 200 ms before the timeout. If it finishes in time, bandwidth is not the cause, and the timeout counts. Writes fail for 19 to 20 s.
- **Failed attempt.** At first that timeout also ended a bulk's longer wait, although its upload could still succeed. Now only other failures do.
- **Cost.** One more PUT for each upload that times out. [A later fix](store-latency-hides-hung-uploads.md) allows for the store's latency. The timeout still grows by 1 s per 100 KB.
- **Test.** `hung_large_uploads_delay_ejection.py` and `reports_hung_large_uploads_although_small_ones_succeed`.
- **A later bug.** If each PUT of one indexer ran at 5 KB/s, writes failed for 42 and 56 s. [A comparison with a peer](../upload-comparison.md) takes that to 12 s: `reports_a_fault_that_a_peer_lacks_until_it_ends`.
  A stricter probe was rejected without a run: six uploads that share the supported 32 KiB/s have the same rate. It takes a comparison between indexers.
  The leader's two comparisons were also rejected without a run. A report of failing uploads makes every other indexer send 220 KiB of probes every few seconds, which would starve a store of 32 KiB/s.
  A probe's duration, reported as that of an upload, would be compared with the others' small slots, and eject the busiest indexer of a slow store.
