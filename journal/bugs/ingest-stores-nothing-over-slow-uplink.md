# Nothing was stored over a slow uplink

- **Found by** an independent model's test of the command line.
- **Symptom.** At 3 Mbit/s, 8 bulks of 4 MiB shared the link, and each timed out after 60 s on every attempt.
- **Cause.** The bytes in flight did not depend on the throughput.
- **Fix.** `UploadWindow` limits them to 15 s of the measured throughput, and splits a bulk that exceeds the limit, also on a retry. A longer timeout alone was rejected: a server refuses a body that arrives at less than 64 KiB/s.
- **Cost.** By design, not measured: a first bulk of 4 MiB is sent alone, and responses that take over 25 s lower the limit.
- **Test.** `tests/reproductions/ingest_stores_nothing_over_slow_uplink.py`; `limit_follows_the_measured_throughput`.
