# A dead node's batch replaced a later write

Found by an independent model's test of 0.5.0 (`rsyslog_policy_write_outlives_its_node`).

- **Symptom:** under rsyslog's write policy, a batch was logged over 10 s after its node was killed.
- **Cause:** the policy's 5 minutes of retries were sent as the deadline of one attempt.
- **Fix:** the RPC client limits every attempt of a change to 8.5 s. See `../change-deadlines.md`.
- **Test:** the simulator's `late-changes-expire`, and its rule `attempt-deadline`.
