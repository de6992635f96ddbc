# An overload of long searches ended in timeouts

- **Found by** an independent test. It was new in 0.5.0.
- **Symptom.** At 2.5 times the sustainable rate of 2 s searches of a many-shard index, 76 timed out and 18 got 429. Goodput was 50%.
- **Cause.** A leaf refused a gated search only behind a queue delay of 1 s, but a scan is never due, so scans showed no delay. The gate needed about 14 slow answers to close,
  then queued searches for 6 s, and let them all pass if none was answered.
- **Fix.** A queue is also long if two requests per core have each waited 1 s for one. A leaf's refusal starts the gate's overload, in which a search waits 120 ms.
  Only a search that lacks a view passes without a permit. See [quick-refusals.md](../quick-refusals.md).
  The script then had no timeout, 70 refusals and a goodput of 95%.
- **Cost.** In an overload, a search that could have been answered after up to 6 s in the gate is refused, in favour of a later one.
- **Tests.** `scans_of_bounded_searches_are_refused_behind_a_long_queue`, `refuses_waiting_searches_unless_none_is_answered_for_lack_of_views`. They replace the script, which took two minutes.
