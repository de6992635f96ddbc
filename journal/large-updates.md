# Updates of large documents

## The problem

An update parses and rewrites its whole document, and did so under the shard's lock. A batch's results were limited to 100 MiB, but each
update past the limit was still merged before it was refused: 50 GB of parsing for a 2.3 MB bulk. Every version was logged, every
level of a nested update copied the document, and a batch read the sources of all its ids.

## Options

| Option | Verdict |
|---|---|
| Only check the limit earlier | Leaves 100 MiB of parsing under the lock, or 128 times that with nesting. |
| Parse once and apply all updates to a tree | Would accept all 50,000, but each version's size, fields and timestamp must be validated. Not built. |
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

## What remains

- A record with 100 MiB of distinct results is still copied under the lock, and logged uncompressed.
- A bulk of 900,000 deletes stalls its shard for 5 to 8.5 s, as before. A profile shows mostly the tombstones' keys being sorted and copied for the commit.
