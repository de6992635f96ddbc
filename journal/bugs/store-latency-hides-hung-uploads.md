# A store's latency hides an indexer's hung uploads

- **Found by** an independent model's test of 92662e5.
- **Symptom.** Large PUTs of one indexer hung, and its others took 220 ms. Writes failed for 74 and 128 s, against 30 s in the manual and over 180 s in 0.3.0. Latencies of 50 to 300 ms passed.
- **Cause.** A timeout counted only if a probe of 20 KiB answered within 200 ms, including the store's latency.
- **Fix.** The probe's timeout adds the least latency of three uploads of one byte, up to 300 ms.
- **Cost.** Three more PUTs for each upload that comes within 1.4 s of its timeout.
- **Limit.** A higher latency may be the queue of a saturated link, for which no indexer is ejected. From about 500 ms on, [a comparison with a peer](../upload-comparison.md) detects them.
- **Tests.** `store_latency_hides_hung_large_uploads.py` and `distinguishes_hung_from_slow_uploads_despite_latency`.
