//! Ingest pipelines in the write path. `tests/compat/pipelines` compares the processors with OpenSearch's.

use std::collections::BTreeSet;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::{Value, json};

use crate::client::*;
use crate::harness::wait_until;
use crate::security::{create_key, start_secured_cluster};

pub async fn put_pipeline(client: &Client, name: &str, processors: Value) {
    client.fetch_json(&format!("PUT /_ingest/pipeline/{name}"), json!({"processors": processors})).await;
}

pub async fn list_sources(client: &Client, index: &str) -> Value {
    let response = client
        .fetch_json(&format!("GET /{index}/_search?wait_for_writes=true&sort=@timestamp&size=100"), "")
        .await;
    collect_values(&response["hits"]["hits"], "/_source")
}

pub fn create_bulk(documents: &[&str]) -> String {
    documents.iter().map(|document| format!("{{\"index\":{{}}}}\n{document}\n")).collect()
}

#[tokio::test]
async fn pipelines() {
    let (_cluster, client) = start_secured_cluster().await;
    run_cases!(
        client,
        stores_lists_and_deletes_pipelines,
        refuses_unsupported_pipelines,
        applies_settings_on_every_node_at_once,
        authorizes_what_pipelines_change,
        keeps_failed_lines_that_no_pipeline_redacts,
        changes_only_the_fields_of_an_update,
        refuses_an_update_whose_redaction_is_not_confirmed,
        confirms_a_redaction_after_the_earlier_items_of_its_bulk,
        limits_cannot_be_ignored,
        charges_the_work_to_the_key,
        composes_built_in_components,
    );
}

async fn stores_lists_and_deletes_pipelines(client: Client) {
    let processors = json!([{"date": {"field": "@timestamp", "formats": ["dd.MM.yyyy"]}}]);
    put_pipeline(&client, "stored@1", processors.clone()).await;
    let listing = client.with_node(1).fetch_json("GET /_ingest/pipeline/stored*", "").await;
    assert_eq!(listing, json!({"stored@1": {"processors": processors}}));
    let (request_line, document) =
        ("POST /stored/_doc?pipeline=stored@1", r#"{"@timestamp":"02.01.2026","number":1.50}"#);
    client.with_node(1).fetch_json(request_line, document).await;
    let response = client.send_request("GET /stored/_search?wait_for_writes=true", "").await;
    response.assert_contains(200, r#"{"@timestamp":"2026-01-02T00:00:00.000Z","number":1.50}"#);
    client.with_node(2).fetch_json("DELETE /_ingest/pipeline/stored@1", "").await;
    client.with_node(1).assert_error(request_line, document, 400, "[stored@1] does not exist").await;
    client.assert_error("GET /_ingest/pipeline/stored@1", "", 404, "{}").await;
    client.assert_error("DELETE /_ingest/pipeline/stored@1", "", 404, "stored@1").await;
    client
        .assert_error(
            "POST /_syslog-ng/stored/_bulk?pipeline=stored@1",
            create_bulk(&["{}"]),
            429,
            "stored@1",
        )
        .await;
}

async fn refuses_unsupported_pipelines(client: Client) {
    for (processor, fragment) in [
        (json!({"script": {"source": "ctx.a = 1"}}), "[script]"),
        (json!({"drop": {"on_failure": [{"geoip": {"field": "a"}}]}}), "[geoip]"),
        (json!({"drop": {"if": "def a = ctx.a; return a == 1"}}), "def a"),
        (json!({"drop": {"if": "ctx.a.stream().count() > 1"}}), "[stream]"),
        (json!({"drop": {"if": "!".repeat(100_000)}}), "nested"),
        (json!({"set": {"field": "a", "value": "{{#join}}b{{/join}}"}}), "Mustache"),
        (json!({"set": {"field": "_routing", "value": "a"}}), "[_routing]"),
        (json!({"date": {"field": "a", "formats": ["UNIX"], "locale": "de"}}), "locale"),
        (
            json!({"grok": {"field": "a", "patterns": ["%{SYSLOGPROG}"], "ecs_compatibility": "v1"}}),
            "[program]",
        ),
    ] {
        client
            .assert_error("PUT /_ingest/pipeline/refused", json!({"processors": [processor]}), 400, fragment)
            .await;
    }
}

/// Each node has cached the previous settings. No shard sees a dropped line, so none would correct that entry.
async fn applies_settings_on_every_node_at_once(client: Client) {
    put_pipeline(&client, "dropping", json!([{"drop": {}}])).await;
    client.fetch_json("PUT /switched", json!({"aliases": {"switched-alias": {}}})).await;
    for setting in ["default_pipeline", "final_pipeline"] {
        for (value, result) in
            [(json!("_none"), "created"), (json!("dropping"), "noop"), (json!(null), "created")]
        {
            client.with_node(0).fetch_json("PUT /switched/_settings", json!({setting: value})).await;
            for (node, name) in [(1, "switched"), (2, "switched-alias")] {
                let response = client
                    .with_node(node)
                    .fetch_json(&format!("POST /{name}/_bulk"), create_bulk(&["{}"]))
                    .await;
                assert_eq!(
                    (&response["errors"], &response["items"][0]["index"]["result"]),
                    (&json!(false), &json!(result))
                );
            }
        }
    }
    client.fetch_json("PUT /switched/_settings", json!({"final_pipeline": "dropping"})).await;
    client.fetch_json("PUT /switched/_mapping", json!({"properties": {"a": {"type": "long"}}})).await;
    assert_eq!(client.fetch_json("POST /switched/_doc", "{}").await["result"], "noop");
    let exporter = client
        .with_header("content-type", "application/json")
        .with_header("x-dunlin-index-prefix", "switched-");
    let logs = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [{}]}]}]});
    assert_eq!(exporter.fetch_json("POST /v1/logs?pipeline=dropping", logs).await, json!({}));
    assert_eq!(client.count_documents("switched*").await, 8);
    assert_eq!(
        client.fetch_json("POST /switched/_delete_by_query", json!({"query": {"match_all": {}}})).await["deleted"],
        8
    );
}

async fn create_tenant(client: &Client, pattern: &str, privilege: &str, limits: Value) -> Client {
    create_key(client, json!({"indices": [{"names": [pattern], "privileges": [privilege]}]}), limits).await.0
}

async fn authorizes_what_pipelines_change(client: Client) {
    let copy_field =
        |field, source| json!({"set": {"field": field, "copy_from": source, "ignore_empty_value": true}});
    put_pipeline(&client, "routing", json!([copy_field("_index", "index"), copy_field("_id", "id")])).await;
    let shipper = create_tenant(&client, "acme-*", "create_doc", json!({})).await;
    let bulk = create_bulk(&[
        r#"{"index":"acme-b"}"#,
        r#"{"index":"rival"}"#,
        r#"{"index":"<rival{now{'acme-'}}>"}"#,
        r#"{"id":"1"}"#,
    ]);
    let response = shipper.fetch_json("POST /acme-a/_bulk?pipeline=routing", bulk).await;
    assert_eq!(list_item_statuses(&response), json!([201, 403, 403, 403]));
    assert_eq!(list_keys(&client.fetch_json("GET /acme-*,rival*", "").await), ["acme-b"]);
    let tenant = create_tenant(&client, "*", "admin", json!({})).await;
    tenant.assert_error("PUT /_ingest/pipeline/routing", json!({"processors": []}), 403, "[admin]").await;
    tenant.assert_error("DELETE /_ingest/pipeline/routing", "", 403, "[admin]").await;
}

async fn changes_only_the_fields_of_an_update(client: Client) {
    let processors = json!([
        {"dissect": {"field": "message", "pattern": "%{level} %{}"}},
        {"set": {"field": "state", "value": "new", "override": false}},
        {"set": {"field": "token", "value": "hidden", "if": "ctx.level == 'INFO'"}},
        {"drop": {"if": "ctx.level == null"}},
    ]);
    put_pipeline(&client, "updating", processors).await;
    client.fetch_json("PUT /updated", json!({"settings": {"default_pipeline": "updating"}})).await;
    client.fetch_json("PUT /updated/_doc/1", json!({"message": "INFO a", "state": "read"})).await;
    client.fetch_json("POST /updated/_update/1", json!({"doc": {"token": "abc", "note": 1}})).await;
    let expected =
        json!([{"message": "INFO a", "state": "read", "level": "INFO", "token": "hidden", "note": 1}]);
    assert_eq!(list_sources(&client, "updated").await, expected);
}

async fn refuses_an_update_whose_redaction_is_not_confirmed(client: Client) {
    let processors =
        json!([{"remove": {"field": "note", "if": "ctx.level == 'debug'", "ignore_missing": true}}]);
    put_pipeline(&client, "confirming", processors).await;
    client.fetch_json("PUT /confirmed", json!({"settings": {"final_pipeline": "confirming"}})).await;
    for (id, level) in ["info", "debug", "debug"].into_iter().enumerate() {
        client.fetch_json(&format!("PUT /confirmed/_doc/{id}"), json!({"level": level, "note": "old"})).await;
    }
    let note = json!({"note": "new", "count": 1});
    let updates = [("0", &note), ("1", &note), ("2", &json!({"level": "info"})), ("2", &note)];
    let bulk = updates
        .map(|(id, fields)| format!("{}\n{}\n", json!({"update": {"_id": id}}), json!({"doc": fields})));
    let response = client.fetch_json("POST /confirmed/_bulk", bulk.concat()).await;
    assert_eq!(list_item_statuses(&response), json!([400, 200, 200, 400]));
    let expected_sources = [
        json!({"level": "info", "note": "old"}),
        json!({"level": "debug", "count": 1}),
        json!({"level": "info"}),
    ];
    for (id, expected) in expected_sources.into_iter().enumerate() {
        assert_eq!(client.fetch_json(&format!("GET /confirmed/_source/{id}"), "").await, expected);
    }

    // The `doc` of a missing document is not applied, so it needs no confirmation.
    client.assert_error("POST /confirmed/_update/3", json!({"doc": note}), 404, "document missing").await;
    for (level, expected) in
        [("info", json!({"level": "info", "note": "old"})), ("debug", json!({"level": "debug"}))]
    {
        let update = json!({"doc": note, "upsert": {"level": level, "note": "old"}});
        client.fetch_json(&format!("POST /confirmed/_update/{level}"), update).await;
        assert_eq!(client.fetch_json(&format!("GET /confirmed/_source/{level}"), "").await, expected);
    }
    let update = json!({"doc": note, "upsert": {}});
    assert_eq!(client.send_request("POST /confirmed/_update/info", update).await.status, 400);
}

/// The final pipeline of `index` masks `token` if `service` is `auth`.
async fn create_masking_index(client: &Client, index: &str) {
    let mask = json!({"field": "token", "pattern": "secret", "replacement": "*", "ignore_missing": true, "if": "ctx.service == 'auth'"});
    put_pipeline(client, index, json!([{"gsub": mask}])).await;
    let mappings = json!({"properties": {"@timestamp": {"type": "date"}}});
    client
        .fetch_json(
            &format!("PUT /{index}"),
            json!({"settings": {"final_pipeline": index}, "mappings": mappings}),
        )
        .await;
}

/// For each case: the stored `service`, the earlier items of a bulk, and the `service` after them.
fn list_earlier_items() -> Vec<(Option<&'static str>, Vec<Value>, Option<&'static str>)> {
    let create_action = |kind: &str| json!({kind: {"_id": "1"}});
    let [index, create, update, delete] = ["index", "create", "update", "delete"].map(create_action);
    let (auth, web) = (json!({"service": "auth"}), json!({"service": "web"}));
    let outdated_index = json!({"index": {"_id": "1", "if_seq_no": 1_000_000, "if_primary_term": 1}});
    let versioned_index = json!({"index": {"_id": "1", "version": 1_000, "version_type": "external"}});
    vec![
        (Some("auth"), vec![], Some("auth")),
        (Some("web"), vec![], Some("web")),
        (Some("auth"), vec![update.clone(), json!({"doc": {"token": "secret 1"}})], Some("auth")),
        (Some("web"), vec![update.clone(), json!({"doc": auth})], Some("auth")),
        (Some("auth"), vec![update.clone(), json!({"doc": web})], Some("web")),
        (
            Some("auth"),
            vec![update.clone(), json!({"doc": {"service": "web", "@timestamp": "x"}})],
            Some("auth"),
        ),
        (Some("auth"), vec![outdated_index, web.clone()], Some("auth")),
        (Some("web"), vec![versioned_index, auth.clone()], Some("auth")),
        (Some("auth"), vec![create.clone(), web], Some("auth")),
        (Some("auth"), vec![delete.clone()], None),
        (Some("web"), vec![delete, create, auth.clone()], Some("auth")),
        (None, vec![index, auth.clone()], Some("auth")),
        (None, vec![update.clone(), json!({"doc": {"token": "secret"}, "upsert": auth})], Some("auth")),
        (None, vec![update, json!({"doc": auth})], None),
    ]
}

/// Returns the status of `update`, which follows `lines` in a bulk, and then the `token` of the document `1`.
async fn send_update_after(
    client: &Client,
    index: &str,
    service: Option<&str>,
    lines: &[Value],
    update: &Value,
) -> (Value, Value) {
    let path = format!("/{index}/_doc/1");
    client.send_request(&format!("DELETE {path}"), "").await;
    if let Some(service) = service {
        client.fetch_json(&format!("PUT {path}"), json!({"service": service})).await;
    }
    let bulk = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
    let bulk = format!("{bulk}{}\n{update}\n", json!({"update": {"_id": "1"}}));
    let statuses = list_item_statuses(&client.fetch_json(&format!("POST /{index}/_bulk"), bulk).await);
    let documents = client.fetch_json(&format!("POST /{index}/_mget"), json!({"ids": ["1"]})).await;
    (statuses.as_array().unwrap().last().unwrap().clone(), documents["docs"][0]["_source"]["token"].clone())
}

async fn confirms_a_redaction_after_the_earlier_items_of_its_bulk(client: Client) {
    create_masking_index(&client, "sequenced").await;
    let update = json!({"doc": {"token": "secret 2"}});
    for (stored_service, lines, service) in list_earlier_items() {
        let expected = match service {
            Some("auth") => (json!(200), json!("* 2")),
            Some(_) => (json!(400), Value::Null),
            None => (json!(404), Value::Null),
        };
        let result = send_update_after(&client, "sequenced", stored_service, &lines, &update).await;
        assert_eq!(result, expected, "{stored_service:?} {lines:?}");
    }
}

async fn limits_cannot_be_ignored(client: Client) {
    let document = json!({"a": "a".repeat(100), "b": {}, "list": vec![0; 3_000]});
    let repeat_for_list =
        |processor| json!({"foreach": {"field": "list", "processor": processor, "ignore_failure": true}});
    for (processor, fragment) in [
        (
            json!({"gsub": {"field": "a", "pattern": "(a|a)*[bc]", "replacement": "", "ignore_failure": true}}),
            "steps",
        ),
        (repeat_for_list(repeat_for_list(json!({"trim": {"field": "a"}}))), "steps"),
        (repeat_for_list(json!({"set": {"field": "a", "value": "{{a}}{{a}}"}})), "steps"),
        (repeat_for_list(json!({"append": {"field": "a", "copy_from": "a"}})), "steps"),
        (repeat_for_list(json!({"set": {"field": "b.b", "copy_from": "b"}})), "nesting"),
    ] {
        put_pipeline(&client, "limited", json!([processor])).await;
        client.assert_error("POST /limited/_doc?pipeline=limited", &document, 400, fragment).await;
    }
}

async fn charges_the_work_to_the_key(client: Client) {
    put_pipeline(&client, "costly", json!([{"grok": {"field": "a", "patterns": ["(a|a)*[bc]"]}}])).await;
    let tenant = create_tenant(&client, "costly", "write", json!({"write_bytes_per_second": 5_000}))
        .await
        .with_node(1);
    let document = json!({"a": "a".repeat(40)}).to_string();
    let bulk = create_bulk(&[document.as_str(); 10]);
    tenant.fetch_json("POST /costly/_bulk", &bulk).await;
    tenant.fetch_json("POST /costly/_bulk?pipeline=costly", &bulk).await;
    tenant.assert_error("POST /costly/_bulk", &bulk, 429, "[write_bytes_per_second]").await;
    client.fetch_json("POST /_usage/flush", "").await;
    assert_ne!(
        tenant.fetch_json("GET /_cat/usage/keys?format=json", "").await[0]["total.cpu_ms"].as_str().unwrap(),
        "0"
    );
    client
        .assert_error("POST /costly/_bulk?pipeline=costly", bulk.repeat(40), 413, "steps for this request")
        .await;
}

async fn composes_built_in_components(client: Client) {
    client.fetch_json("GET /_component_template/ecs@mappings", "").await;
    let template = json!({"index_patterns": ["ecs-*"], "composed_of": ["logs@mappings", "logs@settings", "ecs@mappings"]});
    for _ in 0..2 {
        client.fetch_json("PUT /_index_template/ecs", &template).await;
    }
    client
        .fetch_json(
            "POST /ecs-a/_doc?refresh",
            json!({"message": "a b", "source": {"ip": "10.1.2.3"}, "name": "a b"}),
        )
        .await;
    for (query, count) in [("message:a", 1), ("source.ip:\"10.0.0.0/8\"", 1), ("name:a", 0)] {
        assert_eq!(
            client.fetch_json(&format!("GET /ecs-a/_count?q={query}"), "").await["count"],
            count,
            "{query}"
        );
    }
}

/// Twelve of its bytes never occur by chance, and LZ4 leaves them as literals.
fn create_token(seed: usize) -> String {
    let mut random = fastrand::Rng::with_seed(seed as u64);
    std::iter::repeat_with(|| random.alphanumeric()).take(36).collect()
}

/// Appends each file below `directory`, followed by the content of its zstd frames, also of those within frames.
fn read_files(directory: &Path, files: &mut BTreeSet<(PathBuf, Vec<u8>)>) {
    for path in std::fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path()) {
        read_files(&path, files);
        let (mut bytes, mut start) = (std::fs::read(&path).unwrap_or_default(), 0);
        while let Some(offset) = memchr::memmem::find(&bytes[start..], b"\x28\xb5\x2f\xfd") {
            let mut content = Vec::new();
            let _ = zstd::Decoder::with_buffer(&bytes[start + offset..])
                .unwrap()
                .single_frame()
                .read_to_end(&mut content);
            bytes.extend(content);
            start += offset + 1;
        }
        files.insert((path, bytes));
    }
}

/// Sends `text` as a message by every kind of write.
async fn write_by_every_protocol(client: &Client, text: &str, id: &str) {
    let document = json!({"message": text});
    let updates = [
        json!({"doc": document, "upsert": {"message": [text]}}),
        json!({"doc": document}),
        json!({"doc": {"message": [text, text]}, "doc_as_upsert": true}),
    ];
    let mut bulk = create_bulk(&[document.to_string().as_str(); 200]);
    bulk += &create_bulk(&[&format!(r#"{{"message":"{text}","message":"{text}"}}"#)]);
    bulk.extend(updates.iter().map(|update| format!("{}\n{update}\n", json!({"update": {"_id": id}}))));
    // Every shard accepts some lines of the batch in which it refuses those with an outdated entry.
    bulk.extend((0..60).map(|id| format!("{}\n{{}}\n", json!({"index": {"_index": "other", "_id": id}}))));
    let response = client.fetch_json("POST /logs-app/_bulk", bulk).await;
    assert_eq!(response["errors"], false, "{response}");
    client.fetch_json("POST /app-alias/_doc", &document).await;
    let attributes = json!([{"key": "service.name", "value": {"stringValue": "app"}}]);
    let logs = json!({"resourceLogs": [{"resource": {"attributes": attributes}, "scopeLogs": [{"logRecords": [{"body": {"stringValue": text}}]}]}]});
    assert_eq!(
        client.with_header("content-type", "application/json").fetch_json("POST /v1/logs", logs).await,
        json!({})
    );
    // Invalid JSON, a failure of the pipeline, and a time that is invalid after it.
    let invalid_lines = [
        format!(r#"{{"message":"{text}"#),
        json!({"message": {"a": text}}).to_string(),
        json!({"message": text, "@timestamp": "never"}).to_string(),
    ];
    let response = client
        .fetch_json(
            "POST /_rsyslog/logs-app/_bulk",
            create_bulk(&invalid_lines.each_ref().map(String::as_str)),
        )
        .await;
    assert_eq!(list_item_statuses(&response), json!([201, 201, 201]));
    let response =
        client.fetch_json("POST /_rsyslog/LOGS-APP/_bulk", create_bulk(&[&invalid_lines[2]])).await;
    assert_eq!(list_item_statuses(&response), json!([201]));
}

async fn keeps_failed_lines_that_no_pipeline_redacts(client: Client) {
    let client = &client;
    let grok = json!({"grok": {"field": "message", "patterns": ["^%{INT:status}$"]}});
    let remove = json!({"remove": {"field": "password", "ignore_missing": true}});
    let set_field = |field: &str| json!({"set": {"field": field, "value": "-"}});
    let (unmatched, truncated) =
        (r#"{"message":"a","password":"secret"}"#, r#"{"message":"a","password":"secret"#);
    let redacted = r#"{"message":"a"}"#;
    put_pipeline(client, "failed-called", json!([remove])).await;
    let cases = [
        (json!([grok]), json!([]), unmatched, Some(unmatched)),
        (json!([grok, set_field("team")]), json!([set_field("zone")]), truncated, Some(truncated)),
        (json!([grok, remove]), json!([]), unmatched, Some(redacted)),
        (json!([grok]), json!([remove]), unmatched, Some(redacted)),
        (json!([set_field("password")]), json!([]), truncated, None),
        (json!([set_field("password")]), json!([]), r#"{"p\u0061ssword":"secret"#, None),
        (json!([{"pipeline": {"name": "failed-called"}}]), json!([]), truncated, None),
        (json!([set_field("_index")]), json!([]), truncated, None),
    ];
    for (number, (default_processors, final_processors, line, expected_text)) in cases.into_iter().enumerate()
    {
        let (index, final_name) = (format!("failed-{number}"), format!("failed-final-{number}"));
        put_pipeline(client, &index, default_processors).await;
        put_pipeline(client, &final_name, final_processors).await;
        let settings = json!({"default_pipeline": index, "final_pipeline": final_name});
        client.fetch_json(&format!("PUT /{index}"), json!({"settings": settings})).await;
        client.fetch_json(&format!("POST /_rsyslog/{index}/_bulk"), create_bulk(&[line])).await;
        let source = &list_sources(client, &index).await[0];
        assert_eq!(source["message"].as_str(), expected_text, "{index}");
        assert!(source["error"]["message"].is_string(), "{index}");
    }
    let line = "{\"message\":\t\"a\t\\\"b\",\"password\":\"secret\"}";
    client.fetch_json("POST /_rsyslog/failed-tab/_bulk?pipeline=failed-called", create_bulk(&[line])).await;
    assert_eq!(list_sources(client, "failed-tab").await, json!([{"message": "a\t\"b"}]));
}

/// Change N makes the index's pipeline redact token N too, in turn by the pipeline's definition and by the setting.
/// Writers send a token as soon as its change is acknowledged. Token 0 is never redacted.
#[tokio::test]
async fn redacted_values_reach_no_file() {
    const CHANGE_COUNT: usize = 8;
    /// It writes once after each change, so its cached entry is outdated then.
    const IDLE_NODE: usize = 2;
    const LINES_PER_CALL: usize = 208;
    let (cluster, client) = start_cluster(&[]).await;
    client.fetch_json("PUT /other", json!({"settings": {"number_of_shards": 8}})).await;
    client
        .fetch_json(
            "PUT /logs-app",
            json!({"settings": {"number_of_shards": 3}, "aliases": {"app-alias": {}}}),
        )
        .await;
    let (change_count, call_count, mut files) = (AtomicUsize::new(0), AtomicUsize::new(0), BTreeSet::new());
    let write_tokens = async |node: usize, last_number: usize| {
        let text: String =
            (0..=last_number).map(|number| format!("key{number}={} ", create_token(number))).collect();
        let id = call_count.fetch_add(1, Ordering::SeqCst).to_string();
        write_by_every_protocol(&client.with_node(node), &text, &id).await;
    };
    let write_lines = async |writer: usize| {
        while let number @ ..=CHANGE_COUNT = change_count.load(Ordering::SeqCst) {
            write_tokens(writer % IDLE_NODE, number).await;
        }
    };
    write_tokens(IDLE_NODE, 0).await;
    let change_pipelines = async {
        for number in 1..=CHANGE_COUNT + 1 {
            let min_call_count = call_count.load(Ordering::SeqCst) + 8;
            wait_until(async || {
                (call_count.load(Ordering::SeqCst) >= min_call_count)
                    .then_some(())
                    .ok_or("too few writes".to_owned())
            })
            .await;
            read_files(cluster.directory.path(), &mut files);
            let name = format!("redact-{}", number.div_ceil(2));
            let redact_field = |field| json!({"gsub": {"field": field, "pattern": format!(r"(?<=key[1-{number}]=)\w+"), "replacement": "-", "ignore_missing": true}});
            let processors = json!([redact_field("message"), redact_field("body.text"), {"set": {"field": "runs", "value": "{{runs}}x"}}]);
            put_pipeline(&client.with_node(number % IDLE_NODE), &name, processors).await;
            if number % 2 == 1 {
                client
                    .with_node(number % IDLE_NODE)
                    .fetch_json("PUT /logs-app/_settings", json!({"final_pipeline": name}))
                    .await;
            }
            change_count.store(number, Ordering::SeqCst);
            write_tokens(IDLE_NODE, number).await;
        }
    };
    futures::join!(futures::future::join_all((0..6).map(&write_lines)), change_pipelines);
    assert_eq!(client.count_documents("logs-app").await as usize, call_count.into_inner() * LINES_PER_CALL);
    assert_eq!(client.fetch_json("GET /logs-app/_count?q=runs:xx*", "").await["count"], 0);
    let response =
        client.send_request("POST /logs-app/_doc", json!({"message": [{"key1": create_token(1)}]})).await;
    assert!(response.status == 400 && !response.text.contains(&create_token(1)), "{response:?}");

    read_files(cluster.directory.path(), &mut files);
    read_files(cluster.stop_cluster().await.path(), &mut files);
    let list_holders = |number: usize| {
        let has_token = |bytes: &[u8]| {
            create_token(number).as_bytes().chunks(12).any(|part| memchr::memmem::find(bytes, part).is_some())
        };
        Vec::from_iter(files.iter().filter(|file| has_token(&file.1)).map(|file| file.0.to_string_lossy()))
    };
    let control_holders = list_holders(0);
    for prefix in [".log-", ".data"] {
        assert!(control_holders.iter().any(|path| path.contains(prefix)), "{prefix}: {control_holders:?}");
    }
    assert_eq!(Vec::from_iter((1..=CHANGE_COUNT).flat_map(list_holders)), [""; 0]);
}
