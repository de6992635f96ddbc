# Corrupted reads made the owner zero an intact bundle's directory

- **Found by** the simulation: seed 1295 at commit 56f29988, 1 of 2,000 seeds.
- **Symptom.** After a period of flipped bits in store responses, `verify_store` reported "bundle directory of 0 bytes is truncated". No document was lost.
- **Cause.** A rewrite whose read failed its checksums took the segment for damaged. `erase_dropped_segments` then got two equal, intact reads, and zeroed
  all but the live segments without verifying them.
- **Fix.** It verifies each live segment in the bytes that it would write back. If any passes, it writes nothing, and the next round retries the rewrite.
- **The directory** is read only by `verify_store`, that is by `dunlin verify` and the simulation. Nodes take offsets from the manifest. A damaged bundle still
  loses it, since it holds the summaries of the dropped segments. `dunlin verify` reports the damaged segment first, and restoring the object restores both.
- **Live segments are not zeroed.** The kept ranges must add up to the bundle's live bytes, and each change of those restarts the deletion delay.
- **Cost.** One checksum pass over the live segments before an erasure.
- **Second fix.** If every read had identical corruption in transit in every live segment, that corruption was written back, and only a backup restored the segments.
  The owner now reads the bundle once, and overwrites it only if its MD5 equals its ETag. After a mismatch it logs an error, and retries after the deletion delay.
- **Its cost.** A bundle that was damaged on the store's disk, or whose ETag is no MD5, again [keeps deleted indexes](damaged-segment-keeps-deleted-index.md) until it is restored or its
  damaged segments are dropped. Such damage and identical corruption in transit give the same responses, so the owner cannot erase in one case only.
- **Rejected** without a run: requiring an intact directory, which misses corruption inside the live segments alone.
- **Tests.** `does_not_overwrite_a_bundle_with_a_segment_that_is_corrupted_only_in_transit` and `does_not_overwrite_a_bundle_whose_reads_are_all_corrupted_identically`
  in `dunlin-indexer`.
- **Forced erasure.** No rule in the owner can tell the two cases apart, but a second reader can. The operator downloads the bundle and uploads its MD5 as `meta/erasures/KEY`,
  which the owner accepts in place of the ETag. A plain flag was rejected without a run, since it would allow writing corruption back. It costs one GET per deletion delay and damaged bundle.
  The test is `erases_a_deleted_index_from_a_bundle_that_does_not_match_its_etag_once_its_md5_is_approved`.
