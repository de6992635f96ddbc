# Copies of a large log upload starved each other

- **Found by** an independent model's test of a store with little bandwidth.
- **Symptom.** At 200 KB/s, a bulk of 4 MB was never confirmed, and its indexer refused every later write.
- **Cause.** Unconfirmed records are repeated in further slots. The copies shared the bandwidth, so each fell below 100 KB/s and was cancelled.
- **Fix.** The first upload to time out continues, down to a sixth of 32 KiB/s. It still counts as failed and leaves the pacing, so a hung upload is detected and repeated as before.
  Meanwhile those failures do not end the wait of a bulk.
- **Rejected.** One upload at a time: the client reports no progress, so a hung 4 MB upload would block the log for two minutes.
- **Limit.** The copies still take their share. In virtual time, 4 MB are confirmed after 60 s at 200 KB/s, and after 407 s at 32 KiB/s, which is longer than the bulk waits.
- **Cost.** At most one more open upload per stream.
- **Tests.** `log_uploads_starve_each_other.py`, and `dunlin-log/tests/shared_bandwidth.rs`, whose case of 32 KiB/s fails without the fix.
