# Cold searches that share their first reads time out

- **Found by** an independent model's review of [the fix for identical cold searches](cold-search-overload-times-out.md), which brought it back. Older releases have it too.
- **Symptom.** Of 300 searches of 40 cold indexes, each for another trace id, 139 to 255 reached a 10 s timeout at 20 reads a second. None got 429.
- **Cause.** Searches that share one round count as one through all their later rounds.
- **Failed attempts.** Admitting a search again when it starts a round's loads itself left 57 timeouts in one of 4 runs. Admitting it again in every round left 15 to 45 in 3 of 10 runs,
  and `cold_search_overload_times_out.py` then failed 2 of 4 runs.
- **Fix.** A search passes without counting only while every read that it waits for is needed by an admitted search, so that refusing it would save nothing.
  That is decided in each round, and the 2 s count over all rounds. The script then had 51 answers within 6 s, 249 refusals and no timeout.
- **Cost.** A refusal can come after a shared round, here at 4 s.
- **Test.** `searches_that_share_only_their_first_round_are_refused`, which replaces the script.
