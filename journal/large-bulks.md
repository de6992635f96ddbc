# Bulks with very many operations

## The problem

A bulk became one batch and one log record per shard. With 900,000 deletes or overwrites, the owner stalled for up to 6 s, missed its heartbeats
and lost its shards. The profile had blamed the tombstones, but every step was linear in the bulk and ran under the shard's lock or on an I/O thread:
planning, decoding, resolving, grouping superseded rows, and copying tombstones for the commit. Rewriting manifest pages was quadratic.

## Bounded records

| Option | Verdict |
|---|---|
| Lower the limit of 1,000,000 actions | Breaks documented use, and 100,000 still hold the lock for too long. |
| The router sends batches one after another | 110 batches of 8,192 at one acknowledgement each take 22 s. |
| Concurrent batches, divided by id | Lines with equal timestamps would lose the bulk's order. |
| Chosen: one message with several batches, each with its own id | The owner logs them in order and waits only for the last. A log is durable by prefix, so after a failover the logged ones are duplicates and the rest follow. |

The message is admitted as a whole, so a refusal still means that nothing was written. Once a part is logged, every error is an unknown outcome.
Passes that borrow the whole bulk use `block_in_place`, which needed no change of ownership.

## Tombstones

A delete leaves its version for 60 s, in memory and in the manifest, so the limit on uncommitted bytes never bounded them.

- Changes are a list that a commit takes in constant time. It sorts them and rewrites pages in steps, on the CPU pool.
- They have a budget with tenant shares. The node's own budget was tried first, and refused deletes whose bulk held the share on the same node.
- The first version kept a hash table of boxed ids. Under lasting deletes on a busy machine the owner fell silent, probably in a rehash, and its
  successor needed 4 to 6 s and 2.2 GB to load about 2 M of them. They are now groups of ids in one buffer, with a B-tree of hashes.

An owner also kept each sender's last outcomes for an hour, which for a million conflicts is about 130 MB (computed). The sender now releases them.

## Admission

Six tenants with large bulks got a seventh refused 2,036 times in 110 s. Admission compared the pressure before a batch with the threshold, so
one batch of 100 to 300 MiB jumped past every tenant's. A batch over 16 MiB must now fit as a whole. That left 374 refusals. The cause was the rule that
a shard with an overdue commit counts five times: long builds make commits overdue too. Its first 32 MiB now count once, and large batches stop at a lower pressure. Three further runs had no refusal.
Exempting every shard that had been idle failed the test of a shard that cannot commit, and was reverted.

## Results

`tests/operations/measure_limits.py` on idle 8-core machines, one run each. The cells have the other tenant's search p99, the changes of shard owners and the indexer's peak.

| Scenario | 0.2.0 | Bounded records and tombstone steps | Also refreshes outside the lock, and [build isolation](build-isolation.md) |
|---|---|---|---|
| `many-deletes` | 4,856 ms; 40; 1,413 MB | 49 ms; 0; 718 MB | 33 ms; 0; 628 MB |
| `many-overwrites` | 3,980 ms; 24; 1,333 MB | 55 ms; 0; 505 MB | 43 ms; 0; 548 MB |

## What remains

A shard changes only about 100,000 stored documents a second, so a bulk that changes 900,000 of them often gets a 503 after 8.5 s, as it did before.
Per batch of 8,192 deletes, on a busy machine, the void first attempt took 20 to 30 ms, reading the rows 50 to 65, the second attempt 35 to 44 and applying it 8 to 18.
Probing a segment's hashes in only one of those passes brought the attempts to 16 and 25 ms. Sorting the ids by hash before the read showed no gain, and was removed.
The rest is spread over per-id look-ups and allocations. Reading a segment's ids in one merged pass, or the next batch's while this one is applied, was not built.
