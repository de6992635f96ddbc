//! Adds segments that have no bytes to a shard's manifest, so that a benchmark can have a long history.
//! A search that has to read one of them fails.

use std::sync::Arc;

use dunlin_core::{HashSet, Result, SegmentSummary, ShardId, format_error};
use dunlin_protocol::{IndexMetadata, ObjectId, SegmentEntry, SegmentLocation};
use dunlin_schema::FirstValues;
use dunlin_store::{Store, layout};

use crate::IndexerConfig;
use crate::format::entry::StoredFirstValues;
use crate::format::entry::{ArrivalClass, Key, Segment, Value};
use crate::format::format_object_key;
use crate::format::head::Head;
use crate::format::manifest::{Manifest, PageCache, fetch_pages};
use crate::format::manifest_writer::ManifestWriter;

/// Above any number that the owner of a benchmark's shard has used.
const FIRST_NUMBER: u64 = 1 << 24;

pub struct GeneratedSegment {
    pub index: Arc<IndexMetadata>,
    /// Its id is replaced.
    pub summary: SegmentSummary,
    pub is_late: bool,
    /// They replace those of `index`.
    pub first_values: FirstValues,
}

/// No indexer may be running. `segments` are in the order of their creation, and are bundled as a commit would.
pub async fn append_generated_segments(
    store: &Store,
    shard: ShardId,
    segments: Vec<GeneratedSegment>,
) -> Result<()> {
    let head_key = layout::format_head_key(shard);
    let stored = store.get_object(&head_key).await?;
    let stored = stored.ok_or_else(|| format_error!(NotFound, "{head_key} is missing"))?;
    let (mut head, mut pages) = (Head::decode(shard, Some(&stored.bytes))?, PageCache::default());
    fetch_pages(store, &head, &mut pages).await?;
    let mut manifest = ManifestWriter::new(shard, Manifest::decode(&head, &pages)?)?;
    let (mut object, mut object_bytes) = (ObjectId { epoch: head.epoch, number: FIRST_NUMBER }, 0);
    let mut uuids = HashSet::default();
    for (number, GeneratedSegment { index, mut summary, is_late, first_values }) in
        (FIRST_NUMBER..).zip(segments)
    {
        summary.id = dunlin_core::SegmentId { shard, epoch: head.epoch, number };
        if summary.byte_count.max(object_bytes) >= crate::shard::STANDALONE_SEGMENT_BYTES as u64 {
            (object.number, object_bytes) = (object.number + 1, 0);
        }
        let location = SegmentLocation::Committed { object, offset: object_bytes };
        object_bytes += summary.byte_count;
        let segment = Segment {
            index: index.uuid,
            arrival_class: if is_late { ArrivalClass::Late } else { ArrivalClass::Current },
            retention_start: summary.time_range.end,
            entry: Arc::new(SegmentEntry { summary, location, deletes: None }),
        };
        if uuids.insert(index.uuid) {
            let value = Value::FirstValues(StoredFirstValues {
                values: first_values,
                tenant: Some(0),
                ..Default::default()
            });
            manifest.apply_change((Key::FirstValues(index.uuid), Some(value)))?;
        }
        for (key, value) in [
            (Key::Index(index.uuid), Value::Index(Some((&*index).into()))),
            (Key::Object(object), Value::Object { byte_count: object_bytes, wait: None }),
            (Key::Segment(segment.get_id()), Value::Segment(segment)),
        ] {
            manifest.apply_change((key, Some(value)))?;
        }
    }
    let allocate_object = || {
        object.number += 1;
        object
    };
    let page_bytes = IndexerConfig::default().manifest_page_bytes;
    for (page, bytes) in manifest.flush_pages(page_bytes, allocate_object)?.written {
        store.put_object(&format_object_key(shard, page), vec![bytes]).await?;
    }
    (head.pages, head.recent_changes) = (manifest.list_pages(), manifest.list_recent_changes());
    head.page_end_times = manifest.list_page_end_times();
    head.swap_count += 1;
    store.compare_and_swap(&head_key, Some(stored.etag), vec![head.encode()?]).await.map(drop)
}
