# The loss of a zone left its busy units without a warm replica

- **Found by** a review of the tests that d7da370a deleted. It was never released.
- **Symptom.** A shard unit's first two replicas are in its owner's zone. When that zone fails, the owner's cache goes with them, and one cold searcher gets all searches of the index while it reads the store.
- **Cause.** d7da370a replaced the standbys of large units by one that loads nothing, in any zone.
- **Fix.** A shard unit with 3 requests a second and 12 MB per core has a standby in each zone without a replica, if a cache there has room. Every 20 s that standby loads the committed part of the working set from the store.
  The planner gives the unit to its standbys first, and other nodes turn to them before the next plan.
- **Cost, by design.** Nothing in one zone. In three, two further copies of the searched columns of up to 1 M rows per core, for each such unit. 0.5.0 had those of 8 M rows. It was not measured on a cluster.
- **Not covered,** as in 0.5.0: the slots of a lost zone that had one replica load from the store again.
- **Tests.** `large_unit_has_replicas_in_every_zone`, unchanged, and `standbys_serve_the_large_units_of_a_lost_zone_and_leave_those_that_become_quiet` in `dunlin-cluster`;
  `standby_in_another_zone_is_warm_when_the_serving_zone_is_lost` in `dunlin-searcher`.
