//! What callers give to a [`SearchClient`](crate::SearchClient) and get from it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{NameScope, ResolveOptions};
use dunlin_core::{Result, SessionToken, Timestamp};
use dunlin_protocol::{IndexMetadata, ViewRequirement};
use dunlin_query::{AliasedIndexes, Hit, Query, SearchRequest};
pub use dunlin_query::{HitContent, HitRow, SearchResponse, ShardFailure};
pub use dunlin_segment::RowMetadata;
use serde::{Deserialize, Serialize};

/// Turns the JSON of an alias filter into a query. The second argument is the current time.
pub type AliasFilterParser = fn(&[u8], Timestamp) -> Result<Query>;

/// Index names, wildcards and aliases. The client resolves them again if an index turns out to be deleted.
#[derive(Clone, Debug)]
pub struct IndexExpression {
    pub text: String,
    pub options: ResolveOptions,
    /// Restricts every resolution of `text`. `None` allows every name.
    pub scope: Option<Arc<NameScope>>,
    /// An expensive resolution queues only behind those of the same tenant.
    pub tenant: u64,
    pub parse_alias_filter: AliasFilterParser,
    /// The search's clauses on `_index`, which are resolved in the same state of the catalog as `text`.
    pub index_clauses: BTreeSet<Vec<String>>,
}

#[derive(Clone, Debug)]
pub struct SearchIndex {
    pub metadata: Arc<IndexMetadata>,
    /// Only rows that match it are searched. The indexes of one alias share it.
    pub filter: Option<Arc<Query>>,
}

#[derive(Clone, Debug)]
pub enum SearchTarget {
    Expression(IndexExpression),
    /// Distinct indexes. If one has been deleted, the search fails with `IndexNotFound`.
    Indexes(Vec<SearchIndex>),
    /// An id from `open_point_in_time`. The search fails with `NotFound` if it has expired or was closed.
    PointInTime {
        id: String,
        /// Keeps it open for this long after the search.
        keep_alive: Option<Duration>,
    },
}

impl SearchTarget {
    pub fn with_index_clauses(mut self, search: &SearchRequest) -> Self {
        if let Self::Expression(expression) = &mut self {
            expression.index_clauses = search.list_index_clauses();
        }
        self
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SearchOptions {
    pub session: SessionToken,
    /// Includes every write that was acknowledged before the search arrived.
    pub wait_for_writes: bool,
    /// If false, an incomplete search fails with an error that names the cause.
    pub allow_partial_results: bool,
    /// A shard without a confirmed view answers from an older one, and is listed as a failure. It needs
    /// `allow_partial_results`, and has no effect with `wait_for_writes` or on a point in time.
    pub allow_stale_results: bool,
    /// With `allow_stale_results`, names may be resolved in a catalog that was last confirmed this long ago.
    pub max_catalog_age: Duration,
    /// After it the search stops and is incomplete.
    pub timeout: Option<Duration>,
    /// Tenants get equal shares of a busy node. If it is `None`, each set of indexes counts as a tenant.
    pub tenant: Option<String>,
    pub hit_content: HitContent,
    /// The names and patterns for which the caller writes `fields` or highlights, which depend on a field's type.
    pub hit_field_patterns: Vec<String>,
    /// The response has the whole table of stored kinds of every searched index.
    pub returns_all_kinds: bool,
    /// If the sources of the hits have more bytes, the search fails with `BodyTooLarge`.
    pub max_source_bytes: Option<usize>,
    /// Hits of an earlier search of the same point in time. They are appended to the result, and so are fetched.
    pub known_hits: Vec<Hit>,
    /// The point in time that is opened serves one request, which a concurrent deletion of an index does not fail.
    pub is_request_scoped: bool,
    /// The response has a `profile`.
    pub is_profiled: bool,
    /// The caller's `X-Opaque-Id`, for the list of tasks and the slow log.
    pub opaque_id: Option<String>,
    pub progress_receiver: Option<Box<ProgressReceiver>>,
}

impl SearchOptions {
    pub(crate) fn get_view_requirement(&self) -> ViewRequirement {
        match self {
            Self { wait_for_writes: true, .. } => ViewRequirement::Acknowledged,
            Self { allow_stale_results: true, allow_partial_results: true, .. } => ViewRequirement::Available,
            _ => ViewRequirement::Recent,
        }
    }
}

/// The node to which a root sends a search's [`ProgressReport`]s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProgressReceiver {
    pub address: dunlin_cluster::Address,
    pub search_number: u64,
}

/// A search with several passes counts its segments again in each.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SearchProgress {
    pub completed_segments: u64,
    pub total_segments: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ProgressReport {
    pub search_number: u64,
    pub progress: SearchProgress,
    /// The total and the aggregations of the completed segments, without hits. A large result is left out.
    pub response: Option<SearchResponse>,
}

dunlin_protocol::declare_rpc!(345, ProgressReport => ());

#[derive(Clone, Debug)]
pub struct SearchCall {
    pub target: SearchTarget,
    /// `RequestKind::ListFields` lists fields through the same path.
    pub request: SearchRequest,
    pub options: SearchOptions,
}

#[derive(Clone, Debug)]
pub struct PointInTime {
    /// URL-safe text that any node accepts.
    pub id: String,
    pub indexes: Vec<Arc<IndexMetadata>>,
    /// For the `index_clauses` of its expression.
    pub aliased_indexes: AliasedIndexes,
    pub shard_count: u32,
    pub session: SessionToken,
}

/// Counts are cumulative since the node started, except those of the queues.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearcherStatus {
    /// Searches and leaf requests in progress.
    pub admitted_count: u64,
    /// Those of them that wait for a core.
    pub queued_count: u64,
    pub queue_delay: Duration,
    /// Searches with this node as their root.
    pub search_count: u64,
    pub refused_count: u64,
    pub chunk_cache_memory_bytes: u64,
    pub chunk_cache_disk_bytes: u64,
    pub result_cache_bytes: u64,
    pub result_cache_hit_count: u64,
    pub executed_segment_count: u64,
    pub offloaded_segment_count: u64,
    pub executed_run_count: u64,
    pub combined_segment_count: u64,
    pub bytes_from_peers: u64,
    pub bytes_from_owners: u64,
    pub bytes_from_store: u64,
    pub point_in_time_count: u64,
}
