# A copy moves lines without a timestamp to the time of the import

- **Found by** an independent model's test of the clients.
- **Symptom.** The lines of the manual's Python example had the import's time in an elasticdump copy.
- **Cause.** The example wrote no `@timestamp`. The arrival time is not in `_source`, which is all that elasticdump copies.
- **Fix.** The example writes `@timestamp`.
- **Cost.** 20,000 lines on the `cloud` store profile: 2,300 lines/s, from 2,600 (one run each, on a busy machine).
- **Open** for other lines without `@timestamp`. A transform could add the arrival time, but the copy's `_source` would then differ from the original's. It was not tried.
- **Test.** `test_python_example_keeps_timestamp_in_copy`, and the expected failure `elasticdump_copy_loses_arrival_time.py`.
