# One wrong store time was kept until the indexer restarted

- **Found by** an independent model's test of stored bytes.
- **Symptom.** `Last-Modified` was a year ahead only while the cluster started. Lines that were written 70 s later did not expire. A later error of the
  indexer's own clock would alone have deleted data.
- **Cause.** The lower bound on the store's clock was the maximum of all dates that were ever read, those of old heads included. It was measured only
  after a commit, so never on an idle node.
- **Fix.** Each measurement replaces both bounds, and only the date of a write that this node has just sent counts. After its first claim, an indexer measures by
  rewriting `meta/clock`: at a maintenance pass, at most every 5 s, while the bounds are over 2 s from its wall clock, and before it logs an expiry.
- **Failed attempt.** Measuring once a minute regardless made an idle indexer write, which `idle_node_only_probes_and_sweeps` refuses.
- **Limit.** Lines that arrive while a clock is ahead, or until the next measurement, keep their late arrival time. That only delays their expiry.
- **Cost,** by design: a PUT and a GET for each measurement. An expiry waits for them.
- **Tests.** `tests/reproductions/store_clock_error_outlasts_its_correction.py`, and `store_clock.rs` in `dunlin-indexer` for an idle node and for the loss.
