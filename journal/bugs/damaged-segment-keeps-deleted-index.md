# A damaged segment kept a deleted index in the bucket

- **Found by** an independent model's reading of `rewrite_sparse_bundles`, and then reproduced in a test.
- **Symptom.** A deleted index's segment stayed in the bucket for as long as a damaged segment of another index was live in the same bundle.
- **Cause.** A rewrite verifies each segment that it moves, so the damaged one never left, and the bundle never became garbage.
- **Fix.** Once only damaged segments are live in a bundle, and a view lease has passed, the owner overwrites all its other bytes with zeros (`damaged_bundle.rs`).
  It [compares the object with its ETag](intact-bundle-loses-directory.md), and writes by compare-and-swap, so it neither stores damage in transit nor overwrites an object that was restored meanwhile.
- **Rejected.** Moving the damaged bytes to a new bundle is simpler, but no backup has that object, so the segment could never be restored.
- **Cost.** Such a key denotes a second content. Its live ranges do not change.
- **Test.** `erases_a_deleted_index_beside_a_damaged_segment_that_stays_restorable` in `dunlin-indexer`.
