# Serving while the whole store is slow

## Problem

With 2 s of added store latency, an independent model's audit saw 100 of 100 searches with an API key fail, and at 3 s nearly all searches.
No promise needs a fast store: a probe that started at most 1.8 s before a request proves the ownership whenever it ends.

## Changes

Measured with development builds on three shared cores, one run each. The brownout has 3 indexers, 3 searchers, about 50 searches and 10 bulks a second, and 30 s of added latency.

| Change | Result |
|---|---|
| The catalog waits for a probe, as views do. An outage is 2 s without an answer, instead of 2 s since the start of an answered probe. Probes time out after 8 s instead of 3 s. | With 2 s on the log prefixes, 100 of 100 searches with a key succeeded. With 3 s on the whole store, 0 of 340 did, and 28 of 170 bulks. |
| Reads are sent while the bucket is confirmed after a stall | At 3 s, 338 of 339 searches (median 1.5 s) and 170 of 170 bulks (4.6 s). At 2 s with 10% errors, all 340 (0.5 s) and 171 (3.8 s). |
| A view that must include every write needs a probe from 1 s before its arrival, not before its first wait has ended. Catalog records need a responsive store, not the lease. | One wait for a probe less each. Together, at 3 s, 340 of 340 searches and 170 of 170 bulks. Searches of the first 3 s are not counted in any row, and some failed. |

The first guess for the failures at 3 s was a lack of CPU, and then a connection limit. Both were wrong. After 2 s of silence, `GuardedBackend` held every request until it had read the leader record.
The requests that it then released took 3 s, which was 2 s of silence again, so it held their responses too. A read that is sent during that confirmation is as safe as one that was in flight
before it, since neither response is used until it ends. After a pause or 6 s of silence, reads still wait.

**Rejected**, from the design: a silence threshold that follows the last latency. It would hide a bucket that is replaced just after a stall.

## Cost and limits

- A store that hangs holds up to 320 probes per indexer instead of 120.
- A sudden rise to latency L stalls requests once, for 2 s + L.
- An indexer still reports a probe of over 1.8 s as a lost store, so that a single slow indexer loses its shards. The health is therefore red.
- In the simulation's `store-slow`, before the last change, 3 to 14 of about 50 bulks failed in each of 5 seeds. The sampled failures waited for a catalog change.
- That scenario requires two thirds to succeed, and failed in 2 of 20 seeds. With the lease confirmed while an index is created, it fails in 1 of 20 (seed 2), which is within noise.
  A bulk to a new index waited for the preceding catalog batch, its own, and its log slot: up to 9.6 s.
- A catalog write now overlaps one that has taken 500 ms, and repeats its entries, so that no order of failures leaves a gap. By itself that took the scenario from 27 to 9 failures in the same 300 seeds.
  A bulk to an index that is being deleted still fails: the deletion needs three writes in turn, which take 9.6 s of the bulk's 8.5 s.
