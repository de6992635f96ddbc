# An overload of updates timed out, and blamed the store

Known from the scale benchmarks; reproduced by an independent model's test of the known bugs.

- **Symptom:** 128 clients that updated random ids on a one-core indexer got 503, and 429 "the object store does not respond".
- **Cause:** admission counted bytes, so any number of batches read segments at once. Probably they also delayed the store's probes; that was not traced.
- **Fix:** writes look up at most 2,048 ids of one index per core at once. A batch that waits 4 s for that is refused with nothing logged.
  The limit is per index, so that an unreadable segment delays no other.
- **Result,** one run of a development build: 828 bulks got 200 and 459 got 429, none of them "does not respond".
- **Not tried:** the same overload over many indexes, which only the [extended deadline](large-bulk-never-succeeds.md) covers.
- **Test:** tests/reproductions/random_updates_time_out.py

## With other processes on the indexer's core

At a load average of 60 to 90 on 32 cores, two runs again had 43 and 2 refusals that blamed the store.

- **Cause:** the node itself was late with its probes.
- **Fix:** if a probe started over 100 ms late in the last 2 s, the refusal names the node's CPU. A third run had five such refusals, and none that blamed the store.
  The coordinator's load report still does not distinguish the two.
- **Twin:** in that run, 33 of 1,063 bulks got 503. By the code, an owner with late probes refused to report its batches' progress; it now reports it.
  One further run had no 503, which does not prove that this was the only cause.
