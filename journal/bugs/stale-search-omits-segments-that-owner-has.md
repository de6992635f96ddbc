# In a store outage, stale searches omitted segments that their owner had cached

- **Found by** an independent model's test of the core.
- **Symptom.** After 24 concurrent cold searches, every later one took 8 s and had 320,000 to 360,000 of 480,000 lines, while the idle owner had every byte.
- **Cause.** A busy owner declines stored chunks. Their load then waited for the store and never returned to the owner, and later searches joined it.
- **Fix.** While a store has answered nothing for 0.4 s, a load asks the owner again every 0.4 s.
- **Tried and removed.** An owner that declines nothing while its store is down. With one core it then answered a stale read of the catalog too late, and a late heartbeat would cost it its shards.
- **Cost.** In an outage, one small request per 0.4 s for each batch of chunks that the owner lacks.
- **Test.** `load_returns_to_the_owner_while_the_store_is_down`. It replaces a script of 80 s, which passes.
- **First shown by** `stale_search_omits_segments_that_owner_has.py`, which a Rust test replaces.
