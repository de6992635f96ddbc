# The manual's rsyslog configuration lost its queue in a restart

- **Found by** an independent model's test of the clients.
- **Symptom.** After SIGTERM and a new start, 8,049 of 150,000 lines arrived with a 20 s store outage, and 44,305 without one.
- **Cause.** The queue was only in memory and was not drained at a shutdown, while imfile had saved its offset.
- **Fix.** The queue drains for up to 60 s, and is then saved. It belongs to a ruleset that the input is bound to, so no line waits in the main queue.
- **Cost.** A shutdown in an outage took up to 76 s. 200,000 lines on the `cloud` store profile: 19,100 lines/s, from 19,800 (one run each, on a busy machine).
- **Open.** In a 95 s outage, the saved queue arrives, but 48 of 6,000 lines did not. rsyslog marks a batch as committed before it sends it (`processBatchMain`),
  so `queue.saveOnShutdown` omits it. Longer timeouts would exceed systemd's default of 90 s, and SIGKILL loses the whole queue.
- **Tried again,** against a server that holds every request, with 6,000 lines. 1,968 arrived with the manual's queue, with `queue.type="Disk"`, with `action.errorfile`
  and without `bulkmode`, and 2,976 with the queue on the action. No setting saves a batch in progress, and no server can answer one that it cannot store. A proxy's own 502 never reaches Dunlin either.
- **Test.** `rsyslog_restart_loses_queued_lines.py`, and the expected failure `rsyslog_restart_loses_batches_in_long_outage.py`.
