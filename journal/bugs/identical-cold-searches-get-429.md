# Identical cold searches got 429 or timed out

- **Found by** CI, in which 4 of 100 searches of `identical_cold_searches_get_429.py` reached the client's 40 s.
- **Symptom.** In 16 runs on a loaded machine, 3 had searches with 429 and 10 took over 40 s.
- **Cause.** There are two.
  A search counted together with the one that started most of its pending loads. Identical searches that arrive at different times each start some, so they counted as many.
  The script's 8 MB caches also made its premise false: late searches read evicted chunks again, 630 to 2,260 reads where a cache that holds the data needs about 200.
- **Fix.** A search's id is a hash of its request, its indexes and the second of its arrival, so a burst of identical searches counts once per second.
  The script now has caches that hold the data, and 25 reads a second in place of 40, at which few rounds lasted 2 s.
  It failed 8 of 8 runs without any grouping, 2 of 10 with the grouping by loads alone, and 0 of 32 with the fix.
  An independent model judged it less strict than its former workload, since it passed 5 of 5 runs without the fix.
- **Failed attempt.** Without the second, a lasting overload of identical searches got no 429. In an independent model's test, 113 to 348 of 400 timed out, against 81 to 123 before.
  With the second, 72 to 122 get 429 and 112 to 172 still time out (three runs each, on a loaded machine).
- **Cost.** Each search encodes and hashes its request once more.
- **Repeated reads.** With a small cache, 100 identical searches read 213 MB of 38. Each waited for its own pinned bytes, and then loaded what it had lacked before the wait.
  After such a wait a job now loads nothing if its result is cached or it is ruled out, which costs one look-up per job. In `identical_searches_do_not_repeat_the_reads_that_a_small_cache_has_evicted`,
  which replaces that script, the reads fell from 91 MB to under 8. Searches whose results are not cached still repeat them.
- **Test.** `identical_cold_searches_get_429.py`.
