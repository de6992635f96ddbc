# One slow data prefix blocked takeovers

- **Found by** the design's own review, and reproduced by an independent model's test of store faults.
- **Symptom.** A killed indexer's shard stayed unserved, and the health red, while the prefix of one of its pages or checkpoints did not answer. A damaged checkpoint of shard 0 stopped the catalog.
- **Cause.** A takeover needs those objects, and each was stored once.
- **Fix.** Each has a mirror in another prefix, whose name follows from its own (`format/mirror.rs`). A reader asks for the mirror after an error or 1 s. `verify` checks both.
- **Rejected.** Serving with a partly loaded manifest: a page holds the entries of any indexes and the deduplication state, which every write needs.
- **Limit.** A page of an earlier release has no mirror until it is rewritten, so `verify` does not report a missing mirror.
- **Cost,** by design: pages and checkpoints are uploaded and stored twice. No record's format changed.
- **Measured.** With 3,000 indexes and each prefix stalled in turn, a restarted indexer stayed red for 4 of 8 prefixes before, and for none after.
- **Tests.** `slow_data_prefix_blocks_takeover.py`, and `takeover_needs_no_page_or_checkpoint_of_one_slow_or_damaged_prefix` in `dunlin-indexer`. The tests in its `history.rs` now withhold or damage a page and its mirror.
