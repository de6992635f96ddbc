# Runs of segments, and their cells

## The problem

With [indexes per segment](column-indexes.md), the profile of the sparse mix was flat: cache misses for each segment's footer, chunks, dictionary and bucket bounds.
A shard's last hour has about 260 segments, and each spans 75 s because it holds lines that were up to a minute late.

## Design

A run is up to 12 large, recent segments of one index, shard and unit. Its rows are numbered together in order of time, and it has the same indexes as a segment.
A cell is one plan's result for a whole run, keyed by the members' ids and last deletes.
