# Cold searches that share their first reads time out

This bug is open.

- **Found by** an independent model's review of [the fix for identical cold searches](cold-search-overload-times-out.md), which brought it back. Older releases have it too.
- **Symptom.** Of 300 searches of 40 cold indexes, each for another trace id, 139 to 255 reached a 10 s timeout at 20 reads a second. None got 429.
- **Cause.** Searches that share one round count as one through all their later rounds.
- **Failed attempts.** Admitting a search again when it starts a round's loads itself left 57 timeouts in one of 4 runs. Admitting it again in every round left 15 to 45 in 3 of 10 runs,
  and `cold_search_overload_times_out.py` then failed 2 of 4 runs.
- **Test.** `tests/reproductions/cold_searches_sharing_one_round_time_out.py`, an expected failure.
