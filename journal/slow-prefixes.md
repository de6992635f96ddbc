# Routing around a slow data prefix

## Problem

A shard's objects rotate through eight data prefixes, and a commit repeated an upload under one name until it succeeded. With one prefix
answering after 20 s, which is past the 15 s timeout, every shard stopped committing within about eight commits. Uncommitted bytes then reached their limit, and bulks failed.

## When to abandon a name

| Option | Verdict |
|---|---|
| After a fixed few seconds | Not built. On a saturated link every upload is that slow, so delay would create work. |
| When no byte has moved | Not built. `object_store` reports no progress, and a slow prefix accepts the body and delays only the response. |
| When a probe without a body fails, and a control probe of `meta/` succeeds | Built. It tells a slow prefix from a narrow link and from a stall of the whole store. |

An upload that has been pending for 1.5 s starts the probes, which decide within another 1.5 s. Probes repeat until the prefix answers, so no commit is used to test it.
Two throttled responses, or the timeout, also abandon the name, and new names then avoid the prefix for 30 s. If more than half of the prefixes qualify, none is avoided.
The timeout is now 15 s plus the transfer at 100 kB/s. At the former 2 MB/s it cancelled transfers that were making progress.

## Renaming

A page names bundles and checkpoints, and its bytes hold its own name. Uploading all of them at once would need a rename to cascade into pages. Instead a commit uploads
its checkpoint, then its bundles, then its pages, so that nothing is named before it is durable. That costs one more round trip in a commit that writes pages, and one in a commit with a checkpoint.
The run below has neither cost when undisturbed. A split object is never renamed: the merge fails and is repeated in another prefix.

Names come from the counter that already protects a running commit from the sweep, so an abandoned name needs no record. Listings and deletions run per prefix, look-ups have permits per
prefix, and background reads of a prefix that is known to be slow fail at once, which frees their merge permits.

## Result

Simulated time, seed 0: `dunlin-sim load --time-scale 0.35 --searchers 3 --surge-factor 1 --search-rate 20 --services 100 --line-rate 1000 --bulk-rate 30`, 6 indexers.

| Disturbance | Version | Failed bulks | Worst 5 s bulk p99 | Commits | Merges | Hedges | Written MB |
|---|---|--:|--:|--:|--:|--:|--:|
| None | both | 0 | 330 ms | 404 | 872 | 5 | 60.7 |
| Stalls | both | 0 | 1,015 ms | 403 | 915 | 34 | 69.7 |
| Slow data prefix | before | 803 | failures for 45 s | 192 | 667 | 962 | 90.3 |
| Slow data prefix | after | 0 | 322 ms | 407 | 937 | 30 | 67.6 |

## Limits

- A prefix that delays writes but answers reads passes that probe, and needs [another](bugs/slow-uploads-to-one-prefix-delay-commits.md).
- A write with an id may need an uncached segment in the slow prefix, and then fails. A takeover reads [mirrors](bugs/slow-data-prefix-blocks-takeover.md) of its pages and checkpoints.
  A refresh that must find a replaced row in such a segment [defers it](bugs/slow-data-prefix-stops-commits.md).
