# An ES|QL query ignored its `timeout` behind another query's last stages

- **Found by** an independent test (`esql_ignores_timeout_behind_long_query`).
- **Symptom.** On a searcher with one core, a query with `timeout=1s` answered after 13 s.
- **Cause.** Planning and the last stages checked the deadline only once they had a thread.
- **Fix.** The wait for the thread ends at the deadline too. A job that is not ready at once is also a task of the receiving node (`task_listing.rs`), so `_tasks` lists and cancels the long query.
- **Cost.** `_tasks` also calls every indexer, and waits 2 s for a silent one.
- **Test.** `tests/reproductions/esql_ignores_timeout_behind_long_query.py`, `ends_at_its_timeout_or_cancellation`.
