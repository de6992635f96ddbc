# Log streams stayed on a store that refused uploads

- **Found by** an independent model's test of [an earlier fix](stream-stays-on-stopped-store.md).
- **Symptom.** One of two stores answered every PUT with 500. An indexer that was killed 80 s later was not replaced.
- **Cause.** A new stream avoided only a silent store, and this one served reads.
- **Fix.** A replacement stream avoids the whole store of the failing prefix, unless that store has served a read that the prefix has not. Data objects then avoid it for 30 s.
- **Failed attempt.** Changing only the stream. A shard moves after two fast commits, and each data prefix of that store delayed one by 15 s.
- **Cost.** With two stores, failing uploads to one log prefix can put a stream wholly in the store of `meta/`, whose outage then stops its writes at once.
- **Later fix.** [An indexer without writes](idle-catalog-owner-stays-on-store-that-refuses-uploads.md) did not detect the fault.
- **Test.** `tests/reproductions/stream_stays_on_store_that_refuses_uploads.py`
