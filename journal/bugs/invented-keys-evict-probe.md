# Requests with invented keys evicted a probe

- **Found by** an independent model's review of changed tests: a fix had removed the busy connections from the test that covered this.
- **Symptom.** At the limit of connections, a probe's new connection was closed before its request arrived.
- **Cause.** A connection is busy while its key is looked up, and idle anonymous connections were evicted first, whatever their age.
- **Fix.** Connections that wait for that look-up form a group of their own, and the larger of the two groups loses its oldest. Each kind of flood thus evicts only its own kind.
- **Failed attempt.** Evicting by age alone let silent connections close a valid key's request.
- **Cost**, from the design: the first request of a connection locks the table twice more.
- **Test.** `invented_keys_evict_probe.py`, and `a_probe_outlasts_every_older_anonymous_connection`, again with requests in progress.
