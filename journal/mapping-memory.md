# The memory of mappings

## The problem

A 1.7 MB mapping takes about 14 MB once decoded: a field is 128 bytes in a B-tree whose nodes are half empty. Each mapping had a limit, but
their total had none. The catalog client's caches counted entries, so they also kept the mappings of deleted indexes. Equal mappings were
shared in three separate tables: per shard, per decoded manifest and per client.

## Decisions

- **One table per process**, applied when a mapping is deserialized. It replaces the three, and a takeover no longer holds a copy per index while it decodes.
- **The catalog bounds the total**, since any node may need every mapping: 64 MiB for the indexes that one key can write, and 384 MiB
  for the cluster. Large additions stop at 256 MiB, so that they cannot block small ones, and the first KiB of an entry is free, so that a plain
  index can always be created. Settings and alias filters count too; they could be 8 MiB per index. Only growth is refused.
- **The client evicts by bytes**: past the cluster's limit, it drops the entries whose mappings are at least the mean size. Weighing each
  cache entry by its mapping was rejected, because 100,000 indexes of one template would count it 100,000 times.

A compact representation, sorted paths with an index into the distinct field definitions, would need about a tenth of the memory. It
was not built: `Mapping::fields` is used throughout, and the total would still need a bound.

## Results

`tests/operations/measure_write_limits.py`, 60 distinct mappings of 50,000 fields, without an API key. One run each on a busy machine, peak MB.

| | Before: indexer, searcher | After |
|---|--:|--:|
| Created and searched | 1,073, 878 | 453, 345; 17 are accepted |
| Each also deleted | 139, 874 | 143, 498 |

## What remains

The limits are constants, not parts of a node's memory budget. Only an indexer near its limit [charges them](memory-budget.md#writes) to it. A manifest still stores a copy of the mapping for each index. Templates, which only a
cluster administrator can write, are not counted.
