# Deadlines, cancellation and tasks

## Problem

A search stopped only when its future was dropped, which is between segments. A heavy search is polled on the pool that also runs its segments, so on
one core its own segment kept its timer from firing. Its admission waited in the same queue.

## Design

- Each column read counts its rows, and every 65,536 rows the search reads a flag and the clock. Every clause and aggregation starts with a read, so this
  is one call site. The compiler checks after each pattern.
- A thread-local would have needed no parameter, but the request's limits also carry its memory reservation, which outlives one job.
- Tasks are kept on the search's root. The node that has the client's connection does not know the CPU time. Cancelling drops the root's future, and
  dropped calls cancel the leaves, so no other node needs a list.
- The slow log prints the parsed query. Sending the request's text to the root would add bytes to every search.

## Results

300 regular expressions on a million lines, on a development build and one shared core, one run each.

| | 0.1.0 | Now |
|---|---|---|
| `timeout=1s` | No answer in 120 s | A 503 after 1.15 s, then 0.02 CPU-seconds |
| The client disconnects | Not measured | 0.24 CPU-seconds more |

That misses the aim of 10 ms between checks, and of 100 ms until the CPU is free. These patterns overflow the lazy DFA, and the likely cause is that
one of them on one row group then takes over 100 ms. Stopping sooner needs a check inside the scan of a dictionary.

## What went wrong

- The first attempt to reproduce it searched before any merge, with cheaper patterns, and 0.1.0 answered in 1.4 s.
- The tasks request first had the method number of another request. Registration accepted both, and the other's empty list decoded as no tasks.
