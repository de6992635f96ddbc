# Saturated stores moved every shard

- **Found by** the full size on 72 stores. Cold searchers saturated them within 2 s. The leader then quarantined 12 to 22 of 60 indexers every 10 s, all streams were sealed, and the takeovers timed out. No write succeeded for 2 minutes.
- **Cause.** A failure counted as the store's only while over half of a role reported one. With several stores, saturation fails a changing minority, and each of those lost its shards after 3.5 s.
  Its successors had to fence its log on the same slow stores.
- **Fix.** While over a twentieth of a role, and over two members, report a failure, the timeout is 60 s. If there are several zones, the one with the most failures is not counted, so a zone's own loss of the store is handled as before.
- **Cost.** Without zones, or across them, several nodes that really lose the store keep their work for 60 s instead of 3.5.
- **Not checked.** The full size has not run with the fix. Up to three of 60 indexers can still lose their shards before the others report. No simulated scenario has several saturated stores.
- **A gap in that fix,** found by a review. In the first tick with too few failures, the usual timeout applied to their whole duration, so the last three indexers or ten searchers to recover were quarantined at once.
  That timeout now starts in that tick, which delays a real failure's quarantine by up to 1.5 s, or 5 s for a searcher.
- **Tests.** `store_failures_of_a_changing_minority_quarantine_no_member` and `last_members_to_recover_from_scattered_store_failures_are_not_quarantined`.
