# A failing merge postponed the expiry of its inputs

- **Found by** an independent model's test of long faults and stored bytes.
- **Symptom.** The rows of a damaged segment, with a retention of 60 s, were still found after 400 s.
- **Cause.** Expiry skipped the inputs of a merge, and a failed merge was planned again as soon as its pause ended. A stalled merge had the same effect.
- **Fix.** An input expires like any segment, and the merge then discards its output.
- **Tests.** `failing_merge_postpones_expiry.py`, and `expires_the_input_of_a_failing_or_stalled_merge` in `dunlin-indexer`.
