# A scroll id outgrew the limits of a request

- **Found by** an independent model's test of reads. A model's review while fixing it found the same for long sort values.
- **Symptom.** A scroll with 500 trace ids in its query got 400 for its id in a URL. With 65,000 long values it got 413 for its id in a body.
- **Cause.** The id held the whole search and the last hit.
- **Fix.** The holders of the snapshot keep a search or a position of over 2 KiB, and hand it over with the snapshot. They keep the two newest positions, which is enough to repeat a request with the newest id.
- **Limit.** A position of over 128 KiB stays in the id, which then has to be sent in a body. Holding those would let 100 scrolls of one key pin 1.4 GB for a 7 MB value.
- **Cost**, by design: two more rounds of calls to searchers for each held value and page. A holder keeps up to 64 MiB for one key and 256 MiB in all, and then answers 429.
- **Test.** `tests/reproductions/scroll_id_outgrows_request_limits.py`, `keeps_ids_short_for_large_searches_and_positions` in `paging.rs`, and the tests of scroll state in `dunlin-searcher`.
