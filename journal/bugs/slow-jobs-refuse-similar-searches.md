# A few slow jobs made a searcher refuse similar searches (open)

- **Found by** seed 4653 of the final 10,000. It broke `Progress`, and no rule of safety.
- **Symptom.** 26 s after the last fault, searches got 429 for "18594 ms of long searches in progress". Others waited up to 9 s, and the searcher recovered by itself.
- **Probable cause,** from the log and the code. The simulator makes some background jobs take up to 3 s, and several heavy searches drew such a job within seconds.
  `raise_cost` then counts every search of their class as 1.5 s, although most took 50 ms.
- **Not tried.** That rule is what refuses an overload of long searches before any of them has finished. Changing it needs the measurements of [quick refusals](../quick-refusals.md) again.
- **Test.** `one_slow_job_refuses_no_quick_search_of_its_class` in `dunlin-scheduler`, expected to fail. It shows that rule alone.
  Seed 4653 was the test until [an unrelated fix](failed-connections-prolong-wait-for-silent-searcher.md) changed its run from second 61 on. It passes since, and the bug remains.
