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

## The first seconds

Requests that arrived about 2 s after the store had become 3 s slower failed: searches after 8 s without a view, and bulks with 429 or 503. The same brownout, counted from its start, with development builds:

| Change, added to the rows above | Onsets with a failure | Slowest bulk |
|---|---|--:|
| None | Searches failed in the one run, and in two of three earlier ones | 8.6 s |
| A view that needs a refresh confirms the lease at its arrival, as other views did. It had waited for a further probe before and after each refresh, 1.4 s each. | No search in 3; three bulks in 1 of 3 | 9.2 s |
| The guard reads the leader record after 0.5 s of silence, and accepts that read if the silence becomes a stall | 0 of 5, and 0 of 2 at 2 s with 10% errors | 7.1 s |

The guard had started its read when it detected the stall. One late response moves that detection to 3 s, so it held everything for 6.3 s, and admission gives up after 4 s. A read from within the same silence is as good:
either can be fooled only by a response of the old bucket that is delayed across the whole replacement. After a pause or 6 s of silence, the early read is ignored.

The health was red because one flag meant both "move my shards if I am the only one" and "my shards are not served". A second flag now says that probes are answered within 4.25 s, half of a write's timeout.

## Cost and limits

- A store that hangs holds up to 320 probes per indexer instead of 120.
- A sudden rise to latency L stalls requests once, for about 0.7 s + L.
- An indexer still reports a probe of over 1.8 s as a lost store, so that a single slow indexer loses its shards.
- In the simulation's `store-slow`, before the last change, 3 to 14 of about 50 bulks failed in each of 5 seeds. The sampled failures waited for a catalog change.
- That scenario requires two thirds to succeed, and failed in 2 of 20 seeds. With the lease confirmed while an index is created, it fails in 1 of 20 (seed 2), which is within noise.
  A bulk to a new index waited for the preceding catalog batch, its own, and its log slot: up to 9.6 s.
- A catalog write now overlaps one that has taken 500 ms, and repeats its entries, so that no order of failures leaves a gap. By itself that took the scenario from 27 to 9 failures in the same 300 seeds.
  A bulk to an index that is being deleted still fails: the deletion needs three writes in turn, which take 9.6 s of the bulk's 8.5 s.

Those failures are [fixed](bugs/catalog-steps-exhaust-write-timeout.md).
