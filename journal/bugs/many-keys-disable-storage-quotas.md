# Many keys disabled every storage quota

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With 10,000 writing keys with a storage quota on `logs-*-TENANT`, 40,000 indexes, a new index every 4 s and 4 cores, another key stored 20 MB on a quota of 100 KB.
- **Cause.** All look-ups of a round ran under one timeout of 4 s, which discarded every result. The next round began with the same keys.
- **Fix.** The timeout ends only the look-ups, and the resolved keys are measured. The least recently measured come first. A key counts as measured 5 minutes later if its stored bytes plus today's bytes are under half its quota.
- **Cost.** A slow catalog and a silent owner together delay a round by 6 s instead of 4 s. If the keys above half their quota alone need several rounds of look-ups, each can exceed its quota for that long.
- **Test.** `many_keys_disable_storage_quotas.py`. Whether it reaches the timeout depends on the CPU.
