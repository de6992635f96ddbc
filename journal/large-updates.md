# Updates of large documents

## The problem

An update parses and rewrites its whole document, and did so under the shard's lock. A batch's results were limited to 100 MiB, but each
update past the limit was still merged before it was refused: 50 GB of parsing for a 2.3 MB bulk. Every version was logged, every
level of a nested update copied the document, and a batch read the sources of all its ids.

## Options

| Option | Verdict |
|---|---|
| Only check the limit earlier | Leaves 100 MiB of parsing under the lock, or 128 times that with nesting. |
| Parse once and apply all updates to a tree | Would accept all 50,000, but each version's size, fields and timestamp seemed to need validation. Built later: see below. |
| Merge without the lock, and try again | Chosen. Segment reads already work this way. |

An attempt parses up to 256 KiB under the lock and defers the rest to the CPU pool. A result is used only for the very bytes that it was
merged into. Concurrent updates of one document would void each other's merges, so such batches of one index run one at a time. A record holds only
the last result for each document. A batch stops reading sources at about 150 MiB.

## Results

`tests/operations/measure_write_limits.py`, one run each on a busy machine; "before" is a release build and "after" has `opt-level = 1`. Each cell has the
indexer's peak and the slowest write to another index on the same shards.

| Input | Before | After |
|---|---|---|
| 50,000 updates of one 1 MB document | 503; 167 MB; a 503 after 8.5 s | 104 applied, the rest refused; 201 MB; 0.31 s |
| 1,000 updates of distinct 1 MB documents, with their ingest | 503; 2,504 MB; a 503 after 8.5 s | 104 applied; 927 MB; 1.48 s |
| One update 100 levels deep in 10 MB | applied; 1,070 MB; 2.43 s | refused; 88 MB; 0.26 s |

## Applying every update

Elasticsearch applies all 50,000, and a permanent error on 49,896 small items is not what a user expects. Only a record's last version of a
document is stored, so only that one needs validation. Consecutive updates are now merged into one lazily parsed tree. If the result is invalid,
they are merged one by one, so that only the causing update fails. They are also merged one by one if the batch has a version condition, since
a condition can end differently in the next attempt. All 50,000 now apply in 0.6 s, with a peak of 111 MB.

## Several records for one batch

Beside another tenant, on an idle machine, 1,000 updates of distinct 1 MB documents still stalled the owner: the record's 100 MiB were copied three
times under the lock and then sent ahead of all other writes. The router cannot divide such a batch, because it does not know the stored sizes. So the owner
ends a record at 8 MiB of rewritten documents. The record's outcome ends with a marker, which the deduplication state stores, so any owner resumes there and no format changed.

| One run each | The other tenant's search p99; bulk p99 | Owner changes | Peak |
|---|---|--:|--:|
| 0.2.0 | 3,725; 3,936 ms | 26 | 952 MB |
| With the tree | 439; 2,077 ms | 0 | 914 MB |
| Also several records, and sources decoded off the I/O thread | 17; 698 ms | 0 | 465 MB |

## What remains

- The updates of one request rewrote at most 100 MiB on a shard, so 104 of those 1,000 applied, in 4.7 s. That limit was [removed](bugs/valid-updates-get-item-errors.md).
- Results are logged uncompressed.
