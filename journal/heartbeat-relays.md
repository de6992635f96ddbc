# Heartbeat relays

## Problem

A heartbeat is a long poll, so each published state cost the leader a response and a new heartbeat per member. Each searcher also sent it a report every second, and each new one
got a snapshot from it. At 1,500 simulated searchers a one-core leader could not keep up: it sent 138 MB in 7 s, and lost its lead during the plateau. Hot units then waited seconds for replicas.

## Options

Decided by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Publish less often | The leader still gets two heartbeats and a report a second from each searcher, and a surge waits longer for its replicas. |
| Let a saturated replica redirect without a table | That was the old design, whose delay added cold nodes. It leaves the heartbeats too. |
| Gossip | It needs several rounds per update, and nothing in it carries reports to the leader. |
| Push updates down a tree, and keep direct heartbeats | It halves the work, which still grows with the tier. |
| **Up to 32 searchers answer the others' heartbeats, and forward them in batches** | Chosen. The leader's messages do not depend on the tier, and one call is still both the liveness signal and the watch. |

From 64 searchers on, the leader marks the oldest sixth as relays, at most 32. The others choose one by rendezvous hashing. A relay keeps the encoded updates that it has received, so it
answers exactly as the leader would. It forwards every 250 ms, and within 50 ms after a change of status or an urgent report. A new searcher's first heartbeat goes to the leader, which names a relay for its snapshot.

| Hazard | Rule |
|---|---|
| A relay dies or is paused | After 0.9 s its searchers call the leader, for 2 s. |
| A relay is cut off from the leader only | It refuses heartbeats after 1.8 s. While a relay is silent, the leader doubles the timeout of the other searchers. |
| The leader stalls, and all searchers call it at once | By arithmetic their queue is about 0.5 s. The 1.8 s is well above that, so they can return to their relays. |
| A busy relay makes its searchers look slow | It subtracts the median from their round trip times. |
| A paused relay wakes with old heartbeats | It forwards none older than 1 s. |
| A new leader needs the newest state | Searchers call it directly until they have an update of its term. |

## Results

    dunlin-sim load --indexers 60 --searchers 200 --search-rate 4000 --time-scale 0.04 --services N

This is 200 to 1,500 searchers and 30,000 searches/s in simulated time, with a one-core coordinator. Each column is one run of seed 0. The last is a later commit, which also has the new replica policy.

| | 4,000 indexes, direct | Relays | 40,000 indexes, relays | Target |
|---|--:|--:|--:|--:|
| p99 of each 5 s window, ms | 124, 5,109, **5,198**, 4,078 | 74, 350, **776**, 41 | 96, 41, **1,120**, 112 | 1,000 |
| Sent by coordinators on the plateau, MB | 138 | 2.2 | 3.5 | |
| Their CPU, share of a core | Saturated | 20% | 24% | |
| View checks per search | 0.50 | 0.65 | 1.01 | 1.5 |
| Fill bytes per line | 2,074 | 1,686 | 1,046 | 800 |

No search failed. The simulation logs 4,000 lines/s, not 2 M, so a segment has a few lines and its fill bytes are mostly footer.

With relays the leader can afford to publish a changed table after a quarter of the usual interval. With 40,000 indexes, seed 0's worst window then had a p90 of 66 ms and a p99 of 780, from 174 and 1,120.
Seeds 1 and 2 had a p99 of **1,147 and 1,011 ms**, so the target is not met reliably in 5 s windows; it is defined on 10 s windows, which the simulation does not report. The coordinators used 35% of a core,
and fills were 890 to 1,020 bytes per line. The worst window is the change of hot services, when about 4,000 searches/s reach a unit with one or two replicas.

With 6 indexers and few searches (`--search-rate 20 --line-rate 200 --bulk-rate 10 --time-scale 0.05`), the coordinators used 7.6% of a core at 300 searchers and 7.2% at 1,500. The simulation charges for messages and bytes, not for planning, which
still grows with the units and the searchers. With `--disturbance coordinators-killed` at 1,500, the new leader removed nobody and no search failed.

On separate machines at `tenth`, one run each, the leader's machine went from 0.27 to 0.17 busy cores, and from 1,369 to 400 sent packets a second. An idle machine there uses about 0.06 cores.

## What failed

The leader first extended the timeout only of those searchers whose last heartbeat had come through the silent relay. A test that fails twelve relays in turn still lost members. By our reading, a searcher had returned from
the leader to a relay that was already cut off. The longer timeout now applies to every searcher while any relay is silent, and the test passes.
