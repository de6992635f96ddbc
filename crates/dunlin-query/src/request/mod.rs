//! What a search asks for. A request is independent of mappings and of the current time.

mod aggregation;
mod checks;
mod clause_list;
mod display;
pub(crate) mod nested_terms;
mod query;
mod survey;
mod term_listing;
mod terms_passes;
mod weight;

use std::collections::BTreeMap;

pub use aggregation::*;
pub use checks::MAX_TERM_COUNT;
pub use clause_list::*;
pub use query::*;
use serde::{Deserialize, Serialize};
pub use survey::*;
pub use terms_passes::TermsPasses;

use crate::{ScoringStatistics, TypeConflict, Value};

pub use dunlin_schema::TIMESTAMP_FIELD;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRequest {
    pub kind: RequestKind,
    pub query: Query,
    /// Applies to hits and their total, but not to aggregations.
    pub post_filter: Option<Query>,
    /// Applies to the background of every `significant_terms`. See [`Self::add_filter`].
    pub common_background_filter: Option<Box<Query>>,
    /// Empty means descending score. Ties are broken by timestamp, shard and sequence number, which
    /// descend if the first key is a descending `@timestamp` and ascend otherwise.
    pub sort: Vec<SortField>,
    pub from: u32,
    pub size: u32,
    /// One value for each sort key; `None` is JSON's `null`.
    pub search_after: Option<Vec<Option<Literal>>>,
    /// Empty, or for each sort key the value that replaces the one in `search_after`.
    pub exact_search_after: Vec<Option<Value>>,
    /// The fields of sorts and composite sources whose types differ between indexes. See [`Self::unify_key_types`].
    pub type_conflicts: Vec<(String, TypeConflict)>,
    /// For a scroll: only hits that follow this one, the last of the previous page, ties included.
    pub scroll_after: Option<crate::Hit>,
    /// Only the best hit for each value of this field is kept. In a partial result, that value is a hit's last sort value.
    pub collapse_field: Option<String>,
    pub track_total_hits: TrackTotalHits,
    /// Computes scores although `sort` does not use them.
    pub track_scores: bool,
    pub aggregations: Vec<Aggregation>,
    /// The result of the statistics pass, if [`SearchRequest::needs_statistics`].
    pub statistics: Option<ScoringStatistics>,
    /// The named fields that some of the searched indexes have, and others lack. [`crate::BoundRequest`] fills it.
    /// It also has those that are dates in only some.
    pub partial_fields: BTreeMap<String, PartialField>,
    /// For each of [`SearchRequest::list_index_clauses`], the indexes that it reaches only through an alias. `None` until
    /// the catalog has been asked.
    pub aliased_indexes: Option<AliasedIndexes>,
    /// The matches will be deleted, so a doubtful query is refused or read narrowly, no cache is used, and the row of each hit
    /// is verified.
    pub is_deletion: bool,
    /// For tests: every row is evaluated, without any [`dunlin_segment::Shortcut`] that depends on derived data.
    pub scans_rows: bool,
    /// A segment's rows are counted only together with its hits, and not by a run or a combined segment.
    pub counts_each_segment: bool,
}

pub type AliasedIndexes = Vec<(Vec<String>, Vec<String>)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialField {
    /// It is a number or a boolean in one of the indexes.
    pub(crate) is_scalar: bool,
    /// It is a date in one of the indexes, and text, a keyword or an address in another.
    pub(crate) is_string_beside_date: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestKind {
    #[default]
    Search,
    /// Fills only `SearchResult::statistics`. See [`SearchRequest::create_statistics_request`].
    Statistics,
    /// Fills only `SearchResult::fields`, from the segments that overlap the query's time range.
    /// See `SearchResult::into_index_fields`.
    ListFields,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrackTotalHits {
    Disabled,
    UpTo(u64),
    Exact,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortOrder {
    #[default]
    Ascending,
    Descending,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortField {
    pub key: SortKey,
    pub order: SortOrder,
    pub missing: SortMissing,
    /// Which value of a multi-valued row counts: by default the least if ascending, else the greatest.
    pub mode: Option<SortMode>,
    /// True for `numeric_type: date_nanos`, and false for `date`. The root also sets it if any index declares `date_nanos`.
    pub nanosecond_override: Option<bool>,
    /// For `_doc` after a `@timestamp` key in milliseconds: that key's order. Rows are then compared by the nanoseconds
    /// within their millisecond first. Unless those are 0, the sort value is the string `nanoseconds:doc`.
    pub fraction_order: Option<SortOrder>,
    /// For the first key, unless it is `@timestamp`: ties come newest first.
    pub has_newest_ties_first: bool,
    /// Each index reads dates in its own precision, even if the key is in nanoseconds.
    pub keeps_field_precision: bool,
}

impl SortField {
    pub const fn new(key: SortKey, order: SortOrder) -> Self {
        Self {
            key,
            order,
            missing: SortMissing::Last,
            mode: None,
            nanosecond_override: None,
            fraction_order: None,
            has_newest_ties_first: false,
            keeps_field_precision: false,
        }
    }

    pub fn uses_nanoseconds(&self) -> bool {
        self.nanosecond_override == Some(true)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortKey {
    Score,
    /// `_doc` and `_shard_doc`: the shard (11 bits) followed by the sequence number (42 bits).
    Doc,
    /// A dotted path or `_index`.
    Field(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SortMissing {
    First,
    Last,
    Value(Literal),
    /// A `Value` that the root has read, because the field's type differs between the indexes.
    Exact(Value),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortMode {
    Min,
    Max,
    Sum,
    Avg,
    Median,
}

/// Elasticsearch's defaults.
impl Default for SearchRequest {
    fn default() -> Self {
        Self {
            kind: RequestKind::Search,
            query: Query::MatchAll,
            post_filter: None,
            common_background_filter: None,
            sort: Vec::new(),
            from: 0,
            size: 10,
            search_after: None,
            exact_search_after: Vec::new(),
            type_conflicts: Vec::new(),
            scroll_after: None,
            collapse_field: None,
            track_total_hits: TrackTotalHits::UpTo(10_000),
            track_scores: false,
            aggregations: Vec::new(),
            statistics: None,
            partial_fields: BTreeMap::new(),
            aliased_indexes: None,
            is_deletion: false,
            scans_rows: false,
            counts_each_segment: false,
        }
    }
}
