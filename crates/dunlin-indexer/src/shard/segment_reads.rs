//! Reads from segments what look-ups by id need. No lock is held meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dunlin_core::{
    DocumentId, ErrorKind, GeneratedId, HashMap, HashSet, IndexUuid, MemoryReservation, Result,
};
use dunlin_segment::{
    ChunkSource, FetchedRow, ReadError, ReadResult, RowMetadata, SegmentReader, hash_client_id,
};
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
/// A write's look-up reads this many estimated bytes of sources. The others are read for the record that needs them.
const MAX_UPDATE_SOURCE_BYTES: u64 = 64 << 20;
/// A source's compressed chunks are held while it is decoded.
const SOURCE_COPY_COUNT: usize = 2;
const MAX_INLINE_SOURCE_BYTES: u64 = 1 << 20;

/// The estimated bytes of the sources that a write reads, and their reservation.
struct SourceCharge<'a> {
    byte_count: AtomicU64,
    memory: Option<&'a MemoryReservation>,
}

impl SourceCharge<'_> {
    /// Returns whether a source of `byte_count` bytes is read before the record that needs it.
    fn admit_early_source(&self, byte_count: u64) -> bool {
        let earlier_bytes = self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        let total_bytes = SOURCE_COPY_COUNT * (earlier_bytes + byte_count) as usize;
        earlier_bytes < MAX_UPDATE_SOURCE_BYTES
            && self.memory.is_none_or(|memory| memory.grow_to(total_bytes).is_ok())
    }

    /// Fails only while other requests hold the budget.
    fn admit_needed_sources(&self, byte_count: u64) -> Result<()> {
        let total_bytes = self.byte_count.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        self.memory.map_or(Ok(()), |memory| memory.admit_bytes(SOURCE_COPY_COUNT * total_bytes as usize))
    }
}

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
        let updated_hashes = &lookups.updated_hashes.clone();
        let source_memory = lookups.source_memory.clone();
        let sources = &SourceCharge {
            byte_count: AtomicU64::new(0),
            memory: source_memory.as_deref().map(|memory| &memory[0]),
        };
        let read_segment = |read: SegmentRead| async move {
            let ids = ids.get(&read.index).map_or(&[][..], Vec::as_slice);
            let result = self
                .find_segment_rows(&read, ids, needs_sources, updated_hashes, memory.as_deref(), sources)
                .await;
            self.check_damage(result)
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
                    let result = self.scan_index(uuid, hashes, window, previous, deadline.cloned()).await;
                    match self.check_damage(result).await {
                        Err(error) if error.kind == ErrorKind::Corrupt && deadline.is_some() => {
                            Ok((uuid, None))
                        }
                        result => result.map(|scan| (uuid, Some(scan))),
                    }
                });
            }
        }
        let reads: Vec<_> = reads.into_iter().map(read_segment).collect();
        let reads = stream::iter(reads).buffer_unordered(CONCURRENT_SEGMENT_COUNT).try_collect::<Vec<_>>();
        let (results, scans) = try_join(reads, try_join_all(scans)).await?;
        lookups.results.extend(results);
        for (uuid, result) in scans {
            match result {
                Some(scan) => lookups.scans.extend([(uuid, scan)]),
                // The segments' own filters show which ids need the damaged one.
                None => lookups.unscanned_indexes.extend([uuid]),
            }
        }
        Ok(())
    }

    /// Returns the rows of `Lookups::missing_sources`.
    pub(super) async fn read_missing_sources(&self, lookups: &mut Lookups) -> Result<Vec<FetchedRow>> {
        let memory = lookups.source_memory.as_deref().map(|memory| &memory[1]);
        let sources = &SourceCharge { byte_count: AtomicU64::new(0), memory };
        let reads =
            std::mem::take(&mut lookups.missing_sources).into_values().map(|(segment, rows)| async move {
                let (mut segment, rows) =
                    (self.node.segments.open_segment(&segment.entry).await?, Vec::from_iter(rows));
                let byte_count =
                    segment.run_read(|reader, _| Ok(reader.estimate_source_bytes(&rows))).await?;
                sources.admit_needed_sources(byte_count)?;
                segment.run_read(|reader, source| self.decode_rows(reader, source, &rows)).await
            });
        let reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(CONCURRENT_SEGMENT_COUNT);
        self.check_damage(reads.try_concat().await).await
    }

    /// A successor may have deleted the object while this node was paused. The caller must then be told `NotOwner`.
    async fn check_damage<T>(&self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
            self.log
                .confirm_ownership(self.node.get_time())
                .await
                .map_err(|_| create_not_owner_error(self.id))?;
        }
        result
    }

    fn decode_rows(
        &self,
        reader: &SegmentReader,
        source: &dyn ChunkSource,
        rows: &[u32],
    ) -> ReadResult<Vec<FetchedRow>> {
        let is_long = reader.estimate_source_bytes(rows) > MAX_INLINE_SOURCE_BYTES;
        self.node.environment.run_blocking(is_long, || reader.fetch_rows(source, rows))
    }

    async fn find_segment_rows(
        &self,
        read: &SegmentRead,
        ids: &[(u64, &str)],
        needs_sources: bool,
        updated_hashes: &HashSet<u64>,
        memory: Option<&GetMemory>,
        sources: &SourceCharge<'_>,
    ) -> Result<SegmentRows> {
        let summary = &read.segment.entry.summary;
        let mut keys = Vec::new();
        for &(hash, id) in ids {
            if read.id_check.may_hold_hash(summary, hash) {
                keys.push((RowKey::Client(id), hash));
            }
            let generated_id = GeneratedId::decode(id, read.index);
            keys.extend(
                generated_id
                    .filter(|id| may_hold_row(summary, id.timestamp, id.sequence))
                    .map(|id| (RowKey::Generated(id), hash)),
            );
        }
        let mut rows = SegmentRows::default();
        if keys.is_empty() {
            return Ok(rows);
        }
        let mut segment = self.node.segments.open_segment(&read.segment.entry).await?;
        let row_numbers = segment.run_reads(&keys, |reader, source, (key, _)| match key {
            RowKey::Client(id) => reader.find_rows_by_client_id(source, id),
            RowKey::Generated(id) => reader.find_row(source, id.timestamp, id.sequence).map(Vec::from_iter),
        });
        let rows_by_key = row_numbers.await?;
        let updated_keys =
            keys.iter().zip(&rows_by_key).filter(|((_, hash), _)| updated_hashes.contains(hash));
        let updated_rows: HashSet<u32> = updated_keys.flat_map(|(_, rows)| rows).copied().collect();
        let mut row_numbers = rows_by_key.concat();
        row_numbers.sort_unstable();
        row_numbers.dedup();
        if needs_sources {
            let deleted_rows = decode_deleted_rows(&read.segment.entry)?;
            row_numbers.retain(|&row| !deleted_rows.contains(row));
        }
        let (mut source_rows, mut unread_source_bytes) = (Vec::new(), HashMap::default());
        for &row in row_numbers.iter().filter(|row| updated_rows.contains(row)) {
            let byte_count = segment.run_read(|reader, _| Ok(reader.estimate_source_bytes(&[row]))).await?;
            if sources.admit_early_source(byte_count) {
                source_rows.push(row);
            } else {
                unread_source_bytes.insert(row, byte_count as usize);
            }
        }
        row_numbers.sort_by_key(|row| source_rows.binary_search(row).is_err());
        if let Some(memory) = memory.filter(|_| needs_sources)
            && let byte_count =
                segment.run_read(|reader, _| Ok(reader.estimate_source_bytes(&row_numbers))).await?
            && byte_count > MAX_INLINE_SOURCE_BYTES
        {
            // Many such gets would otherwise be decoded in a row, on the task that reads every call of their connection.
            let wait_for_turn = async {
                let _guard = self.node.large_get_queue.lock().await;
                tokio::task::yield_now().await;
            };
            Box::pin(memory.reserve_during(byte_count as usize, wait_for_turn)).await?;
        }
        let fetched_rows = segment.run_read(|reader, source| match (needs_sources, memory) {
            (true, None) => {
                let metadata = reader.fetch_metadata(source, &row_numbers[source_rows.len()..])?;
                let mut rows = self.decode_rows(reader, source, &source_rows)?;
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
                estimated_source_bytes: unread_source_bytes.get(&row_number).copied().unwrap_or(0),
                older_rows: Vec::new(),
            });
        }
        Ok(rows)
    }
}
