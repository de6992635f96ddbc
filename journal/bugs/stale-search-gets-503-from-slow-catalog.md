# A stale search got 503 if the catalog's owner took over 60 ms

- **Found by** the script of [another bug](stale-search-omits-segments-that-owner-has.md), whose owner is busy.
- **Cause.** In a known outage, a stale read of the catalog gets 60 ms before the cached answer is used. It also got only those if the node had no cached answer, for an expression or an API key.
- **Fix.** Without a cached answer the owner gets 5 s.
- **Cost.** If that owner is down too, the 503 takes 5 s instead of 0.25 s.
- **Test.** `only_searches_that_opt_in_get_stale_results`, which pauses the owner for 0.3 s.
