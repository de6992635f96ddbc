//! ClickHouse's schema and SQL. `chdb_server.py` serves them.

use std::ops::Range;

use anyhow::Result;
use serde_json::Value;

use super::answer::{Answer, HIT_COUNT};
use super::corpus::{Query, QueryShape};
use super::engine::EngineKind;
use crate::http::{Method, Request};

pub const SERVER_SCRIPT: &str = include_str!("chdb_server.py");

pub fn build_statement(sql: impl Into<String>) -> Request {
    Request::new(Method::POST, "/query", sql.into())
}

pub fn build_insert(lines: Vec<u8>) -> Request {
    Request::new(Method::POST, "/insert", lines)
}

/// The text indexes' option for token positions, and the rows of a granule.
pub fn get_index_options(kind: EngineKind) -> (&'static str, usize) {
    if kind == EngineKind::ClickhouseSearch { (", support_phrase_search = 1", 2_048) } else { ("", 8_192) }
}

/// No one schema is best at both ingest and search, so ClickHouse runs with two and the better one counts.
/// The second has token positions, an inverted index on trace ids and smaller granules.
pub fn build_table_creation(kind: EngineKind) -> Request {
    let (phrase_option, granule_rows) = get_index_options(kind);
    let trace_index = if kind == EngineKind::ClickhouseSearch {
        "text(tokenizer = array)"
    } else {
        "bloom_filter(0.001) GRANULARITY 1"
    };
    build_statement(format!(
        "CREATE TABLE logs (
            `@timestamp` DateTime64(3, 'UTC') CODEC(Delta, ZSTD(1)),
            service LowCardinality(String) CODEC(ZSTD(1)),
            host LowCardinality(String) CODEC(ZSTD(1)),
            pod LowCardinality(String) CODEC(ZSTD(1)),
            level LowCardinality(String) CODEC(ZSTD(1)),
            message String CODEC(ZSTD(1)),
            trace_id String CODEC(ZSTD(1)),
            status UInt16 CODEC(ZSTD(1)),
            duration_ms Float32 CODEC(ZSTD(1)),
            method LowCardinality(String) CODEC(ZSTD(1)),
            path String CODEC(ZSTD(1)),
            INDEX message_index message TYPE text(tokenizer = splitByNonAlpha{phrase_option}),
            INDEX trace_index trace_id TYPE {trace_index}
        ) ENGINE = MergeTree ORDER BY `@timestamp` SETTINGS index_granularity = {granule_rows}"
    ))
}

pub fn format_time_range(Range { start, end }: &Range<i64>) -> String {
    format!(
        "`@timestamp` >= fromUnixTimestamp64Milli({start}) AND `@timestamp` < fromUnixTimestamp64Milli({end})"
    )
}

pub fn format_hit_selection(filter: &str) -> String {
    format!("SELECT * FROM logs WHERE {filter} ORDER BY `@timestamp` DESC LIMIT {HIT_COUNT}")
}

/// Without positions in the index, a token filter spares most rows the phrase scan.
pub fn format_phrase(column: &str, phrase: &str, kind: EngineKind) -> String {
    let [has_tokens, has_phrase] =
        ["hasAllTokens", "hasPhrase"].map(|name| format!("{name}({column}, '{phrase}')"));
    match kind {
        _ if !phrase.contains(' ') => has_tokens,
        EngineKind::ClickhouseSearch => has_phrase,
        _ => format!("{has_tokens} AND {has_phrase}"),
    }
}

/// Shape b takes two statements, which count as one search.
pub fn build_searches(query: &Query, kind: EngineKind) -> Vec<Request> {
    let (range, text) = (format_time_range(&query.time_range_ms), &query.text);
    let minute = "toUnixTimestamp(toStartOfMinute(`@timestamp`)) * 1000";
    let select_buckets = |key: &str, columns: &str, filter: &str| {
        format!("SELECT {key} AS key, count() AS count{columns} FROM logs WHERE {filter} GROUP BY key")
    };
    let statements = match query.shape {
        QueryShape::Newest => vec![format_hit_selection(&range)],
        QueryShape::ErrorWord => {
            let filter = format!("{range} AND level = 'ERROR' AND hasAllTokens(message, '{text}')");
            vec![format_hit_selection(&filter), select_buckets(minute, "", &filter)]
        }
        QueryShape::TraceLookup => vec![format_hit_selection(&format!("trace_id = '{text}'"))],
        QueryShape::HostTerms => {
            vec![
                select_buckets("host", "", &format!("{range} AND status >= 500"))
                    + " ORDER BY count DESC, key LIMIT 200",
            ]
        }
        QueryShape::PhraseCount => {
            let filter = format_phrase("message", text, kind);
            vec![format!("SELECT 'count' AS key, count() AS count FROM logs WHERE {filter}")]
        }
        QueryShape::Percentiles => {
            vec![select_buckets(
                minute,
                ", quantilesBFloat16(0.5, 0.95, 0.99)(duration_ms) AS metrics",
                &range,
            )]
        }
    };
    statements.into_iter().map(build_statement).collect()
}

pub fn parse_response(body: &[u8], answer: &mut Answer) -> Result<()> {
    for row in serde_json::Deserializer::from_slice(body).into_iter::<Value>() {
        let row = row?;
        if row["key"].is_null() {
            answer.add_hit(&row)?;
        } else {
            let metrics = row["metrics"].as_array().into_iter().flatten().filter_map(Value::as_f64);
            answer.add_bucket(&row["key"], &row["count"], metrics.collect())?;
        }
    }
    Ok(())
}
