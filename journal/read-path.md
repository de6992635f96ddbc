# One read path

## Problem

A review of d45b8ef found the loop "run, collect blocked jobs, delegate, load a round, repeat" written once for searches and once for fetches. The copies had diverged: a remote
fetch lost its search's heavy class, and no request carried a deadline. A missing chunk could come from a parent, a second parent, a previous home, the owner past a slow parent, the owner
or the store, under three fill policies and two allowances. "Declined" and "not cached" travelled as errors.

## Design

- `read_path.rs` has the loop, over a `SegmentOperation`. One `RequestHeader` has the tenant, the class, the remaining time and the origin.
- `fill/sources.rs` has one list for each class of segment: parent, owner and, unless the segment is fresh, store. One function walks it.
- One budget covers store reads that are sent twice and store reads past a late owner. The second kind had no limit, so a busy owner doubled a node's inbound bytes.
- A parent is left only when it misses a probe. If it answers probes, it is late because of the owner or the store, and a hedge would load those further.

| Removed (d45b8ef has each) | Why |
|---|---|
| Two fill policies, and the prefetch of committed segments | They lost by 3 and 10 times at p99 (`cache-fill.md`). |
| Previous homes | With assigned replicas, a join moves no keys. They were never measured alone. |
| Parent bypass | It sent more reads to owners exactly in an overload. It was never measured alone. |
| Up to three further parents after one fails | Only loads in progress are affected. Later ones find the tree without the suspect. |

## What failed

Removing the `homes` hint with the bypass broke the test in which one of four searchers is partitioned. The root, a leaf and the node that fetches each detected the same silent node
in turn, at 120 ms each: a search took 360 ms against a limit of 300, or the next search still took 120. Sending the root's suspects did not fix it, because a hedge leaves
before the first node is a suspect. The header now lists the order of attempts. A receiver that lacks chunks avoids the nodes before itself until they answer its own probe.
