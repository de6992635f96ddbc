# An indexer exceeded 2 GB in the fault test (open)

- **Found by** `tests/prefix_check/run_check.sh --seconds 300` on 7f76f73, on a machine that also ran other tests.
- **Symptom.** One indexer's resident memory peaked at 2,396 MB, which breaks `BoundedMemory`. No other rule was broken.
  The run's 11 faults included an overload of 5 times the sustained rate. A run on 0ff9945 without an overload peaked at 1,907 MB.
- **Cause.** Unknown. The run was not repeated, and no fix was tried.
- **Since then.** Messages, connections and the sources of updates are charged, and a searcher near its limit shrinks its cache (`../message-memory.md`). The fault test was not repeated, so it is unknown whether that covers this.
- **Test.** Only that fault test, which CI does not run.
