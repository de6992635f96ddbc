# Failover and the full size on separate machines

**Questions, written before the runs.**

1. With standbys that hold the ids, does a zone's loss at `tenth` fail no request through the other zones? One machine has neither the links' limit nor 720 M lines. Do wide searches survive the shard moves that follow?
2. Does the preload of `curlew` end without a cascade of takeovers, and what breaks next, with 1,500 searchers?
3. After the fixes that followed from the first run, what do `tenth` and its zone's loss show?

The machines are virtual, and each sends through a tunnel that uses its cores. The binaries had no link-time optimization. No run counts by the benchmark's rules.

## A zone's loss at `tenth`, on 2863c578

Hosts took 15 to 20% of the indexers' and stores' CPU on average, and the generators were saturated. No checked answer was wrong, and the audit covered 1,316 services.

| Figure | Target | Measured |
|---|--:|--:|
| A successor serves, after its takeover began | 4 s with the detection | 2.2 to 4.9 s; ids from the standby's disk took 0.05 to 1.5 s of that |
| Failed requests through the other zones | 0 | 27,085 |
| Searches failed for; bulks failed for | 0 | 110 s; 175 s |
| Indexer's peak resident MB | 2,048 | 3,606 |

- The ids no longer delay failover, and wide searches no longer hang.
- The four survivors could not build segments as fast as lines arrived, so 14,695 bulks got "too many bytes wait for the object store".
- The restarted indexers got their first shards only after 58 and 88 s, and quarantines moved shards between saturated survivors.

## `curlew`, on d0b9ab59

72 stores, 60 indexers, 36 generators, and 200 to 1,355 searchers: only 500 machines were available. Two searchers shared a machine of 3 cores and its link, and five added ones a machine of 5.

**The preload passed:** 7.8 billion lines, at 7 to 10 M a second, with no indexer removed. It had collapsed twice before. **The cold start then collapsed,** and the run was ended 2.5 minutes in.
By second 95, 449,000 searches and 307,000 bulks had failed. The 1,613 answers that were checked were right.

| Second | What happened |
|--:|---|
| 0 to 2 | 200 empty searchers read 5.3 GB/s from the stores, whose machines had a median of 82% of their CPU in use, and 98% at the 90th percentile. |
| 2 to 5 | Data prefixes missed the indexers' probes, so commits failed. 47 log streams were replaced for a slow prefix. |
| From 6 | The leader quarantined 52 of 60 indexers and 122 searchers for their store access, although the store was slow for all. Successors sealed 60 streams. |
| From 20 | About 2,900 takeover attempts timed out on the slow store. From second 70 the link of the store with `meta/` was congested too, and sent 20 MB/s. |

| Machines, seconds 0 to 60 | Computing | In the kernel | Taken by the host | Idle |
|---|--:|--:|--:|--:|
| Stores | 13% | 51% | 16% | 20% |
| Indexers | 21% | 28% | 6% | 45% |
| Searchers | 23% | 39% | 7% | 30% |

A search waited 2,306 ms for its view, 979 ms for bytes and 880 ms for leaves, and computed for 2 ms. No phase finished, so there is no tail to report.

**The limit.** The normal tier's caches hold 552 GB, which these stores deliver in 104 s. So on this hardware no design answers every search from empty caches, but none needs to fail a write. Two causes are ours:

- Searchers' reads have no limit that leaves the store's capacity to the log. These stores share their links among all prefixes, which one S3 bucket may not.
- A store that is slow for every node made the leader move shards, and each move needed that store.
