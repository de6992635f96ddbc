//! Answers that must depend neither on how rows are divided into segments and indexes, nor on earlier searches.

use serde_json::{Value, json};

use crate::client::*;

#[tokio::test]
async fn answers_ignore_layouts() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        matches_all_rows_without_terms_in_a_field_pattern,
        splits_days_where_the_date_runs_backward,
        lists_zero_count_terms_beside_a_timestamp_alias,
        folds_the_long_s,
        refuses_an_invalid_aggregation_below_empty_levels,
        shows_equal_keys_of_different_types_alike,
        refuses_query_string_bounds_that_are_no_dates
    );
}

async fn write_segment(client: &Client, index: &str, documents: &[Value]) {
    let body: String = documents.iter().map(|document| format!("{{\"index\":{{}}}}\n{document}\n")).collect();
    assert_eq!(client.fetch_json(&format!("POST /{index}/_bulk?refresh"), body).await["errors"], false);
    // A segment is built when it is first searched.
    client.count_documents(index).await;
}

async fn count_matches(client: &Client, index: &str, query: &Value) -> Value {
    client.fetch_json(&format!("POST /{index}/_count"), json!({"query": query})).await["count"].take()
}

async fn list_buckets(client: &Client, index: &str, query: &Value, aggregation: &Value) -> Value {
    let search = json!({"size": 0, "query": query, "aggs": {"result": aggregation}});
    client.fetch_json(&format!("POST /{index}/_search"), search).await["aggregations"]["result"]["buckets"]
        .take()
}

async fn matches_all_rows_without_terms_in_a_field_pattern(client: Client) {
    write_segment(&client, "terms-a", &[json!({"error": {"message": "refused"}})]).await;
    write_segment(&client, "terms-a", &vec![json!({"level": "info"}); 10]).await;
    write_segment(&client, "terms-b", &[json!({"level": "info"})]).await;
    let query = json!({"multi_match": {"query": "", "fields": ["error.*"], "zero_terms_query": "all"}});
    assert_eq!(count_matches(&client, "terms-*", &query).await, 11);
    let deletion = json!({"query": {"bool": {"must_not": query}}});
    assert_eq!(client.fetch_json("POST /terms-a/_delete_by_query", deletion).await["deleted"], 0);
}

async fn splits_days_where_the_date_runs_backward(client: Client) {
    let times = [
        "2010-11-07T02:00Z",
        "2010-11-07T02:30:30Z",
        "2010-11-07T02:45Z",
        "2010-11-07T15:00Z",
        "2010-12-24T15:00Z",
    ];
    write_segment(&client, "days", &times.map(|time| json!({"@timestamp": time, "created": time}))).await;
    for field in ["@timestamp", "created"] {
        let options = json!({"field": field, "calendar_interval": "1d", "time_zone": "America/St_Johns", "min_doc_count": 1});
        let buckets =
            list_buckets(&client, "days", &json!({"match_all": {}}), &json!({"date_histogram": options}))
                .await;
        assert_eq!(collect_values(&buckets, "/doc_count"), json!([2, 2, 1]), "{field}");
    }
}

async fn lists_zero_count_terms_beside_a_timestamp_alias(client: Client) {
    let properties = json!({"time": {"type": "date"}, "@timestamp": {"type": "alias", "path": "time"}});
    client.fetch_json("PUT /hosts-aliased", json!({"mappings": {"properties": properties}})).await;
    write_segment(
        &client,
        "hosts",
        &[json!({"@timestamp": "2020-01-01", "host": "silent"}), json!({"host": "active"})],
    )
    .await;
    let query = json!({"range": {"@timestamp": {"gte": "now-1h"}}});
    let buckets = list_buckets(
        &client,
        "hosts*",
        &query,
        &json!({"terms": {"field": "host.keyword", "min_doc_count": 0}}),
    )
    .await;
    assert_eq!(buckets, json!([{"key": "active", "doc_count": 1}, {"key": "silent", "doc_count": 0}]));
}

async fn refuses_an_invalid_aggregation_below_empty_levels(client: Client) {
    client
        .fetch_json("PUT /levels", json!({"mappings": {"properties": {"name": {"type": "keyword"}}}}))
        .await;
    let aggregation = (0..4).fold(
        json!({"sum": {"field": "name"}}),
        |child, _| json!({"terms": {"field": "name"}, "aggs": {"inner": child}}),
    );
    client.assert_error("POST /levels/_search", json!({"aggs": {"outer": aggregation}}), 400, "[name]").await;
}

async fn folds_the_long_s(client: Client) {
    write_segment(
        &client,
        "folded",
        &["task", "ta\u{17f}k", "tas\u{212a}", "other"].map(|name| json!({"name": name})),
    )
    .await;
    for (kind, field, value) in
        [("term", "name.keyword", "TASK"), ("wildcard", "name.keyword", "*ASK"), ("regexp", "name", "TAS.")]
    {
        let query = json!({kind: {field: {"value": value, "case_insensitive": true}}});
        assert_eq!(count_matches(&client, "folded", &query).await, 3, "{query}");
    }
}

async fn shows_equal_keys_of_different_types_alike(client: Client) {
    // The order of the merges follows the indexes or their times.
    for (prefix, field_types) in [("first", ["date", "long"]), ("second", ["long", "date"])] {
        for field_type in field_types {
            let index = format!(
                "keys-{prefix}-{}",
                field_types.iter().position(|other| *other == field_type).unwrap()
            );
            let mapping = json!({"mappings": {"properties": {"created": {"type": field_type}}}});
            client.fetch_json(&format!("PUT /{index}"), mapping).await;
            write_segment(&client, &index, &[json!({"created": 1_767_323_045_000_u64, "code": 1})]).await;
        }
        let (indexes, query) = (format!("keys-{prefix}-*"), json!({"match_all": {}}));
        for (aggregation, expected) in [
            (json!({"terms": {"field": "created"}}), "2026-01-02T03:04:05.000Z"),
            (
                json!({"multi_terms": {"terms": [{"field": "created"}, {"field": "code"}]}}),
                "2026-01-02T03:04:05.000Z|1",
            ),
        ] {
            let buckets = list_buckets(&client, &indexes, &query, &aggregation).await;
            assert_eq!(collect_values(&buckets, "/key_as_string"), json!([expected]), "{indexes}");
        }
    }
}

async fn refuses_query_string_bounds_that_are_no_dates(client: Client) {
    client
        .fetch_json(
            "PUT /bounds-declared",
            json!({"mappings": {"properties": {"created": {"type": "date"}}}}),
        )
        .await;
    for index in ["bounds-declared", "bounds-undeclared"] {
        write_segment(&client, index, &[json!({"created": "2026-01-02", "status": 200})]).await;
        for text in ["created:<2026-1-5", "NOT created:[2026-1-5 TO *]", "@timestamp:>yesterday"] {
            let search = json!({"query": {"query_string": {"query": text}}});
            client.assert_error(&format!("POST /{index}/_count"), search, 400, "date").await;
        }
        for (text, is_lenient) in
            [("created:<2026-1-5", Some(true)), ("status:<abc", None), ("absent:<2026-1-5", None)]
        {
            let mut query = json!({"query_string": {"query": text}});
            is_lenient
                .into_iter()
                .for_each(|is_lenient| query["query_string"]["lenient"] = is_lenient.into());
            assert_eq!(count_matches(&client, index, &query).await, 0, "{query}");
        }
    }
}
