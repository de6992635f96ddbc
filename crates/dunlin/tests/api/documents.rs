//! Writes and gets.

use serde_json::json;

use crate::client::*;

#[tokio::test]
async fn serves_document_endpoints() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        applies_every_bulk_action_in_order,
        refuses_only_the_bad_items,
        refuses_a_malformed_bulk_before_writing,
        reads_ndjson_as_people_save_it,
        pairs_actions_around_blank_and_unusual_lines,
        stores_the_invalid_lines_of_syslog_daemons,
        repairs_the_actions_of_syslog_daemons,
        reads_the_timestamps_of_common_loggers,
        reads_timestamps_in_the_declared_format,
        filters_bulk_responses,
        updates_and_upserts,
        enforces_version_conditions,
        gets_several_documents_and_sources,
        deletes_by_query,
        stores_otlp_logs,
        refuses_the_ingest_paths_of_other_products,
    );
}

async fn applies_every_bulk_action_in_order(client: Client) {
    let body = r#"{"index":{"_id":"a","_type":"events"}}
{"n":1}
{"create":{"_id":"a","routing":null}}
{"n":2}
{"update":{"_id":"a","retry_on_conflict":3,"_source":true}}
{"doc":{"m":1.50}}
{"create":{"_id":null,"dynamic_templates":{},"pipeline":"_none"}}
{"n":3}
{"index":{"_id":7,"op_type":"create"}}
{"n":4}
{"delete":{"_id":"7"}}
{"delete":{"_id":"7"}}
{"create":{"_index":"actions-stream","require_data_stream":true}}
{"n":5}
{"index":{"_index":"<actions-{2026.01.02||+1d}>"}}
{"n":6}"#;
    let response = client.send_request("PUT /actions/_bulk", body).await;
    assert_eq!(list_item_statuses(&response.json), json!([201, 409, 200, 201, 201, 200, 404, 201, 201]));
    response.assert_contains(200, r#""errors":true,"items":["#);
    response.assert_contains(200, r#""_source":{"n":1,"m":1.50}"#);
    assert_eq!(response.json["items"][8]["index"]["_index"], "actions-2026.01.03");
    assert_eq!(client.count_documents("actions").await, 2);
    client.fetch_json("GET /_data_stream/actions-stream", "").await;
}

async fn refuses_only_the_bad_items(client: Client) {
    let items = [
        (r#"{"index":{"pipeline":"geo"}}"#, "{}", "pipeline"),
        (r#"{"index":{"dynamic_templates":{"a":"b"}}}"#, "{}", "dynamic_templates"),
        (r#"{"index":{"_idd":"1"}}"#, "{}", "_idd"),
        (r#"{"index":{"_id":""}}"#, "{}", "empty"),
        (r#"{"index":{"require_alias":true}}"#, "{}", "not an alias"),
        (r#"{"index":{"_index":"../bad"}}"#, "{}", "Invalid index name"),
        (r#"{"index":{"_index":"bad,*"}}"#, "{}", "Invalid index name"),
        (r#"{"index":{"_index":"Bad"}}"#, "{}", "lowercase"),
        (r#"{"index":{}}"#, r#"{"a":"#, "document_parsing_exception"),
        (r#"{"update":{"_id":"1"}}"#, r#"{"script":"x"}"#, "script"),
        (r#"{"update":{"_id":"1"}}"#, r#"{"doc":{}}"#, "document_missing_exception"),
    ];
    let body: String = items
        .iter()
        .map(|(action, source, _)| format!("{action}\n{source}\n{{\"index\":{{}}}}\n{{}}\n"))
        .collect();
    let response = client.fetch_json("POST /bad/_bulk", body).await;
    for ((action, _, fragment), pair) in items.iter().zip(response["items"].as_array().unwrap().chunks(2)) {
        assert!(
            pair[0].to_string().contains(fragment) && pair[0].to_string().contains("reason"),
            "{action}: {}",
            pair[0]
        );
        assert_eq!(pair[1]["index"]["status"], 201);
    }
    assert_eq!(client.count_documents("bad").await, items.len() as u64);
}

async fn refuses_a_malformed_bulk_before_writing(client: Client) {
    let valid = "{\"index\":{}}\n{}\n";
    client.assert_error("POST /malformed/_bulk", format!("{valid}{{\"message\":1}}"), 400, "line [3]").await;
    client.assert_error("POST /malformed/_bulk?pipeline=geo", valid, 400, "pipeline").await;
    client.assert_error("POST /malformed/_bulk?refresh=soon", valid, 400, "refresh").await;
    client.assert_error("POST /malformed/_bulk", "\n", 400, "no requests").await;
    client.assert_error("POST /malformed/_bulk", valid.repeat(1_000_001), 413, "1000000 actions").await;
    client.assert_error("HEAD /malformed", "", 404, "").await;
}

async fn pairs_actions_around_blank_and_unusual_lines(client: Client) {
    let lines = [
        [r#"{"index":{}}"#, ""],
        [r#"{"index":{"pipeline":"a"}}"#, " "],
        [r#"{"index":{}}"#, "\n{\"delete\":{\"_id\":\"1\"},\"message\":\"a\"}"],
        [r#"{"index":{},"attempts":0}"#, r#"{"index":{}}"#],
        [r#"{"index":{}}"#, "\n{\"index\":\"web\"}"],
        [r#"{"create":{"_id":"\ud83d"}}"#, "{}"],
        [r#"{"update":{"_id":"1"}}"#, r#"{"doc":{"a":1},"doc":{"b":1},"doc_as_upsert":true}"#],
        [r#"{"create":{}}"#, "{}"],
    ];
    let response = client.fetch_json("POST /paired/_bulk", lines.as_flattened().join("\n")).await;
    assert_eq!(list_item_statuses(&response), json!([400, 400, 201, 201, 201, 400, 400, 201]));
    client
        .assert_error("POST /paired/_bulk", "{\"index\":{},\"delete\":{}}\n{}", 400, "exactly one action")
        .await;

    // After a blank line, a document that is a valid action is not executed, and one that is none is stored.
    client.fetch_json("PUT /paired/_doc/kept", "{}").await;
    for (document, separator, expected_statuses) in [
        (r#"{"delete":{"_id":"kept"}}"#, "\n", json!([400, 400, 201])),
        (r#"{"index":{"_id":"kept"}}"#, "\n\n", json!([400, 400, 201])),
        (r#"{"delete":{"user":"a"}}"#, "\n", json!([201, 201])),
        (r#"{"update":{"version":"1.2"}}"#, "\n\n", json!([201, 201])),
    ] {
        let bulk = format!("{{\"index\":{{}}}}\n\n{document}{separator}{{\"index\":{{}}}}{separator}{{}}\n");
        let response = client.fetch_json("POST /paired/_bulk", bulk).await;
        assert_eq!(list_item_statuses(&response), expected_statuses, "{document}");
    }
    let bulk = "{\"index\":{}}\n\n{\"index\":{\"_id\":\"kept\"}}\n{\"delete\":{\"_id\":\"other\"}}\n";
    assert_eq!(list_item_statuses(&client.fetch_json("POST /paired/_bulk", bulk).await), json!([400, 400]));
    assert_eq!(client.fetch_json("GET /paired/_source/kept", "").await, json!({}));
}

async fn stores_the_invalid_lines_of_syslog_daemons(client: Client) {
    let lines = [
        &b"{\"message\":\"Ren\xe9\"}"[..],
        br#"{"message":"a "quote""}"#,
        br#"{"@timestamp":"Jan  8 12:00"}"#,
    ];
    let body = lines.map(|line| [b"{\"index\":{}}\n", line, b"\n"].concat()).concat();
    let response = client.send_bytes("POST /syslog/_bulk", body.clone()).await;
    assert_eq!(list_item_statuses(&response.json), json!([400, 400, 400]));
    let daemon = client.with_header("user-agent", "syslog-ng 3.38.1/libcurl 7.88.1");
    let response = daemon.send_bytes("POST /syslog/_bulk?refresh", body).await;
    assert_eq!(list_item_statuses(&response.json), json!([201, 201, 201]));
    let hits = client.fetch_json("GET /syslog/_search?sort=message.keyword", "").await["hits"]["hits"].take();
    let expected = json!(["Ren\u{fffd}", r#"{"@timestamp":"Jan  8 12:00"}"#, r#"{"message":"a "quote""}"#]);
    assert_eq!(collect_values(&hits, "/_source/message"), expected);
}

async fn repairs_the_actions_of_syslog_daemons(client: Client) {
    let daemon = client.with_header("user-agent", "syslog-ng 3.38.1/libcurl 7.88.1");
    let send_line = async |name: &str, members: &str, source: &str| {
        let body = format!("{{\"index\":{{\"_index\": \"{name}\"{members}}}}}\n{source}\n");
        daemon.fetch_json("POST /_bulk", body).await;
    };
    for name in ["-", "", "*", "..", ".", "_"] {
        send_line(name, "", "{}").await;
    }
    assert_eq!(client.count_documents("logs-unnamed").await, 6);
    for name in [&"repaired".repeat(50), "<repaired-{never}>", r#"repaired"a"#, r"repaired\x", "repaired\t"] {
        send_line(name, "", "{}").await;
    }
    for (id, source) in [("", "{}"), (&"a".repeat(513), "{}"), ("a", "invalid")] {
        send_line("repaired", &format!(r#", "_id":"{id}""#), source).await;
    }
    assert_eq!(client.count_documents("repaired*").await, 8);

    // A repeated line is stored once, and another line with its id replaces nothing.
    for (name, number) in [("Renamed", 1), ("Renamed", 1), ("-renamed", 1), ("Renamed", 2), ("-renamed", 3)] {
        send_line(name, r#", "_id":"a""#, &json!({"n": number}).to_string()).await;
    }
    assert_eq!(client.count_documents("renamed").await, 3);
    assert_eq!(client.fetch_json("GET /renamed/_source/a", "").await, json!({"n": 1}));
}

async fn reads_ndjson_as_people_save_it(client: Client) {
    let source = "{\"message\":\"δ 日本語 \u{2028} 🦆\"}";
    let body = format!(
        "\u{feff}{{ \"index\" : {{\"_id\":\"é/1\"}} }}\r\n\r\n\u{feff}{source}\r\n \t\r\n{{\"index\":{{}}}}\r\n{{}}"
    );
    for encoding in ["gzip", "deflate", "zstd"] {
        let client = client.with_header("content-encoding", encoding);
        let response = client
            .send_bytes(&format!("POST /saved-{encoding}/_bulk"), compress_body(encoding, body.as_bytes()))
            .await;
        assert_eq!(list_item_statuses(&response.json), json!([201, 201]));
        assert_eq!(
            client.send_request(&format!("GET /saved-{encoding}/_source/%C3%A9%2F1"), "").await.text,
            source
        );
        client.assert_error("POST /saved/_bulk", &body, 400, encoding).await;
    }
}

/// Returns the `@timestamp` in milliseconds of each document, by its `number`.
async fn fetch_timestamps(client: &Client, index: &str) -> serde_json::Value {
    let search =
        json!({"sort": ["number"], "docvalue_fields": [{"field": "@timestamp", "format": "epoch_millis"}]});
    let response = client.fetch_json(&format!("POST /{index}/_search?wait_for_writes=true"), search).await;
    collect_values(&response["hits"]["hits"], "/fields/@timestamp/0")
}

async fn reads_the_timestamps_of_common_loggers(client: Client) {
    let spellings = [
        "20260102T030359Z",
        "2026-01-02T03:03:60Z",
        "2026-01-02T04:03:59+01:00[Europe/Paris]",
        "2026-01-02 04:03:59.000 +0100 CET m=+0.000041",
        "01/Jan/2026:22:03:59 -0500",
        "Fri, 02 Jan 2026 03:03:59 GMT",
    ];
    for (number, text) in spellings.iter().enumerate() {
        let document = json!({"number": number, "@timestamp": text});
        client.fetch_json(&format!("PUT /spellings/_doc/{number}"), &document).await;
        assert_eq!(client.fetch_json(&format!("GET /spellings/_source/{number}"), "").await, document);
    }
    assert_eq!(fetch_timestamps(&client, "spellings").await, json!(vec!["1767323039000"; spellings.len()]));
    for text in ["01/02/2026", "Jan  2 03:04:05", "31/Apr/2026:03:04:05 +0000", "02/Jan/99999:03:04:05 +0000"]
    {
        client.assert_error("POST /spellings/_doc", json!({"@timestamp": text}), 400, text).await;
    }
}

async fn reads_timestamps_in_the_declared_format(client: Client) {
    let field = json!({"type": "date", "format": "yyyyMMddHHmmss||dd/MM/yyyy"});
    client.fetch_json("PUT /declared", json!({"mappings": {"properties": {"@timestamp": field}}})).await;
    let body = r#"{"index":{"_id":"0"}}
{"number":0,"@timestamp":20260102030405}
{"index":{"_id":"1"}}
{"number":1,"@timestamp":"02/01/2026"}
{"update":{"_id":"1"}}
{"doc":{"level":"warn"}}
{"update":{"_id":"2"}}
{"doc":{},"upsert":{"number":2,"@timestamp":"03/01/2026"}}
{"index":{"_id":"3"}}
{"number":3,"@timestamp":"2026-01-02T00:00:00Z"}
{"index":{}}
{"@timestamp":"01/13/2026"}"#;
    let response = client.send_request("POST /declared/_bulk", body).await;
    assert_eq!(list_item_statuses(&response.json), json!([201, 201, 200, 201, 201, 400]));
    response.assert_contains(200, "dd/MM/yyyy");
    let expected = json!(["1767323045000", "1767312000000", "1767398400000", "1767312000000"]);
    assert_eq!(fetch_timestamps(&client, "declared").await, expected);
}

async fn filters_bulk_responses(client: Client) {
    let body = "{\"index\":{\"_id\":\"1\"}}\n{}\n{\"create\":{}}\n[]\n";
    for (filter, expected) in [
        (
            "errors,items.*.error.type,items.*.status",
            r#"{"errors":true,"items":[{"index":{"status":201}},{"create":{"status":400,"error":{"type":"document_parsing_exception"}}}]}"#,
        ),
        ("items.index._id,**._shards.failed", r#"{"items":[{"index":{"_id":"1","_shards":{"failed":0}}}]}"#),
        (
            "-took,-items.create,-**._*",
            r#"{"errors":true,"items":[{"index":{"result":"updated","status":200}}]}"#,
        ),
    ] {
        assert_eq!(
            client.send_request(&format!("POST /filtered/_bulk?filter_path={filter}"), body).await.text,
            expected
        );
    }
    let item = &client.fetch_json("POST /filtered/_bulk", body).await["items"][0]["index"];
    assert!(item["_shards"].is_null() && item["_seq_no"].is_u64(), "{item}");
    // JavaScript leaves half of a surrogate pair when it truncates a string.
    let receipt = client.fetch_json("PUT /filtered/_doc/2", r#"{"a":"\ud83e","b":1}"#).await;
    assert_eq!(receipt["_shards"]["successful"], 1);
    let response = client.send_request("GET /filtered/_doc/2?filter_path=_source.a", "").await;
    assert_eq!(response.text, r#"{"_source":{"a":"\ud83e"}}"#);
    client.assert_error("GET /absent/_search?filter_path=hits", "", 404, "index_not_found_exception").await;
}

async fn updates_and_upserts(client: Client) {
    client.assert_error("POST /updated/_update/1", json!({"doc": {"a": 1}}), 404, "document_missing").await;
    for (body, result) in [
        (json!({"doc": {"a": 1}, "upsert": {"b": {"c": 1}}}), "created"),
        (json!({"doc": {"b": {"d": 2}}, "doc_as_upsert": true}), "updated"),
        (json!({"doc": {"b": {"d": 2}}}), "noop"),
        (json!({"doc": {"b": {"d": 2}}, "detect_noop": false}), "updated"),
    ] {
        assert_eq!(client.fetch_json("POST /updated/_update/1", body).await["result"], result);
    }
    assert_eq!(client.fetch_json("GET /updated/_source/1", "").await, json!({"b": {"c": 1, "d": 2}}));
}

async fn enforces_version_conditions(client: Client) {
    let receipt = client.fetch_json("PUT /versions/_doc/1?version=5&version_type=external", "{}").await;
    client
        .assert_error("PUT /versions/_doc/1?version=5&version_type=external", "{}", 409, "version_conflict")
        .await;
    client.assert_error("PUT /versions/_create/1", "{}", 409, "version_conflict").await;
    client.assert_error("GET /versions/_doc/1?version=0", "", 400, "illegal version value [0]").await;
    client
        .assert_error("GET /versions/_doc/1?version=0&version_type=external", "", 409, "version_conflict")
        .await;
    client.assert_error("GET /versions/_doc/1?version=4", "", 409, "version_conflict").await;
    let conditional = format!(
        "PUT /versions/_doc/1?if_seq_no={}&if_primary_term={}",
        receipt["_seq_no"], receipt["_primary_term"]
    );
    assert_eq!(client.fetch_json(&conditional, "{}").await["_version"], 6);
    client.assert_error(&conditional, "{}", 409, "version_conflict").await;
}

async fn gets_several_documents_and_sources(client: Client) {
    let id = client.fetch_json("POST /gets/events", json!({"a": 1, "b": 2})).await["_id"].clone();
    let documents =
        json!({"docs": [{"_id": id, "_source": ["b"]}, {"_id": "x"}, {"_index": "absent", "_id": "x"}]});
    let response = client.fetch_json("POST /gets/_mget", documents).await;
    assert_eq!(collect_values(&response["docs"], "/_source"), json!([{"b": 2}, null, null]));
    assert_eq!(collect_values(&response["docs"], "/found"), json!([true, false, null]));
    assert_eq!(response["docs"][2]["error"]["type"], "index_not_found_exception");
    client.assert_error("HEAD /gets/_source/x", "", 404, "").await;
}

async fn deletes_by_query(client: Client) {
    client.write_numbers("purged", 0..12_000).await;
    client.fetch_json("POST /purged/_doc", json!({"number": 5_000})).await;
    client.assert_error("POST /purged/_delete_by_query", "", 400, "query is missing").await;
    let query = json!({"query": {"range": {"number": {"gte": 100}}}});
    assert_eq!(client.fetch_json("POST /purged/_delete_by_query?max_docs=7", &query).await["deleted"], 7);
    let response = client.fetch_json("POST /purged/_delete_by_query?refresh", &query).await;
    assert_eq!([&response["total"], &response["deleted"], &response["batches"]], [11_894, 11_894, 2]);
    assert_eq!(client.count_documents("purged").await, 100);
}

async fn refuses_the_ingest_paths_of_other_products(client: Client) {
    for path in ["services/receivers/simple", "api/v2/logs", "v1/traces"] {
        client.assert_error(&format!("POST /{path}"), "{}", 400, "no handler").await;
    }
    client.assert_error("POST /vendor/batch", "[{}]", 400, "not a JSON object").await;
    for index in ["services", "api", "v1", "vendor"] {
        client.assert_error(&format!("GET /{index}"), "", 404, "no such index").await;
    }
    client.fetch_json("POST /typed/logs/push", "{}").await;
    for request_line in ["POST /typed/logs/push", "PUT /typed/logs/push", "POST /typed/logs/push?refresh"] {
        client.assert_error(request_line, "{}", 409, "[_doc]").await;
    }
    for request_line in
        ["PUT /typed/_doc/push", "POST /typed/doc/push", "POST /typed/logs/push?op_type=index"]
    {
        assert_eq!(client.fetch_json(request_line, "{}").await["result"], "updated");
    }
}

async fn stores_otlp_logs(client: Client) {
    let service = json!({"key": "service.name", "value": {"stringValue": "Check/Out"}});
    let record = json!({
        "timeUnixNano": "1767323045123456789",
        "severityText": "ERROR",
        "traceId": "5b8efff798038103d269b633813fc60c",
        "body": {"stringValue": "card \"declined\""},
        "attributes": [{"key": "http.status", "value": {"intValue": "502"}}, {"key": "ratio", "value": {"doubleValue": "NaN"}}, {"key": "tags", "value": {"arrayValue": {"values": [{"boolValue": true}]}}}],
    });
    let records = json!([record, {"timeUnixNano": "18000000000000000000"}, {}]);
    let logs = json!({"resourceLogs": [{"resource": {"attributes": [service]}, "scopeLogs": [{"scope": {"name": "app"}, "logRecords": records}]}]});
    let client = client.with_header("content-type", "application/json");
    assert_eq!(
        client.fetch_json("POST /v1/logs?refresh", logs).await["partialSuccess"]["rejectedLogRecords"],
        json!(null)
    );
    let response = client.fetch_json("GET /logs-check_out/_search?q=attributes.http.status:502", "").await;
    let expected = json!([{
        "@timestamp": "2026-01-02T03:04:05.123456789Z",
        "severity_text": "ERROR",
        "trace_id": "5b8efff798038103d269b633813fc60c",
        "body": {"text": "card \"declined\""},
        "attributes": {"http.status": 502, "ratio": "NaN", "tags": [true]},
        "scope": {"name": "app"},
        "resource": {"attributes": {"service.name": "Check/Out"}},
    }]);
    assert_eq!(collect_values(&response["hits"]["hits"], "/_source"), expected);
    assert_eq!(client.count_documents("logs-check_out").await, 3);
    client
        .with_header("content-type", "application/x-protobuf")
        .assert_error("POST /v1/logs", "text", 400, "OTLP")
        .await;
}
