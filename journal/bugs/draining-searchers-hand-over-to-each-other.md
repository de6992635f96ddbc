# Draining searchers handed their points in time to each other

- **Found by** an independent model's test of scrolls under faults.
- **Symptom.** Six searchers got SIGTERM while there was no leader. 12 and 14 of 20 points in time were lost in two runs, although two other searchers were ready.
- **Cause.** Only the leader tells a searcher that another drains.
- **Fix.** A draining searcher refuses a copy itself. It is offered one again, and accepts it, only if no other searcher took one.
- **Cost.** The message changed.
- **Test.** `tests/reproductions/draining_searchers_hand_over_to_each_other.py`. With a standby coordinator the bug did not show in three runs.
