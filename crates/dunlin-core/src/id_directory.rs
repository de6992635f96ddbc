//! What a manifest records of an id directory. `dunlin-segment` writes and reads its chunks.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ChunkRange, SegmentId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectorySegment {
    pub id: SegmentId,
    pub key_count: u32,
    /// Whether a fragment may cross the split of one of its long words, and so match without its key.
    pub has_split_tokens: bool,
}

/// An immutable object with the identifier keys of some segments of one shard. Segments are immutable too, so it is
/// never outdated. Each chunk holds one bucket, which is an equal share of the key space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdDirectory {
    /// No segment has this id, so checksums and caches identify the chunks by it.
    pub id: SegmentId,
    pub segments: Vec<DirectorySegment>,
    pub bucket_count: u32,
    /// Shorter chunks are padded to this length, so that their offsets need no table.
    pub min_chunk_length: u32,
    /// The bucket of each longer chunk and its bytes beyond `min_chunk_length`, ascending by bucket.
    pub long_chunks: Vec<(u32, u32)>,
}

impl IdDirectory {
    pub fn find_bucket(&self, key: u32) -> u32 {
        ((u64::from(key) * u64::from(self.bucket_count)) >> 32) as u32
    }

    /// The least key of `bucket`, or 2^32 for `bucket_count`.
    pub fn get_bucket_start(&self, bucket: u32) -> u64 {
        (u64::from(bucket) << 32).div_ceil(self.bucket_count.max(1).into())
    }

    /// The number of buckets that have a key below `end_key`, which is at most 2^32.
    pub fn count_buckets_below(&self, end_key: u64) -> u32 {
        end_key.checked_sub(1).map_or(0, |key| self.find_bucket(key as u32) + 1)
    }

    fn get_chunk_offset(&self, bucket: u32) -> u64 {
        let earlier_chunks = self.long_chunks.iter().take_while(|chunk| chunk.0 < bucket);
        u64::from(bucket) * u64::from(self.min_chunk_length)
            + earlier_chunks.map(|chunk| u64::from(chunk.1)).sum::<u64>()
    }

    pub fn locate_chunk(&self, bucket: u32) -> ChunkRange {
        let offset = self.get_chunk_offset(bucket);
        ChunkRange { offset, length: (self.get_chunk_offset(bucket + 1) - offset) as u32 }
    }

    /// The bytes of the chunks of `buckets`.
    pub fn locate_buckets(&self, buckets: Range<u32>) -> Range<u64> {
        self.get_chunk_offset(buckets.start)..self.get_chunk_offset(buckets.end)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.get_chunk_offset(self.bucket_count)
    }
}
