# A store outage ejected the indexer that got the writes

- **Found by** a model's review while fixing [failed links](unreachable-indexer-keeps-its-shards.md), with a scenario in which a degraded store must move nothing.
- **Symptom.** During a 20 s stall or outage of the whole store, one healthy indexer was ejected as slow and failed `/_ready`: 10 of 40 seeds on 0.3.0.
- **Cause.** It refused every write while the others got none, so its refused fraction was far above the median of 0.
- **Fix.** An indexer that cannot reach the store reports no refused fraction.
- **Twin.** With 80% of all requests throttled, one indexer missed 3.5 s of probes by chance and lost its shards: 1 of 80 seeds. While the store throttles an indexer,
  the leader now waits 10 s instead of 1.5 s. By design, that delays the replacement of an indexer that alone is throttled.
- **Test.** The scenario `store-degraded`: `keeps_shards_in_place_while_the_whole_store_is_degraded` in `dunlin-sim`.
