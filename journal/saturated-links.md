# Healthy indexers on saturated links

## Problem

Three symptoms were taken for one: indexers removed as silent in simulations with narrow links, the same during preloads on separate machines, and 61 failed bulks at `tenth`.
They had different causes.

| Symptom | Cause | Change |
|---|---|---|
| Removals in simulation | The model. Each flow kept 128 KiB in its link's queue at any link rate, so a link of 0.2 MB/s queued up to 28 s. TCP keeps about a millisecond per flow. | The window is proportional to the rate. With unchanged rules, removals fell from 6 of 16 seeds to 0 of 32. Nothing changes at 125 MB/s. |
| Removals on a real saturated link | A full queue drops packets. Three losses in a row stall the heartbeats' connection for 1.4 s. | The leader opens four connections to a suspected indexer every 200 ms. A completed handshake counts like a heartbeat, for up to 10 s. |
| Quarantines on such links | A peer's probe was one connection, which lost packets too. One indexer's round trip became an outlier by chance. | A probe is four connections, and passes while responses arrive. While most indexers are late with spare CPU, no new link failure or backlog is confirmed. |
| The 61 bulks | No removal at all. The indexers had started on more cores than the 2 to which they were pinned, so they reported a fraction of their 75 to 90% utilization. One was ejected twice for 10 ms of timer lag, and a shard with 38 M ids moved four times. | Utilization is relative to the cores that the process may use now. By arithmetic, the rule on spare capacity then forbids those ejections. |
| | Each new owner built that shard's id filter before its first write: 1.0 to 7.1 s. The same build runs under the shard's lock whenever a filter is full, which may explain the removals during preloads. | The build fills 256 KiB of the filter from all segments at a time. A test program with 20 M ids in 400 segments took 85 to 155 ms instead of 406 to 494 ms. |

None of this has run on separate machines.

## Signs of life

`dunlin-sim --failover saturated-links --counts` drops 10% of every indexer's packets for 25 s. The figures are healthy nodes that were removed or quarantined.

| Evidence beside heartbeats | False removals | Seeds |
|---|--:|--:|
| None | 14; 22 | 20; 40 |
| Peers report when they last read the indexer's bytes | 12 | 20 |
| One handshake by the leader per round | 3 | 20 |
| Both | 1 | 20 |
| Both, and keep-alives while a heartbeat's response is overdue | 1 | 20 |
| Four handshakes per round, alone | 3, all of them outliers by round trip | 40 |
| **Four handshakes, and no blame during shared congestion** | **0** | 80 |

The commit "Count an indexer's other traffic as a sign of life" has the peers' reports and the keep-alives, and the next one removes them. They were written for the deep queues of the faulty model,
and failed even there: 10 of 32 seeds still removed an indexer, since store reads had queued for longer than any timeout. Measuring a real link first would have saved that work.

A handshake counts as one hold time old, so the last one before a failure delays nothing. The median wait over 40 seeds went from 3.19 to 3.09 s for `zone-loses-packets`, and from 3.16 to 3.08 s for `standby-zone-loses-packets`.
The first test for shared congestion also counted silent indexers as late, so searchers that had lost every indexer stayed ready. Two existing tests caught that.

## Real links

Three indexers in network namespaces, each behind `tc tbf rate 20mbit` with CUBIC, took a closed-loop preload far above that rate for 75 s.

| Queue | Inbound packets dropped | Before: removals; quarantines | Now |
|---|---|---|---|
| 3 MB | None | 0; 0, in one run | Not run |
| 60 KB | 15 to 21% | 1 in three runs; 3, 6 and 4 | 0 in three runs; 2, 2 and 2 |

So at that loss a link is still blamed now and then.

## Costs

- An indexer that completes handshakes but sends no heartbeat keeps its shards for 10 s instead of 1 s.
- A link that fails while most indexers are late with spare CPU is confirmed only once they are on time.
- The leader opens 20 connections a second to each suspected indexer, for up to 10 s.

## Not landed: fills that yield to the log

At `tenth`, indexers sent 115 to 185 MB/s in the first 90 s, and the acknowledgement p99 was 0.5 to 5 s. The rate of chunks to searchers follows only the event loop's lag, and its floor grows with the cores on which
the indexer started. Lowering it while the log is congested changed nothing in simulation, where 40 cold searchers on links of 5 MB/s left that p99 under 400 ms. It would also send searchers to the store during a brownout. It needs separate machines to judge.

## Searchers that take over

In the simulated test of a backlogged slow indexer, a slow searcher is ejected too. A healthy one then loaded its units, stalled for over 2 s and was removed, which left one searcher of three.
As for indexers, the timeout is now doubled for 8 s after a peer's removal or quarantine. A second failure in that time is detected after 4 s instead of 2 s.

A healthy searcher was removed in 1 of 12 seeds before, and in 1 of 30 on a later commit with the change, so the gain is not established. That one stalled for about 5 s. The scenario has 100 times the real
CPU cost per byte, and the simulator charges a receiver for a whole burst when it is sent.
