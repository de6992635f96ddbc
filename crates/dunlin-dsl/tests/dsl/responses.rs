//! The exact bytes of responses to given results.

use std::sync::Arc;

use dunlin_core::{DocumentId, Epoch, IndexUuid, SegmentId, SequenceNumber, ShardId, format_error};
use dunlin_dsl::{ResponseMetadata, write_search_response};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{
    AggregationResult, Bucket, BucketKey, Hit, HitRow, SearchResponse, SearchResult, ShardFailure, TotalHits,
    Value,
};
use dunlin_schema::parse_mapping;
use dunlin_segment::RowMetadata;
use serde_json::{Value as Json, json};

use crate::{NOW, parse_body};

pub const SOURCE: &str = r#"{"message": "Card <declined> for a \"naïve\" user", "n": [3, 1.50], "seen": 60, "host": {"name": "web-1"}}"#;

/// One hit, whose source is [`SOURCE`].
pub fn build_response(sort_values: Vec<Value>, aggregations: Vec<AggregationResult>) -> SearchResponse {
    let (segment, sequence) = (SegmentId::default(), SequenceNumber(7));
    let mut mapping_json = crate::mapping::build_mapping_json();
    // With an unsupported analyzer, a query without a field is refused.
    mapping_json["properties"]["title"]["analyzer"] = "standard".into();
    let index = IndexMetadata {
        uuid: IndexUuid(1),
        name: "logs".into(),
        version: 1,
        shards: vec![ShardId(1)],
        home_shard_count: 1,
        mapping: Arc::new(parse_mapping(mapping_json.to_string().as_bytes()).unwrap()),
        retention_seconds: None,
        id_window_seconds: None,
        creation_time: 0,
    };
    let hit = Hit {
        segment,
        row: 0,
        timestamp: NOW,
        sequence,
        score: sort_values.is_empty().then_some(1.0),
        sort_values,
    };
    let id = DocumentId::Client("a\"b".into());
    SearchResponse {
        result: SearchResult {
            total: Some(TotalHits { value: 1, is_lower_bound: false }),
            hits: vec![hit],
            aggregations,
            ..SearchResult::default()
        },
        indexes: vec![Arc::new(index)],
        rows: vec![HitRow {
            segment,
            row: 0,
            index: 0,
            metadata: RowMetadata { id, version: 2, sequence, epoch: Epoch(3), timestamp: NOW },
            source: SOURCE.into(),
        }],
        shard_count: 2,
        ..SearchResponse::default()
    }
}

fn render_response(body: Json, parameters: &str, response: &SearchResponse) -> String {
    let mut output = Vec::new();
    write_search_response(
        &mut output,
        &parse_body(&body, parameters).unwrap(),
        response,
        ResponseMetadata::default(),
    )
    .unwrap();
    String::from_utf8(output).unwrap()
}

fn render_hit(body: Json) -> Json {
    let text = render_response(body, "", &build_response(Vec::new(), Vec::new()));
    serde_json::from_str::<Json>(&text).unwrap()["hits"]["hits"][0].take()
}

#[test]
fn writes_hits_and_failures() {
    let mut response = build_response(vec![Value::Date(NOW), Value::Date(NOW), Value::Missing], Vec::new());
    response.failures.push(ShardFailure {
        index_name: "logs".into(),
        shard: ShardId(4),
        error: format_error!(Unavailable, "no view"),
        stale_age: None,
    });
    let body =
        json!({"sort": ["t", {"u": {"format": "yyyy"}}, "v"], "version": true, "seq_no_primary_term": true});
    let expected = [
        r#"{"took":0,"timed_out":false,"_shards":{"total":2,"successful":1,"skipped":0,"failed":1,"failures":["#,
        r#"{"shard":4,"index":"logs","node":null,"reason":{"type":"unavailable_shards_exception","reason":"no view"}}]},"#,
        r#""hits":{"total":{"value":1,"relation":"eq"},"max_score":null,"hits":[{"_index":"logs","_id":"a\"b","#,
        r#""_version":2,"_seq_no":7,"_primary_term":3,"_score":null,"_source":"#,
        SOURCE,
        r#","sort":[1767323045000,"2026",null,"exact:,1767323045000ms,"]}]}}"#,
    ];
    assert_eq!(render_response(body, "", &response), expected.concat());
}

#[test]
fn writes_fields_by_declared_type() {
    let hit = render_hit(
        json!({"_source": false, "fields": ["host*", "seen", {"field": "@timestamp", "format": "yyyy/MM"}], "docvalue_fields": ["n", "@timestamp"]}),
    );
    let expected = json!({"@timestamp": ["2026/01"], "host.name": ["web-1"], "host.name.text": ["web-1"], "hostname": ["web-1"], "n": [1.5, 3], "seen": ["60"]});
    assert_eq!(hit, json!({"_index": "logs", "_id": "a\"b", "_score": 1.0, "fields": expected}));
    assert_eq!(render_hit(json!({"stored_fields": "_none_"})), json!({"_index": "logs", "_score": 1.0}));
}

#[test]
fn source_filter_of_mapping_keeps_stored_fields_and_doc_values() {
    for filter in [json!({"enabled": false}), json!({"excludes": ["host"]}), json!({"includes": ["seen"]})] {
        let mapping =
            json!({"_source": filter, "properties": {"host.name": {"type": "keyword", "store": true}}});
        let mut response = build_response(Vec::new(), Vec::new());
        Arc::make_mut(&mut response.indexes[0]).mapping =
            Arc::new(dunlin_schema::parse_stored_mapping(mapping.to_string().as_bytes()).unwrap());
        let render_first_hit = |body| {
            serde_json::from_str::<Json>(&render_response(body, "", &response)).unwrap()["hits"]["hits"][0]
                .take()
        };
        for body in [
            json!({"stored_fields": ["host.name"]}),
            json!({"docvalue_fields": ["host.name"]}),
            json!({"docvalue_fields": ["host.name"], "fields": ["host.name"]}),
            json!({"collapse": {"field": "host.name"}, "fields": ["host.name"]}),
        ] {
            assert_eq!(
                render_first_hit(body.clone())["fields"],
                json!({"host.name": ["web-1"]}),
                "{filter} {body}"
            );
        }
        let hit = render_first_hit(json!({"fields": ["*"]}));
        assert!(!hit.to_string().contains("web-1"), "{hit}");
        assert_eq!(hit["fields"]["seen"].is_null(), filter["enabled"] == false, "{hit}");
    }
}

#[test]
fn writes_highlights() {
    let query = json!({"query_string": {"query": "declined OR use* OR host.name:web-1"}});
    let highlight =
        |options: Json| render_hit(json!({"query": query, "highlight": options}))["highlight"].take();
    let whole = highlight(
        json!({"fields": {"*": {}}, "fragment_size": 2_147_483_647, "pre_tags": ["["], "post_tags": ["]"]}),
    );
    assert_eq!(whole["message"], json!(["Card <[declined]> for a \"naïve\" [user]"]));
    assert_eq!(whole["host.name"], json!(["[web-1]"]));
    let fragments = highlight(json!({"fields": [{"message": {"fragment_size": 10, "encoder": "html"}}]}));
    assert_eq!(fragments, json!({"message": ["&lt;<em>declined</em>&gt;", "<em>user</em>"]}));
}

#[test]
fn writes_aggregations() {
    let build_buckets = |key, children| AggregationResult::Buckets {
        buckets: vec![Bucket { key, doc_count: 2, children }],
        other_doc_count: 5,
        details: None,
    };
    let metric = |value| AggregationResult::Metric { value, is_date: false };
    for (aggregation, result, expected) in [
        (
            json!({"date_histogram": {"field": "t", "fixed_interval": "1s", "time_zone": "+01:00"}, "aggs": {"m": {"avg": {"field": "n", "format": "#,##0.0"}}}}),
            build_buckets(BucketKey::Value(Value::Date(NOW)), vec![metric(Some(12_345_678.25))]),
            r#""date_histogram#a":{"buckets":[{"key_as_string":"2026-01-02T04:04:05.000+01:00","key":1767323045000,"doc_count":2,"avg#m":{"value":1.234567825E7,"value_as_string":"12,345,678.2"}}]}"#,
        ),
        (
            json!({"terms": {"field": "ok"}, "meta": {"x": [1]}}),
            build_buckets(BucketKey::Value(Value::Boolean(true)), Vec::new()),
            r#""lterms#a":{"meta":{"x":[1]},"doc_count_error_upper_bound":0,"sum_other_doc_count":5,"buckets":[{"key":1,"key_as_string":"true","doc_count":2}]}"#,
        ),
        (
            json!({"range": {"field": "n", "keyed": true, "ranges": [{"from": 50}, {"to": 50}]}}),
            build_buckets(BucketKey::Index(0), Vec::new()),
            r#""range#a":{"buckets":{"*-50.0":{"to":50.0,"doc_count":2}}}"#,
        ),
        (
            json!({"date_range": {"field": "seen", "ranges": [{"from": 60}]}}),
            build_buckets(BucketKey::Index(0), Vec::new()),
            r#""date_range#a":{"buckets":[{"key":"60-*","from":60000.0,"from_as_string":"60","doc_count":2}]}"#,
        ),
        (
            json!({"composite": {"sources": [{"k": {"terms": {"field": "k", "missing_bucket": true}}}]}}),
            build_buckets(BucketKey::Composite(vec![Value::Missing]), Vec::new()),
            r#""composite#a":{"after_key":{"k":null},"buckets":[{"key":{"k":null},"doc_count":2}]}"#,
        ),
        (
            json!({"percentiles": {"field": "n", "percents": [99.9, 50]}}),
            AggregationResult::Percentiles { values: vec![Some(1.0), None], is_date: false },
            r#""tdigest_percentiles#a":{"values":{"50.0":1.0,"99.9":null}}"#,
        ),
        (json!({"cardinality": {"field": "n"}}), metric(Some(3.0)), r#""cardinality#a":{"value":3}"#),
    ] {
        let text = render_response(
            json!({"aggs": {"a": aggregation}}),
            "typed_keys",
            &build_response(Vec::new(), vec![result]),
        );
        assert_eq!(text.split_once(r#""aggregations":{"#).unwrap().1, format!("{expected}}}}}"));
    }
}
