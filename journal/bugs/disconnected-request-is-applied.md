# The write of a client that had disconnected was stored (open)

- **Found by** one CI run of `half_closed_request_gets_no_response.py`. It showed in 1 of 40 further runs. fc6d7ea stores the write too (6 of 6 runs of the test below).
- **Symptom.** A client connected to a paused node, sent a write and disconnected. The node stored it after resuming.
- **Cause,** traced with strace. Tokio assumes that an accepted socket is readable, so the request is read before the socket's first epoll event.
  That short read clears the readiness. `poll_connection` then gets `Pending` without a system call, and the handler starts. The next `epoll_wait` reports the FIN, which cancels
  the handler, but not a batch that it has already submitted. On a connection that was accepted earlier, one event reports both the request and the FIN, and nothing is stored.
- **No promise is broken.** `docs/guarantees.md` says that a request without a response may have been written, or may still be.
- **No fix was tried.** A `recv` with `MSG_PEEK` before the first request would cover this case, but not a FIN that arrives just after it, so no client could rely on it.
- **Tests.** `disconnected_request_is_applied.py` uses a new connection, and is expected to fail depending on timing: it failed 19 of 20 concurrent runs, and one run alone.
  `half_closed_request_gets_no_response.py` requires that nothing is stored on a connection that was accepted earlier.
