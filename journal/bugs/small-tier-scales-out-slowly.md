# A small tier took over a minute to move its load to new searchers

- **Found by** our own comparison of f88491df with 0.5.0 ([where-time-goes.md](../where-time-goes.md#what-the-changes-cost)). It was never released.
- **Symptom.** `surge --profile local --time-scale 0.25` had a p99 of 486 to 986 ms, fills of 6,300 bytes per line on the plateau, and 55% of its CPU on the 19 new searchers.
- **Causes,** from the counters of a run with 40% of the data and 3 to 15 searchers:
  - A searcher shed 90 MB of working sets a second, whatever it really sent. Moves for a full cache went on for 40 s, which is 100 s at the full size.
  - A standby renewed its chunks in memory, although the planner counted them on its disk. The three first searchers missed 100 MB/s on the plateau, more than the twelve new ones together.
  - Rows were warmed at 5 MB/s per core, so that ran through the plateau.
- **Wrong guess.** That the 20 s of sustained load delayed the moves. Nearly all were for a full cache, and began at once.
- **Fix.** [replica-moves.md](../replica-moves.md#a-small-tier) has the changes and their figures.
- **Cost.** A source sends faster. The first searchers peak 110 to 280 MB above 0.5.0, twice in three runs above their 4,096 MB; it is not known how much of that is from this fix.
- **Tests.** `full_searchers_shed_within_seconds_and_no_faster_than_their_targets_load` and `overloaded_searchers_shed_units_until_they_fit`, with its 20 s again, in `dunlin-cluster`.
  `standby_with_a_disk_leaves_the_memory_to_the_units_that_its_searcher_serves` in `dunlin-searcher`.
