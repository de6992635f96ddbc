# syslog-ng stopped at an oversized batch, and split long lines

- **Found by** an independent model's test of the clients.
- **Symptom.** After a node's restart, 389 of 4,100 lines arrived, and a batch got 413 without end. A line above 64 KiB became several documents.
- **Cause.** The manual limited a batch only by its line count, and left `log-msg-size` at its default.
- **Fix.** `batch_bytes` is 8 MiB, which a request exceeds by at most one line. `log-msg-size` is 1 MiB, as for rsyslog.
- **Cost.** More requests for long lines. [The next fix](syslog-ng-reorders-lines-within-second.md) has the throughput of both.
- **Test.** `syslog_ng_repeats_oversized_batch_forever.py` and `syslog_ng_splits_long_lines.py`.
