# A log upload's repeats and a merge starved a large bulk

- **Found by** one failure of `slow_update_bulk_is_forgotten.py` in CI.
- **Symptom.** At 400 KB/s, a bulk of 20 MB of updates got 503 after 300 s, with a part applied.
- **Cause.** A record of 8 MiB was repeated after 5, 10, 20, 40 and 80 s. A cancelled repeat still sent its whole current record, since the HTTP client finishes a frame of the body.
  If a merge uploaded 10 MB meanwhile, each upload fell below 100 KB/s and timed out, and the repeats began again.
- **Fix.** Bodies are sent in frames of 256 KiB. Uploads of 8 MB or more whose probe succeeds are repeated after 5, 25 and 125 s.
  The success of a timed-out upload cancels its repeats, as that of any slow upload does.
- **Result,** with copies side by side: 9 of 36 runs failed before, and 0 of 72 after, in 88 to 153 s. With the bulk started 0 to 9 s after the load, so that it meets more merges: 7 of 10 before, 0 of 10 after.
- **Failed attempt.** Repeats after 5, 20 and 80 s without the frames still failed 7 of 20 of those earlier bulks.
- **Cost,** by design: if such an upload and its first repeat both hang while small uploads succeed, the next repeat starts after 25 s instead of 10 s.
- **Limit.** A cancelled upload still drains its socket buffers, about 4 MB on loopback. The repeats of smaller uploads are unchanged.
  In a model with 8 MiB of buffers, four records of 3 MB at 150 KB/s took 993 s before and over 3,000 s after. Of its other 71 cases, none slowed by over 15%.
- **Tests.** `cancelled_upload_does_not_send_its_whole_body`, `cancelled_repeats_and_a_merge_upload_do_not_starve_large_records` and `repeats_do_not_starve_large_records_near_the_timeout_rate`.
  The last two also pass with the longer intervals alone.
