//! Names a segment of a busy index in views shortly before it is searched, so that searchers load it meanwhile.
//!
//! Invariant: an announced segment is in no view's segment list because of that, so no search returns its rows.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{IndexUuid, SegmentId};
use dunlin_protocol::{SegmentEntry, SegmentLocation};
use dunlin_segment::BuiltSegment;

use super::Shard;

/// New rows become visible this much later, so it is only enough for a few round trips.
pub(super) const REFRESH_NOTICE: Duration = Duration::from_millis(150);
const MERGE_NOTICE: Duration = Duration::from_millis(300);
const MERGE_NOTICE_PER_MIB: Duration = Duration::from_millis(100);

/// The segment is announced, and its bytes are served, until this is dropped.
pub(super) struct Announcement<'a> {
    shard: &'a Shard,
    index: IndexUuid,
    id: SegmentId,
}

impl Drop for Announcement<'_> {
    fn drop(&mut self) {
        if let Some(list) = self.shard.views.lock().lists.get_mut(&self.index) {
            list.announced.retain(|entry| entry.summary.id != self.id);
        }
        self.shard.node.segments.resident.set_announced_bytes(self.id, None);
    }
}

impl Shard {
    /// `None` if the segment's index is searched too rarely for a search to see the announcement.
    pub(super) fn announce_segment(
        &self,
        index: IndexUuid,
        built: &BuiltSegment,
    ) -> Option<Announcement<'_>> {
        let (id, now) = (built.summary.id, self.node.get_time());
        if !self.views.lock().lists.get(&index).is_some_and(|list| list.is_busy(now)) {
            return None;
        }
        self.node.segments.resident.set_announced_bytes(id, Some(built.bytes.clone()));
        let entry =
            SegmentEntry { summary: built.summary.clone(), location: SegmentLocation::Fresh, deletes: None };
        if let Some(list) = self.views.lock().lists.get_mut(&index) {
            list.announced.push(Arc::new(entry));
        }
        Some(Announcement { shard: self, index, id })
    }

    /// Returns when searchers have had the time to load a merge's output.
    pub(super) async fn announce_merge(
        &self,
        index: IndexUuid,
        built: &BuiltSegment,
    ) -> Option<Announcement<'_>> {
        let announcement = self.announce_segment(index, built)?;
        self.wait_for_renewals().await;
        self.node
            .environment
            .sleep(MERGE_NOTICE + MERGE_NOTICE_PER_MIB * (built.bytes.len() >> 20) as u32)
            .await;
        Some(announcement)
    }
}
