# The submission of an async search got 404

- **Found by** CI on a loaded machine: 3 of 600 submissions with `keep_alive=1s` in `test_concurrent_limits.py`.
- **Cause.** The search expired while its submission still waited for `wait_for_completion_timeout`, whose default is also 1 s.
- **Fix.** A search does not expire before its submission is answered.
- **Test.** `test_async_search_does_not_expire_before_its_submission_is_answered` in `tests/operations/test_tasks.py`.
