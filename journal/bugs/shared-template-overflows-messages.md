# 1,500 indexes of one large template could not be searched

- **Found by** an independent model's test of the guards.
- **Symptom.** With 5,000 fields, a search, a scroll and the creating bulk got 400, "an internal message of 334396165 bytes exceeds the limit".
- **Cause.** A mapping was shared in memory, but encoded once for each index.
- **Fix.** `dunlin-core/src/shared_mapping.rs`: within one call of the codec, a repeated mapping is a reference of 4 bytes to its first occurrence. That covers
  every message and record, also future ones, which a table in each type would not. The reference takes the place of the field count, so one reader serves old and new records.
- **Cost**, by design: log record version 3. The table is a thread-local, since serde passes no state to an adapter.
- **Not covered.** A message with over 256 MiB of distinct mappings is still refused. The catalog allows 384 MiB of them in memory, where a field takes several times its encoding.
- **Test.** `tests/reproductions/shared_template_overflows_messages.py`, the tests of `shared_mapping.rs`, and `many_indexes_of_large_template.py`.
  In one run of a debug build, its 40,000 indexes of 5,000 fields took 371 MB on the largest node, and 63 MiB were written to the store in all.
