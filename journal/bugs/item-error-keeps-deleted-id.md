# An item error kept a deleted document's id in the head

- **Found by** an independent model's test of stored bytes, as a lead that another reproduced.
- **Symptom.** After a 409, the id stayed in the head although its index was deleted.
- **Cause.** The error's message names the id, and is committed with the sender's outcomes. They are kept for an hour, and an idle shard never committed their expiry.
- **Fix.** Once a sender has been silent for twice the write timeout, its errors keep only their kind, and the shard commits. A page with such a message is
  [rewritten](deleted-id-stays-in-head.md). Forgetting the outcomes instead would fail a late repeat of the batch.
- **Cost.** A repeat after that time gets the same statuses with a general reason. No format changed.
- **Tests.** timer scenario `conflicting-id-erased`, and `erasure.rs` in `dunlin-indexer`.
