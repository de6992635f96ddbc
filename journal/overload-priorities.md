# Priorities in an overload, and signals of offered load

## Problem

When searches rose 7.5 times in 10 s, every search queued for up to 9 s, and then all kinds were refused alike. The signal asked for up to 16 nodes where 7 were needed.

## Design

- **Four priorities**, from what the root has answered in the last 6 minutes: first-time searches for hits, first-time aggregations, cheap repeats, and costly repeats. A repeat differs only in the
  position of its time range. A refused search is not recorded, so its retry keeps its priority. Priorities order one tenant's searches, and tenants still share the cores equally.
- **A queue is served in order of arrival until its oldest search has waited 200 ms**, so nothing changes below capacity. Then the most urgent goes first, and one grant in 8 goes to the oldest.
- **Refusals are on arrival, once a queue has grown for 2.5 s** on busy cores. The backlog of a failover is long but shrinks, so it is refused nothing. A search counts only those that are at least as urgent
  against its limit, and a few of each priority are always admitted.
- **The signals compare offered with completed work**: expected CPU time for searches, counted once however many replicas are tried, and bytes for writes.

## Measured

`measure_autoscaling.py searcher`: two one-core searchers at 30%, five indexes of two shards, and 7.5 times the load within 10 s. The target is that at most 1% of the searches for hits fail or take over 1 s.
One run each, on eight cores that other jobs also used. A saturated searcher should show 100% CPU, so the last column shows how disturbed a run was.

| Change, added to the rows above | Build, surge | Hits that failed or took over 1 s | Median of admitted aggregations | Signal after 20 s, highest, need | CPU |
|---|---|--:|--:|---|--:|
| None | Release, 60 s | 66% | 0.1 s | 7, 16, 7 | |
| Priorities as offsets of the deadline, and signals of offered work | Development, 60 s | 24% | 0.3 s | 9, 9, 7 | 87% |
| Priorities at the grant, also in the root's queue for its shards | Development, 60 s | 0.8% | 2.6 s | 10, 10, 7 | 95% |
| Cores count as congested for 1 s after a queue | Development, 60 s | 0.4% | 0.9 s | 11, 16, 9 | 86% |
| For 0.5 s | Release, 100 s | 1.2% | 1.9 s | 7, 12, 8 | 83% |
| An overload lasts through waits for peers; refusals' CPU time is no demand; [cost gates](cost-gates.md) | Release, 100 s | 4.1% | 0.8 s | 9, 12, 8 | 65% |
| The same | The same | 43% | 3.9 s | 7, 9, 9 | 25 to 90% |
| The same. None was refused, and until new nodes joined their p99 was under 0.4 s. | The same | 1.4% | 0.1 s | 6, 9, 6 | 97% |

In the load simulator, two searchers with up to 3,500 searches a second refused nothing, at a p99 under 6 ms.

## What failed

- **Offsets of the deadline.** They apply only to searches that are enqueued afterward, urgent searches lower the measured delay and so switch them off, and a backlog ages past any offset.
- **Ordering only the cores.** Searches of an index with several shards wait in the root's queue, which was first in, first out for 6 s.
- **The offered bytes of writes.** With ingest tripled, 1,500 connections that back off hide the demand: the indexers saw about 1.2 times what they stored. After 20 s the signal was 4 or 5 in three runs and 4 before,
  where 7 or 8 were needed. Bulks arrived 62 s late before and 63 to 84 s afterward. The hidden backlog is visible only in the shippers, or in the lines' own timestamps, which was not tried.

## What remains

`dunlin-bench surge --profile smoke --disturbance sudden-surge`, with one indexer, 6 M lines and 220 to 1,650 searches a second, which was 1.5 times the capacity. One run each, on shared cores:

| | Timeouts | 429s | Signal over the need |
|---|--:|--:|---|
| Before | 51,734 | 55 | 0.67 to 0.83 |
| After | 23,952 | 3,361 | 1.0 to 1.4 |

First-time searches and refusals still take up to 10 s there. The likely cause, not confirmed: the generator has 512 connections per node and queues the rest itself. A node's queue thus stops growing within 2.5 s,
and looks like a fixed number of clients, which it must not refuse. Without API keys each index is also a tenant, and most are small enough to be admitted in any overload.
