# Compressed responses, and the age of connections

## Problem

A search's response averages 54 KB, and a bulk's 206 bytes per line, a fifth of what an indexer may send. Neither was ever compressed. On our small machines a
byte costs about 22 ns of CPU at each end.

## Measurement

Searcher CPU per search of the newest lines of the reference corpus, in three alternating rounds of 400, on loopback and a busy machine:

| Hits | Plain | gzip, level 1 | zstd, level 1 |
|--:|---|---|---|
| 10 | 4,382 bytes, 88-100 µs | 1,765 bytes, 114-122 µs | 1,285 bytes, 132-140 µs |
| 100 | 42,441 bytes, 155-166 µs | 10,432 bytes, 295-351 µs | 6,736 bytes, 273-347 µs |
| 500 | 211,175 bytes, 525-535 µs | 47,050 bytes, 1,107-1,298 µs | 29,044 bytes, 792-996 µs |

Compression costs 2 to 4 ns per byte of a large response, so it pays wherever a byte on the wire costs over about 5 ns. On loopback it only costs: it doubles the CPU of
this cheapest search. The client decides, with `Accept-Encoding`. zstd is preferred, since it is a third smaller at the same cost. Under 2 KiB nothing is
compressed. With gzip, the surge benchmark's bulk responses fell from 209 to 42 bytes per line.

## Connections

Behind a load balancer that assigns connections, 7.5 times the searchers relieved the old ones only 1.6 times. A node could close connections only when it is busier
than its tier, but that needs a signal, and it would react to delay. A fixed, jittered age of 10 to 20 s needs neither, and costs each connection one handshake in that time.
