# A closed point in time got 503 after a rolling restart

- **Found by** the scenario `rolling-restart`, in 8 of 30 seeds.
- **Symptom.** A search on a closed point in time waited 8 s and got 503 instead of 404.
- **Cause.** For its first 30 s, a node could not rule out that a holder had been removed just before it joined.
- **Fix.** The cluster state says whether any searcher has left without draining in the last 30 s. A new leader continues from that.
- **Cost.** One byte in each update of the state.
- **Tests.** That scenario, and `search_tier_is_incomplete_only_after_a_loss_and_also_across_an_election` in `dunlin-cluster`.
