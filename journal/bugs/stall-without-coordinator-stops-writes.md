# Without a coordinator, a stall beside a store's outage stopped writes

- **Found by** an independent model's test of 37cd819, which caused it.
- **Symptom.** With one of two stores down and no coordinator, 20 of 20 writes got 429, 30 s after a 3 s stall of the other store.
- **Cause**, from the code: only another store's check or a leader's renewal shows that the stalled store has not moved.
- **Fix.** If the record had not changed for 2.5 s before a stall of under 6 s, the lack of a renewal shows nothing, and the indexer resumes once the other stores are unreachable. All 20 writes succeed.
- **Rejected.** Resuming after every such stall. A move that stops the coordinators during it would go unnoticed, as when 984 acknowledged writes were lost.
- **Cost.** An indexer without a leader and without its other stores misses a move without `dunlin retire` that takes under 6 s. It already missed one that did not interrupt it.
- **Tests.** `brief_interruption_ends_although_the_other_store_has_only_just_failed` and `stall_is_leaderless_only_if_renewals_ended_before_it`.
