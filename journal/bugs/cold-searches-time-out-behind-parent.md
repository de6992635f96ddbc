# Cold searches time out behind a saturated parent

- **Found by** a model's test of a limit of [the admission of cold searches](cold-search-overload-times-out.md).
- **Symptom.** With two replicas and 20 store reads a second, 135, 516 and 526 of 600 searches reached the client's 10 s. With one searcher none did, in three runs. At 10 reads a second, 12 did in one run.
- **Cause.** A child in the fill tree sends no store read, so it sees no saturation and refuses nothing. A search that the parent refuses is retried on the child.
  The parent also counts all searches that join a child's loads as one.
- **Failed attempts.** Counting a wait of 2 s for a parent as saturation, and cancelling such loads once abandoned, left 16 to 347 timeouts in four runs.
  Also counting each request of a child separately left 17 to 164 in six. The likely remainder is that each retry on a replica waits another 2 s.
  Neither was kept, since both would also refuse searches during a mere stall of the store.
- **Fix.** Every reply of a searcher says whether its loads have met a saturated store in the last second, and a child applies its parent's limit.
  A refusal that took over 100 ms is final, so no replica repeats the wait. The script then had 63 answers, 537 refusals and no timeout.
- **Cost.** One byte per reply. Each replica admits its own waiters, so a unit with many replicas still queues several times as many reads.
- **Test.** `searches_that_wait_for_a_saturated_parent_are_refused`, which replaces the script.
