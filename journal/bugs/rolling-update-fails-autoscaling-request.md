# `GET /_autoscaling` failed during a rolling update

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** It got 503 for about 1 s after the leader was drained.
- **Cause.** A node called the last known leader once.
- **Fix.** It repeats the call, with the current leader, for 8 s. Without any coordinator the 503 now takes that long.
- **Test.** `tests/reproductions/rolling_update_fails_autoscaling_request.py`
