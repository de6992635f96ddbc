# Tests of operations failed beside other CI stages

- **Found by** CI, whose record named only the stage. Repeating that stage beside busy processes showed [a bug of the scheduler](points-in-time-evade-tenant-shares.md) and two of the tests, and reading it a third of those. Which one failed in CI is unknown.
- **Pinned nodes.** `test_concurrent_limits.py` pins a node to one core. A burst of `get` or `async_result` takes it 0.9 to 1.5 s of CPU time. With a tenth of that core, calls pass their deadline of 9 s and get 503.
  This failed 7 of 9 runs beside three busy processes per core, and one CI run beside builds. CI now runs the file alone. Its limits, workload and assertions are unchanged.
- **SIGSTOP is asynchronous.** Other threads run until one thread receives it. So the indexer answered the search that `test_slow_search_is_logged_with_its_phases` expects to be slow, in 2 of 60 runs under load.
  `Node.pause_process` waits for the stop: 0 of 60.
- **Ports.** SeaweedFS also listens 10,000 above each port, which could be the port of a node. This was never seen. Its range now excludes those.
- **A wrong slot.** `test_move_with_nodes_left_on_the_retired_store` deleted the slot with the highest number of any stream. In a few of 160 runs under load, that was an empty one of the indexer's next stream, which `verify` rightly does not need.
  It now deletes the newest slot of the stream that has the records.
- **Cost.** CI has one more serial stage. It now ends with the names of the failed tests.
