# A rolling update that replaced the leader raised the autoscaling signal

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** An idle cluster's signal went from 2 to 3 for both tiers, and stayed there for the scale-in delay.
- **Cause.** A new leader took the current size of each tier as its desired size, surge nodes included.
- **Fix.** The desired sizes are part of the published state, and a new leader continues from them. Only a leader without them adopts the current sizes.
  The manual now also gives the indexers' scale-in delay, which is ten minutes.
- **Cost.** A change of the signal publishes a state update, at most one a second. An election restarts the scale-in delay.
- **Test.** `tests/reproductions/rolling_update_raises_autoscaling_signal.py`
