# An indexer exceeded 2 GB in the fault test (open)

- **Found by** `tests/prefix_check/run_check.sh --seconds 300` on 7f76f73, on a machine that also ran other tests.
- **Symptom.** One indexer's resident memory peaked at 2,396 MB, which breaks `BoundedMemory`. No other rule was broken.
  The run's 11 faults included an overload of 5 times the sustained rate. A run on 0ff9945 without an overload peaked at 1,907 MB.
- **Likely cause.** The check's wrapper starts each indexer on all of the run's cores and without a limit, so it sizes its buffers for them: 2 GB of uncommitted writes on 8 cores. A later run on 8 cores peaked at 2,764 MB.
  Overloaded indexers that started on 2 cores peaked at 1,075 to 1,164 MB in four runs, and the fault test on 5 cores at 1,478. The indexers of `tenth` also start on 8 cores, and hold up to 1,260 MB of id hashes.
- **Since then.** Messages, connections and the sources of updates are charged, and a searcher near its limit shrinks its cache (`../message-memory.md`). The fault test was not repeated, so it is unknown whether that covers this.
- **Test.** Only that fault test, which CI does not run.
