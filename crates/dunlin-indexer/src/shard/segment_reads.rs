//! Reads from segments what look-ups by id need. No lock is held meanwhile.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use dunlin_core::limits::MAX_BODY_BYTES;
use dunlin_core::{DocumentId, ErrorKind, GeneratedId, HashMap, IndexUuid, Result};
use dunlin_segment::{FetchedRow, ReadError, RowMetadata, hash_client_id};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};

use super::Shard;
use super::progress::BatchDeadline;
use crate::format::entry::decode_deleted_rows;
use crate::format::record::RowAddress;
use crate::node::create_not_owner_error;
use crate::state::get_memory::GetMemory;
use crate::state::lookup::{FoundRow, Lookups, SegmentRead, SegmentRows, may_hold_row};

const CONCURRENT_SEGMENT_COUNT: usize = 64;
/// A get, or a write to an index past the size for an id window, reads the segments' filters and not their hashes
/// if it has this many unloaded hashes for each of its ids.
const MIN_UNLOADED_IDS_PER_GET: u64 = 1 << 20;
/// A write reads no further source after this many estimated bytes, since its updates would exceed their limit.
const MAX_UPDATE_SOURCE_BYTES: u64 = MAX_BODY_BYTES as u64 * 3 / 2;
const MAX_INLINE_SOURCE_BYTES: u64 = 1 << 20;

enum RowKey<'a> {
    Client(&'a str),
    Generated(GeneratedId),
}

impl Shard {
    /// Looks up all of `documents` in each segment that the last attempt lacked. `deadline` is `None` for a get.
    pub(super) async fn read_missing_segments(
        self: &Arc<Self>,
        lookups: &mut Lookups,
        documents: &[(IndexUuid, &str)],
        deadline: Option<&Arc<BatchDeadline>>,
    ) -> Result<()> {
        let mut ids = HashMap::<IndexUuid, Vec<(u64, &str)>>::default();
        for &(uuid, id) in documents {
            ids.entry(uuid).or_default().push((hash_client_id(id), id));
        }
        let (ids, needs_sources, memory) = (&ids, lookups.needs_sources, &lookups.memory.clone());
        let source_bytes = &AtomicU64::new(0);
        let read_segment = |read: SegmentRead| async move {
            let ids = ids.get(&read.index).map_or(&[][..], Vec::as_slice);
            self.find_segment_rows(&read, ids, needs_sources, memory.as_deref(), source_bytes)
                .await
                .inspect(|_| deadline.into_iter().for_each(|deadline| deadline.record_progress()))
                .map(|rows| (read.segment.entry.summary.id, rows))
        };
        let (reads, indexes) = lookups.take_missing_reads();
        let mut scans = Vec::new();
        for (uuid, ids) in indexes.into_iter().filter_map(|uuid| Some((uuid, ids.get(&uuid)?))) {
            let window = lookups.windows.get(&uuid).cloned();
            let prefers_filters = window.is_none()
                && self.state.lock().indexes.get(&uuid).is_some_and(|index| {
                    let is_full = index.count_client_ids() >= self.node.config.get_max_id_count();
                    let has_few_ids =
                        index.count_unloaded_ids() >= ids.len() as u64 * MIN_UNLOADED_IDS_PER_GET;
                    match deadline {
                        None => is_full || has_few_ids,
                        Some(_) => has_few_ids && (is_full || self.node.find_id_window(index).is_some()),
                    }
                });
            if prefers_filters {
                lookups.unscanned_indexes.insert(uuid);
            } else {
                let hashes = ids.iter().map(|&(hash, _)| hash).collect();
                let previous = lookups.scans.get(&uuid).cloned();
                scans.push(async move {
                    self.scan_index(uuid, hashes, window, previous, deadline.cloned())
                        .await
                        .map(|scan| (uuid, scan))
                });
            }
        }
        let reads: Vec<_> = reads.into_iter().map(read_segment).collect();
        let reads = stream::iter(reads).buffer_unordered(CONCURRENT_SEGMENT_COUNT).try_collect::<Vec<_>>();
        let result = try_join(reads, try_join_all(scans)).await;
        // A successor may have deleted the object while this node was paused. The caller must then be told `NotOwner`.
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
            self.log
                .confirm_ownership(self.node.get_time())
                .await
                .map_err(|_| create_not_owner_error(self.id))?;
        }
        let (results, scans) = result?;
        lookups.results.extend(results);
        lookups.scans.extend(scans);
        Ok(())
    }

    async fn find_segment_rows(
        &self,
        read: &SegmentRead,
        ids: &[(u64, &str)],
        needs_sources: bool,
        memory: Option<&GetMemory>,
        source_bytes: &AtomicU64,
    ) -> Result<SegmentRows> {
        let summary = &read.segment.entry.summary;
        let mut keys = Vec::new();
        for &(hash, id) in ids {
            if read.id_check.may_hold_hash(summary, hash) {
                keys.push(RowKey::Client(id));
            }
            let generated_id = GeneratedId::decode(id, read.index);
            keys.extend(
                generated_id
                    .filter(|id| may_hold_row(summary, id.timestamp, id.sequence))
                    .map(RowKey::Generated),
            );
        }
        let mut rows = SegmentRows::default();
        if keys.is_empty() {
            return Ok(rows);
        }
        let mut segment = self.node.segments.open_segment(&read.segment.entry).await?;
        let row_numbers = segment.run_reads(&keys, |reader, source, key| match key {
            RowKey::Client(id) => reader.find_rows_by_client_id(source, id),
            RowKey::Generated(id) => reader.find_row(source, id.timestamp, id.sequence).map(Vec::from_iter),
        });
        let mut row_numbers = row_numbers.await?.concat();
        row_numbers.sort_unstable();
        row_numbers.dedup();
        if needs_sources {
            let deleted_rows = decode_deleted_rows(&read.segment.entry)?;
            row_numbers.retain(|&row| !deleted_rows.contains(row));
        }
        let source_count = OnceLock::new();
        let fetched_rows = segment.run_read(|reader, source| match (needs_sources, memory) {
            (true, None) => {
                let is_within_limit = |row: &&u32| {
                    let byte_count = reader.estimate_source_bytes(&[**row]);
                    source_bytes.fetch_add(byte_count, Ordering::Relaxed) < MAX_UPDATE_SOURCE_BYTES
                };
                let count =
                    source_count.get_or_init(|| row_numbers.iter().take_while(is_within_limit).count());
                let (source_rows, other_rows) = row_numbers.split_at(*count);
                let metadata = reader.fetch_metadata(source, other_rows)?;
                let is_long = reader.estimate_source_bytes(source_rows) > MAX_INLINE_SOURCE_BYTES;
                let mut rows =
                    self.node.environment.run_blocking(is_long, || reader.fetch_rows(source, source_rows))?;
                rows.extend(metadata.into_iter().map(FetchedRow::from));
                Ok(rows)
            }
            (true, Some(memory)) => {
                let result = reader.fetch_rows_with(source, &row_numbers, &mut |sources, start| {
                    memory.reserve_decoded_source(sources.len() - start)
                });
                if let Err(ReadError::NeedChunks(chunks)) = &result {
                    memory.reserve_bytes(chunks.iter().map(|chunk| chunk.length as usize).sum())?;
                }
                result
            }
            (false, _) => {
                Ok(reader.fetch_metadata(source, &row_numbers)?.into_iter().map(FetchedRow::from).collect())
            }
        });
        // Rows are filed under their own id, so one that merely shares a position with a generated id is ignored.
        for (row, &row_number) in fetched_rows.await?.into_iter().zip(&row_numbers) {
            let FetchedRow { metadata: RowMetadata { timestamp, sequence, epoch, version, id }, source } =
                row;
            let address = RowAddress { timestamp, sequence, location: Some((summary.id, row_number)) };
            let id = match id {
                DocumentId::Client(id) => id,
                generated_id => generated_id.encode(read.index),
            };
            rows.entry(id).or_default().push(FoundRow {
                address,
                epoch,
                version,
                source,
                older_rows: Vec::new(),
            });
        }
        Ok(rows)
    }
}
