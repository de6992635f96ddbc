//! Translates between Elasticsearch's search JSON and Dunlin's query types. It does no I/O.
//!
//! Invariants:
//! - Every parameter takes effect, cannot change the result, or is refused with an error that names it.
//! - Parsing needs no mapping. Options that only change the response's text stay on this node, in
//!   [`ParsedSearch`], so equal searches have equal [`SearchRequest`](dunlin_query::SearchRequest)s.
//! - Every recursion is bounded by a stated limit, so no input overflows the stack.
//! - An unfiltered `_source` is written byte for byte.

mod aggregation;
mod cursor;
mod hit_options;
mod literal;
mod mapping;
mod multi_search;
mod number_format;
mod parameters;
mod query;
mod response;
mod search;
mod sort;
mod source_filter;
mod value_format;

pub use dunlin_json::{self as json, parse_duration};
pub use mapping::{
    FieldCapsRequest, FieldCapsWriter, IndexFields, parse_field_caps, write_field_declarations, write_mapping,
};
pub use multi_search::{MultiSearchItem, parse_multi_search};
pub use parameters::{Parameters, find_parameter, is_search_parameter, read_flag, split_list};
pub use response::{
    ResponseMetadata, check_response_size, get_error_type, write_count_response, write_search_response,
};
pub use search::{
    ParsedSearch, PointInTimeReference, parse_count, parse_deletion, parse_query, parse_search,
    validate_alias_filter,
};
pub use source_filter::{SourceFilter, apply_mapping_filter};
