# A store's latency hides an indexer's hung uploads (open)

- **Found by** an independent model's test of 92662e5.
- **Symptom.** Large PUTs of one indexer hung, and its others took 220 ms. Writes failed for 74 and 128 s, against 30 s in the manual and over 180 s in 0.3.0. Latencies of 50 to 300 ms passed.
- **Cause**, from the code: a timeout counts only if a probe answers within `FAST_PROBE_TIMEOUT`, 200 ms.
- **No fix was tried.** The probe would have to be compared with that store's usual latency.
- **Test.** `store_latency_hides_hung_large_uploads.py`, in `tests/reproductions` and expected to fail.
