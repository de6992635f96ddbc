# A node whose clocks stopped served old state (partly open)

- **Found by** an independent model's test of the known bugs.
- **Symptom.** After a pause that stopped its clocks, a deposed owner gave its peers an old view and an old alias. A searcher omitted a write of 7 s ago, and accepted an invalidated key.
- **Cause.** The ownership lease, read leases and the key cache compared only local clocks.
- **Fix.** Every connection carries its sender's wall time, at most four times a second. When a node's own or a peer's wall clock gains 1 s on its monotonic clock, all three leases end.
  A deposed owner thus learns of the pause from the request that it is about to serve.
- **Cost.** A new frame in the protocol. A clock that steps forward by over 1 s ends the leases of its node and its peers once, so each owner sends one probe more.
- **Open.** A node whose wall clock stopped too, and that hears from no peer before a client's request, has no evidence of the pause. That execution is identical to one without a pause,
  so only giving up leases can fix it. A peer whose clock is far ahead also hides a shorter pause until its own next message.
- **The complete fix** is a call to the owner and a probe of the store in every search, and the same for the catalog in every authentication. A get works that way. On the `cloud` profile,
  200 gets took 193 ms in the median and 307 ms at p99, and 200 searches 1.3 and 13 ms (a debug build on a busy machine). No search would meet the latency target, so it was not made.
- **Tests.** `tests/reproductions/deposed_owner_serves_old_entry.py`, and `clock_monitor.rs` in `dunlin-core`. `stopped_clock_serves_old_state.py` shows the open case.
