# `dunlin tail --since` took long to reach the newest line

- **Found by** an independent model's test of the command line.
- **Symptom.** 8,640 lines over 24 hours took 14.8 s on a loaded machine.
- **Cause.** Each bucket of 5 s was read by its own search.
- **Fix.** One search reads consecutive changed buckets with up to 1,000 lines. If they exceed a page, each is read as before, which keeps the order. The same lines took 0.15 s (one run each).
- **Cost.** A batch of very large lines is requested twice. Each search still evaluates the query on the whole range.
- **Test.** `batches_consecutive_changed_buckets` in `crates/dunlin/src/tail/mod.rs`.
