# One tenant's wide searches made another's wait 20 s

- **Found by** an independent model's test of limits.
- **Cause.** Every check of an index set took one lock and one build budget on the owner's node.
- **Fix.** Only a check of over 128 pending indexes takes them ([wide-searches.md](../wide-searches.md)). Each tenant now has its own lock and budget, so only the pool's shares bound the builds of many tenants together.
- **Gain.** The other tenant's slowest search fell from 16.3 to 0.76 s. With 400 indexes instead of 64 it took 0.22 s.
- **Tests.** `tests/reproductions/wide_search_waits_behind_other_tenant.py`, and `large_set_check_does_not_wait_for_that_of_another_tenant`, in which a check of 140 indexes fell from 1.7 s to under 0.2 s of simulated time.

## Ordinary checks

- **Found by** that script's control, in CI and in two of four later runs: the other tenant's search of one index took 6.4 s, or got 503 after 8 s.
- **Cause.** Checks that reached a searcher in the same instant shared a request, which the owner answers when its slowest build has ended.
- **Fix.** Each tenant has its own batches. In five runs that search then took at most 0.15 s.
- **Cost.** An owner that asks for pacing gets one request per interval from each tenant on a searcher, instead of one in all.
- **Test.** `view_checks_share_a_request_only_within_a_tenant`.
