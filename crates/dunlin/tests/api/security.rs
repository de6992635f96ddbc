//! API keys, tenant isolation and per-key limits.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use dunlin_api::{Access, Privileges};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::*;

const SECRET: &str = "cluster-secret-for-tests";
/// It is in every name and document of the other tenant, and in no request unless that names the tenant.
const MARKER: &str = "rival";

pub async fn start_secured_cluster() -> (crate::harness::DevCluster, Client) {
    let (cluster, client) = start_cluster(&[("DUNLIN_CLUSTER_SECRET", SECRET)]).await;
    (cluster, client.with_header("authorization", &format!("Bearer {SECRET}")))
}

pub async fn create_key(administrator: &Client, role: Value, limits: Value) -> (Client, Value) {
    let body = json!({"name": "test", "role_descriptors": {"role": role}, "limits": limits});
    let key = administrator.fetch_json("POST /_security/api_key", body).await;
    (administrator.with_header("authorization", &format!("ApiKey {}", key["encoded"].as_str().unwrap())), key)
}

fn create_role(pattern: &str, privilege: &str) -> Value {
    json!({"indices": [{"names": [pattern], "privileges": [privilege]}]})
}

async fn create_tenant(administrator: &Client, pattern: &str, privilege: &str) -> Client {
    create_key(administrator, create_role(pattern, privilege), json!({})).await.0
}

async fn create_rival_index(administrator: &Client) {
    administrator.fetch_json("PUT /rival-logs", json!({"aliases": {"rival-alias": {}}})).await;
    administrator.fetch_json("PUT /rival-logs/_doc/1?refresh", json!({"rival_field": "rival_value"})).await;
    administrator.fetch_json("PUT /_data_stream/rival-stream", "").await;
    administrator.fetch_json("PUT /_template/rival-template", json!({"index_patterns": ["rival-*"]})).await;
}

/// A body with which the endpoint acts on `index`, if it is allowed to.
fn create_body(method: &str, path: &str, index: &str) -> String {
    let has_segment = |name| path.split('/').any(|segment| segment == name);
    match () {
        _ if has_segment("_bulk") => format!("{}\n{{}}\n", json!({"index": {"_index": index, "_id": "1"}})),
        _ if has_segment("Export") => "\0".repeat(5),
        _ if has_segment("_msearch") => format!("{}\n{{}}\n", json!({"index": index})),
        _ if has_segment("_mget") => json!({"docs": [{"_index": index, "_id": "1"}]}).to_string(),
        _ if has_segment("_update") => json!({"doc": {"a": 1}}).to_string(),
        _ if has_segment("_delete_by_query") => json!({"query": {"match_all": {}}}).to_string(),
        _ if has_segment("_field_caps") => json!({"fields": "*"}).to_string(),
        _ if has_segment("_settings") && method == "PUT" => json!({"retention": "9d"}).to_string(),
        _ if path == "/_aliases" && method == "POST" => {
            json!({"actions": [{"add": {"index": index, "alias": "acme-alias"}}]}).to_string()
        }
        _ => "{}".to_owned(),
    }
}

async fn call_endpoint(client: &Client, method: &str, pattern: &str, index: &str) -> Response {
    let name =
        if pattern.contains("_alias") { if method == "GET" { "*" } else { "acme-alias" } } else { "1" };
    let name = if pattern.starts_with("/_ui") { "main.js" } else { name };
    let path = pattern.replace("{index}", index).replace("{name}", name).replace(['{', '}'], "");
    let is_opening = method == "POST" && (path.ends_with("_pit") || path.ends_with("point_in_time"));
    let request_line = match () {
        _ if is_opening => format!("{method} {path}?keep_alive=1m"),
        _ if path.starts_with("/services/collector/raw") => format!("{method} {path}?index={index}"),
        _ => format!("{method} {path}"),
    };
    let response = client.send_request(&request_line, create_body(method, pattern, index)).await;
    let status = match response.headers.get("grpc-status").map(|value| value.as_bytes()) {
        None | Some(b"0") => response.status,
        Some(b"16") => 401,
        Some(b"7") => 403,
        Some(_) => 500,
    };
    Response { status, ..response }
}

#[tokio::test]
async fn checks_every_endpoint_against_every_kind_of_key() {
    let (_cluster, administrator) = start_secured_cluster().await;
    create_rival_index(&administrator).await;
    let take_snapshot = async || {
        (
            administrator.fetch_json("GET /rival*", "").await,
            administrator.fetch_json("GET /rival*/_search?wait_for_writes&version", "").await["hits"].clone(),
        )
    };
    let snapshot = take_snapshot().await;

    let (revoked, key) = create_key(&administrator, json!({"cluster": ["admin"]}), json!({})).await;
    administrator.fetch_json("DELETE /_security/api_key", json!({"ids": [key["id"]]})).await;
    let (monitor, key) = create_key(&administrator, json!({"cluster": ["monitor"]}), json!({})).await;
    let wrong_secret =
        format!("ApiKey {}", STANDARD.encode(format!("{}:wrong", key["id"].as_str().unwrap())));
    let strangers =
        ["", "Bearer wrong", &wrong_secret].map(|value| administrator.with_header("authorization", value));
    let cluster_administrator = create_key(&administrator, json!({"cluster": ["admin"]}), json!({})).await.0;
    let mut tenants = vec![(monitor, None)];
    for (name, privileges) in [
        ("read", Privileges::READ),
        ("create_doc", Privileges::CREATE_DOC),
        ("write", Privileges::WRITE),
        ("admin", Privileges::ADMIN),
    ] {
        tenants.push((create_tenant(&administrator, "acme-*", name).await, Some(privileges)));
    }

    let endpoints: Vec<_> = dunlin_api::list_endpoints().collect();
    let public_paths: Vec<_> =
        endpoints.iter().filter(|(.., access)| *access == Access::Public).map(|(_, path, _)| path).collect();
    assert_eq!(
        public_paths,
        [
            "/_ready",
            "/metrics",
            "/_ui/{name}",
            "/_ui",
            "/services/collector/health/1.0",
            "/services/collector/health",
            "/services/collector/event/1.0"
        ]
    );
    for (method, pattern, access) in endpoints.clone() {
        for stranger in strangers.iter().chain([&revoked]) {
            let status = call_endpoint(stranger, method, &pattern, "rival-logs").await.status;
            assert_eq!(status, if access == Access::Public { 200 } else { 401 }, "{method} {pattern}");
        }
        // With an id and without `op_type=create`, these replace a document.
        let access = match (method, pattern.as_str()) {
            ("POST" | "PUT", "/{index}/_doc/{name}") => Access::Index(Privileges::WRITE),
            _ => access,
        };
        for (tenant, privileges) in &tenants {
            let is_allowed = match access {
                Access::Public | Access::Authenticated => true,
                Access::Index(required) => privileges.is_some_and(|privileges| privileges.includes(required)),
                Access::Monitor => privileges.is_none(),
                Access::ClusterAdmin => false,
            };
            for index in ["acme-logs", "*", "_all", "r*,acme-logs"] {
                let Response { status, text, request_line, .. } =
                    call_endpoint(tenant, method, &pattern, index).await;
                assert!(!text.contains(MARKER) && status < 500, "{privileges:?} {request_line}: {text}");
                assert!(
                    if is_allowed { index != "acme-logs" || status != 403 } else { status == 403 },
                    "{privileges:?} {request_line}: {status} {text}"
                );
            }
            if is_allowed && matches!(access, Access::Index(_)) && has_index_argument(method, &pattern) {
                check_refusal_hides_existence(tenant, method, &pattern).await;
            }
        }
    }
    assert_eq!(take_snapshot().await, snapshot);
    for (method, pattern, _) in endpoints {
        let status = call_endpoint(&cluster_administrator, method, &pattern, "other-logs").await.status;
        assert!(!matches!(status, 401 | 403 | 500..), "{method} {pattern}: {status}");
    }
}

fn has_index_argument(method: &str, pattern: &str) -> bool {
    // Closing a point in time ignores the path's index.
    (pattern.contains("{index}") && (method, pattern) != ("DELETE", "/{index}/_pit"))
        || create_body(method, pattern, MARKER).contains(MARKER)
}

async fn check_refusal_hides_existence(tenant: &Client, method: &str, pattern: &str) {
    let mut texts = Vec::new();
    for index in ["rival-logs", "rival-alias", "rival-stream", "rival-absent"] {
        let Response { status, text, mut json, .. } = call_endpoint(tenant, method, pattern, index).await;
        assert!(
            status == 403 || text.contains("security_exception"),
            "{method} {pattern} {index}: {status} {text}"
        );
        json.as_object_mut().map(|object| object.remove("took"));
        texts.push(json.to_string().replace(index, "INDEX"));
    }
    assert!(texts.iter().all(|text| *text == texts[0]), "{method} {pattern}: {texts:?}");
}

#[tokio::test]
async fn isolates_and_limits_tenants() {
    let (_cluster, administrator) = start_secured_cluster().await;
    create_rival_index(&administrator).await;
    run_cases!(
        administrator,
        accepts_each_header_form,
        revokes_a_key_on_every_node,
        narrows_wildcards,
        keeps_aliases_inside_the_scope,
        skips_hidden_indexes_for_every_grant,
        skips_forbidden_names_that_are_cached,
        binds_scrolls_to_their_key,
        limits_indexes,
        limits_indexes_after_deletions,
        limits_open_scrolls,
        limits_rates,
        restricts_create_doc_to_new_documents,
        updates_limits_on_every_node,
        invalidates_keys_during_their_updates,
        invalidates_the_calling_key,
        finishes_invalidation_after_disconnect,
        refuses_body_that_ends_after_invalidation,
        combines_privileges_of_separate_grants,
        limits_indexes_of_cluster_administrator,
    );
}

async fn accepts_each_header_form(administrator: Client) {
    let (_, key) = create_key(&administrator, create_role("forms", "read"), json!({})).await;
    let basic_secret = STANDARD.encode(format!("anyone:{SECRET}"));
    for (header, expected_user) in [
        (format!("Basic {}", key["encoded"].as_str().unwrap()), "test"),
        (format!("basic {basic_secret}"), "admin"),
    ] {
        let identity = administrator
            .with_header("authorization", &header)
            .fetch_json("GET /_security/_authenticate", "")
            .await;
        assert_eq!(identity["username"], expected_user);
    }
    let listing = administrator.send_request("GET /_security/api_key", "").await;
    listing.assert_contains(200, key["id"].as_str().unwrap());
    assert!(!listing.text.contains(key["api_key"].as_str().unwrap()));
    administrator.with_header("sec-fetch-site", "cross-site").assert_error("GET /", "", 403, "origin").await;

    let body = json!({"name": "brief", "expiration": "1ms", "role_descriptors": {"role": create_role("forms", "read")}});
    let key = administrator.fetch_json("POST /_security/api_key", body).await;
    tokio::time::sleep(Duration::from_millis(5)).await;
    let header = format!("ApiKey {}", key["encoded"].as_str().unwrap());
    administrator.with_header("authorization", &header).assert_error("GET /", "", 401, "expired").await;
    for role in [
        create_role("forms", "manage"),
        json!({"indices": [{"names": "a", "privileges": "read", "query": "{}"}]}),
        json!({}),
    ] {
        administrator
            .assert_error(
                "POST /_security/api_key",
                json!({"name": "a", "role_descriptors": {"role": role}}),
                400,
                "role",
            )
            .await;
    }
}

async fn revokes_a_key_on_every_node(administrator: Client) {
    let (tenant, key) = create_key(&administrator, create_role("revoked", "read"), json!({})).await;
    for node_number in 0..3 {
        tenant.with_node(node_number).fetch_json("GET /", "").await;
    }
    administrator.fetch_json("DELETE /_security/api_key", json!({"id": key["id"]})).await;
    for node_number in 0..3 {
        tenant.with_node(node_number).assert_error("GET /", "", 401, "invalidated").await;
    }
}

async fn narrows_wildcards(administrator: Client) {
    for (index, document_count) in [("web-a-blue", 1), ("web-b-blue", 2), ("web-a-red", 4), ("exact", 8)] {
        administrator.write_numbers(index, 0..document_count).await;
    }
    let role =
        json!({"indices": [{"names": ["web-*-blue", "exact", "never-created"], "privileges": ["read"]}]});
    let tenant = create_key(&administrator, role, json!({})).await.0;
    for (expression, expected_count) in [
        ("*", 11),
        ("web-a*", 1),
        ("*-red", 0),
        ("*,-web-b*", 9),
        ("e*,web-b-blue", 10),
        ("n*", 0),
        ("ex*,-exact", 0),
    ] {
        assert_eq!(tenant.count_documents(expression).await, expected_count, "{expression}");
    }
    assert_eq!(tenant.fetch_json("GET /web-a-red,exact/_count?ignore_unavailable", "").await["count"], 8);
    assert_eq!(tenant.fetch_json("GET /*/_count?allow_no_indices=false", "").await["count"], 11);
    tenant.assert_error("GET /*-red/_count?allow_no_indices=false", "", 404, "[*-red]").await;
    tenant.assert_error("GET /web-a-red,exact/_count", "", 403, "[web-a-red]").await;
    tenant.assert_error("GET /%3Cweb-a-red%3E/_count", "", 403, "[web-a-red]").await;
    tenant.assert_error("GET /web-a-red,web-a-blue/_doc/0", "", 404, "no such index").await;
}

async fn skips_hidden_indexes_for_every_grant(administrator: Client) {
    for (index, aliases) in [("ledger-1", json!({"ledger-alias": {}})), (".ledger-2", json!({}))] {
        let definition = json!({"settings": {"hidden": true}, "aliases": aliases});
        administrator.fetch_json(&format!("PUT /{index}"), definition).await;
        administrator.write_numbers(index, 0..1).await;
    }
    for grant in ["ledger-1", "ledger-alias", "ledger*", ".ledger*"] {
        let tenant = create_tenant(&administrator, grant, "read").await;
        for expression in ["_all", "*", "*ledger*", "*,-other"] {
            assert_eq!(tenant.count_documents(expression).await, 0, "{grant} {expression}");
        }
        let response = tenant.fetch_json("GET /*/_count?expand_wildcards=all", "").await;
        assert_eq!(response["count"], 1, "{grant}");
    }
    assert_eq!(create_tenant(&administrator, ".ledger-2", "read").await.count_documents(".l*").await, 1);
}

async fn skips_forbidden_names_that_are_cached(administrator: Client) {
    let administrator = administrator.with_node(1);
    administrator.write_numbers("lenient-1", 0..2).await;
    assert_eq!(administrator.count_documents("lenient-1,rival-logs").await, 3);
    let tenant = create_tenant(&administrator, "lenient-*", "admin").await;
    for (expression, expected_count) in [("lenient-1,rival-logs", 2), ("rival-logs", 0), ("rival-alias", 0)] {
        let response = tenant.fetch_json(&format!("GET /{expression}/_count?ignore_unavailable"), "").await;
        assert_eq!(response["count"], expected_count, "{expression}");
    }
    tenant.fetch_json("DELETE /rival-logs?ignore_unavailable", "").await;
    assert_eq!(administrator.count_documents("rival-logs").await, 1);
    tenant.assert_error("DELETE /lenient-1/_alias/rival-alias", "", 403, "rival-alias").await;
}

async fn keeps_aliases_inside_the_scope(administrator: Client) {
    let tenant = create_tenant(&administrator, "own-*", "admin").await;
    tenant.write_numbers("own-logs", 0..1).await;
    tenant.assert_error("PUT /rival-logs/_alias/own-alias", "", 403, "rival-logs").await;
    tenant.assert_error("PUT /own-logs/_alias/rival-new", "", 403, "rival-new").await;
    tenant.assert_error("PUT /own-new", json!({"aliases": {"rival-alias": {}}}), 403, "rival-alias").await;
    tenant.fetch_json("PUT /*/_alias/own-alias", "").await;
    assert_eq!(tenant.count_documents("own-alias").await, 1);
    administrator.fetch_json("PUT /own-logs/_alias/audit", "").await;
    assert_eq!(
        tenant.fetch_json("GET /_alias", "").await,
        json!({"own-logs": {"aliases": {"own-alias": {}}}})
    );
    tenant.fetch_json("DELETE /own-logs/_alias/*", "").await;
    assert_eq!(administrator.count_documents("audit").await, 1);

    let writer = create_tenant(&administrator, "own-*", "write").await;
    writer.assert_error("POST /own-logs/_update/0?_source", json!({"doc": {}}), 403, "read").await;
    let logs = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [{}]}]}]});
    let exporter = writer.with_header("content-type", "application/json");
    exporter.assert_error("POST /v1/logs", &logs, 403, "logs-unknown_service").await;
    exporter.with_header("x-dunlin-index-prefix", "own-").fetch_json("POST /v1/logs", &logs).await;
    assert_eq!(tenant.count_documents("own-unknown_service").await, 1);
}

async fn binds_scrolls_to_their_key(administrator: Client) {
    let (owner, other) = (
        create_tenant(&administrator, "rival-*", "read").await,
        create_tenant(&administrator, "other-*", "read").await,
    );
    let scroll =
        json!({"scroll_id": owner.fetch_json("GET /rival-logs/_search?scroll=5m", "").await["_scroll_id"]});
    let id = owner.fetch_json("POST /rival-logs/_pit?keep_alive=5m", "").await["id"].clone();
    let requests = [
        ("POST /_search/scroll", scroll.clone()),
        ("POST /_search", json!({"pit": {"id": id}})),
        ("DELETE /_search/scroll", scroll),
        ("DELETE /_pit", json!({"id": id})),
    ];
    assert_eq!(other.fetch_json("DELETE /_search/scroll/_all", "").await["num_freed"], 0);
    assert_eq!(other.fetch_json("DELETE /_search/point_in_time/_all", "").await["pits"], json!([]));
    for (request_line, body) in requests {
        other.assert_error(request_line, &body, 404, "not issued to these credentials").await;
        owner.fetch_json(request_line, &body).await;
    }
}

async fn limits_indexes(administrator: Client) {
    let tenant = create_key(&administrator, create_role("few-*", "admin"), json!({"max_indexes": 2})).await.0;
    let body = ["few-a", "few-b", "few-c", "rival-logs", "few-a"]
        .map(|index| format!("{}\n{{}}\n", json!({"index": {"_index": index}})))
        .concat();
    assert_eq!(
        list_item_statuses(&tenant.fetch_json("POST /_bulk", body).await),
        json!([201, 201, 400, 403, 201])
    );
    for (node_number, request_line) in
        ["PUT /few-d", "PUT /_data_stream/few-d", "POST /few-d/_doc"].into_iter().enumerate()
    {
        tenant.with_node(node_number).assert_error(request_line, "{}", 400, "max_indexes").await;
    }
}

async fn limits_indexes_after_deletions(administrator: Client) {
    let role = json!({"indices": [{"names": ["quota-a", "quota-b"], "privileges": ["admin"]}]});
    let tenant = create_key(&administrator, role, json!({"max_indexes": 1})).await.0.with_node(1);
    tenant.fetch_json("POST /quota-a/_doc", "{}").await;
    administrator.with_node(0).fetch_json("DELETE /quota-a", "").await;
    tenant.fetch_json("POST /quota-b/_doc", "{}").await;
    tenant.assert_error("POST /quota-a/_doc", "{}", 400, "max_indexes").await;
    administrator.with_node(0).fetch_json("DELETE /quota-b", "").await;
    assert_eq!(tenant.count_documents("quota-*").await, 0);
}

async fn limits_open_scrolls(administrator: Client) {
    let tenant =
        create_key(&administrator, create_role("scrolls", "admin"), json!({"max_open_scrolls": 2})).await.0;
    tenant.write_numbers("scrolls", 0..1).await;
    tenant.with_node(0).fetch_json("GET /scrolls/_search?scroll=5m", "").await;
    tenant.with_node(1).fetch_json("POST /scrolls/_pit?keep_alive=5m", "").await;
    tenant.with_node(2).assert_error("GET /scrolls/_search?scroll=5m", "", 429, "max_open_scrolls").await;
    assert_eq!(tenant.fetch_json("DELETE /_search/scroll/_all", "").await["num_freed"], 1);
    tenant.fetch_json("GET /scrolls/_search?scroll=5m", "").await;
}

async fn limits_rates(administrator: Client) {
    let limits = json!({"searches_per_second": 1, "write_bytes_per_second": 1});
    let tenant = create_key(&administrator, create_role("rates", "admin"), limits).await.0.with_node(1);
    let document = json!({"text": "x".repeat(1_000)});
    tenant.fetch_json("POST /rates/_doc", &document).await;
    tenant.assert_error("POST /rates/_doc", &document, 429, "write_bytes_per_second").await;
    tenant.assert_error("POST /rates/_msearch", "{}\n{}\n".repeat(500), 200, "searches_per_second").await;
    assert_eq!(administrator.with_node(1).count_documents("rates").await, 1);

    let limits = json!({"shared_write_bytes_per_second": 1});
    let second_tenant =
        create_key(&administrator, create_role("shared", "write"), limits).await.0.with_node(1);
    tenant.assert_error("POST /rates/_doc", &document, 429, "[write_bytes_per_second]").await;
    second_tenant.fetch_json("POST /shared/_doc", &document).await;
    tenant.assert_error("POST /rates/_doc", &document, 429, "[write_bytes_per_second]").await;
    second_tenant.assert_error("POST /shared/_doc", &document, 429, "[shared_write_bytes_per_second]").await;

    let exporter = tenant.with_node(2).with_header("content-type", "application/json");
    let fetch_refusal_count = async || -> u64 {
        let metrics = exporter.send_request("GET /metrics", "").await.text;
        let value = metrics.lines().find_map(|line| line.strip_prefix("dunlin_http_refused_writes_total "));
        value.unwrap().parse().unwrap()
    };
    exporter.send_request("POST /rates/_doc", &document).await;
    let refusal_count = fetch_refusal_count().await;
    let logs = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [{}]}]}]});
    exporter.assert_error("POST /v1/logs", logs, 429, r#"{"message":"#).await;
    assert!(fetch_refusal_count().await > refusal_count);

    // rsyslog would drop its batch after a 429, so it gets a closed connection.
    let rsyslog =
        tenant.with_header("accept", "*/*").with_header("content-type", "application/json; charset=utf-8");
    assert!(rsyslog.try_send_bytes("POST /rates/events", b"{}".into()).await.is_err());
}

#[tokio::test]
async fn exclusions_match_only_visible_names() {
    let (_cluster, administrator) = start_secured_cluster().await;
    for index in ["acme-1", "acme-2"] {
        administrator.write_numbers(index, 0..1).await;
    }
    for alias in ["rival-alias", "acme-alias", "readable"] {
        administrator.fetch_json(&format!("PUT /acme-1/_alias/{alias}"), "").await;
    }
    let role = json!({"indices": [
        {"names": ["acme-*"], "privileges": ["admin"]},
        {"names": ["readable"], "privileges": ["read"]},
    ]});
    let tenant = create_key(&administrator, role, json!({})).await.0;
    for path in [
        "/{}/_count",
        "/{}/_alias",
        "/{}/_mapping",
        "/{}/_field_caps?fields=*",
        "/_resolve/index/{}",
        "/_cat/indices/{}?h=index",
    ] {
        let fetch_response = async |expression: &str| {
            let response = tenant.send_request(&format!("GET {}", path.replace("{}", expression)), "").await;
            (response.status, response.text)
        };
        let expected = (200, fetch_response("acme-*,-missing*").await.1);
        for exclusion in ["ri*", "rival-alias", "*val-alias", "*v*"] {
            assert_eq!(fetch_response(&format!("acme-*,-{exclusion}")).await, expected, "{path} {exclusion}");
        }
    }
    for exclusion in ["acme-1", "*1", "*alias", "readable", "r*"] {
        assert_eq!(tenant.count_documents(&format!("acme-*,-{exclusion}")).await, 1, "{exclusion}");
    }
    let alias_tenant = create_tenant(&administrator, "readable", "read").await;
    for (expression, expected) in [("*,-acme-1", 0), ("*,-acme*", 0), ("*,-acme-a*", 1)] {
        assert_eq!(alias_tenant.count_documents(expression).await, expected, "{expression}");
    }
    assert_eq!(administrator.count_documents("acme-*,-rival*").await, 1);
    let query = json!({"query": {"match_all": {}}});
    assert_eq!(tenant.fetch_json("POST /acme-*,-readable/_delete_by_query", query).await["deleted"], 1);
}

async fn restricts_create_doc_to_new_documents(administrator: Client) {
    administrator.write_numbers("append-logs", 0..1).await;
    let role = json!({"indices": [
        {"names": ["append-*"], "privileges": ["create_doc", "read"]},
        {"names": ["mutable"], "privileges": ["write", "read"]},
    ]});
    let shipper = create_key(&administrator, role, json!({"max_indexes": 2})).await.0;
    let body = r#"{"index":{}}
{}
{"create":{"_id":"new"}}
{}
{"index":{"_id":"other","op_type":"create"}}
{}
{"create":{"_id":"0"}}
{}
{"index":{"_id":"0"}}
{}
{"update":{"_id":"0"}}
{"doc":{"number":1},"doc_as_upsert":true}
{"delete":{"_id":"0"}}
"#;
    let response = shipper.fetch_json("POST /append-logs/_bulk", body).await;
    assert_eq!(list_item_statuses(&response), json!([201, 201, 201, 409, 403, 403, 403]));
    for (request_line, body) in [
        ("PUT /append-logs/_doc/0", json!({})),
        ("PUT /append-logs/events/0", json!({})),
        ("PUT /append-logs/_doc/0?version=9&version_type=external", json!({})),
        ("POST /append-logs/_update/0", json!({"doc": {"number": 1}})),
        ("DELETE /append-logs/_doc/0", json!({})),
        ("POST /append-logs/_delete_by_query", json!({"query": {"match_all": {}}})),
        ("DELETE /append-logs", json!({})),
    ] {
        shipper.assert_error(request_line, body, 403, "write").await;
    }
    assert_eq!(shipper.fetch_json("GET /append-logs/_source/0", "").await, json!({"number": 0}));
    assert_eq!(shipper.count_documents("append-logs").await, 4);
    let receipt = shipper.fetch_json("POST /append-second/_doc", "{}").await;
    let request_line = format!("PUT /append-second/_create/{}", receipt["_id"].as_str().unwrap());
    shipper.assert_error(&request_line, "{}", 409, "version_conflict").await;
    shipper.assert_error("POST /append-third/_doc", "{}", 400, "max_indexes").await;
    let identity = shipper.fetch_json("GET /_security/_authenticate", "").await;
    assert_eq!(
        collect_values(&identity["role_descriptors"]["key"]["indices"], "/privileges"),
        json!([["read", "create_doc"], ["read", "write"]])
    );
}

async fn updates_limits_on_every_node(administrator: Client) {
    let (role, limits) =
        (create_role("updated", "write"), json!({"write_bytes_per_second": 1, "max_indexes": 7}));
    let (tenant, key) = create_key(&administrator, role.clone(), limits).await;
    let document = json!({"message": "x".repeat(10_000)});
    for node in (0..3).map(|node_number| tenant.with_node(node_number)) {
        node.fetch_json("POST /updated/_doc", &document).await;
        node.assert_error("POST /updated/_doc", &document, 429, "write_bytes_per_second").await;
    }
    let request_line = format!("PUT /_security/api_key/{}", key["id"].as_str().unwrap());
    let update = json!({"limits": {"write_bytes_per_second": 1_000_000}, "role_descriptors": {"role": role}});
    assert_eq!(administrator.fetch_json(&request_line, &update).await, json!({"updated": true}));
    for node in (0..3).map(|node_number| tenant.with_node(node_number)) {
        node.fetch_json("POST /updated/_doc", &document).await;
        assert_eq!(node.fetch_json("GET /_security/_authenticate", "").await["limits"]["max_indexes"], 7);
    }
    assert_eq!(administrator.fetch_json(&request_line, &update).await, json!({"updated": false}));
    for (body, fragment) in [
        (json!({"limits": {"unknown_limit": 1}}), "unknown_limit"),
        (json!({"limits": {"max_indexes": -1}}), "limits"),
        (json!({"role_descriptors": {"role": create_role("*", "read")}}), "role_descriptors"),
    ] {
        administrator.assert_error(&request_line, body, 400, fragment).await;
    }
    administrator.assert_error("PUT /_security/api_key/absent", &update, 404, "absent").await;
    administrator.fetch_json("DELETE /_security/api_key", json!({"ids": [key["id"]]})).await;
    administrator.assert_error(&request_line, &update, 400, "invalidated").await;
}

async fn invalidates_keys_during_their_updates(administrator: Client) {
    let creations = (0..4).map(|_| create_key(&administrator, create_role("batch", "read"), json!({})));
    let keys = futures::future::join_all(creations).await;
    let ids = Vec::from_iter(keys.iter().map(|(_, key)| key["id"].as_str().unwrap()));
    let updates = ids.iter().map(async |id| {
        let request_line = format!("PUT /_security/api_key/{id}");
        administrator.send_request(&request_line, json!({"limits": {"max_indexes": 7}})).await.status
    });
    let invalidation = administrator.fetch_json("DELETE /_security/api_key", json!({"ids": ids}));
    let (statuses, response) = tokio::join!(futures::future::join_all(updates), invalidation);
    assert_eq!(response["invalidated_api_keys"].as_array().unwrap().len(), 4);
    for (((tenant, _), id), status) in keys.iter().zip(&ids).zip(statuses) {
        tenant.assert_error("GET /", "", 401, "invalidated").await;
        let listing = administrator.fetch_json(&format!("GET /_security/api_key?id={id}"), "").await;
        let is_updated = listing["api_keys"][0]["limits"]["max_indexes"] == 7;
        assert_eq!(status, if is_updated { 200 } else { 400 });
    }
}

async fn invalidates_the_calling_key(administrator: Client) {
    let (caller, key) = create_key(&administrator, json!({"cluster": ["admin"]}), json!({})).await;
    caller.fetch_json("DELETE /_security/api_key", json!({"id": key["id"]})).await;
    caller.assert_error("GET /", "", 401, "invalidated").await;
}

/// Returns once the node has authenticated the request and asks for its body.
async fn send_request_head(
    client: &Client,
    request_line: &str,
    authorization: &str,
    body_length: usize,
) -> TcpStream {
    let mut stream = TcpStream::connect(client.node_urls[1].trim_start_matches("http://")).await.unwrap();
    let head = format!(
        "{request_line} HTTP/1.1\r\nhost: localhost\r\nauthorization: {authorization}\r\nconnection: close\r\n\
         expect: 100-continue\r\ncontent-length: {body_length}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut response = [0; 25];
    stream.read_exact(&mut response).await.unwrap();
    assert_eq!(&response, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream
}

async fn finishes_invalidation_after_disconnect(administrator: Client) {
    let (tenant, key) = create_key(&administrator, create_role("abandoned", "read"), json!({})).await;
    tenant.fetch_json("GET /", "").await;
    let (body, authorization) = (json!({"id": key["id"]}).to_string(), format!("Bearer {SECRET}"));
    let mut stream =
        send_request_head(&administrator, "DELETE /_security/api_key", &authorization, body.len()).await;
    stream.write_all(body.as_bytes()).await.unwrap();
    drop(stream);
    let refusal = async {
        while tenant.send_request("GET /", "").await.status != 401 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), refusal).await.unwrap();
}

async fn refuses_body_that_ends_after_invalidation(administrator: Client) {
    let (_, key) = create_key(&administrator, create_role("withheld", "write"), json!({})).await;
    let authorization = format!("ApiKey {}", key["encoded"].as_str().unwrap());
    // Each 64 KiB that has arrived extends the timeout of the body by 1 s.
    let padding = vec![b' '; 4 << 20];
    let mut stream =
        send_request_head(&administrator, "POST /withheld/_doc", &authorization, padding.len() + 2).await;
    stream.write_all(&padding).await.unwrap();
    administrator.fetch_json("DELETE /_security/api_key", json!({"id": key["id"]})).await;
    stream.write_all(b"{}").await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 401"), "{response}");
    administrator.assert_error("GET /withheld", "", 404, "no such index").await;
}

async fn combines_privileges_of_separate_grants(administrator: Client) {
    let role = json!({"indices": [
        {"names": ["split-r*"], "privileges": ["read"]},
        {"names": ["split-*w"], "privileges": ["write"]},
    ]});
    let tenant = create_key(&administrator, role, json!({})).await.0;
    administrator.fetch_json("PUT /split-r", json!({"aliases": {"split-alias-w": {}}})).await;
    administrator.fetch_json("PUT /split-w", json!({"aliases": {"split-r-alias": {}}})).await;
    administrator.fetch_json("PUT /split-other", json!({"aliases": {"split-r-alias-w": {}}})).await;
    for (expression, expected_count) in [("split-rw", 1), ("*", 2), ("split-*,-split-other", 1)] {
        for index in ["split-r", "split-w", "split-rw", "split-other"] {
            administrator.fetch_json(&format!("PUT /{index}/_doc/1?refresh"), "{}").await;
        }
        let response =
            tenant.fetch_json(&format!("POST /{expression}/_delete_by_query?q=*&refresh"), "").await;
        assert_eq!(response["deleted"], expected_count, "{expression}");
        assert_eq!(administrator.count_documents("split-r,split-w").await, 2, "{expression}");
    }
    for name in ["split-r", "split-w", "split-alias-w", "split-r-alias"] {
        tenant.assert_error(&format!("POST /{name}/_delete_by_query?q=*"), "", 403, name).await;
    }
}

async fn limits_indexes_of_cluster_administrator(administrator: Client) {
    let caller = create_key(&administrator, json!({"cluster": ["admin"]}), json!({"max_indexes": 1})).await.0;
    for request_line in ["PUT /excess", "POST /excess/_doc"] {
        caller.assert_error(request_line, "{}", 400, "max_indexes").await;
    }
}

#[tokio::test]
async fn searches_and_gets_succeed_during_deletions() {
    let (_cluster, client) = start_cluster(&[]).await;
    let names = Vec::from_iter((0..40).map(|number| format!("series-{number}")));
    let writes =
        names.iter().map(String::as_str).chain(["series-kept"]).map(|name| client.write_numbers(name, 0..1));
    futures::future::join_all(writes).await;
    let is_finished = std::cell::Cell::new(false);
    let deletions = async {
        let deletions = names.chunks(10).map(async |names| {
            for name in names {
                let (deletion, get) = (format!("DELETE /{name}"), format!("GET /{name}/_doc/0"));
                let gets = async {
                    loop {
                        match client.send_request(&get, "").await {
                            Response { status: 200, .. } => {}
                            response => break response.assert_contains(404, "no such index"),
                        }
                    }
                    client.assert_error(&format!("GET /{name}/_settings"), "", 404, "no such index").await;
                };
                tokio::join!(client.fetch_json(&deletion, ""), gets);
            }
        });
        futures::future::join_all(deletions).await;
        is_finished.set(true);
    };
    let searches = async {
        while !is_finished.get() {
            let count = client.count_documents("series-*").await;
            let settings = client.fetch_json("GET /series-*/_settings", "").await;
            assert!(
                list_keys(&settings).len() as u64 <= count,
                "a search omitted an index that still exists"
            );
        }
    };
    tokio::join!(deletions, searches);
    assert_eq!(client.count_documents("series-*").await, 1);
}
