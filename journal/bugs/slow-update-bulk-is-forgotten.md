# A partly logged bulk failed after 17 s without a record

Found by an independent model's test of the fixes of the write path.

- **Symptom:** a bulk of updates got 503 "the sender has given up batch N" with a part applied, on a slow store or while it waited for a commit.
- **Cause:** an owner forgot a sender's large outcomes, resume points included, after twice `WRITE_TIMEOUT`. That bound predates writes that run for `MAX_WRITE_DURATION`.
- **Fix:** they are kept for that duration too, which also covers a sender between two attempts. The item errors of a running batch keep their messages.
- **Cost,** by design: an idle sender's last large outcome stays in memory and in the manifest for 317 s instead of 17 s.
- **Test:** `waiting_update_bulk_is_forgotten.py` and `a_late_repeat_of_a_batch_with_a_large_outcome_is_refused`.
  That test required the refusal after 40 s, which was the bug. It now requires the original outcome after 300 s, and the refusal after 340 s.

## The repeats of its log uploads

- **Symptom:** `slow_update_bulk_is_forgotten.py` still got 503 after 300 s. At 400 KB/s the log started about 100 MB of uploads for 20 MB of records.
- **Fix:** of slow uploads of 8 MB or more, only the oldest keeps running beside a new one, and its success cancels the rest. The next upload runs alone for 2.5 times
  the duration that this success predicts. The bulk takes 152 to 155 s.
- **Failed attempts:** letting one timed-out upload continue, and cancelling without that prediction, both left the 503: a cancelled upload still drains its socket buffers.
  For that reason, cancelling from 1 MB on lengthened the bulks of `overload_gives_503.py`, and failed some runs.
- **Cost,** by design: if the upload after a slow one hangs, its repeat waits for the predicted duration, or at most for its timeout.
- **Tests:** that script, and `repeats_of_large_records_use_at_most_half_of_the_bandwidth`.
