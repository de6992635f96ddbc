//! Reads id directories, and the keys of a segment for one, a few row groups at a time.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{ChunkRange, CpuPriority, DirectorySegment, HashMap, Result, SegmentId};
use dunlin_protocol::{SegmentEntry, SegmentLocation};
use dunlin_segment::{ReadError, SegmentKeys, verify_chunk};
use futures::future::try_join_all;

use super::{SegmentStorage, StoredItem, add_object_key};
use crate::format::compute_split_object;

/// Two stripes.
const STEP_GROUP_COUNT: usize = 8;
/// Chunks at most this far apart are read with one request.
const MAX_GAP_BYTES: u64 = 128 << 10;

fn locate_directory(id: SegmentId) -> StoredItem {
    StoredItem { id, location: SegmentLocation::Committed { object: compute_split_object(id), offset: 0 } }
}

impl SegmentStorage {
    /// As [`Self::read_unverified_range`], for the id directory `id`.
    pub(crate) async fn read_directory_range(&self, id: SegmentId, range: Range<u64>) -> Result<Bytes> {
        self.read_in_background(locate_directory(id), range, |_| Ok(())).await.map(|(bytes, _)| bytes)
    }

    /// Reads the store, whatever the caches hold.
    pub(crate) async fn verify_directory_chunk(&self, id: SegmentId, chunk: ChunkRange) -> Result<()> {
        verify_chunk(id, chunk, &self.read_background_part(locate_directory(id), chunk).await?)
    }

    /// `chunks` are ascending.
    async fn read_background_chunks(
        &self,
        entry: &SegmentEntry,
        chunks: &[ChunkRange],
    ) -> Result<HashMap<ChunkRange, Bytes>> {
        let read_run = async |run: &[ChunkRange]| {
            let (start, end) = (run[0].offset, run[run.len() - 1].to_range().end);
            let bytes = self.read_unverified_range(entry, start..end).await?;
            let extract_chunk = |&chunk: &ChunkRange| {
                let content =
                    bytes.slice((chunk.offset - start) as usize..(chunk.to_range().end - start) as usize);
                verify_chunk(entry.summary.id, chunk, &content)
                    .map_err(|error| add_object_key(error, entry))?;
                Ok((chunk, content))
            };
            run.iter().map(extract_chunk).collect::<Result<Vec<_>>>()
        };
        let runs =
            chunks.chunk_by(|left, right| right.offset.saturating_sub(left.to_range().end) <= MAX_GAP_BYTES);
        Ok(try_join_all(Vec::from_iter(runs.map(&read_run))).await?.into_iter().flatten().collect())
    }

    /// `None` if the segment has too many keys, or too uneven ones, for a directory.
    pub(crate) async fn read_directory_keys(
        &self,
        entry: &SegmentEntry,
    ) -> Result<Option<(DirectorySegment, Vec<u32>)>> {
        let (reader, mut keys) =
            (Arc::new(self.open_background_reader(entry).await?), SegmentKeys::default());
        let (mut first_group, mut chunks) = (0, HashMap::default());
        while first_group < reader.get_group_count() {
            let groups = first_group..reader.get_group_count().min(first_group + STEP_GROUP_COUNT);
            let (reader, loaded_chunks) = (reader.clone(), std::mem::take(&mut chunks));
            let add_groups = move || (keys.add_groups(&reader, &loaded_chunks, groups), keys);
            let result;
            (result, keys) = self.environment.run_on_cpu_pool(CpuPriority::Background, add_groups).await?;
            match result {
                Err(ReadError::NeedChunks(missing)) => {
                    chunks = self.read_background_chunks(entry, &missing).await?
                }
                Err(ReadError::Failed(error)) => return Err(add_object_key(error, entry)),
                Ok(()) if keys.is_too_large(&entry.summary) => return Ok(None),
                Ok(()) => first_group += STEP_GROUP_COUNT,
            }
        }
        self.environment
            .run_on_cpu_pool(CpuPriority::Background, move || keys.finish(reader.get_summary()))
            .await
    }
}
