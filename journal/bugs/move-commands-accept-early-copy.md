# `activate` and `retire` accepted a copy from before the retirement

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** `activate` exited with 0 on a snapshot from before `retire`, and on an interrupted copy. `retire`, run on the copy by mistake, made `verify --backup` and `activate` accept a copy of a running cluster. Each lost 20 of 40 writes.
- **Cause.** Without the marker, `activate` assumed a repetition unless the dates proved a copy. `retire` fenced any bucket, which erased the evidence of an open log.
- **Fix.** An activation is recorded in `meta/activated`, and only that counts as a repetition. `retire` refuses a copy on which no indexer has run.
- **Failed attempt.** Comparing only the date of the store with `meta/` accepted an early copy of another store, as a second test found.
- **Limit.** A copy that keeps its dates, or is made in the second in which the store was created, equals its original. So `retire` accepts it, and so does `activate` if the original came from an earlier move.
- **Cost.** `activate` fails on a store that needs none.
- **Test.** `test_activate_refuses_an_early_or_incomplete_copy`.
