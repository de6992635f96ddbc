# Where the time goes in 0.5.0

## `curlew`

**Question, written before the run.** The main job has never run at its full size with a full hour. Which costs of `tenth` grow with the tier, does the tier carry the load at all, and what does a root's wait for its leaves consist of?
One machine holds neither 7.2 billion lines nor 1,500 busy searchers.

## `tenth`

**Question, written before the run.** On one machine the plateau of `local` has a p99 of 22 to 43 ms. On separate machines `tenth` has 200 to 330 ms in quiet windows, with a third of its cores busy, and nobody knows why.
Is that the machines and their links, or Dunlin? One machine has neither links nor `tenth`'s memory, so only a run of `tenth` with a probe of the links beside it can tell.

**Answer: Dunlin.** On the plateau the links' round trip has a p50 of 2.2 ms, a p99 of 17 and a p99.9 of 42. Searchers mostly wait for each other, and for bytes that they copy far more often than the job needs.

One run of 1b746247 on 171 machines: 8 stores, 6 indexers, 6 generators and 20 to 150 one-core searchers, each on a machine of its own with a second core for its tunnel.
The machines are virtual and unequal, and a link carries 125 to 200 MB/s. It is a tenth of the full size. The last hour had 63 GB.

### Against the limit

| | `local`, one run | `tenth`, one run | Limit at `tenth` | How the limit was counted |
|---|--:|--:|--:|---|
| Surge: p50 | 3.0 ms | 16.5 ms | 12 ms | Four round trips (client, root, leaves, fetch), and `local`'s 3 ms |
| Surge: p99 | 84 ms | **1,264 ms** | 55 ms | The same. With ten calls, one search in 100 meets the links' p99.9. |
| Quiet plateau: p99 | 22 to 43 ms | **189 to 419 ms** | 55 ms | |
| Failed searches | 0 | **3,523 of 901,459** | 0 | 2,456 came before the surge, from empty caches |
| Wide searches: p50 | 53 and 95 ms | **682 and 776 ms** | | |
| Searchers' CPU per search on the plateau | 5.4 ms | **18.6 ms** | | |
| Fills on the steady plateau | | **680 MB/s** | 35 MB/s | New lines are 17 MB/s, each read fresh and once merged |
| Fills in the whole run | | **541 GB** | 190 GB | The hour moves once at the start, once out and once back |
| Acknowledgement: p99 in the surge; in the first minute | 350; 354 ms | **717; up to 3,594 ms** | 350 ms | As at `local` |
| Wrong answers and lost lines | 0 | 0 | | 29,756 and 54,964 answers were checked, and every service's count |

### Phases

A searcher has finished a phase once it coordinates no further search of up to 50 indexes that takes over 1 s. The last of each row is near the end of the period that was examined, so it belongs to the background tail.
The shares are those of the searcher's own core, in the phase's first minute or its 35 s. Searchers have no disk cache at this size, and no other machine's disk was over 17% busy in the first minute.

| Phase | Half, 90%, last (s) | Limit (s) | User, kernel, idle, stolen (%) | Slow searches mostly waited for |
|---|---|--:|---|---|
| Empty caches, 20 searchers | 80, 123, 144 | 22: a cache at link speed | 37, 40, 20, 2 | bytes 43%, leaves 29%, views 17% |
| Scale-out, 130 searchers | 16, 76, 121 | 13: 55 GB over 34 links | 18, 21, 57, 3 | leaves 41%, bytes 24%, views 17% |
| Steady plateau | | | 29, 14, 53, 4 | leaves 68%, views 11%, bytes 9% |
| The hot services change | 17, 18, 59 | About 2: 2.4 GB of two indexes, from their homes | 34, 18, 44, 4 | leaves 40%, a core 22%, views 19% |
| Scale-in | Not finished: the last window's p99 was 2.5 s | 22 | 47, 23, 26, 4 | leaves 51%, bytes 25% |

### Why the last were last

1. **Wide searches.** They are 0.5% of the searches, and nearly all take over 100 ms, so they alone use half of what a p99 allows. They are 41% of the quiet periods' completed searches over 150 ms, and wait 710 of 857 ms for leaves.
   Heavy executions, at 1,809 a second, are about 130 for each wide search. So it seems that each calls nearly every searcher and waits for the slowest one's background pool. At full size that would be 150 a second, each to 1,500 searchers.
2. **Bytes never stop moving.** On the steady plateau, moved replicas load 175 to 310 MB/s, and warming 170 to 210 MB/s. The tier holds 242 GB of chunks and 112 GB of derived indexes for that hour of 63 GB.
   Even so, 53 reads a second of recent data go to the store, beside 3,000 searches. A cold searcher's core was 78% busy while it received 59 MB/s.
3. **A newly hot index queues on a few searchers while the tier is 44% idle.** Two indexes had 61% of the slow searches. 702 searches failed within 20 s, while 1.8 GB/s of copies were made.
4. **Fills starve the log.** In the first minute each indexer sent about 143 MB/s, and the stores' links were under half used. The acknowledgement p50 rose to 1.5 s, and a healthy indexer was quarantined for its slow uploads.
   The benchmark's two isolation rows compare the surge with that minute, so they report -83% and -29% as "met".
5. **Calls are many and large.** A search makes 5.5 leaf calls and 5 others. Leaf and shard calls carry 105 KB per search. The three largest indexes had 23% of the quiet periods' slow searches, nearly all waiting for leaves.
6. **Slow machines are a small part.** The 15 searchers whose hosts took the most CPU, a tenth of the tier, coordinated 14% of the slow narrow searches.

Not measured: what a leaf's time consists of, since only roots log phases; a CPU profile; and `hot-index`, for which `cost-gates.md` has a table.
