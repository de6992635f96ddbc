//! A finished search: its merged result, the stored rows of its hits, and the shards that failed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Error, HashSet, SegmentId, SessionToken, ShardId, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_segment::RowMetadata;
use serde::{Deserialize, Serialize};

use crate::{Hit, SearchResult};

/// What to fetch for each hit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HitContent {
    /// Everything but the source.
    Metadata,
    #[default]
    Source,
    /// At least the part of the source that the patterns select.
    FilteredSource(Arc<SourcePatterns>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourcePatterns {
    pub includes: Vec<String>,
    pub excludes: Vec<String>,
}

/// The stored row of a hit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HitRow {
    pub segment: SegmentId,
    pub row: u32,
    /// An index into [`SearchResponse::indexes`].
    pub index: u32,
    /// `metadata.id.encode(uuid of the index)` is the `_id`.
    pub metadata: RowMetadata,
    /// Empty for [`HitContent::Metadata`].
    pub source: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardFailure {
    pub index_name: String,
    pub shard: ShardId,
    pub error: Error,
    /// Set if the shard has answered from a view that was last confirmed this long ago.
    pub stale_age: Option<Duration>,
}

impl ShardFailure {
    pub fn create_stale_view(index_name: &str, shard: ShardId, age: Duration) -> Self {
        let error = format_error!(Unavailable, "shard {shard} was last confirmed {} ms ago", age.as_millis());
        Self { index_name: index_name.to_owned(), shard, error, stale_age: Some(age) }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SearchResponse {
    pub result: SearchResult,
    /// The searched indexes.
    pub indexes: Vec<Arc<IndexMetadata>>,
    /// Parallel to `indexes`, or empty.
    #[serde(with = "dunlin_schema::shared_kinds::list")]
    pub field_kinds: Vec<Arc<dunlin_schema::FieldKinds>>,
    /// One for each distinct hit of `result.collect_hits()`, ascending by segment and row.
    pub rows: Vec<HitRow>,
    /// The number of searched pairs of an index and a shard.
    pub shard_count: u32,
    /// For each pair at most one with a `stale_age`, and one without. Empty unless partial results were allowed.
    pub failures: Vec<ShardFailure>,
    /// False unless partial results were allowed.
    pub timed_out: bool,
    /// The caller's token, advanced by what the search read.
    pub session: SessionToken,
    pub profile: Option<Box<SearchProfile>>,
}

/// Where a search spent its time, and what it read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchProfile {
    /// The root's, by name. They may overlap.
    pub phase_times: Vec<(String, std::time::Duration)>,
    pub read_counts: dunlin_core::ReadCounts,
}

impl SearchResponse {
    /// The number of pairs of an index and a shard that have a failure.
    pub fn count_failed_shards(&self) -> usize {
        HashSet::from_iter(self.failures.iter().map(|failure| (&failure.index_name, failure.shard))).len()
    }

    /// Returns `None` only for a hit that is not part of `result`.
    pub fn get_row(&self, hit: &Hit) -> Option<(&IndexMetadata, &HitRow)> {
        let position = self.rows.binary_search_by_key(&(hit.segment, hit.row), |row| (row.segment, row.row));
        let row = &self.rows[position.ok()?];
        Some((self.indexes.get(row.index as usize)?, row))
    }
}
