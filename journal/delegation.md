# Delegation

It was removed in 3e4bf5a, and `owner-fetches.md` describes its successor.

## Problem

When keys moved or an index turned hot, a search waited for up to tens of megabytes that a peer already had. A request costs about as much as 100 KB of chunks.

## Design

Jobs on recent segments that lack at least 128 KiB run on the node's parent in the fill tree. The node adds up what such requests have cost for each segment, and loads the bytes in the
background once that equals their size. A segment that is fetched from once is therefore never copied, and one that is searched often costs at most about twice its load.
A parent is skipped if its recent delay exceeds the time that the bytes would take at 10 MB/s. If it fails, the job runs locally.

**Its gain in d45b8ef was never measured.** It went in with five other changes. The only figures are counts from separate machines: 0.12 delegations per search at a tenth of
the full size, and 0.78 at half.

## One hop

d45b8ef allowed chains of eight requests, and a receiver could decline with an `Overloaded` error. Each hop added a queue to a search's latency, and the chains grew with the cluster.
A parent now loads what it lacks, which also serves its other children, and only the sender decides. Neither change was measured alone.

New replicas now load before they serve, which leaves delegation the rare fetches and the columns that no recent search has read. Setting `delegation_cost_bytes` to `u64::MAX` turns it
off. If that costs nothing on separate machines, delete it.
