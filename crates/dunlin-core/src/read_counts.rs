//! What a search has read, for its `profile`.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Fetches of hits are not counted. A segment that is searched in several parts counts once for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadCounts {
    pub searched_segment_count: u64,
    /// Results that came from a cache instead of a search of segments.
    pub cached_result_count: u64,
    /// Of the searched segments. For one that the time range cuts, it is an estimate.
    pub row_count: u64,
    /// Of the chunks that the searched segments used.
    pub read_bytes: u64,
    /// Of the chunks that were not in memory.
    pub loaded_bytes: u64,
}

impl AddAssign for ReadCounts {
    fn add_assign(&mut self, other: Self) {
        self.searched_segment_count += other.searched_segment_count;
        self.cached_result_count += other.cached_result_count;
        self.row_count += other.row_count;
        self.read_bytes += other.read_bytes;
        self.loaded_bytes += other.loaded_bytes;
    }
}
