# Unrelated mapping updates failed the bulks of an index with a strict field

- **Found by** an independent model's test of the fix of `ignore_malformed: false`.
- **Symptom.** While a client added fields without a pause, every bulk of 100,000 lines got 503.
- **Cause.** A shard returned each batch that was validated under any older version of such an index.
- **Fix.** A batch carries a hash of the strict fields, and the shard compares that.
- **Cost.** One byte per index in a batch, and the hash if it has strict fields.
- **Test.** `batch_stays_valid_until_the_strict_fields_change` in `crates/dunlin-dsl/tests/dsl/mapping.rs`.
