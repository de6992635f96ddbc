# A bulk got 503 forever, and each retry stored a part of it again

- **Found by** an independent model's test of storage.
- **Symptom.** A bulk for 1,300 new indexes of a 6,000-field template on one shard, and one index on another, stored that one line five times in five attempts.
- **Cause.** The first shard's batch [exceeded the limit of a message](shared-template-overflows-messages.md). Once any shard had logged its part, the router reported every error as an unknown outcome.
- **Fix.** The batch has the mapping once. If another shard may have written, a permanent error of a shard that wrote nothing is the error of its items.
  If no shard has written, the whole request still fails with that error.
- **Cost.** None known.
- **Test.** `tests/reproductions/oversized_metadata_duplicates_lines.py` and `crates/dunlin-router/tests/shard_errors.rs`.
