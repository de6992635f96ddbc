# A slow data prefix made a searcher refuse cached searches

- **Found by** an independent test of [the limit for timeouts](../quick-refusals.md). No release had it.
- **Symptom.** At 4 searches a second, of which half timed out on a slow prefix, 58 of 80 cached searches of that index got 429.
- **Cause.** The limit refused a search on arrival, before it was known to need any bytes.
- **Fix.** A search past the limit runs, and is refused only if it lacks committed bytes. Repeats have a limit of their own.
- **Cost.** Such a refusal follows the views and the cached segments. A first-time search that lacks bytes of another prefix can still be refused.
- **Test.** `searches_that_time_out_on_a_slow_store_refuse_no_cached_search`.
