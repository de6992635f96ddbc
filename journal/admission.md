# Admission, scheduling and hedging

## Problem

A one-core searcher must keep short searches fast beside long scans, refuse an overload without collapsing, and survive a
paused peer, without spending on these more than the 1 ms that a search costs.

## Design

- Segments that are expected to take under 4 ms run on the I/O thread, in slices of 1 ms, with a yield every 0.5 ms. Longer
  ones run on the CPU pool, in a queue of their own.
- Slots go to the tenant that has used the least CPU time, and within it to the earliest `arrival + 20 x CPU time used`.
  A tenant whose searches have waited 1 s is refused before a search costs anything.
- A peer is hedged when it answers nothing, probes included, not when one request is slow: a search may rightly wait
  seconds for the store. Slow but live peers are hedged for 2% of requests at most.

In simulated time, at three times the capacity, the scheduler serves its full capacity and refuses the rest. With real
processes at 15,000 searches/s and 95% CPU, throughput held and the excess got 429. In a control run with 3 searchers the
load generator's bounded connections held the queue instead, so its searches timed out there and were not refused.

## What went wrong

- **Releasing a slot before queueing for the next** made a short search alternate with scans, since the slot had already
  gone to a less urgent waiter. A unit test found it. A search now joins the queue first.
- **One slot per core starved searches on a slow runtime.** On separate machines a searcher queued for 1,747 s in total
  while it used 3.6 s of search CPU. The log fits one grant per pass of the runtime's queue, at 50-100 ms a pass. Slots are
  now added while hand-offs are slow: in a unit test, 500 searches need at most 15 passes.
- **One slot per core also idled a searcher with several cores.** In an overload of `hot-index`, nearly all 38 searchers were about 30% idle, each with 100 to 300 requests in progress. The inline lane now has two slots per core there.
  With 300 connections on 2 cores that the client shared, two runs each, a searcher used 1.20 to 1.26 cores before and 1.45 to 1.60 after, and answered 8 to 11% more. One further measurement after it, 0.81 cores, was an outlier that we
  attribute to the host. Three slots gained nothing more, and raised a bystander's median from 3 to 5 ms.
- **Parked searches each retried their view check**, about a million times per owner during false failovers. One probe per
  shard and node now asks for all of them.
- **A fixed probe delay of 30 ms** caused 2,000-2,800 hedges per searcher under overload, and each false suspicion sent a
  subtree to the owner. The delay now follows the slowest answered probe.
- A queue limit of 500 ms refused 21 searches while three cold searchers warmed up at 1,000 searches/s. It is now 1 s.

## A lasting overload

A queue that has stood for 4 s now gets a limit of 125 ms, so a burst may wait and an overload is refused early. In a unit test at
three times the capacity, searches take under 400 ms from then on, and 1 s or more before.

It did not change the control run at `local`, 6,000 searches/s on 3 searchers: nearly every search still timed out. Each searcher
was taking 1,900-2,400 searches a second in 250-450 ms, and had refused under 1%. The generator's 512 connections per node bound what a
searcher sees, so the rest waits in the generator and is sent just before its deadline. Half of the server's delay was in its event loop
and sockets, which admission does not measure. The same holds on separate machines, where an overloaded searcher waits for bytes, and
answers time out instead of being refused. Admission by the age of the searches in progress is the next thing to try. It has to tell
an overload from a failover, during which searches rightly wait 4 s.

## Admission by work in progress

This replaces the limits on the queue's age above. Age lags: at ten times the capacity, 80 s of scans were admitted before the oldest had waited 8 s.
They then shared the core, so all missed their clients' timeout.

Searches are now grouped by tenant and by the magnitude of their estimate. A group's cost is measured, and admission bounds the sum of the costs in
progress. The estimate itself cannot serve as the cost: it was about 25 times too low for a wildcard on distinct messages, and it ignores cached results.

`tests/operations/measure_limits.py`, open loop with a 10 s timeout, development builds, one run each. The searcher got 35 to 80% of its core, so goodput is
answers per CPU-second. One client got 0.9 to 1.2 of the slow searches.

| Searches of 1 s | Twice the capacity | Ten times |
|---|---|---|
| 0.1.0, 30 s | 0, and no 429 | 0 |
| At least four scans per core, which share it, 100 s | 0.52 | 0.03 |
| At least two, in order of arrival after 250 ms of CPU time, 150 s | 1.08 | 1.04; 1 of 1,351 timed out |

| Searches of about 1 ms, 30 s | One client | Twice that rate: goodput, median latency | Ten times |
|---|---|---|---|
| 0.1.0 | 649 | 925, 1.03 s | 798, 3.16 s, at 4,400 requests a second |
| Now | 1,337 | 732, 0.45 s, and 2% timed out | 956, 0.19 s, at 4,900 |

The cheap rows do not show the target of 80%: they are 55% and 71% of one client's rate. That rate varied from 320 to 1,546 between runs, the versions were
offered different loads, and the Python generator could not send ten times the capacity. `cheap-refusals.md` continues from here.

- **A limit on the node's total** let a tenant with two scans wait twice as long as the others, and would have let one tenant's burst refuse everybody.
  The limit is now on a tenant's own work times the number of busy tenants.
- **A burst allowance that was renewed whenever the queue drained** could admit another second of an overload each time. It is now renewed 10 s after the
  last refusal. That alone left the cheap median at 3.2 s, from 3.5 s. Dividing the limit by 8 after 4 s of refusals brought it to 0.45 s.
- **Cold searchers on separate machines answered 429 with idle slots.** The standing limit counted searches that waited for bytes. Searches under 250 ms are now
  never refused while most wait for bytes or peers; only a unit test has checked that. An overload that is bound by the network therefore still ends in timeouts.
- The adaptive slot count and the standing limit remain. They answer failures on separate machines, where their removal was not tried.
