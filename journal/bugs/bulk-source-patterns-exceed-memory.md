# The `_source` patterns of a bulk exceeded the memory limit

- **Found by** an independent model's test of limits, as a lead.
- **Symptom.** 24,000 updates with 1,000 patterns each took an indexer to 1,098 MiB of its 1,024.
- **Cause.** Each update kept its parsed list, which is ten times as large as its JSON and outside the bulk's reservation.
- **Fix.** Consecutive equal lists are shared, and the others may have 4,000,000 patterns in all. The peak is 291 MiB.
- **Cost.** A bulk past that limit gets 413.
- **Test.** `tests/reproductions/bulk_source_patterns_exceed_memory.py`.
