# SIGTERM before readiness lost usage counts

- **Found by** an independent model's test of 0.5.0.
- **Symptom.** 2 of 16 acknowledged lines were counted.
- **Cause.** The node sealed its last counts while its API still served writes.
- **Fix.** It drains the API as a ready node does, without the delay for load balancers.
  That alone still lost 9 lines in one of three runs, since the store of `usage/` had not passed its check. So such a node first asks the collector to fetch its counts.
- **Test.** `signal_before_readiness_loses_usage.py`.
