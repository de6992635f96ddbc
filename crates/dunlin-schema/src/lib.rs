//! Mappings, the stored kinds of undeclared fields, and the one function that gives a field its type. No I/O.
//!
//! A shard records each path's [`FirstValues`] as it builds segments, and the shards of an index then agree on each kind.
//! A search merges those of an index's shards into [`FieldKinds`], which with the [`Mapping`] form its [`IndexSchema`].

mod field_kinds;
mod first_values;
mod kind_counts;
mod mapping;
mod mapping_memory;
mod migration;
mod parse;
mod path_rules;
mod pipelines;
mod resolve;
mod schema;
pub mod shared_mapping;
mod value_kind;
pub mod write_options;

pub use field_kinds::{
    FieldKinds, MAX_STORED_PATH_BYTES, MAX_STORED_PATH_COUNT, PathKind, UnlistedPaths, shared_kinds,
};
pub use first_values::{Evidence, FirstValue, FirstValues};
pub use kind_counts::KindCounts;
pub use mapping::{FieldMapping, FieldType, Mapping, TIMESTAMP_FIELD};
pub use migration::{PARSER_VERSION, reparse_schema};
pub use parse::{
    MAX_DECLARED_PATH_BYTES, MIXED_TYPES_KEY, join_path, parse_mapping, parse_stored_mapping,
    strip_dynamic_templates, unwrap_mapping_type,
};
pub use path_rules::{FieldTemplate, PathRule, RuleEffect, ValueOptions};
pub use pipelines::{IndexPipelines, PIPELINE_SETTINGS};
pub use resolve::{FieldResolution, IndexSchema, KEYWORD_SUFFIX, TypeOrigin, TypedField};
pub use schema::{Schema, SchemaLayer};
pub use value_kind::{JsonTypes, ValueKind, is_placeholder};

#[cfg(test)]
mod tests;
