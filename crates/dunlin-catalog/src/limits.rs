//! The catalog's stated limits. A refusal names the limit that was exceeded.

pub const MAX_INDEX_COUNT: usize = 1_000_000;
/// One template, lifecycle policy, resource, mapping with its JSON, or index's settings and aliases.
pub const MAX_DEFINITION_BYTES: usize = 8 << 20;
/// The name of a template or policy, or the key of a resource.
pub const MAX_NAME_BYTES: usize = 255;
pub const MAX_NAMESPACE_BYTES: usize = 128;
/// Patterns with a wildcard in one index expression. Each may scan every name. With a [`crate::NameScope`], a pattern
/// counts once for each wildcard of the scope that it overlaps, or once if one of them covers it.
pub const MAX_WILDCARD_COUNT: usize = 1_024;
/// One pattern for the names of indexes or aliases. It allows a `*` on both sides of each byte of the longest name.
pub const MAX_PATTERN_BYTES: usize = 2 * dunlin_core::limits::MAX_INDEX_NAME_BYTES + 1;
/// The comma-separated terms of one index expression.
pub const MAX_TERM_COUNT: usize = 1 << 17;
/// The work for one index expression: 1 for each name that a term scans, more if the term has several wildcards, and 8
/// for each index that it selects.
pub const MAX_EXPRESSION_STEP_COUNT: usize = 1 << 25;
/// An expensive index expression is refused after this long in a queue, so that it does not reach the timeout of a read.
pub(crate) const EXPRESSION_QUEUE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
/// Elasticsearch's default timeout for administrative calls.
pub(crate) const MUTATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);
/// Pairs of an index and a setting that one request sets or resets.
pub const MAX_SETTING_UPDATE_COUNT: usize = 4_000_000;
/// The terms of one index expression times the patterns of its [`crate::NameScope`].
pub const MAX_SCOPE_COMPARISON_COUNT: usize = 1 << 20;
/// Pairs of an index and an alias that one request adds.
pub const MAX_ALIAS_ADDITION_COUNT: usize = 250_000;
/// Comparisons of a name or pattern with an index's aliases, for the removals of one request. One with several
/// wildcards counts as its steps do in an index expression.
pub const MAX_ALIAS_COMPARISON_COUNT: usize = 4_000_000;
/// The memory of all distinct mappings, templates, policies and indexes' settings and aliases, apart from a small
/// allowance for each. Any node may have to hold every mapping.
pub const MAX_TOTAL_DEFINITION_BYTES: usize = 384 << 20;
/// A request that adds more than `LARGE_DEFINITION_BYTES` has this limit instead, which leaves room for small ones.
pub const MAX_TOTAL_LARGE_DEFINITION_BYTES: usize = 256 << 20;
pub const LARGE_DEFINITION_BYTES: usize = 4 << 20;
/// The same total for the indexes that one API key can write.
pub const MAX_KEY_DEFINITION_BYTES: usize = 64 << 20;

pub(crate) fn create_expression_queue_error() -> dunlin_core::Error {
    dunlin_core::format_error!(Overloaded, "too many expensive index expressions are queued")
}
