# `dunlin ingest` stops the time of a busy pipe (open)

- **Found by** an independent model's test of the clients.
- **Symptom.** After a banner with a time, 101 lines without one arrived 200 ms apart, and their times spanned 0.000 s.
- **Cause.** Only single pauses of 500 ms are added to the last stated time.
- **Failed attempt** (906213e9). All pauses were summed, and the sum applied from 500 ms on. The span became 20.355 s. But a second test showed that undated lines then sorted after a later line which stated
  the same second as their predecessor, in the order 0 1 2 3 4 7 5 6. That is more common, so it was undone.
- **Untried.** Carrying the sum over to a line that states the same time again.
- **Test.** `short_pauses_of_a_pipe_add_up` is expected to fail.
