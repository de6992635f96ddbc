# 1,500 searcher processes on one machine

The placement that this entry describes was replaced: see `assigned-replicas.md`.

## Question

Does anything depend on the number of nodes: joining, connections, store reads, the coordinator or scale-in? Many processes on
one machine answer that cheaply, at a load that says nothing about throughput.

`tests/scale/run_many_searchers.py` starts 3 coordinators, 60 indexers and 200 searchers, then 1,300 more at once, and drains
those within 19 s. `dunlin-bench surge` sends 10,000 lines/s to 1,400 indexes and 100 to 750 searches/s, at 0.4 of the usual
timeline, and checks the answers. Each node is pinned to one of 32 cores, so about 79 searchers or 10 indexers share a core. Caches are
32 MB of memory, with no disk.

## Three runs of one binary

| | 1 | 2 | 3 |
|---|---|---|---|
| Other work on the machine | A compiler at nice -15 was seen just afterwards | 20-40% steal; 13-18 cores of compilers during scale-in | None after the start; steal under 2% |
| Failed searches, of 85,406 | 79,952 | 1,490, all from scale-in on | 0 |
| Wrong answers or lost lines | 0 | 0 | 0 |
| A new searcher is ready: p50, maximum | 1.90 s, 4.16 s | 0.38 s, 0.99 s | 0.30 s, 0.76 s |
| All 1,300 are ready, of which starting them | 10.7 s, 7.6 s | 8.8 s, 8.3 s | 2.8 s, 2.2 s |
| Members removed for silence | 23 | 0 | 0 |

In run 1 store requests began to time out just after the joins, and the cluster had not recovered when the load ended. CPU starvation
of the blob service is the likely cause, but was not shown. Runs 1 and 2 are therefore a warning: with too little CPU this
setup fails for long periods instead of slowing down.

## Run 3

| Figure | Measured |
|---|---|
| Searches up to 1 h, during the surge | p50 7.8 ms, p99 30.6 ms; worst 10 s window p99 178 ms |
| Acknowledgement | p99 361 ms |
| Store | No throttled request; 1.84 reads per byte that was read; 6.7 MB read more than twice, which misses the target of 0 |
| Bytes that searchers loaded | 968 MB from owners, 322 MB from peers, 12 MB from the store |
| Searcher memory | 17 MB resident when idle; under load p50 25 MB (4 MB private), maximum 79 MB |
| Indexer memory on the plateau | p50 42 MB, maximum 73 MB |
| Coordinators, all three | 0.20 cores on the plateau, 0.22 during the joins; the leader has 26 MB and 1,562 connections |
| A searcher's internal connections | Outbound p50 24, maximum 119; inbound p50 6, maximum 1,374 |
| An indexer's inbound connections | p50 122, maximum 1,559 |

Two kinds of node do see the size of the cluster. Every node that accepts a search connects to the hot indexes' roots, and we take
the indexer with 1,559 connections to be the catalog's owner. Only 918 of the 1,300 new searchers were ever a root, because this load needs few, so the
run does not show 1,300 nodes fetching the same segments.

## Three runs on an idle machine

Commit 32a3765, on a 32-core AMD EPYC virtual machine with 125 GB that ran nothing else. The command was
`tests/scale/run_many_searchers.py --data-dir /dev/shm`, so the load is as above. These are all the runs made.

| Figure | 1 | 2 | 3 |
|---|--:|--:|--:|
| All 1,300 are ready, of which starting them, s | 2.0, 1.3 | 1.8, 1.4 | 1.8, 1.3 |
| From a process's start until it is ready: p50, maximum, s | 0.34, 0.86 | 0.28, 0.77 | 0.28, 0.88 |
| Slowest start as the generator measures it, ms (target 1,500) | **2,163** | **1,920** | **1,939** |
| Surge, searches up to 1 h: p50, p99, ms | 1.96, 11.8 | 1.98, 9.09 | 2.06, 8.65 |
| Worst 10 s window p99, ms | 273 | 287 | 270 |
| Failed searches, of 85,406, scale-in included | 0 | 0 | 0 |
| Wrong answers or lost lines | 0 | 0 | 0 |
| Acknowledgement p99, ms | 337 | 337 | 337 |
| Throttled store requests | 0 | 0 | 0 |
| Store reads per byte that was read (target 2) | **2.08** | 1.74 | 1.74 |
| Store bytes read more than twice, MB (target 0) | **8.65** | **3.56** | **5.20** |
| Searchers loaded from owners, peers, the store, MB | 1,038, 253, 8.8 | 1,057, 345, 0.5 | 1,057, 359, 0.5 |
| New searchers that were ever a root | 950 | 940 | 956 |
| Idle searcher, resident MB, p50 | 14.6 | 14.6 | 14.6 |
| New searcher on the plateau, resident MB: p50, maximum | 23, 55 | 23, 88 | 23, 88 |
| Indexer on the plateau, resident MB: p50, maximum | 101, 275 | 100, 305 | 103, 283 |
| Coordinators, all three: cores during the joins, on the plateau | 0.15, 0.12 | 0.14, 0.12 | 0.13, 0.13 |
| Leader: resident MB, connections | 26, 1,562 | 25, 1,562 | 27, 1,562 |
| A new searcher's outbound connections: p50, maximum | 22, 100 | 22, 114 | 22, 110 |
| A new searcher's inbound connections: p50, maximum | 5, 1,350 | 5, 1,362 | 5, 1,355 |
| An indexer's inbound connections: p50, maximum | 117, 1,559 | 116, 1,559 | 116, 1,559 |
| Members removed for silence; drains that exited with an error | 0; 0 | 0; 0 | 0; 0 |
| Targets met, of 27 measured | 24 | 25 | 25 |

Bold figures miss their target. The script takes 1.3-1.4 s to start the processes, which is most of the slowest start; no process
took over 0.88 s by its own log. The 200 original searchers had a p50 of 24-25 MB and a maximum of 88 MB.

- In run 1 the preload got 14 responses of 429, "the object store does not respond", although no fault was injected. The balancer also
  retried 10 bulks, and nodes logged 147 failed heartbeats, against 35 in run 2. No line was lost. The cause was not found.
- An indexer has 2.4 times the resident memory of the earlier run 3. This was not diagnosed.
- The limits of the earlier runs remain: a few nodes have a connection from almost every other, and about 350 new searchers were never a root.

`membership_scale 5000` ran once on the same machine and commit. With 5,062 members the coordinator used 22% of a core, and 25-54%
during the four batches of joins, in which no member was removed. The last 900 were ready after a p50 of 2.04 s and at most 3.10 s. After
the leader was killed, all followed the standby in 3.93 s, and the member count then fell by one, as expected for the killed leader. Scale-in to 200 took 0.42 s.
The last joins are slower than the 1.35 s in `membership.md`.

## Two runs of 0.5.0

| | c5652622, beside compilers and tests | 878f116b, beside little else |
|---|--:|--:|
| Surge, searches up to 1 h: p99; worst window, ms | 432; 2,296 | 49; 96 |
| Failed searches, wrong answers or lost lines | 0 | 0 |
| Searchers removed for silence in scale-in | 2 | 0 |
| Store reads per byte that was read | 2.30 | 1.67 |
| All 1,300 are ready, s | 2.3 | 2.2 |
| Idle searcher, resident MB, p50 | 31 | 32 |

The p99 is four to five times that of 32a3765, on another kind of machine. We did not find out whether the code or the machine is the cause.
