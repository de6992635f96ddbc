# One type per field

It revises [stored-field-types.md](stored-field-types.md), whose recording of first values stays.

## Problem

Each shard kept its own first values, and each search chose among them. An independent model's test of 0.5.0 showed that the choice depended on which shards
answered, on what each had erased and on which had advanced its view. The upgrade sampled 8 segments per shard, and each shard voted alone. The tables had no total bound:
3,000 documents of 37 KB took an indexer to 3,821 MB, at every restart.

## Who decides

| Option | Verdict |
|---|---|
| The catalog or the index's first shard, before the acknowledgement | Not built. Every line of a sharded index would be parsed once more, and a new field would make writes depend on another shard. |
| Every shard logs the winning kind, which was the proposal | Not built. A shard would hold paths for which it has no row, and its review would read every footer every 30 minutes to learn that. The log needs no such record: see below. |
| The search decides, and sends the result to the shards | Not built. A type that no search has seen would still change with an erasure, and three search paths would need it. |
| **A shard with a new path asks the others, and keeps the winner for its own rows** | Chosen. |

A new path is provisional. Its shard sends it to the index's other shards, each of which first records its buffered durable rows. So the answers cover every earlier write, any later write loses,
and every shard that asks finds the same winner. That is why nothing is logged: after a crash the same round gives the same result. The exception is erasure, so a shard
removes a path only after the others have committed its kind. A decided kind precedes any arrival time, so a wrong clock cannot retype a field.

A view waits up to 1 s for the round if the value is under 2 s old. Later, all views include the earlier values, and their merge is right without a round.
If a shard does not answer, the path stays provisional. A partial result that depends on its type then leaves out the rows with it: they might not match under the final type.
A new index starts its round at its first write, so that a failure before its first build does not cost a partial result all its rows.

The owner learns an index's shards with each catalog version, and asks the catalog after a takeover. Storing them would have changed the log's format.

Two rounds can disagree if clocks differ by more than the age of the first value while a third shard delays the earlier round. Both shards then take the lower kind when they exchange their decisions.
This was derived, not observed.

## Memory

| Option | Verdict |
|---|---|
| A smaller limit per index | Not built. 50,000 indexes in 384 MiB leave 8 KB each, where 4,096 paths were promised. |
| Prefix compression | Not built. It defeats the reported input, but not long distinct keys. |
| Refuse the write, as for mappings | Not built. The paths are known only after the acknowledgement, and no line is refused for its fields. |
| A budget per shard | Not built. After a scale-in one node has any number of shards. |
| **4 KiB per index, and beyond that a key's share of a budget per node** | Chosen. An ordinary index depends on no other. |

Equal lists of paths count once, and each index pays for its own kinds. At first whole tables were shared, and one that changed past twice its key's share shrank to 4 KiB,
since even a new JSON type copied it. A tester lost decided types that way. Now only a removal copies shared paths without adding one, and past that point it is postponed.
A takeover drops no kind, so the tables of several failed nodes can exceed the budget. A searcher still holds the tables of all indexers that a wildcard reaches.

The tables of 0.5.0 name no key. If a shard has over 32 MiB, a takeover finds the largest size at which all fit, and shortens only larger ones.

| 3,000 documents with 4,096 distinct paths of 245 bytes, one indexer | Peak | Count of all after the start |
|---|--:|--:|
| Written to 0.5.0 | 3,821 MB | |
| That bucket, first start | 661 MB | 11.3 s |
| That bucket, second start | 606 MB | 6.9 s |
| 0.5.0 killed before it had built most segments, first start | 1,334 MB | 16.9 s |
| Written to this version | 680 MB | |

Each is one run of a development build, on four cores of a busy machine.

## The upgrade

0.5.0 served a sample of the newest segments at once, and that choice was wrong in three ways: it missed older fractions, it was final, and its unfinished state looked like a full table.
An index now gives no view until all its footers are read. JSON types come from every footer. Counts come from up to 32 segments, drawn in proportion to their rows, and from
any column whose path or type is new. A provisional entry carries its counts, so the shards' votes add up in a round and in a search's merge alike, and no shard waits for another's pass.

The cost is that a large index answers 503 until its pass ends, after an upgrade from 0.4.0, or from a bucket that 0.5.0 upgraded. That was not measured beyond the size below.

Seconds from the start, for 200 indexes of 0.4.0 with 10 segments each, on the `cloud` profile, in three alternating runs (0.5.0 as a release build, this version as a development build):

| First answer | 0.5.0 | Now |
|---|--:|--:|
| One index | 3.7, 3.8, 4.0 | 3.7, 3.8, 4.1 |
| A count of all | 9.1, 9.2, 8.6 | 5.5, 5.9, 6.1 |
| ES\|QL on all | 34.9, 35.0, 34.6 | 5.8, 6.1, 6.3 |

In the same setting, the first search after a new field's `refresh=true` had a median of 1.5 ms on 0.5.0 and 1.9 ms now with one shard, and 1.8 and 2.4 ms with eight. The slowest of 60 took 7.1 and 12.0 ms.

## Wrong guesses

- Footers have no value counts, so they alone cannot rank paths or kinds.
- The first repair kept every kind on which the shards agreed. Its fixture then showed 1,000 words that 0.5.0 had hidden behind 10 newer numbers. Rows from before and after
  that upgrade cannot be told apart after a merge, so a sampled kind other than text is chosen again from all rows. Quoted numbers are text too, which that version missed.
  It also retyped 100 dates that 200 epoch numbers had followed. So the oldest value must agree with the new majority.
- A path that an answer had recorded from a buffered row was never erased if the row was deleted before its build. A new test of erasure found it.
