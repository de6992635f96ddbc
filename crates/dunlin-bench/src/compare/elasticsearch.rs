//! The requests that Dunlin and OpenSearch share.

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::answer::{Answer, HIT_COUNT};
use super::corpus::{Query, QueryShape};
use super::engine::EngineKind;
use crate::http::{Method, Request};

/// Faster than OpenSearch's default t-digest, and accurate to 1% like the other engines' sketches.
pub const HDR_PARAMETER: &str = r#"{"number_of_significant_value_digits":2}"#;

/// Both engines get the same mapping.
pub fn build_index_creation(kind: EngineKind) -> Request {
    let keyword = json!({"type": "keyword"});
    let properties = json!({
        "@timestamp": {"type": "date"},
        "service": keyword, "host": keyword, "pod": keyword, "level": keyword, "method": keyword, "path": keyword,
        "message": {"type": "text", "norms": false},
        "trace_id": {"type": "keyword", "doc_values": false},
        "status": {"type": "short"},
        "duration_ms": {"type": "float", "index": false},
    });
    build_index_with_properties(kind, properties)
}

/// The settings sort OpenSearch's index by time, turn off its result caches, and turn off concurrent segment search,
/// which spends CPU to cut latency.
pub fn build_index_with_properties(kind: EngineKind, properties: Value) -> Request {
    let mut body = json!({"mappings": {"properties": properties}});
    if kind == EngineKind::Opensearch {
        body["settings"] = json!({"index": {
            "number_of_shards": 1,
            "number_of_replicas": 0,
            "refresh_interval": "5s",
            "translog.flush_threshold_size": "2gb",
            "sort.field": "@timestamp",
            "sort.order": "desc",
            "requests.cache.enable": false,
            "queries.cache.enabled": false,
            "search.concurrent_segment_search.mode": "none",
        }});
    }
    Request::new(Method::PUT, "/logs", body.to_string())
}

pub fn build_bulk(lines: &[u8]) -> Request {
    let mut body = Vec::with_capacity(lines.len() * 11 / 10);
    for line in lines.split_inclusive(|&byte| byte == b'\n') {
        body.extend_from_slice(b"{\"create\":{}}\n");
        body.extend_from_slice(line.trim_ascii_end());
        body.push(b'\n');
    }
    Request::new(Method::POST, "/logs/_bulk", body)
}

pub fn build_search(query: &Query, kind: EngineKind) -> Request {
    let (start_ms, end_ms) = (query.time_range_ms.start, query.time_range_ms.end);
    let range = json!({"range": {"@timestamp": {"gte": start_ms, "lt": end_ms, "format": "epoch_millis"}}});
    let mut histogram = json!({"date_histogram": {"field": "@timestamp", "fixed_interval": "1m"}});
    let (filters, hit_count, aggregation) = match query.shape {
        QueryShape::Newest => (vec![range], HIT_COUNT, None),
        QueryShape::ErrorWord => {
            let filters =
                vec![range, json!({"term": {"level": "ERROR"}}), json!({"match": {"message": query.text}})];
            (filters, HIT_COUNT, Some(histogram))
        }
        QueryShape::TraceLookup => (vec![json!({"term": {"trace_id": query.text}})], HIT_COUNT, None),
        QueryShape::HostTerms => {
            let filters = vec![range, json!({"range": {"status": {"gte": 500}}})];
            (filters, 0, Some(json!({"terms": {"field": "host", "size": 200}})))
        }
        QueryShape::PhraseCount => (vec![json!({"match_phrase": {"message": query.text}})], 0, None),
        QueryShape::Percentiles => {
            let mut percentiles = json!({"field": "duration_ms", "percents": [50, 95, 99]});
            if kind == EngineKind::Opensearch {
                percentiles["hdr"] = HDR_PARAMETER.parse().expect("HDR_PARAMETER is JSON");
            }
            histogram["aggs"] = json!({"percentiles": {"percentiles": percentiles}});
            (vec![range], 0, Some(histogram))
        }
    };
    let is_count = query.shape == QueryShape::PhraseCount;
    let mut body =
        json!({"query": {"bool": {"filter": filters}}, "size": hit_count, "track_total_hits": is_count});
    if hit_count > 0 {
        body["sort"] = json!([{"@timestamp": "desc"}]);
    }
    if let Some(aggregation) = aggregation {
        body["aggs"] = json!({"result": aggregation});
    }
    Request::new(Method::POST, "/logs/_search", body.to_string())
}

/// Returns the whole response.
pub fn parse_hits(body: &[u8], answer: &mut Answer) -> Result<Value> {
    let response: Value = serde_json::from_slice(body)?;
    ensure!(
        response["timed_out"] == false && response["_shards"]["failed"] == 0,
        "partial answer: {}",
        response["_shards"]
    );
    for hit in response["hits"]["hits"].as_array().into_iter().flatten() {
        answer.add_hit(&hit["_source"])?;
    }
    Ok(response)
}

pub fn parse_response(shape: QueryShape, body: &[u8], answer: &mut Answer) -> Result<()> {
    let response = parse_hits(body, answer)?;
    for bucket in response["aggregations"]["result"]["buckets"].as_array().into_iter().flatten() {
        let percentiles = ["50.0", "95.0", "99.0"].map(|key| bucket["percentiles"]["values"][key].as_f64());
        answer.add_bucket(
            &bucket["key"],
            &bucket["doc_count"],
            percentiles.into_iter().flatten().collect(),
        )?;
    }
    if shape == QueryShape::PhraseCount {
        answer.add_bucket(&json!("count"), &response["hits"]["total"]["value"], Vec::new())?;
    }
    Ok(())
}
