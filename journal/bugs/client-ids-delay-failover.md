# Millions of client ids delay a failover on a narrow network (open)

- **Found by** the surge benchmark on separate machines: 6.8 s with 11 million ids.
- **Symptom.** On one machine, the first bulk after the kill of their owner takes 2.7 s. With 16 MB/s from the store it takes 8.6 s (one run each).
- **Cause.** The successor loads 8 bytes for each id before it decides a write with an id. The load already overlaps the replay and the lease, so it is bound by bandwidth. [id-lookup.md](../id-lookup.md) has the earlier attempts.
- **What would not**, by arithmetic. Loading the segments' filters first takes a quarter of the bytes, but adds reads for their false positives and only moves the limit. Deciding a write without the hashes could store an id twice.
- **What would.** A standby that keeps the hashes, for twice the memory. It was not attempted.
- **Test.** `tests/reproductions/client_ids_delay_failover.py`, an expected failure.
