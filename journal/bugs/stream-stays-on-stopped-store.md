# Every log stream needed both of two stores

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** An indexer that was killed 60 s after one store went down was not replaced.
- **Cause.** A stream used adjacent prefixes, and two stores hold alternate ones. A replacement avoided only one prefix, and a stream that followed a seal avoided none.
- **Fix.** A new stream avoids each store that has answered nothing for 2 s, except the one that holds `meta/`. If no adjacent prefixes remain, it uses two at distance 2, which its id records. The fencing rules are unchanged.
- **Rejected.** A stream with one stripe needs no new format, but could not detect or survive a slow prefix.
- **Cost.** Shard heads have version 6, since an earlier build would look in the wrong prefix. Such a stream stays in one store until it ends, so a later outage of that store stops its writes at once.
- **Tests.** `tests/reproductions/stream_stays_on_stopped_store.py`, and `stream_uses_any_two_usable_prefixes_and_prefers_adjacent_ones` in `dunlin-store`.
