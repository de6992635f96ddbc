//! Id directories, which tell with one chunk which of many segments may have an identifier.
//!
//! A key is 32 bits of a hash. A chunk has, for each segment, the keys of one bucket.
//!
//! Invariant: a directory has every key of every row of its segments, deleted rows included.

mod key_list;
mod keys;

use std::ops::Range;

use bytes::Bytes;
use dunlin_core::{ChunkRange, DirectorySegment, IdDirectory, Result, SegmentId};

use self::key_list::{KeyList, estimate_list_bytes, write_key_list};
pub use self::keys::{DirectoryKey, SegmentKeys};
use crate::chunk::{CHECKSUM_BYTES, compute_checksum};
use crate::section::{VarintReader, report_malformed};
use crate::verify_chunk;

const BUCKET_BYTES: f64 = 32_768.0;
/// A directory of more buckets pads its chunks, since a manifest would otherwise list the length of each.
const MAX_UNPADDED_BUCKET_COUNT: u32 = 256;
/// The length of a chunk varies by about 0.7%.
const PADDING_FACTOR: f64 = 1.02;

fn get_key_range(directory: &IdDirectory, bucket: u32) -> Range<u64> {
    directory.get_bucket_start(bucket)..directory.get_bucket_start(bucket + 1)
}

/// Calls `visit` with the index and the keys of each segment. `chunk` is the verified chunk of `bucket`.
fn visit_key_lists(
    directory: &IdDirectory,
    bucket: u32,
    chunk: &[u8],
    mut visit: impl FnMut(usize, KeyList<'_>) -> Result<()>,
) -> Result<()> {
    let (mut reader, range) = (VarintReader(chunk), get_key_range(directory, bucket));
    (0..directory.segments.len()).try_for_each(|index| visit(index, KeyList::read(&mut reader, &range)?))
}

impl DirectoryKey {
    pub fn locate_chunk(self, directory: &IdDirectory) -> ChunkRange {
        directory.locate_chunk(directory.find_bucket(self.hash))
    }

    /// Whether each segment of `directory` may have this key. `chunk` is the verified [`Self::locate_chunk`].
    pub fn find_segments(self, directory: &IdDirectory, chunk: &[u8]) -> Result<Vec<bool>> {
        let mut is_candidate = Vec::with_capacity(directory.segments.len());
        visit_key_lists(directory, directory.find_bucket(self.hash), chunk, |index, keys| {
            let may_be_split = self.is_in_fragment && directory.segments[index].has_split_tokens;
            is_candidate.push(may_be_split || keys.contains(self.hash));
            Ok(())
        })?;
        Ok(is_candidate)
    }
}

/// Verifies the chunks of `buckets`, which are `bytes`, and calls `visit` with each segment's index and ascending keys.
pub fn decode_directory_buckets(
    directory: &IdDirectory,
    buckets: Range<u32>,
    mut bytes: &[u8],
    mut visit: impl FnMut(usize, &[u32]),
) -> Result<()> {
    let mut decoded_keys = Vec::new();
    for bucket in buckets {
        let range = directory.locate_chunk(bucket);
        let chunk =
            bytes.split_off(..range.length as usize).ok_or_else(|| report_malformed("id directory"))?;
        verify_chunk(directory.id, range, chunk)?;
        visit_key_lists(directory, bucket, chunk, |index, keys| {
            keys.decode(&mut decoded_keys).map(|()| visit(index, &decoded_keys))
        })?;
    }
    Ok(())
}

/// Writes a directory in the order of its keys, so a merge holds only a few buckets at a time.
pub struct DirectoryWriter {
    directory: IdDirectory,
    /// For each segment, the ascending keys that are in no chunk yet.
    pending_keys: Vec<Vec<u32>>,
    next_bucket: u32,
    byte_count: u64,
}

impl DirectoryWriter {
    pub fn new(id: SegmentId, segments: Vec<DirectorySegment>) -> Self {
        let estimate_chunk_bytes = |bucket_count: u32| {
            let list_bytes =
                segments.iter().map(|segment| estimate_list_bytes(segment.key_count, bucket_count));
            list_bytes.sum::<f64>() + CHECKSUM_BYTES as f64
        };
        let bucket_count = (estimate_chunk_bytes(1) / BUCKET_BYTES).ceil() as u32;
        let min_chunk_length = match bucket_count {
            ..=MAX_UNPADDED_BUCKET_COUNT => 0,
            _ => (estimate_chunk_bytes(bucket_count) * PADDING_FACTOR) as u32,
        };
        Self {
            pending_keys: vec![Vec::new(); segments.len()],
            directory: IdDirectory { id, segments, bucket_count, min_chunk_length, long_chunks: Vec::new() },
            next_bucket: 0,
            byte_count: 0,
        }
    }

    /// A writer that has all keys of `segments`.
    pub fn from_segments(id: SegmentId, segments: Vec<(DirectorySegment, Vec<u32>)>) -> Self {
        let (segments, pending_keys) = segments.into_iter().unzip();
        Self { pending_keys, ..Self::new(id, segments) }
    }

    /// `keys` are ascending, and above the earlier keys of the segment at `segment_index`.
    pub fn append_keys(&mut self, segment_index: usize, keys: &[u32]) {
        self.pending_keys[segment_index].extend_from_slice(keys);
    }

    /// Returns the chunks of the unwritten buckets below `end_key`. All keys below it must have been appended.
    pub fn write_buckets(&mut self, end_key: u64) -> Bytes {
        let (directory, mut output) = (&mut self.directory, Vec::new());
        let mut written_counts = vec![0; self.pending_keys.len()];
        while self.next_bucket < directory.bucket_count
            && let range = get_key_range(directory, self.next_bucket)
            && range.end <= end_key
        {
            let start = output.len();
            for (keys, written_count) in self.pending_keys.iter().zip(&mut written_counts) {
                let keys = &keys[*written_count..];
                let key_count = keys.iter().take_while(|&&key| u64::from(key) < range.end).count();
                write_key_list(&keys[..key_count], &range, &mut output);
                *written_count += key_count;
            }
            let min_end = start + (directory.min_chunk_length as usize).saturating_sub(CHECKSUM_BYTES);
            output.resize(output.len().max(min_end), 0);
            output.extend(compute_checksum(directory.id, self.byte_count, &output[start..]));
            let length = (output.len() - start) as u32;
            if length > directory.min_chunk_length {
                directory.long_chunks.push((self.next_bucket, length - directory.min_chunk_length));
            }
            self.byte_count += u64::from(length);
            self.next_bucket += 1;
        }
        for (keys, written_count) in self.pending_keys.iter_mut().zip(written_counts) {
            keys.drain(..written_count);
        }
        output.into()
    }

    /// Returns the directory and its remaining chunks. All keys must have been appended.
    pub fn finish(mut self) -> (IdDirectory, Bytes) {
        let bytes = self.write_buckets(1 << 32);
        (self.directory, bytes)
    }
}
