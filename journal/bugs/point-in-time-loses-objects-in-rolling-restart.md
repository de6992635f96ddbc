# A point in time lost its objects in a store outage

- **Found by** an independent model's test with recorded histories.
- **Symptom.** After a rolling restart, or a store outage of 6 minutes, every search of a point in time got 503 "the object does not exist".
- **Cause.** For the restart, see `rolling-restart-stops-scroll-lease-renewal.md`. In the outage the owner refused renewals, while the served time, in which deletions wait, kept running. A pause of the owner had the same effect.
- **Fix.** The served time advances in ticks of 5 s, and only in those that end with a confirmed ownership lease. A tick counts for at most 11 s. The owner cannot detect that the holders alone are paused or cut off from it; past the view lease, the point in time is then closed.
- **Cost**, by design: an outage or pause postpones deletions and bundle rewrites by its length.
- **Test.** timer scenario `point-in-time-in-rolling-restart`, `point-in-time-in-store-outage`, and `keeps_objects_through_a_pause_or_outage_longer_than_the_lease` in `dunlin-indexer`.
