# Stored field types

[field-type-binding.md](field-type-binding.md) describes how a search uses what this entry stores. [one-type-per-field.md](one-type-per-field.md) replaces its choice between shards, its upgrade and its timing of erasure.

## Problem

Each search inferred an undeclared field's type from the live rows of its time range, in up to three further passes. With `v` = `"1.1"` and `"1.10"` in the last
hour and `7` two hours ago, `term v:"1.1"` had one hit over 1 hour and two over 3. `fields` and `_mapping` had rules of their own, each with up to two more searches.
No partial result could be cached across time ranges.

## Decisions

| Question | Choice | Rejected, from the design |
|---|---|---|
| Where is the type decided? | In the segment build, and stored in the shard's manifest | In the catalog before the acknowledgement, as in Elasticsearch: a new field would put shard 0 on the write path. |
| By which values? | The first that is no placeholder. Between shards, the least (arrival time, shard). | All kinds so far: one stray value would retype a field, and OpenSearch would be no oracle. |
| What is stored? | The value's kind, such as "quoted integer" | The type: `numeric_detection` or a template could not be applied at query time. A sample value: it would need erasure, and no two indexes would share a table. |
| What is the version? | A hash of the table | A counter: it would differ between owners and between indexes with equal fields. |

Integers and floats are read alike. A table also has the set of each path's JSON types, so that `_mapping` lists `double` once a fraction has arrived, plain or quoted.
A copied mapping would otherwise truncate it.

## Recording without a second parse

Segments are sorted by time, but "first" means the order of the log. After a row group is shredded, its sorted columns are compared with the sorted table.
Only for a column that can change the table does the build find the row with the least sequence number. Those rows are parsed again, in log order.

The result must not depend on when builds happen:

- A build omits the rows that its own records overwrite, which an earlier build would have included. So those are always parsed.
- A checkpoint gave all its rows the latest arrival time. Version 2 keeps each log record's.
- The parallel jobs of one refresh return only sequence numbers. If each had its own table, the limit on paths would cut them at different paths.

One dependence remains: a string is tested against the date template that the index has at the build, not at its arrival.

CPU per line in ns, of `cargo run --release -p dunlin-indexer --example measure`, as the median and range of 5 alternating runs on a 32-core EPYC with other tenants:

| Traffic | Before (25fe8b58) | After (77ec4482) |
|---|--:|--:|
| 1 index | 3,368 (3,063 to 4,187) | 3,279 (3,049 to 4,805) |
| 525 indexes | 3,691 (3,354 to 4,920) | 3,653 (3,441 to 4,503) |
| 5,000 indexes, each searched every second: 9 rows in a segment | 7,958 (7,395 to 9,797) | 8,306 (7,747 to 10,336) |
| 40,000 new indexes, of 100 rows on average | 4,691 (4,407 to 5,884) | 4,962 (4,678 to 5,409) |

Every median is within the other's range, but in the last two rows the best runs also differ by 5 to 6%. In the last, that is 27 µs per index. The first table of each index
is the probable cause, which was not profiled.

## Memory and bytes

Paths and kinds are interned, and encoded once per message, head or page. Arrival times differ between indexes, so they are apart, as runs of equal times.

`cargo run -p dunlin-node --example metadata -- --terabytes-per-day 0 --indexer-count 4`, with 40,000 idle indexes:

| Tables | Heap per index | Heads and pages |
|---|--:|--:|
| Empty | 1,600 B | 23 MB |
| 30 paths, 5 of which arrived later; 1,000 distinct tables | 1,908 B | 27 MB |

An index whose 30 paths no other has takes about 850 bytes more (derived). An unchanged view grows by one byte, to 6 per index.
A searcher's view cache has 16 MiB, which 40,000 tables would exceed if each view counted its own. So a table counts for only one of its views.

## Expiry and erasure

A field name can be personal data, as with ids used as keys, and dead paths would fill the limit.

| Option | Result |
|---|---|
| Keep paths until the index is deleted, as Elasticsearch does | Indexes here do not roll over, so names would stay for ever. Not built. |
| Store each path's last sequence number | Every commit would rewrite the table, no two indexes would share one, and a deleted document's names would stay until expiry. Not built. |
| Count each path's segments | Removing a segment would need its footer, and an expiry reads no object. Not built. |
| Review the footers 30 minutes after rows have left | Chosen. |

A review reads footers, newest first, until it has seen every path, which usually takes one batch. It reads all only if a path has gone. The segments that had rare paths are tried
first the next time. The request is in the manifest, so a takeover neither loses nor restarts it.

A path keeps its kind while any stored row has it, even after its first value has expired. Otherwise a steady stream would change its reading each day.
A removal changes the version. It is not logged, so for a path that had no row for 30 minutes, whether the next value gets the old kind depends on the review's time, and on a crash before its commit.

## Indexes of earlier releases

They have no first values, and their first rows may have expired. The old rule read `"200"` as a number beside any plain number, but listed the field as text if it had one word.
No single type keeps both. Text for one word would have made `status` sort as text; a number for one number would have listed `message` as `long`. So the kind that fits most
sampled live values wins, and quoted numbers count as numbers beside plain ones.

Reading every footer first would make a large index unsearchable for minutes. Serving it without types until then would change readings shortly after the upgrade. So an index's
first view waits for a sample of its 8 newest segments, and the table is marked as truncated until the background pass has read the other footers. The takeover, writes and commits wait for neither.

The first version served a sample before it was committed. After a crash in the next seconds, the successor sampled again, now with rows from after the upgrade, and chose other types.
The first view therefore also waits for a commit. The background pass's additions are still served at once.

Before that change, with 20,000 one-line indexes of 0.4.0 on 2 indexers (a development build, the `cloud` profile), one index was searchable 3.9 s after the start, and 3.7 s after the next restart.
The first count of all got 503 after 8 s, and its repeat took 0.3 s.
