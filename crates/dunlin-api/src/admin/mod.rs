//! Endpoints that manage indexes and their definitions.

pub(crate) mod aliases;
pub(crate) mod dangling;
pub(crate) mod data_streams;
pub(crate) mod indexes;
pub(crate) mod lifecycle;
mod routing;
pub(crate) mod settings;
pub(crate) mod templates;

use dunlin_core::{Result, format_error};
use dunlin_dsl::json::{JsonWriter, Node};
use serde_json::Value;

pub(crate) fn serialize_node(node: Node) -> Vec<u8> {
    let mut json = Vec::new();
    JsonWriter { output: &mut json }.write_tree(node.value);
    json
}

/// [`parse_stored_json`] costs about this many times as much per byte as splitting a bulk.
const STORED_JSON_WEIGHT: usize = 32;

pub(crate) fn parse_stored_json(json: &[u8]) -> Result<Value> {
    serde_json::from_slice(json).map_err(|error| format_error!(Parsing, "cannot represent the JSON: {error}"))
}

pub(crate) fn convert_to_value(node: Node) -> Result<Value> {
    parse_stored_json(&serialize_node(node))
}

/// Whether `name` matches a comma-separated list of patterns, in which a later `-pattern` excludes. It is false
/// in an interrupted step.
pub(crate) fn matches_name_list(patterns: &str, name: &str) -> bool {
    if dunlin_core::is_step_interrupted(patterns.len()) {
        return false;
    }
    let patterns = patterns.split(',').map(|pattern| if pattern == "_all" { "*" } else { pattern });
    dunlin_catalog::matches_name_patterns(patterns, name)
}
