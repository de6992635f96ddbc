# A retried line with an `_id` was stored twice after a repair

- **Found by** an independent model's test of 0.5.0: `renamed_line_is_stored_twice_on_retry`.
- **Symptom.** Two copies through an alias, with `_ingest.timestamp`, and on a slow store.
- **Cause.** The stored document told a repeat from a collision, and a failed or unequal get gave the line a generated id.
- **Fix.** The get names the write index, and its failure fails the request. A line that a pipeline has changed, or whose id is taken, gets a hash of its id and its text. So does an invalid line.
- **Test.** `repeats_no_repaired_line_with_an_id` in `write_outcomes.rs`.
