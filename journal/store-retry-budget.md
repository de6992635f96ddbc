# The store's retry budget

## Problem

Only hedges of over 256 KiB had a budget, and it was lifted after 3 s. So a failing or slow prefix got many requests for each call, when it could least take them.

## Design

Each data prefix has one token bucket for requests and one for bytes. A first attempt adds a tenth of itself, and a retry or hedge needs both. One budget per node was rejected, since one slow prefix would use up the hedges of the
other seven. The floor of one a second applies only to an attempt that has failed or is presumed lost; for ordinary hedges it would allow a 16 MiB bundle a second on a saturated link.

Two kinds of repeat are not charged. A duplicated read is sent at once, not because of a delay, and stops under throttling. A renamed upload counts as a first attempt in its new prefix, after a backoff.

## Result

Virtual time, `cargo test -p dunlin-store -- --nocapture`: 1,000 puts over 10 s.

| Every attempt | Requests without a budget (a log prefix) | With it |
|---|--:|--:|
| Hangs | 11,000 | 1,120 |
| Fails | 24,029 | 1,124 |

Under one shared read limit, the budget alone lowers the throttled reads from 660 to 277 a second (`store-shared-limit.md`).

It did nothing for the simulation's narrow store: 2,420 bulks failed against 2,432, with 1,445 hedges against 1,567.

## After an outage

In `dunlin-bench faults`, searches still failed 10 s after a store outage had ended, and service resumed after 8.4 s against a target of 5. Reads that had failed waited for the floor of one
retry a second. They held their prefix's read permits meanwhile, so few first attempts refilled the budget. A retry is now free once an attempt has succeeded and none has failed for 1 s.
One failure ends that, so a prefix that keeps failing or throttling gets no more requests than before.

## Hedges on a narrow store

Two sources of hedges remained. Head swaps were exempt, and every upload that was pending for 3 s counted as lost, so it used the floor every 3 s. Now hedges of heads have a budget (their retries stay exempt),
and each hedge triples the age at which the request may use the floor again. Our first guess, that nearly all those hedges were of heads, was wrong.

The command of `slow-prefixes.md` with `--disturbance narrow-store`, after the log's own changes:

| Version | Hedges, seeds 0 and 1 | Written MB | Failed bulks |
|---|--:|--:|--:|
| Budgets for data only | 1,276; 1,289 | 36.5; 39.1 | 1,533; 1,469 |
| With a budget for hedges of heads (seed 0) | 934 | 34.8 | 1,516 |
| And the growing age | 605; 593 | 31.3; 31.8 | 1,338; 1,223 |

The copies of heads had been left out, although they are as large and share the heads' prefix. At full size its store once had 4,296 uploads in progress. They now share that budget:
32 copies to a store that never answers make 85 attempts in a minute instead of 384 (virtual time). That run has not been repeated, and a head is as large as before.

Bulks still failed until about 20 s after the store had recovered. `upload-priorities.md` continues from there.
