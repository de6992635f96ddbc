//! The declared mapping of Dunlin and OpenSearch, and their requests and answers.

use anyhow::Result;
use serde_json::{Value, json};

use crate::compare::answer::Answer;
use crate::compare::elasticsearch::{HDR_PARAMETER, build_index_with_properties, parse_hits};
use crate::compare::engine::EngineKind;
use crate::http::Request;
use crate::surge::dataset::Dataset;
use crate::surge::query::Search;

const KEYWORD_FIELDS: [&str; 9] =
    ["service", "host", "level", "method", "version", "thread", "zone", "pod", "tenant"];

pub fn build_index_creation(kind: EngineKind, has_mapping: bool) -> Request {
    // Steps search messages and routes for words, and group by their whole values.
    let text = json!({"type": "text", "norms": false, "fields": {"keyword": {"type": "keyword"}}});
    let (id, long) = (json!({"type": "keyword", "doc_values": false}), json!({"type": "long"}));
    let mut properties = json!({
        "@timestamp": {"type": "date"},
        "message": text, "route": text,
        "trace_id": id, "span_id": id,
        "sequence": long, "request_id": long, "user_id": long, "bytes": long, "status": long,
        "duration_ms": {"type": "float"},
        "error": {"properties": {"type": {"type": "keyword"}, "stack_trace": {"type": "text", "norms": false}}},
    });
    for field in KEYWORD_FIELDS {
        properties[field] = json!({"type": "keyword"});
    }
    build_index_with_properties(kind, if has_mapping { properties } else { json!({}) })
}

pub fn build_search(dataset: &Dataset, step: &Search, kind: EngineKind, has_mapping: bool) -> Request {
    let request = step.build_request(dataset);
    let mut body = String::from_utf8_lossy(&request.body).into_owned();
    for field in KEYWORD_FIELDS.into_iter().filter(|_| has_mapping) {
        body = body.replace(&format!("{field}.keyword"), field);
    }
    if kind == EngineKind::Opensearch {
        body = body.replace(r#""percents":"#, &format!(r#""hdr":{HDR_PARAMETER},"percents":"#));
    }
    Request { body: body.into(), ..request }
}

/// Adds the innermost buckets. Their keys are the term and the time, each after a slash.
fn add_buckets(parent: &Value, parent_key: &str, answer: &mut Answer) -> Result<()> {
    if let Some(buckets) =
        ["terms", "histogram"].into_iter().find_map(|name| parent[name]["buckets"].as_array())
    {
        return buckets.iter().try_for_each(|bucket| {
            let key = bucket["key"].as_str().map_or_else(|| bucket["key"].to_string(), str::to_owned);
            add_buckets(bucket, &format!("{parent_key}/{key}"), answer)
        });
    }
    let percentiles = ["50.0", "95.0", "99.0"].map(|key| &parent["percentiles"]["values"][key]);
    let metrics = percentiles.into_iter().chain([&parent["distinct"]["value"]]).filter_map(Value::as_f64);
    answer.add_bucket(&parent_key.into(), &parent["doc_count"], metrics.collect())
}

pub fn parse_response(body: &[u8], answer: &mut Answer) -> Result<()> {
    let response = parse_hits(body, answer)?;
    response.get("aggregations").map_or(Ok(()), |aggregations| add_buckets(aggregations, "", answer))
}
