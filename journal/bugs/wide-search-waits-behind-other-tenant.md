# One tenant's wide searches made another's wait 20 s

- **Found by** an independent model's test of limits.
- **Cause.** Every check of an index set took one lock and one build budget on the owner's node.
- **Fix.** Only a check of over 128 pending indexes takes them ([wide-searches.md](../wide-searches.md)). Two tenants with such checks still share the queue.
- **Gain.** The other tenant's slowest search fell from 16.3 to 0.76 s. With 400 indexes instead of 64 it took 0.22 s.
- **Test.** `tests/reproductions/wide_search_waits_behind_other_tenant.py`.
