# After a backup, a rolling restart deleted every pod

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** After `stopped=true` and `stopped=false`, `kubectl rollout restart` left 0 of 6 pods.
- **Cause.** The start used the `Recreate` strategy, and only a later `helm upgrade` replaced it.
- **Fix.** The start is a rolling update with `maxSurge: 100%` and `maxUnavailable: 0`, so the strategy that stays removes no pod before its replacement is ready.
- **Failed attempt,** found by an independent model's test: the gated pods then stayed until new ones were ready, so under a ResourceQuota of 6 pods none started. A stopped Deployment now creates no pod.
- **Regression,** found by an independent model's test: a start with the same image reused the ReplicaSet from before the stop. An update within `minReadySeconds` then counted the stopped
  ReplicaSet's replicas as surplus, and removed that many from the oldest, which was the serving one. Each start now changes an annotation of the pods.
- **Rejected.** A hook that resets the strategy needs a Kubernetes client and a role.
- **Cost.** Until the next `helm upgrade`, a restart starts all replacements at once, as far as machines are available.
- **Tests.** `rollout_restart_stops_tier_after_backup.py`, `rollout_after_start_deletes_ready_pods.py` and `test_pods_spread_over_zones_and_stop_and_restart_together`.
