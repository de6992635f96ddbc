//! Each cause of a line's failure, with each protocol and write policy: the table of `dunlin-api/src/write/outcomes.rs`.

use serde_json::{Value, json};

use crate::client::*;
use crate::pipelines::{create_bulk, list_sources, put_pipeline};
use crate::security::{create_key, start_secured_cluster};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Protocol {
    Bulk,
    Loki,
    Hec,
    Otlp,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    Dropped,
    Duplicate,
    FailedProcessor,
    RefusedByMapping,
    MissingPipeline,
    MissingCalledPipeline,
    NoWriteIndex,
    MaxIndexes,
    Forbidden,
}

const PROTOCOLS: [Protocol; 4] = [Protocol::Bulk, Protocol::Loki, Protocol::Hec, Protocol::Otlp];
const CAUSES: [Cause; 9] = [
    Cause::Dropped,
    Cause::Duplicate,
    Cause::FailedProcessor,
    Cause::RefusedByMapping,
    Cause::MissingPipeline,
    Cause::MissingCalledPipeline,
    Cause::NoWriteIndex,
    Cause::MaxIndexes,
    Cause::Forbidden,
];

#[derive(Debug, PartialEq)]
struct Outcome {
    /// 0 for a truncated response.
    status: u16,
    /// By an item's error or `partial_success`.
    reports_failure: bool,
    valid_line_count: u64,
    other_line_count: u64,
}

#[tokio::test]
async fn write_outcomes() {
    let (_cluster, client) = start_secured_cluster().await;
    run_cases!(
        client,
        gives_each_cause_its_outcome,
        repeats_no_repaired_line_with_an_id,
        runs_the_final_pipeline_of_a_repaired_route,
        stores_a_line_that_a_mapping_or_the_size_limit_refuses,
        applies_requirements_to_a_routed_name,
        lifts_the_step_limit_for_a_sender_that_cannot_split,
        separates_tenants,
        fails_the_transfer_of_rsyslog_without_a_usable_key,
        refuses_an_update_that_two_pipelines_would_erase,
        reads_what_rsyslog_does_not_escape,
        treats_an_equal_upsert_as_another_document,
        holds_a_tenant_whose_new_name_lacks_its_former_pipeline,
        blocks_a_renamed_tenant_until_its_index_is_prepared,
        blocks_a_renamed_tenant_until_its_key_is_updated,
    );
}

/// Sends one line to `logs-{service}` for each of `services`. Returns the status, and whether a 200 reports a failure.
async fn send_lines(
    client: &Client,
    protocol: Protocol,
    path_prefix: &str,
    services: &[&str],
) -> (u16, bool) {
    let format_line = |service: &&str| match protocol {
        Protocol::Bulk => format!(
            "{}\n{}\n",
            json!({"create": {"_index": format!("logs-{service}")}}),
            json!({"message": "text"})
        ),
        Protocol::Hec => json!({"index": format!("logs-{service}"), "event": "text"}).to_string(),
        Protocol::Loki => {
            json!({"stream": {"app": service}, "values": [["1767323045000000000", "text"]]}).to_string()
        }
        Protocol::Otlp => {
            let attributes = json!([{"key": "service.name", "value": {"stringValue": service}}]);
            json!({"resource": {"attributes": attributes}, "scopeLogs": [{"logRecords": [{"body": {"stringValue": "text"}}]}]}).to_string()
        }
    };
    let lines = Vec::from_iter(services.iter().map(format_line));
    let (path, body) = match protocol {
        Protocol::Bulk => ("/_bulk", lines.concat()),
        Protocol::Hec => ("/services/collector/event/1.0", lines.concat()),
        Protocol::Loki => ("/loki/api/v1/push", format!(r#"{{"streams":[{}]}}"#, lines.join(","))),
        Protocol::Otlp => ("/v1/logs", format!(r#"{{"resourceLogs":[{}]}}"#, lines.join(","))),
    };
    let client = client.with_header("content-type", "application/json");
    match client.try_receive_response(&format!("POST {path_prefix}{path}"), body.into()).await.unwrap() {
        Ok(Response { status, json, .. }) => {
            (status, json["errors"] == true || json["partialSuccess"].is_object())
        }
        Err(_) => (0, false),
    }
}

/// Makes the lines of the index `name` fail by `cause`.
async fn create_cause(client: &Client, name: &str, cause: Cause) {
    let processor = match cause {
        Cause::Dropped => json!({"drop": {}}),
        Cause::Duplicate => json!({"set": {"field": "_id", "value": "taken"}}),
        Cause::FailedProcessor => json!({"grok": {"field": "absent", "patterns": ["%{INT:status}"]}}),
        Cause::MissingCalledPipeline => json!({"pipeline": {"name": "absent"}}),
        Cause::MissingPipeline => {
            client
                .fetch_json(&format!("PUT /{name}"), json!({"settings": {"final_pipeline": "absent"}}))
                .await;
            return;
        }
        Cause::RefusedByMapping => {
            let properties =
                json!({"message": {"type": "long"}, "body": {"properties": {"text": {"type": "long"}}}});
            let body = json!({"settings": {"mapping.ignore_malformed": false}, "mappings": {"properties": properties}});
            client.fetch_json(&format!("PUT /{name}"), body).await;
            return;
        }
        Cause::NoWriteIndex => {
            client
                .fetch_json(&format!("PUT /{name}-1"), json!({"aliases": {name: {"is_write_index": false}}}))
                .await;
            return;
        }
        Cause::MaxIndexes | Cause::Forbidden => return,
    };
    put_pipeline(client, name, json!([processor])).await;
    client.fetch_json(&format!("PUT /{name}"), json!({"settings": {"final_pipeline": name}})).await;
    if cause == Cause::Duplicate {
        client.fetch_json(&format!("POST /{name}/_doc"), "{}").await;
    }
}

/// `path_prefix` selects the policy. Without `has_valid_line`, the request has only the failing one.
fn get_expected_outcome(
    protocol: Protocol,
    path_prefix: &str,
    cause: Cause,
    has_valid_line: bool,
) -> Outcome {
    let is_invalid = matches!(cause, Cause::FailedProcessor | Cause::RefusedByMapping);
    let success = Outcome {
        status: if protocol == Protocol::Loki { 204 } else { 200 },
        reports_failure: protocol == Protocol::Bulk && cause == Cause::Duplicate,
        valid_line_count: has_valid_line.into(),
        other_line_count: (cause == Cause::Duplicate).into(),
    };
    let is_forbidden = cause == Cause::Forbidden;
    let status = match protocol {
        _ if matches!(cause, Cause::Dropped | Cause::Duplicate) => return success,
        _ if is_invalid && (protocol == Protocol::Hec || !path_prefix.is_empty()) => {
            return Outcome { other_line_count: 1, ..success };
        }
        Protocol::Bulk if path_prefix == "/_rsyslog" => {
            return Outcome { status: 0, valid_line_count: 0, ..success };
        }
        Protocol::Hec if !path_prefix.is_empty() => {
            return Outcome { status: 503, valid_line_count: 0, ..success };
        }
        _ if !path_prefix.is_empty() => return Outcome { status: 429, valid_line_count: 0, ..success },
        Protocol::Bulk => 200,
        Protocol::Otlp if has_valid_line || is_invalid => 200,
        Protocol::Loki if has_valid_line => 400,
        _ if is_forbidden => 403,
        _ => 400,
    };
    Outcome { status, reports_failure: status == 200, ..success }
}

async fn gives_each_cause_its_outcome(client: Client) {
    let client = &client;
    let check_cause = async |cause: Cause| {
        let stem = format!("{cause:?}").to_lowercase();
        let [valid_service, other_service] = ["valid", "other"].map(|suffix| format!("{stem}.{suffix}"));
        client.fetch_json(&format!("PUT /logs-{valid_service}"), "").await;
        create_cause(client, &format!("logs-{other_service}"), cause).await;
        let pattern = format!("logs-{stem}.{}*", if cause == Cause::Forbidden { "valid" } else { "" });
        let limits = if cause == Cause::MaxIndexes { json!({"max_indexes": 1}) } else { json!({}) };
        let role = json!({"indices": [{"names": [pattern], "privileges": ["create_doc"]}]});
        let (sender, _) = create_key(client, role, limits).await;
        let count_lines = async |service: &str| client.count_documents(&format!("logs-{service}*")).await;
        let mut counts = (0, 0);
        for protocol in PROTOCOLS {
            for (path_prefix, has_valid_line) in ["", "/_syslog-ng", "/_rsyslog"]
                .into_iter()
                .flat_map(|prefix| [(prefix, true), (prefix, false)])
            {
                let services = &[valid_service.as_str(), &other_service][usize::from(!has_valid_line)..];
                let (status, reports_failure) = send_lines(&sender, protocol, path_prefix, services).await;
                let earlier_counts = counts;
                counts = futures::join!(count_lines(&valid_service), count_lines(&other_service));
                let other_line_count =
                    counts.1 - if cause == Cause::Duplicate { 0 } else { earlier_counts.1 };
                assert_eq!(
                    Outcome {
                        status,
                        reports_failure,
                        valid_line_count: counts.0 - earlier_counts.0,
                        other_line_count
                    },
                    get_expected_outcome(protocol, path_prefix, cause, has_valid_line),
                    "{cause:?} by {protocol:?} with [{path_prefix}], has_valid_line: {has_valid_line}"
                );
            }
        }
        let docker = sender.with_header("user-agent", "Go-http-client/1.1");
        let (status, _) = send_lines(&docker, Protocol::Hec, "", &[&valid_service, &other_service]).await;
        assert_eq!(count_lines(&valid_service).await - counts.0, u64::from(status == 200), "{cause:?}");
    };
    futures::future::join_all(CAUSES.map(check_cause)).await;
}

async fn fails_the_transfer_of_rsyslog_without_a_usable_key(client: Client) {
    let role = json!({"indices": [{"names": ["logs-*"], "privileges": ["read"]}]});
    let (reader, _) = create_key(&client, role, json!({})).await;
    for (sender, expected_status) in
        [(reader, 403), (client.with_header("authorization", "ApiKey YTpi"), 401)]
    {
        assert_eq!(send_lines(&sender, Protocol::Bulk, "/_syslog-ng", &["app"]).await.0, expected_status);
        assert_eq!(send_lines(&sender, Protocol::Bulk, "/_rsyslog", &["app"]).await.0, 0);
    }
}

async fn repeats_no_repaired_line_with_an_id(client: Client) {
    client.fetch_json("PUT /repeated-alias-1", json!({"aliases": {"repeated-alias": {}}})).await;
    client
        .fetch_json("PUT /repeated-alias-2", json!({"aliases": {"repeated-alias": {"is_write_index": true}}}))
        .await;
    put_pipeline(&client, "stamp", json!([{"set": {"field": "time", "value": "{{{_ingest.timestamp}}}"}}]))
        .await;
    client.fetch_json("PUT /repeated-stamped", json!({"settings": {"final_pipeline": "stamp"}})).await;
    let long_id = "a".repeat(600);
    let lines = [("1", r#"{"n":1}"#), ("1", r#"{"n":2}"#), ("2", "invalid"), (&long_id, r#"{"n":3}"#)];
    for name in ["Repeated-plain", "Repeated-alias", "Repeated-stamped"] {
        let format_line =
            |(id, source)| format!("{}\n{source}\n", json!({"index": {"_index": name, "_id": id}}));
        for _ in 0..3 {
            client.fetch_json("POST /_syslog-ng/_bulk", lines.map(format_line).concat()).await;
        }
        assert_eq!(client.count_documents(&name.to_lowercase()).await, 4, "{name}");
    }
}

async fn runs_the_final_pipeline_of_a_repaired_route(client: Client) {
    put_pipeline(&client, "route", json!([{"set": {"field": "_index", "value": "routed-{{{program}}}"}}]))
        .await;
    let redaction = json!([{"gsub": {"field": "message", "pattern": "secret", "replacement": "-"}}]);
    let template = json!({"index_patterns": ["routed-*"], "template": {"settings": {"final_pipeline": "redact-routed"}}});
    client.fetch_json("PUT /_index_template/routed", template).await;
    client.fetch_json("PUT /routed-entry", json!({"settings": {"default_pipeline": "route"}})).await;
    let lines = ["sshd", "CRON", "a b", &"long".repeat(70), &"long".repeat(100)]
        .map(|program| json!({"program": program, "message": "a secret"}).to_string());
    let bulk = create_bulk(&lines.each_ref().map(String::as_str));
    client
        .assert_error("POST /_syslog-ng/routed-entry/_bulk", &bulk, 429, "[redact-routed] does not exist")
        .await;
    put_pipeline(&client, "redact-routed", redaction).await;
    client.fetch_json("POST /_syslog-ng/routed-entry/_bulk", bulk).await;
    assert_eq!(collect_values(&list_sources(&client, "routed-*").await, "/message"), json!(vec!["a -"; 5]));
    assert_eq!(client.count_documents("routed-entry").await, 0);
}

async fn stores_a_line_that_a_mapping_or_the_size_limit_refuses(client: Client) {
    let properties = json!({"error": {"type": "boolean"}, "level": {"type": "long"}});
    let body =
        json!({"settings": {"mapping.ignore_malformed": false}, "mappings": {"properties": properties}});
    client.fetch_json("PUT /strict", body).await;
    client.fetch_json("POST /_syslog-ng/strict/_bulk", create_bulk(&[r#"{"level":"high"}"#])).await;
    assert_eq!(list_sources(&client, "strict").await[0]["message"], r#"{"level":"high"}"#);

    let line = "é\u{1}".repeat(2_200_000);
    client.fetch_json("POST /_syslog-ng/oversized/_bulk", create_bulk(&[&line])).await;
    let sources = list_sources(&client, "oversized").await;
    let texts = sources.as_array().unwrap().iter().map(|source| source["message"].as_str().unwrap());
    assert_eq!(texts.map(str::len).sum::<usize>(), line.len());
}

async fn applies_requirements_to_a_routed_name(client: Client) {
    put_pipeline(&client, "require", json!([{"set": {"field": "_index", "copy_from": "target"}}])).await;
    client.fetch_json("PUT /required-plain", json!({"aliases": {"required-alias": {}}})).await;
    for (flag, target, expected_status) in [
        ("require_alias", "required-missing", 404),
        ("require_alias", "required-plain", 404),
        ("require_alias", "required-alias", 201),
        ("require_data_stream", "required-plain", 404),
        ("require_data_stream", "required-stream", 201),
    ] {
        let request_line = format!("POST /required-entry/_doc?pipeline=require&{flag}");
        assert_eq!(
            client.send_request(&request_line, json!({"target": target})).await.status,
            expected_status,
            "{target}"
        );
    }
    client.fetch_json("GET /_data_stream/required-stream", "").await;
}

async fn lifts_the_step_limit_for_a_sender_that_cannot_split(client: Client) {
    put_pipeline(&client, "slow", json!([{"grok": {"field": "a", "patterns": ["(a|a)*[bc]"]}}])).await;
    let bulk = create_bulk(&[json!({"a": "x".repeat(8) + &"a".repeat(40)}).to_string().as_str(); 300]);
    client.assert_error("POST /slow/_bulk?pipeline=slow", &bulk, 413, "steps for this request").await;
    client.fetch_json("POST /_syslog-ng/slow/_bulk?pipeline=slow", bulk).await;
    assert_eq!(client.count_documents("slow").await, 300);
}

async fn separates_tenants(client: Client) {
    let client = client.with_header("x-dunlin-index-prefix", "tenants-");
    let tenants = ["team_a", "team-a", "Team_A", "team(a", "team~a", "team=28a", "team_a-b"];
    for tenant in tenants {
        let client = client.with_header("x-scope-orgid", tenant);
        assert_eq!(send_lines(&client, Protocol::Loki, "", &["api"]).await.0, 204, "{tenant}");
    }
    let indexes: Value = client.fetch_json("GET /tenants-*", "").await;
    assert_eq!(list_keys(&indexes).len(), tenants.len());
    for pattern in ["tenants-team_a-*", "tenants-team~a-*", "tenants-=54eam_=41-*"] {
        assert_eq!(client.count_documents(pattern).await, 1, "{pattern}");
    }
    send_lines(&client.with_header("x-scope-orgid", "team-a"), Protocol::Otlp, "", &["web"]).await;
    assert_eq!(client.count_documents("tenants-web").await, 1);
    let long_tenant = client.with_header("x-scope-orgid", &"a".repeat(250));
    assert_eq!(send_lines(&long_tenant, Protocol::Loki, "", &["api"]).await.0, 400);
}

async fn holds_a_tenant_whose_new_name_lacks_its_former_pipeline(client: Client) {
    let client = client.with_header("x-dunlin-index-prefix", "moved-");
    let role = json!({"indices": [{"names": ["moved-*"], "privileges": ["create_doc"]}]});
    let (gateway, _) = create_key(&client, role, json!({})).await;
    gateway.fetch_json("GET /ready", "").await;
    let settings = json!({"settings": {"final_pipeline": "moved"}});
    let put_template = async |name: &str, pattern: &str| {
        client
            .fetch_json(
                &format!("PUT /_index_template/{name}"),
                json!({"index_patterns": [pattern], "template": settings}),
            )
            .await;
    };
    let send_line = async |protocol, tenant, service| {
        send_lines(&gateway.with_header("x-scope-orgid", tenant), protocol, "", &[service]).await.0
    };
    put_pipeline(&client, "moved", json!([])).await;
    put_template("moved-former", "moved-team_a-*").await;
    client.fetch_json("PUT /moved-acme-web", &settings).await;
    client.fetch_json("PUT /_template/moved-generic", json!({"index_patterns": ["moved-*1cme-*"]})).await;
    assert_eq!(send_line(Protocol::Loki, "team_a", "api").await, 204);
    assert_eq!(send_line(Protocol::Loki, "team-a", "api").await, 429);
    assert_eq!(send_line(Protocol::Loki, "team-a", "new").await, 429);
    assert_eq!(send_line(Protocol::Loki, "Acme", "web").await, 429);
    put_template("moved-new", "moved-team~a-*").await;
    client.fetch_json("PUT /moved-=41cme-web", "").await;
    assert_eq!(send_line(Protocol::Loki, "team-a", "api").await, 204);
    assert_eq!(send_line(Protocol::Loki, "Acme", "web").await, 204);
    assert_eq!(client.count_documents("moved-*").await, 3);
}

async fn blocks_a_renamed_tenant_until_its_index_is_prepared(client: Client) {
    let sender =
        client.with_header("x-dunlin-index-prefix", "renamed-").with_header("x-scope-orgid", "team-a");
    let push_line = async |service| send_lines(&sender, Protocol::Loki, "", &[service]).await.0;
    let template = json!({
        "index_patterns": ["renamed-team_a-*", "renamed-team~a-*"],
        "template": {
            "settings": {"index.retention": "90d"},
            "mappings": {"properties": {"host": {"type": "keyword"}}},
            "aliases": {"all-{index}": {}},
        },
    });
    client.fetch_json("PUT /_index_template/renamed", template).await;
    client.fetch_json("PUT /renamed-team_a-plain", "").await;
    assert_eq!(push_line("plain").await, 204);
    put_pipeline(&client, "renamed", json!([])).await;
    client.fetch_json("PUT /renamed-target", json!({"aliases": {"renamed-team_a-rollover": {}}})).await;
    assert_eq!(push_line("rollover").await, 429);
    for (service, definition) in [
        ("retention", json!({"settings": {"index.retention": "365d"}})),
        ("policy", json!({"settings": {"index.lifecycle.name": "renamed"}})),
        ("pipeline", json!({"settings": {"default_pipeline": "renamed"}})),
        ("alias", json!({"aliases": {"renamed-audit": {}}})),
        ("mapping", json!({"mappings": {"properties": {"status": {"type": "long"}}}})),
    ] {
        client.fetch_json(&format!("PUT /renamed-team_a-{service}"), &definition).await;
        assert_eq!(push_line(service).await, 429, "{service}");
        client.fetch_json(&format!("PUT /renamed-team~a-{service}"), &definition).await;
        assert_eq!(push_line(service).await, 204, "{service}");
        client.fetch_json(&format!("DELETE /renamed-team~a-{service}"), "").await;
        assert_eq!(push_line(service).await, 429, "{service} after the deletion");
    }
}

async fn blocks_a_renamed_tenant_until_its_key_is_updated(client: Client) {
    let client = client.with_header("x-dunlin-index-prefix", "granted-");
    for (pattern, expected_status) in
        [("granted-team~a-*", 204), ("granted-team_a-*", 429), ("granted-other-*", 403)]
    {
        let role = json!({"indices": [{"names": [pattern], "privileges": ["create_doc"]}]});
        let (sender, _) = create_key(&client, role, json!({})).await;
        let sender = sender.with_header("x-scope-orgid", "team-a");
        assert_eq!(send_lines(&sender, Protocol::Loki, "", &["api"]).await.0, expected_status, "{pattern}");
    }
    assert_eq!(client.count_documents("granted-*").await, 1);
}

async fn reads_what_rsyslog_does_not_escape(client: Client) {
    let texts = [
        "{\"message\":\"failed\"}\n  at Main.run\n\n{\"index\":\"web\"}",
        "info: Brennan, nan, inf]",
        "a\nb",
    ];
    let bulk = create_bulk(&[texts[0], "{\n\"message\": \"valid\"\n}", texts[1], texts[2]]);
    client.fetch_json("POST /_rsyslog/multiline/_bulk", bulk).await;
    let mut messages = collect_values(&list_sources(&client, "multiline").await, "/message");
    messages.as_array_mut().unwrap().sort_by_key(|message| message.as_str().map(str::to_owned));
    assert_eq!(messages, json!([texts[2], texts[1], "valid", texts[0]]));

    // A line of a message is no action if the daemon would not have written it so.
    client.fetch_json("PUT /quoted/_doc/kept", "{}").await;
    for (prefix, action, message) in [
        ("_rsyslog", r#"{"index":{}}"#, "first\n{\"delete\":{\"_id\":\"kept\"}}"),
        ("_rsyslog", r#"{"index":{}}"#, "{}\n{\"update\":{\"_id\":\"kept\"}}\n{\"doc\":{\"a\":1}}"),
        ("_rsyslog", r#"{"index":{}}"#, "\n{\"delete\":{\"_id\":\"kept\"}}"),
        ("_rsyslog", r#"{"index":{"_index": "quoted"}}"#, "first\n{\"index\":{\"_id\":\"kept\"}}\n{\"a\":1}"),
    ] {
        let bulk = format!("{action}\n{message}\n").repeat(2);
        let response = client.fetch_json(&format!("POST /{prefix}/quoted/_bulk"), bulk).await;
        assert_eq!(list_item_statuses(&response), json!([201, 201]), "{message}");
    }
    assert_eq!(client.fetch_json("GET /quoted/_source/kept", "").await, json!({}));

    // A template of syslog-ng, or another client with rsyslog's headers, can send any action.
    let libcurl_client =
        client.with_header("accept", "*/*").with_header("content-type", "application/json; charset=utf-8");
    let syslog_ng = client.with_header("user-agent", "syslog-ng 3.38.1/libcurl 7.88.1");
    let upsert =
        [r#"{"update":{"_id":"2"}}"#, r#"{"doc":{},"doc_as_upsert":true,"detect_noop":false}"#].join("\n");
    let deletions = [r#"{"delete":{"_id":"1"}}"#, r#"{"delete":{"_id":"2"}}"#].join("\n");
    let bulk = [r#"{"index":{"_index": "jobs", "_id": "1"}}"#, "{}", &upsert, &upsert, &deletions].join("\n");
    for (sender, prefix) in [(&libcurl_client, ""), (&syslog_ng, ""), (&client, "/_syslog-ng")] {
        let response = sender.fetch_json(&format!("POST {prefix}/jobs/_bulk"), &bulk).await;
        assert_eq!(list_item_statuses(&response), json!([201, 201, 200, 200, 200]));
    }

    put_pipeline(&client, "unescaped", json!([{"remove": {"field": "secret"}}])).await;
    let format_line = |(name, id)| {
        format!(
            "{{\"index\":{{\"_index\": \"{name}\",\"pipeline\":\"unescaped\", \"_id\":\"{id}\"}}}}\n{{\"secret\":1}}\n"
        )
    };
    let bulk = [("unescaped\\web", "1"), ("unescaped\nweb", "2"), ("unescaped_web", "a\"b")]
        .map(format_line)
        .concat();
    for _ in 0..2 {
        client.fetch_json("POST /_rsyslog/_bulk", &bulk).await;
    }
    for path in ["unescaped/web/_doc", "unescaped/web/events", "unescaped?web/_doc", "_unescaped_web/_doc"] {
        client.fetch_json(&format!("POST /_rsyslog/{path}?pipeline=unescaped"), json!({"secret": 1})).await;
    }
    assert_eq!(list_sources(&client, "unescaped_web").await, json!(vec![json!({}); 7]));
    let bulk = "{\"index\":{\"_index\":\"logins\",\"_id\":\"CORP\\user\"}}\n{}\n";
    client.fetch_json("POST /_syslog-ng/_bulk", bulk).await;
    client.fetch_json("GET /logins/_doc/CORP%5Cuser", "").await;
    client.fetch_json("POST /_rsyslog/child/_bulk", "{\"index\":{\"_parent\":\"1\"}}\n{}\n").await;
    assert_eq!(client.count_documents("child").await, 1);
    client.fetch_json("POST /_rsyslog/single/events", "text").await;
    assert_eq!(list_sources(&client, "single").await[0]["message"], "text");
}

async fn treats_an_equal_upsert_as_another_document(client: Client) {
    put_pipeline(
        &client,
        "defaults",
        json!([{"set": {"field": "state", "value": "open", "override": false}}]),
    )
    .await;
    client.fetch_json("PUT /incidents/_doc/1", json!({"state": "resolved"})).await;
    let update = json!({"doc": {"owner": "a"}, "upsert": {"owner": "a"}});
    client.fetch_json("POST /incidents/_update/1?pipeline=defaults", update).await;
    assert_eq!(list_sources(&client, "incidents").await, json!([{"state": "resolved", "owner": "a"}]));
}

async fn refuses_an_update_that_two_pipelines_would_erase(client: Client) {
    put_pipeline(&client, "history", json!([{"append": {"field": "history", "copy_from": "note"}}])).await;
    put_pipeline(&client, "no-note", json!([{"remove": {"field": "note"}}])).await;
    client
        .fetch_json(
            "PUT /notes",
            json!({"settings": {"default_pipeline": "history", "final_pipeline": "no-note"}}),
        )
        .await;
    client.fetch_json("PUT /notes/_doc/1", json!({"note": "a"})).await;
    let format_update =
        |document| format!("{}\n{}\n", json!({"update": {"_id": "1"}}), json!({"doc": document}));
    let bulk = [json!({"note": "b"}), json!({"note": "b", "history": ["a"]})].map(format_update).concat();
    assert_eq!(list_item_statuses(&client.fetch_json("POST /notes/_bulk", bulk).await), json!([400, 200]));
}

/// The bulk needs more than a tenant's share, and so does its last document alone.
#[tokio::test]
async fn stores_a_bulk_above_the_memory_share() {
    let (_cluster, client) = start_cluster(&[("DUNLIN_MEMORY_LIMIT_MB", "1024")]).await;
    put_pipeline(&client, "tag", json!([{"set": {"field": "team", "value": "a"}}])).await;
    let (line, nested_arrays) =
        (json!({"message": "a".repeat(180)}).to_string(), vec!["[[[[0]]]]"; 1_600_000].join(","));
    let bulk =
        create_bulk(&[&line]).repeat(150_000) + &create_bulk(&[&format!(r#"{{"a":[{nested_arrays}]}}"#)]);
    client.fetch_json("POST /large/_bulk?pipeline=tag&filter_path=errors", bulk).await;
    assert_eq!(client.count_documents("large").await, 150_000);
    let path = "POST /many/_bulk?pipeline=tag";
    assert_eq!(client.send_request(path, create_bulk(&["{}"]).repeat(500_000)).await.status, 413);
}
