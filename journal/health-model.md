# One health model, with zones

## Problem

Four detectors judged a member, six grace deadlines said whether the leader could observe, and there were three backoffs and five limits on removals. Each fix had added one.
With three zones, the guards against congestion fired on every zone failure. A leader in a zone with 30% packet loss kept leading and removed healthy nodes 21 to 51 times, and a zone
without peers and store stayed ready.

## Design

- `Observations` has a row per member. `ObservationClock` stops while the leader is starved or hears no worker, and for twice that gap afterwards. After an election, silence simply starts later.
- `decide_health` is a pure function of that table and the published state. One `quarantine` field replaces four flags of `Member`.
- A heartbeat is late 150 ms after its hold time, which one TCP retransmission exceeds. That one measure finds a lossy zone, and gives the leader its score. A standby gets its own from probes
  with two connections and a timeout of 180 ms. Both count the same 16 voters of each role.
- Heartbeats carry the time since the store last answered, so the leader compares indexers instead of waiting for a flag.

The rules for ejecting slow members, and for choosing the faulty end of a link, are unchanged. They now share the backoff and the budget. The constants fell by much less than the 70 that were estimated: see below.

## Old and new rules on the same seeds

`dunlin-sim --failover NAME --count 40 --counts`, in simulated time with little data. The old rules are those of fd521105. Waits are each seed's longest, as the median and the maximum. Counts are sums over the seeds.
A false removal is a healthy node that left the members, was quarantined or became unready. `large-zone-isolated` has 4 seeds. The fall in failures of `slow-store` comes from another change.

| Scenario | Wait in s, old | New | Failed requests, old | New | False removals, old | New |
|---|--:|--:|--:|--:|--:|--:|
| `indexer-killed` | 2.63, 2.99 | 2.61, 2.92 | 0 | 0 | 0 | 0 |
| `indexer-paused` | 3.06, 3.27 | 3.04, 3.26 | 0 | 0 | 0 | 0 |
| `indexer-partitioned` | 2.99, 3.53 | 3.00, 3.47 | 0 | 0 | 0 | 0 |
| `indexer-loses-store` | 5.86, 8.50 | 2.59, 3.07 | 11 | 0 | 0 | 0 |
| `late-indexer-paused` | 3.21, 3.44 | 3.13, 3.32 | 0 | 0 | 0 | 0 |
| `all-late-indexer-paused` | 4.17, 4.64 | 3.06, 3.40 | 0 | 0 | 0 | 0 |
| `leader-and-indexer-killed` | 2.59, 3.08 | 2.44, 2.71 | 0 | 0 | 0 | 0 |
| `leader-and-indexer-paused` | 3.31, 3.73 | 3.17, 3.43 | 0 | 0 | 0 | 0 |
| `leader-and-indexer-partitioned` | 3.31, 3.65 | 3.14, 3.54 | 0 | 0 | 0 | 0 |
| `leader-and-indexer-reset` | 2.59, 4.60 | 2.49, 2.83 | 0 | 0 | 0 | 0 |
| `leader-and-one-of-two-indexers-partitioned` | 3.29, 3.64 | 3.11, 3.63 | 0 | 0 | 0 | 0 |
| `standby-and-indexer-partitioned` | 3.02, 3.44 | 2.96, 3.59 | 0 | 0 | 0 | 0 |
| `standby-and-one-of-two-indexers-partitioned` | 3.01, 3.30 | 3.00, 3.29 | 0 | 0 | 0 | 0 |
| `standby-and-one-of-two-indexers-reset` | 5.06, 8.50 | 2.50, 2.79 | 1311 | 0 | 38 | 0 |
| `leader-loses-most-indexers` | 0.38, 0.43 | 0.39, 0.44 | 0 | 0 | 0 | 0 |
| `leader-loses-searchers` | 0.35, 0.45 | 0.34, 0.44 | 0 | 0 | 0 | 0 |
| `leader-loses-packets` | 2.64, 7.98 | 0.39, 0.48 | 2 | 0 | 250 | 0 |
| `zone-killed` | 2.64, 3.03 | 2.61, 2.84 | 0 | 0 | 0 | 0 |
| `zone-paused` | 3.58, 3.96 | 3.27, 3.57 | 0 | 0 | 0 | 0 |
| `zone-partitioned` | 3.47, 4.24 | 3.22, 3.90 | 0 | 0 | 0 | 0 |
| `zone-isolated` | 5.93, 8.04 | 3.20, 3.56 | 1071 | 0 | 0 | 0 |
| `zone-loses-store` | 8.00, 8.50 | 2.74, 3.24 | 85 | 0 | 0 | 0 |
| `zone-loses-packets` | 17.36, 27.50 | 3.25, 3.77 | 650 | 0 | 245 | 0 |
| `standby-zone-isolated` | 4.01, 8.00 | 3.05, 3.37 | 1070 | 0 | 0 | 0 |
| `standby-zone-loses-packets` | 15.77, 24.85 | 3.06, 4.72 | 522 | 0 | 26 | 0 |
| `large-zone-isolated` | 8.00, 8.00 | 3.44, 4.05 | 122 | 0 | 0 | 0 |
| `healthy` | 0.40, 0.43 | 0.39, 0.47 | 0 | 0 | 0 | 0 |
| `slow-store` | 3.41, 9.75 | 3.63, 6.62 | 278 | 0 | 0 | 0 |
| `store-stalls` | 2.72, 4.00 | 2.66, 3.13 | 0 | 0 | 0 | 0 |
| `overload` | 15.10, 22.12 | 17.51, 21.54 | 7590 | 7662 | 44 | 0 |

In `overload`, requests fail under both rules, and the median wait is longer now that nothing moves. In the isolated zones, the old waits include requests to nodes that stayed ready.
The worst waits of `standby-zone-loses-packets` and `large-zone-isolated` miss 4 s. Their causes were not found.

The code did not shrink. The leader, the election and the detectors had 97 constants and 2,628 lines without tests, and now have 72 and 3,556.

## On real processes

Two runs with 9 indexers, 12 searchers and 3 coordinators on a busy machine, with a debug build. Each fault hit the leader's zone for 30 s. No request through the other zones failed.

| Fault | Longest wait before | Now, in each run |
|---|--:|--:|
| Killed | 2.6 s | 2.6 and 2.8 s |
| Cut from peers and store | 3.8 s, and a third of all requests failed throughout | 3.9 and 3.3 s, and the zone is unready |
| Cut from the store | 8.3 s | 3.1 and 2.9 s |
| 30% packet loss | Over 10 s | 3.5 and 3.2 s |

## What failed

| First version | Result | Change |
|---|---|---|
| A zone fails if at most a quarter of each other zone is late within 1 s | The onset of an overload quarantined a zone by chance | At most a tenth of the others, within 3 s |
| Store failures count while indexers are starved | Overloads moved 47 shards in 20 seeds, also by the row above. The old rules moved 34 in 40. | They do not count while most indexers are late |
| A sealed indexer claims its shards again if it has leader contact, as before | Under loss it saw the seal before the assignment, and restarted the takeover: 4.9 s | It needs the response to a heartbeat that it sent after the seal |
| A search waits for a searcher that answers pings, as before | 6.2 s on a root in the lossy zone | It is hedged once that searcher is quarantined |
| A node tests for isolation only if its leader is silent | The leader was isolated with it, and kept answering. It also removed the other zones' searchers, so its own zone became half of the peers. | The test runs once the assignment is not current. A leader without a majority and the store removes nobody. |
| A standby with the lower score swaps the record that it read during its probes | A stalled read returned the leader's last urgent renewal, so the wrong side won | A read that outlasts the probes is not used |
| A searcher gets twice its timeout if its relay is silent | A lossy relay is heard but drops batches: 3 false removals in 100 seeds, and 2 in overloads | Also if the relay is late or quarantined |

Considered and not built: a leader that yields when its zone loses the store. Its record stays fresh for 4 s, which is enough to move the shards, and the later election moves nothing.

## What cannot reach 4 s

A takeover takes 2.1 to 2.4 s from the assignment, of which 2 s is the ownership lease. That leaves 1.6 s for detection.

- **Most indexers are busy and late, or the paused one's link is saturated.** Its silence then equals that of an overloaded indexer, and a false failover started the collapse in [overload.md](overload.md). The limit fell from 12 to 10 s.
- **A busy indexer loses only the store.** Its probes may be waiting for the CPU, so it takes the earlier path of about 6 s. So does every indexer with several stores.
- **11 M client ids at 16 MB/s** are 5.5 s of transfer, whatever the detector does.
- **The leader and an indexer stop answering.** The election now ends before the indexer's timeout, so only that 1 s and the lease remain. That gained 0.15 s in simulation. The three scripts showed no gain: 3.3 to 3.7 s with a debug build on a busy machine. More needs a shorter timeout or lease.
- **One store request in 100 stalls for 1 s.** On the path of a takeover, that can take any of these faults past 4 s.

## Costs

- A zone that loses packets for just over 1 s is out for 10 s, and the other two carry its load. No check of their spare CPU precedes that. By calculation, a loss of 5 to 10% is enough; only 30% was measured.
- An indexer whose store requests all fail for 1.2 s loses its shards, where 3.5 s were needed before.
- A renewal that takes over 300 ms is sent twice.

## A relay that rejoins

One seed of `standby-zone-loses-packets` removed a healthy searcher. Its relay was removed and rejoined 0.45 s later with a healthy row, which ended the searcher's doubled timeout. A member that is no longer a relay now counts as a failed one.

## Stalled reads and readiness

A partitioned node fails `/_ready` after its reads of the leader record have shown a running leader for 6 s. A stall of the first and of the last read passed the target of 10 s. Those reads are now sent twice
while the leader does not answer, until the node is unready. Over 100 seeds of `zone-partitioned`, the p99 fell from 9.50 to 8.85 s and the maximum from 10.80 to 9.25 s. Without any coordinator, nodes read the record twice as often.
