//! Names and uploads the objects of a commit. An object whose upload fails is renamed into another prefix.
//!
//! Invariants: a name is given to one content only. It is allocated before its PUT, at or above the object table's
//! first undecided object, so no sweep deletes it before the commit is decided. After that, an abandoned name is an
//! orphan. Nothing names an object before it is durable, so a rename changes no other object.

use bytes::Bytes;
use dunlin_core::{Result, ShardId};
use dunlin_protocol::ObjectId;
use dunlin_store::Store;
use futures::{StreamExt, stream};

use super::Shard;
use crate::format::format_object_key;
use crate::format::mirror::{compute_mirror_id, compute_original_id};

const CONCURRENT_UPLOAD_COUNT: usize = 16;
/// Per object. With two healthy prefixes of eight, one name in 28 has both itself and its mirror there.
const MAX_SKIPPED_NAME_COUNT: u64 = 256;

#[derive(Clone)]
pub(super) struct ObjectAllocator {
    pub shard: ShardId,
    pub next_object: ObjectId,
}

impl ObjectAllocator {
    /// Skips the names whose prefix `store` avoids, or whose mirror's prefix. It avoids at most half of the prefixes,
    /// so the first names are also skipped for any recent failure.
    pub(super) fn allocate_object(&mut self, store: &Store) -> ObjectId {
        let fallback_number = self.next_object.number + MAX_SKIPPED_NAME_COUNT;
        loop {
            let object = self.next_object;
            self.next_object.number += 1;
            let is_avoided = |candidate| {
                let key = format_object_key(self.shard, candidate);
                store.is_prefix_avoided(&key)
                    || object.number < fallback_number && store.has_recent_upload_failure(&key)
            };
            if !is_avoided(object) && !is_avoided(compute_mirror_id(self.shard, object)) {
                return object;
            }
        }
    }
}

impl Shard {
    /// Returns the abandoned names, after a backoff if there is any. The caller renames those objects.
    pub(super) async fn upload_objects(&self, objects: Vec<(ObjectId, Vec<Bytes>)>) -> Vec<ObjectId> {
        let upload_object = |(object, body)| async move {
            let error = self.upload_object(object, body).await.err()?;
            self.node.wait_before_retry("uploading a commit", &error).await;
            Some(object)
        };
        let results = stream::iter(objects).map(upload_object).buffer_unordered(CONCURRENT_UPLOAD_COUNT);
        results.filter_map(std::future::ready).collect().await
    }

    /// As [`Self::upload_objects`]. A name is also abandoned if the upload of its mirror fails.
    pub(super) async fn upload_mirrored_objects(&self, objects: Vec<(ObjectId, Bytes)>) -> Vec<ObjectId> {
        let mut uploads = Vec::new();
        for (object, bytes) in objects {
            uploads
                .extend([(object, vec![bytes.clone()]), (compute_mirror_id(self.id, object), vec![bytes])]);
        }
        self.upload_objects(uploads).await.into_iter().map(compute_original_id).collect()
    }

    async fn upload_object(&self, object: ObjectId, body: Vec<Bytes>) -> Result<()> {
        let (node, byte_count) = (&self.node, body.iter().map(|part| part.len() as u64).sum());
        // An overloaded node recovers only once a move has ended, and the other shards' commits would make it too slow.
        let must_queue = || self.log.is_congested() && !self.is_departing() && !self.release.is_requested();
        let _permit = node.upload_limiter.acquire_commit_permit(must_queue).await;
        node.store.put_renamable_object(&format_object_key(self.id, object), body).await?;
        node.metrics.uploaded_bytes.inc_by(byte_count);
        Ok(())
    }
}
