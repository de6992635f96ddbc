# Streaming large responses

## Problem

A response was built whole, so one over the tenant's share of the memory budget was a 400: 10,000 large hits, an `_mget` of them, or `_field_caps` with
`include_unmapped` on 3,000 indexes. Of 150 clients that did not read a 21 MB page, the first 10 held the share and 140 got 429.

## Options for hits

| Option | Verdict |
|---|---|
| Write the response to the local disk | Needs a disk budget, and does all the work for a client that never reads. |
| The root returns its segment list, and the receiving node fetches batches | A replaced fresh segment is readable for 10 s, so a slow client's response would break. Needs a new message and its own lease renewal. |
| Page with `scroll_after` on a point in time | Repeats a slow search for every batch, and is wrong with `collapse`. |
| Chosen: search once without sources on a point in time, then fetch its hits in batches | Committed segments, lease renewal and a second holder exist already. The root gains one line, which appends known hits to a result. |

The ordinary attempt comes first and stops once its sources pass the buffer limit, so an ordinary search pays for none of this. A large one is searched twice and
waits about 0.6 s for a commit. That is why the limit is 32 MiB and not 1 MiB: a page of 10,000 lines of 2 KB still takes 0.03 s.

The limit falls with the memory that the tenant holds, so clients that do not read get small parts. It stops at 2 MiB, so that a shortage of memory
does not make dashboards' pages search twice.

## Results

`tests/operations/measure_limits.py` on idle 8-core machines, one run each. 0.2.0 refused the first four with a 400.

| Request | Response | Searcher's peak MB | Other tenant's p99, ms |
|---|---|---|---|
| 3,000 hits of 1 MB | 3.0 GB in 28 s | 289 | 14 |
| An `_mget` of them | 3.0 GB in 70 s | 289 | 14 |
| `include_unmapped` on 3,000 indexes | 926 MB in 10 s | 343 | 13 |
| `_field_caps` on 600,000 id-keyed lines | 205 MB in 3.8 s | 343 | 13 |
| 150 clients that do not read a 21 MB page | All get 200 | 354 | 35 |

An ordinary search of 100 hits took a median of 390 µs of CPU time, against 394 in 0.2.0, alternating every 100 searches for 20 s.

## Other decisions

- The handler's own future is the response body. A spawned task with a channel would run one part ahead, and need its own cancellation.
- A started response waits for memory where a new one is refused. It holds none of that step's memory meanwhile, so two cannot deadlock.
- `filter_path` removed a member by truncating its output, which cannot work across parts. It now defers keys and opening brackets until something inside is kept.
- `_field_caps` took 2 KiB a field because every undeclared field had its own definition, and every name two maps. Definitions are now shared, and the table is one
  sorted array over one string.
- The guess that the memory budget would bound the streams' points in time was wrong: 2,000 unread streams of one key took all of a searcher's. `max_open_scrolls` now bounds them on each node.
- `_msearch` is not streamed. Its concurrent searches would keep their cores while it is suspended.

## Not done

- A cold stream waits for the store once per batch of up to 4 MiB. Nothing is read ahead.
