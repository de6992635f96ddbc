# One damaged byte of the log stopped the catalog

- **Found by** the review of [the fix for its head and pages](damaged-entry-stops-catalog.md).
- **Symptom.** Any damaged byte in a range of a log object blocked the takeover of every shard that read that range.
- **Cause.** A range was decoded whole or not at all, and the catalog's records had no second copy.
- **Fix.** Replay skips a damaged frame. Each shard's records are linked, so only the shard that needs the frame fails. A group with a change of the catalog is written twice.
  A damaged header of the newest slot is replaced by that of the slot below it, provided that all its own frames are intact. `verify` still names the object.
- **Limit.** A missing or truncated object, or damage to both copies or to a header and a frame, still blocks the shards that need it. So does a damaged length field of a record of over 256 KiB.
- **Cost,** by design: the catalog's records take twice the bytes in the log. Earlier readers drop the duplicate, so the format has not changed.
- **Test.** `damaged_byte_is_named_and_fails_at_most_one_shard_other_than_the_catalog` in `dunlin-log` changes every byte in turn. It replaces a test that required a failure for each.
  `failing_uploads_back_off_in_bytes_until_the_outage_ends` now uses shard 1, so that its upload still has 6 MB.
