//! Times parsing a search and writing its response, beside a plain copy of as many bytes.
//!
//! `cargo run --release -p dunlin-dsl --example measure_translation`
#![allow(clippy::disallowed_methods)]

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use dunlin_core::{DocumentId, Epoch, GeneratedId, IndexUuid, SegmentId, SequenceNumber, ShardId};
use dunlin_dsl::{ResponseMetadata, parse_search, write_search_response};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{AggregationResult, Bucket, BucketKey, Hit, HitRow, SearchResponse, Value};
use dunlin_segment::RowMetadata;
use serde_json::json;

const NOW: i64 = 1_767_323_045_000_000_000;

/// `hit_count` hits of about 500 bytes, and a histogram of 60 buckets.
fn build_response(hit_count: u32) -> SearchResponse {
    let mut response = SearchResponse::default();
    response.indexes.push(Arc::new(IndexMetadata {
        uuid: IndexUuid(1),
        name: "logs-checkout".into(),
        version: 1,
        shards: vec![ShardId(1)],
        home_shard_count: 1,
        mapping: Arc::default(),
        retention_seconds: None,
        id_window_seconds: None,
        creation_time: 0,
    }));
    for row in 0..hit_count {
        let (segment, sequence, epoch) = (SegmentId::default(), SequenceNumber(row.into()), Epoch(1));
        let timestamp = NOW + i64::from(row) * 1_000_000;
        let source = json!({
            "@timestamp": "2026-01-02T03:04:05.678Z", "level": "error", "service": "checkout", "status": 502,
            "message": format!("upstream timeout after 3000 ms while the card of order {row} was charged; will retry with backoff"),
            "trace_id": format!("{row:032x}"), "span_id": format!("{row:016x}"), "took_ms": 3000.25,
            "http": {"method": "POST", "path": "/api/v2/orders/charge", "user_agent": "Mozilla/5.0 (X11; Linux x86_64)"},
            "kubernetes": {"pod": "checkout-7d9f8b6c5-x2k4q", "namespace": "production", "zone": "eu-west-1a"},
            "tags": ["payments", "canary"],
        });
        let id = DocumentId::Generated(GeneratedId { shard: ShardId(1), epoch, sequence, timestamp });
        response.rows.push(HitRow {
            segment,
            row,
            index: 0,
            metadata: RowMetadata { id, version: 1, sequence, epoch, timestamp },
            source: source.to_string().into(),
        });
        response.result.hits.push(Hit {
            segment,
            row,
            timestamp,
            sequence,
            score: None,
            sort_values: vec![Value::Date(timestamp)],
        });
    }
    response.result.hits.reverse();
    let build_bucket = |minute: i64| Bucket {
        key: BucketKey::Value(Value::Date(NOW + minute * 60_000_000_000)),
        doc_count: 1_234,
        children: Vec::new(),
    };
    response.result.aggregations.push(AggregationResult::Buckets {
        buckets: (0..60).map(build_bucket).collect(),
        other_doc_count: 0,
        details: None,
    });
    response
}

/// The least of many runs, in microseconds, since other processes only add time.
fn measure_best<T>(mut run: impl FnMut() -> T) -> f64 {
    let measure_once = |_| {
        let start = Instant::now();
        black_box(run());
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..2_000).map(measure_once).fold(f64::INFINITY, f64::min)
}

fn main() -> dunlin_core::Result<()> {
    let plain = json!({
        "size": 500, "track_total_hits": true, "sort": [{"@timestamp": "desc"}],
        "query": {"bool": {"filter": [
            {"range": {"@timestamp": {"gte": 1_767_322_800_000_i64, "lte": 1_767_326_400_000_i64, "format": "epoch_millis"}}},
            {"query_string": {"query": "level:error AND timeout", "analyze_wildcard": true}},
        ]}},
        "aggs": {"volume": {"date_histogram": {"field": "@timestamp", "fixed_interval": "60s"}}},
    });
    let (mut grafana, mut filtered) = (plain.clone(), plain.clone());
    grafana["fields"] = json!([{"field": "@timestamp", "format": "strict_date_optional_time_nanos"}]);
    grafana["highlight"] = json!({"fields": {"*": {}}, "fragment_size": i32::MAX});
    filtered["_source"] = json!(["message", "http.*"]);
    println!("search    hits   bytes  parse µs  write µs  copy µs");
    for (name, body, hit_count) in [
        ("plain", &plain, 0),
        ("plain", &plain, 100),
        ("plain", &plain, 500),
        ("filtered", &filtered, 500),
        ("grafana", &grafana, 500),
    ] {
        let (body, response) = (body.to_string(), build_response(hit_count));
        let search = parse_search(body.as_bytes(), &[], NOW)?;
        let write_response = || {
            let mut output = Vec::new();
            write_search_response(&mut output, &search, &response, ResponseMetadata::default())
                .map(|_| output)
        };
        let output = write_response()?;
        let parse_time = measure_best(|| parse_search(body.as_bytes(), &[], NOW));
        let (write_time, copy_time) = (measure_best(write_response), measure_best(|| output.clone()));
        println!(
            "{name:8} {hit_count:5} {:7} {parse_time:9.1} {write_time:9.1} {copy_time:8.1}",
            output.len()
        );
    }
    Ok(())
}
