# Reading under one shared rate limit

## Problem

S3 gives a new bucket one read limit, not one per prefix. The read budget of `store-hedging.md` cannot fall below one read in flight per prefix and node, which is 12,000 at 1,500 searchers.
Most reads were then refused, and the refusals also hit the indexers' ownership probes.

## Options

A concurrency limit below one for each prefix was not built. A node's share is 3.7 reads a second, so each prefix would get a response every 2 s and a 503 far more rarely, which is too little to steer by.
One concurrency limit for all prefixes was not built either, since a slow prefix would hold all its permits.

We built one rate for all data reads of a node, in front of the limits per prefix and with the same priorities. It starts only when two prefixes are throttled at their lowest limit, so one hot prefix slows no other.
A 503 lowers the rate, a success raises it slightly, and after 6 s without a 503 it doubles every second.

## Result

50 nodes with 16 closed-loop readers each share 183 reads a second, which is a thirtieth of the design. Virtual time, one seed: `cargo test -p dunlin-store --test shared_limit -- --nocapture`. Reads a second:

| Client | Accepted, 10 to 70 s | Throttled | Accepted in the 10 s after the limit ends | In the next 2 s |
|---|--:|--:|--:|--:|
| Before | 183 | 660 | 4,178 | 4,462 |
| Retry budget alone | 183 | 277 | 4,040 | 4,449 |
| With the rate, lowered to 0.7 | 171 | 65 | 1,430 | 4,472 |
| Lowered to 0.5 | 154 | 52 | 3,162 | 4,457 |
| Lowered to 0.7, and a 503 undoes the doubling | 176 | 40 | 1,066 | 4,446 |
| **Lowered to 0.5, and a 503 undoes the doubling** | 174 | 30 | 2,144 | 4,507 |

The first two variants kept most of a doubling that had met the limit, so they overshot. The chosen one has 15% of its requests throttled, against 78%, and costs 5% of the goodput and a slower recovery.
The first 10 s still have 366 throttled reads a second. 15% is no protection for the probes, only a smaller risk; a separate limit for `log-*` and `meta` would be one.
