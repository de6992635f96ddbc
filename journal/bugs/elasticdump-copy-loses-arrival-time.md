# A copy moves lines without a timestamp to the time of the import

- **Found by** an independent model's test of the clients.
- **Symptom.** The lines of the manual's Python example had the import's time in an elasticdump copy.
- **Cause.** The example wrote no `@timestamp`. The arrival time is not in `_source`, which is all that elasticdump copies.
- **Fix.** The example writes `@timestamp`.
- **Cost.** 20,000 lines on the `cloud` store profile: 2,300 lines/s, from 2,600 (one run each, on a busy machine).
- **Other lines.** The manual's export requests `@timestamp` in `fields`, and its import adds that to a `_source` without one. The exported `_source` stays exact; the copy's gains one member.
- **Tests.** `test_python_example_keeps_timestamp_in_copy`, `elasticdump_copy_loses_arrival_time.py`.
