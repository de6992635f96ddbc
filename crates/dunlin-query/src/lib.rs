//! Plans a search, runs it on one segment and merges the partial results. It does no I/O.
//!
//! A [`SearchRequest`] and a [`BoundSchema`] compile to a [`SearchPlan`], which turns each segment into a
//! [`PartialResult`]. Those merge in any order, and finalize to a [`SearchResult`].
//!
//! Invariant: a result is a function of the live rows, never of how they are split into segments or row
//! groups. So each value's meaning depends only on itself and the schema, not on its neighbours' types.

mod binding;
mod category;
mod conversion;
mod cursor;
mod epoch;
mod execute;
mod finalize;
mod highlight;
mod histogram_bounds;
mod matcher;
mod partial;
mod phrase;
mod plan;
mod request;
mod response;
mod result;
mod script;
mod sort_mode;
mod substrings;
pub mod table;
mod value;

pub use binding::{BoundRequest, BoundSchema};
pub use category::{create_category_query, list_category_words};
pub use cursor::{CursorKey, TypeConflict};
pub use execute::{HitMode, IndexedRows, ReadStrategy, RunMatches, RunResult, SegmentContext};
pub use finalize::MAX_RESULT_VALUES;
pub use highlight::Highlighter;
pub use matcher::{MAX_AUTOMATON_BYTES, MAX_PATTERN_CHARACTERS, MAX_QUERY_AUTOMATON_BYTES};
pub use partial::{MAX_AGGREGATION_BYTES, PartialResult};
pub use plan::field::{ValueCheck, is_tokenized_field};
pub use plan::pattern::{EXISTS_FIELD, selects_scalar_texts};
pub use plan::{DirectoryCondition, SearchPlan};
pub use request::*;
pub use response::{HitContent, HitRow, SearchProfile, SearchResponse, ShardFailure, SourcePatterns};
pub use result::*;
pub use value::Value;
