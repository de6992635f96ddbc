# Without a coordinator, a stall beside a store's outage stops writes (open)

- **Found by** an independent model's test of 37cd819, which caused it.
- **Symptom.** With one of two stores down and no coordinator, 20 of 20 writes got 429, 30 s after a 3 s stall of the other store.
- **Cause**, from the code: only another store's check or a leader's renewal shows that the stalled store has not moved.
- **No fix was tried.** That commit stays, since resuming without such evidence lost 984 acknowledged writes.
- **Test.** `stall_without_coordinator_stops_writes.py`, expected to fail.
