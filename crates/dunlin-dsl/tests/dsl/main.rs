//! Tests of the public API. `tests/compat/differential` compares results with OpenSearch's.

mod fuzz;
mod mapping;
mod query_syntax;
mod requests;
mod responses;
mod source_filter;

use dunlin_core::{Result, Timestamp};
use dunlin_dsl::{ParsedSearch, parse_search};
use serde_json::Value;

/// 2026-01-02T03:04:05Z.
const NOW: Timestamp = 1_767_323_045_000_000_000;

fn build_parameters(query: &str) -> Vec<(String, String)> {
    let pairs = query.split('&').filter(|pair| !pair.is_empty());
    pairs
        .map(|pair| pair.split_once('=').unwrap_or((pair, "")))
        .map(|(name, value)| (name.into(), value.into()))
        .collect()
}

fn parse_body(body: &Value, query: &str) -> Result<ParsedSearch> {
    parse_search(body.to_string().as_bytes(), &build_parameters(query), NOW)
}
