//! A change that one node acknowledged decides the next request on the nodes that cached the entry before it.

use serde_json::{Value, json};

use crate::client::*;

#[tokio::test]
async fn applies_catalog_changes_on_every_node() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        applies_new_timestamp_format,
        keeps_item_order_when_format_changes,
        accepts_alias_that_replaced_index,
        accepts_data_stream_that_replaced_index,
        reads_recreated_index,
        keeps_item_order_when_data_stream_replaced_index,
        keeps_item_order_across_spellings_of_one_name,
        creates_one_data_stream_for_items_with_different_flags,
        deletes_through_alias_that_same_bulk_creates,
        creates_index_only_for_delete_with_external_version,
    );
}

fn create_mapping(format: &str) -> Value {
    json!({"properties": {"@timestamp": {"type": "date", "format": format}}})
}

async fn applies_new_timestamp_format(client: Client) {
    for (index, format, timestamp) in
        [("slashes", "dd/MM/yyyy HH:mm", "02/01/2024 03:04"), ("digits", "yyyyMMddHHmmss", "20240102030400")]
    {
        let (writer, write_line) = (client.with_node(1), format!("POST /{index}/_doc?refresh"));
        writer.fetch_json(&write_line, "{}").await;
        client.with_node(0).fetch_json(&format!("PUT /{index}/_mapping"), create_mapping(format)).await;
        writer.fetch_json(&write_line, json!({"@timestamp": timestamp})).await;
        let range =
            json!({"gte": 1_704_164_640_000_i64, "lte": 1_704_164_640_000_i64, "format": "epoch_millis"});
        let query = json!({"query": {"range": {"@timestamp": range}}});
        assert_eq!(writer.fetch_json(&format!("POST /{index}/_count"), query).await["count"], 1, "{format}");
    }
}

async fn keeps_item_order_when_format_changes(client: Client) {
    let writer = client.with_node(1);
    writer.fetch_json("POST /ordered/_doc", "{}").await;
    client.with_node(0).fetch_json("PUT /ordered/_mapping", create_mapping("dd/MM/yyyy")).await;
    let sources = [json!({"@timestamp": "02/01/2024"}), json!({"is_last": true}), json!({"@timestamp": "x"})];
    let body =
        sources.each_ref().map(|source| format!("{}\n{source}\n", json!({"index": {"_id": "1"}}))).concat();
    assert_eq!(
        list_item_statuses(&writer.fetch_json("POST /ordered/_bulk", body).await),
        json!([201, 200, 400])
    );
    assert_eq!(writer.fetch_json("GET /ordered/_doc/1", "").await["_source"], sources[1]);
}

fn encode_lines(lines: &[Value]) -> String {
    lines.iter().map(|line| format!("{line}\n")).collect()
}

/// The cached plain index does not satisfy `require_data_stream`, so only that item's target is uncached.
async fn keeps_item_order_when_data_stream_replaced_index(client: Client) {
    let (administrator, writer) = (client.with_node(0), client.with_node(1));
    writer.fetch_json("POST /flagged/_doc", "{}").await;
    administrator.fetch_json("DELETE /flagged", "").await;
    administrator.fetch_json("PUT /_data_stream/flagged", "").await;
    let body = encode_lines(&[
        json!({"create": {"_id": "1"}}),
        json!({"number": 1}),
        json!({"create": {"_id": "1", "require_data_stream": true}}),
        json!({"number": 2}),
    ]);
    assert_eq!(list_item_statuses(&writer.fetch_json("POST /flagged/_bulk", body).await), json!([201, 409]));
}

/// Only the second spelling has a refused item, which makes the writer refresh its entry.
async fn keeps_item_order_across_spellings_of_one_name(client: Client) {
    let (administrator, writer) = (client.with_node(0), client.with_node(1));
    writer.fetch_json("POST /spelled/_doc", "{}").await;
    administrator.fetch_json("DELETE /spelled", "").await;
    let body = encode_lines(&[
        json!({"index": {"_index": "spelled", "_id": "1"}}),
        json!({"number": 1}),
        json!({"index": {"_index": "<spelled>", "_id": "1"}}),
        json!({"number": 2}),
        json!({"index": {"_index": "<spelled>"}}),
        json!({"@timestamp": "x"}),
    ]);
    assert_eq!(list_item_statuses(&writer.fetch_json("POST /_bulk", body).await), json!([201, 200, 400]));
    assert_eq!(writer.fetch_json("GET /spelled/_source/1", "").await, json!({"number": 2}));
}

async fn creates_one_data_stream_for_items_with_different_flags(client: Client) {
    let body = encode_lines(&[
        json!({"create": {}}),
        json!({}),
        json!({"create": {"require_data_stream": true}}),
        json!({}),
    ]);
    assert_eq!(list_item_statuses(&client.fetch_json("POST /mixed/_bulk", body).await), json!([201, 201]));
}

async fn deletes_through_alias_that_same_bulk_creates(client: Client) {
    let template = json!({"index_patterns": ["templated"], "template": {"aliases": {"templated-alias": {}}}});
    client.fetch_json("PUT /_index_template/templated", template).await;
    let body = encode_lines(&[
        json!({"index": {"_index": "templated", "_id": "1"}}),
        json!({}),
        json!({"delete": {"_index": "templated-alias", "_id": "1"}}),
    ]);
    assert_eq!(list_item_statuses(&client.fetch_json("POST /_bulk", body).await), json!([201, 200]));
}

async fn creates_index_only_for_delete_with_external_version(client: Client) {
    let body = encode_lines(&[
        json!({"delete": {"_index": "unversioned", "_id": "1"}}),
        json!({"delete": {"_index": "versioned", "_id": "1", "version": 5, "version_type": "external_gte"}}),
    ]);
    for (parameters, expected) in
        [("?require_alias=true", json!([null, null])), ("", json!([null, "not_found"]))]
    {
        let response = client.fetch_json(&format!("POST /_bulk{parameters}"), &body).await;
        assert_eq!(collect_values(&response["items"], "/delete/result"), expected);
    }
    client.assert_error("GET /unversioned/_doc/1", "", 404, "no such index").await;
    client
        .assert_error("PUT /versioned/_doc/1?version=4&version_type=external", "{}", 409, "version conflict")
        .await;
}

async fn accepts_alias_that_replaced_index(client: Client) {
    let (administrator, writer) = (client.with_node(0), client.with_node(1));
    writer.fetch_json("POST /replaced/_doc", "{}").await;
    writer.assert_error("POST /replaced/_doc?require_alias=true", "{}", 404, "is not an alias").await;
    administrator.fetch_json("DELETE /replaced", "").await;
    administrator.fetch_json("PUT /replacement", json!({"aliases": {"replaced": {}}})).await;
    assert_eq!(
        writer.fetch_json("POST /replaced/_doc?require_alias=true", "{}").await["_index"],
        "replacement"
    );
}

async fn accepts_data_stream_that_replaced_index(client: Client) {
    let (administrator, writer) = (client.with_node(0), client.with_node(1));
    writer.fetch_json("POST /stream/_doc", "{}").await;
    writer
        .assert_error("POST /stream/_doc?require_data_stream=true", "{}", 404, "is not a data stream")
        .await;
    administrator.fetch_json("DELETE /stream", "").await;
    administrator.fetch_json("PUT /_data_stream/stream", "").await;
    writer.fetch_json("POST /stream/_doc?require_data_stream=true", "{}").await;
    writer.fetch_json("POST /logs-app-default/_doc", "{}").await;
    writer.fetch_json("POST /logs-app-default/_doc?require_data_stream=true", "{}").await;
}

async fn reads_recreated_index(client: Client) {
    let (administrator, reader) = (client.with_node(0), client.with_node(2));
    for (request_line, pointer) in [
        ("GET /recreated/_doc/1", "/_source/type"),
        ("GET /recreated/_search", "/hits/hits/0/_source/type"),
        ("GET /recreated/_mapping", "/recreated/mappings/properties/value/type"),
    ] {
        for field_type in ["long", "keyword"] {
            let mappings = json!({"properties": {"value": {"type": field_type}}});
            administrator.fetch_json("PUT /recreated", json!({"mappings": mappings})).await;
            administrator.fetch_json("PUT /recreated/_doc/1?refresh", json!({"type": field_type})).await;
            let response = reader.fetch_json(request_line, "").await;
            assert_eq!(response.pointer(pointer), Some(&json!(field_type)), "{request_line}");
            administrator.fetch_json("DELETE /recreated", "").await;
        }
    }
}
