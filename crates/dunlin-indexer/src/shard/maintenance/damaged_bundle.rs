//! Erases the dropped segments of a bundle that cannot be rewritten, because its last live segments are damaged.
//!
//! Invariant: the bundle keeps its key and the bytes of its live segments, so a backup of the object still restores
//! them. The other bytes become zeros, under the conditions of a deletion. They include the directory, which only
//! `verify_store` reads, so a bundle is never overwritten while one of its live segments passes its checksums.
//! Nor is it unless its ETag, or the MD5 of the operator's own download, proves
//! that the bytes to write back are the stored ones.

use dunlin_core::{Result, SegmentSummary, format_error};
use dunlin_protocol::ObjectId;
use dunlin_segment::verify_segment;
use dunlin_store::{SwapOutcome, layout};

use super::GarbageCollector;
use crate::format::format_object_key;

impl GarbageCollector<'_> {
    /// `failed_segments` has the offset and summary of each live segment of `object` whose read has just failed.
    pub(super) async fn erase_dropped_segments(
        &self,
        object: ObjectId,
        failed_segments: &[(u64, &SegmentSummary)],
    ) -> Result<()> {
        let (node, objects) = (&self.shard.node, &self.history.objects);
        let damaged_bytes = failed_segments.iter().map(|(_, summary)| summary.byte_count).sum();
        {
            let _state = self.shard.lock_served_state()?;
            if !objects.lock().schedule_erasure(object, damaged_bytes, node.get_time()) {
                return Ok(());
            }
        }
        self.shard.log.confirm_ownership(node.get_time()).await?;
        let key = format_object_key(self.shard.id, object);
        let erase = async {
            let Some(stored) = node.store.get_object(&key).await? else { return Ok(()) };
            let mut bytes = vec![0; stored.bytes.len()];
            for &(offset, summary) in failed_segments {
                let [start, end] =
                    [offset, offset + summary.byte_count].map(|offset| bytes.len().min(offset as usize));
                if verify_segment(summary, &stored.bytes.slice(start..end)).is_ok() {
                    // The failed read was corrupted in transit, or `object` was restored. The rewrite is retried.
                    return Ok(());
                }
                bytes[start..end].copy_from_slice(&stored.bytes[start..end]);
            }
            // Damage in transit must not be written back, and can be the same in every read.
            let approval_key = (bytes != stored.bytes && !stored.matches_etag().await)
                .then(|| layout::format_erasure_approval_key(&key));
            if let Some(approval_key) = &approval_key {
                let (approval, md5) = (node.store.get_object(approval_key).await?, stored.format_md5().await);
                if !approval.is_some_and(|approval| approval.bytes.starts_with(md5.as_bytes())) {
                    objects.lock().postpone_erasure(object);
                    return Err(format_error!(
                        Corrupt,
                        "{key} does not match its ETag, so its dropped segments are not erased; restore the object, or \
                         force the erasure by downloading it and uploading the output of md5sum as {approval_key}"
                    ));
                }
            }
            if bytes != stored.bytes
                && let SwapOutcome::Conflict(_) =
                    node.store.compare_and_swap(&key, Some(stored.etag), vec![bytes.into()]).await?
            {
                return Err(format_error!(
                    Unavailable,
                    "{key} changed while its dropped segments were erased"
                ));
            }
            objects.lock().finish_erasure(object);
            node.store.delete_objects(approval_key.as_slice()).await
        };
        node.store.run_unless_slow(&key, erase).await
    }
}
