# Removing deleted rows from the bucket

## Problem

A delete sets a bit beside an immutable segment. The row left the bucket only if its segment was merged, expired or became a third deleted.
A password deleted from a finished segment of an index without retention stayed forever, and `only_expunge_deletes` answered 200 without any effect.

## Options

Only the last was built. The costs are computed, not measured.

| Option | Result |
|---|---|
| Rewrite at any delete | Up to 128 MiB rewritten, and loaded again by searchers, for each deleted row |
| A timer in the owner's memory | Every move or restart resets it, so a cluster that is deployed daily never rewrites |
| A timer in memory, and a new owner rewrites at once | Adds load exactly at a failover |
| A time in the segment's entry | Changes the head and page formats, which then need readers for two versions |
| A manifest key of its own, `ExpungeTime` | An appended variant. Deletes of older buckets get a time at the first maintenance pass. |

The delay is 24 hours. A segment is rewritten at most once per delay, so deletes that are spread over a whole index rewrite all of it in each delay.
At the background rate of 6 MiB/s per core, that allows 21 GiB per core with a 1 hour delay, and 506 GiB with 24 hours.
The replaced segment can stay 67 minutes in a shared bundle, which gives the stated 26 hours.

## On request

The request lowers the times and waits, so it shares the permits and pacing of merges. One round is not enough: a merge that began before the delete
copies the row and carries the bit over to its output. A second round rewrites that output. Repeating until no segment has deletes would never end under steady overwrites.
The response waits for the commit, since a successor would otherwise load the old segment. No test forces the overlap with a running merge.

On a busy machine, with a test build and one run each, the request took 5.8 s for 100 rows and 8.5 s for 300,000, which includes waiting up to 10 s for the next commit.
