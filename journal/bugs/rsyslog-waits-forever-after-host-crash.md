# rsyslog waited forever for a host that crashed

- **Found by** an independent model's test of the clients.
- **Symptom.** With the manual's configuration, a batch in progress when a host vanished was never sent again, nor was any later line.
- **Cause.** `omelasticsearch` has no request timeout or TCP keepalive by default. A node that is gone cannot end that wait.
- **Fix.** The manual's configuration, which the tests run, sets `indexTimeout` to a minute.
- **Cost.** In an outage of over a minute, rsyslog sends a held batch again, line by line, and can so duplicate it.
- **Test.** `rsyslog_waits_forever_after_host_crash.py`.
