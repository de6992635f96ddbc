//! Replays inputs from other projects' bug reports and the requests of real clients, from `../shared/compat`.
//! Without that directory, these tests check nothing, and `.ci/run` fails. A missing file fails its test.

use std::path::{Path, PathBuf};

use base64::Engine;
use serde_json::{Value, json};

use crate::client::*;

fn find_shared_path(name: &str) -> Option<PathBuf> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/compat");
    path.is_dir().then(|| path.join(name))
}

fn read_json_file(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

async fn send_encoded(
    client: &Client,
    request_line: &str,
    body: Vec<u8>,
    encoding: Option<&str>,
) -> Response {
    match encoding {
        Some(encoding) => {
            client
                .with_header("content-encoding", encoding)
                .send_bytes(request_line, compress_body(encoding, &body))
                .await
        }
        None => client.send_bytes(request_line, body).await,
    }
}

#[tokio::test]
async fn passes_the_input_cases() {
    run_input_cases("input-cases.json").await;
}

#[tokio::test]
async fn passes_the_second_set_of_input_cases() {
    run_input_cases("input-cases-2.json").await;
}

#[tokio::test]
async fn passes_the_input_cases_of_grafana() {
    run_input_cases("../checks/input-cases-4.json").await;
}

#[tokio::test]
async fn passes_the_input_cases_of_date_formats() {
    run_input_cases("../checks/input-cases-5.json").await;
}

async fn run_input_cases(file_name: &str) {
    let Some(path) = find_shared_path(file_name) else { return };
    let (_cluster, client) = start_cluster(&[]).await;
    let mut failures = Vec::new();
    for case in read_json_file(&path).as_array().unwrap() {
        client.fetch_json("PUT /logs", json!({"settings": {"retention": -1}})).await;
        let body = case["bulk"].as_str().unwrap().into();
        let bulk =
            send_encoded(&client, "POST /_bulk?refresh=wait_for", body, case["bulk_encoding"].as_str()).await;
        let search = client.send_request("POST /logs/_search", &case["search"]).await.json;
        let ids = search.pointer("/hits/hits").map(|hits| collect_values(hits, "/_id")).unwrap_or_default();
        let sort_ids = |ids: &Value| {
            ids.as_array()
                .into_iter()
                .flatten()
                .map(Value::to_string)
                .collect::<std::collections::BTreeSet<_>>()
        };
        for (key, expected) in case["expected"].as_object().unwrap() {
            let is_match = match key.as_str() {
                "bulk_statuses" => list_item_statuses(&bulk.json) == *expected,
                "hit_count" => search["hits"]["total"]["value"] == *expected,
                "ids" => sort_ids(&ids) == sort_ids(expected),
                "ids_in_order" => ids == *expected,
                _ => expected.as_object().unwrap().iter().all(|(pointer, value)| {
                    // An expected `null` also stands for an absent member.
                    search.pointer(pointer).map_or(value.is_null(), |found| {
                        found == value || (found.is_number() && found.as_f64() == value.as_f64())
                    })
                }),
            };
            failures.extend(
                (!is_match)
                    .then(|| format!("{}: {key} is not {expected}: {} {search}", case["id"], bulk.text)),
            );
        }
        client.fetch_json("DELETE /logs", "").await;
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// The captures omit these bodies.
fn create_omitted_body(path: &str) -> String {
    match path.split('/').collect::<Vec<_>>()[1..] {
        ["_ilm", ..] => {
            json!({"policy": {"phases": {"hot": {"actions": {"rollover": {"max_age": "30d"}}}}}}).to_string()
        }
        ["_index_template", name] => json!({"index_patterns": [name], "data_stream": {}}).to_string(),
        _ => String::new(),
    }
}

#[tokio::test]
async fn answers_the_captured_requests() {
    let Some(directory) = find_shared_path("captures") else { return };
    let (_cluster, client) = start_cluster(&[]).await;
    let line = json!({"@timestamp": "2026-01-02T03:04:00Z", "message": "card declined", "level": "error"});
    for entry in std::fs::read_dir(directory).unwrap() {
        let capture = read_json_file(&entry.unwrap().path());
        for index in ["logs", "logs-app", "other"] {
            client.fetch_json(&format!("PUT /{index}/_doc/1?refresh"), &line).await;
        }
        let (mut scroll_id, mut point_in_time_id) = (Value::Null, Value::Null);
        for request in capture["requests"].as_array().unwrap() {
            let path = request["path"].as_str().unwrap();
            let request_line = format!("{} {path}", request["method"].as_str().unwrap());
            let body = match (request["body"].as_str(), request["body_base64"].as_str()) {
                (Some(text), _) => text
                    .replace("\"s1\"", &scroll_id.to_string())
                    .replace("\"p1\"", &point_in_time_id.to_string())
                    .into(),
                (_, Some(text)) => base64::engine::general_purpose::STANDARD.decode(text).unwrap(),
                _ if request["method"] == "PUT" => create_omitted_body(path).into(),
                _ => Vec::new(),
            };
            let headers = request["headers"]
                .as_object()
                .into_iter()
                .flatten()
                .map(|(name, value)| (name.to_lowercase(), value.as_str().unwrap()));
            let encoding =
                headers.clone().find(|(name, _)| name == "content-encoding").map(|(_, value)| value);
            let sender =
                headers.fold(client.clone(), |sender, (name, value)| sender.with_header(&name, value));
            let response = send_encoded(&sender, &request_line, body, encoding).await;
            check_captured_response(request, &response);
            scroll_id = response.json.get("_scroll_id").cloned().unwrap_or(scroll_id);
            point_in_time_id = response.json.get("pit_id").cloned().unwrap_or(point_in_time_id);
        }
    }
    let search = "GET /logs-checkout/_count?wait_for_writes=true&q=body.text:declined+AND+attributes.http.status_code:502";
    assert_eq!(client.fetch_json(search, "").await["count"], 2);
}

fn check_captured_response(request: &Value, response: &Response) {
    let Response { request_line, status, text, json, headers } = response;
    assert_eq!(headers["x-elastic-product"], "Elasticsearch");
    if request_line == "PUT /logs" {
        return response.assert_contains(400, "resource_already_exists_exception");
    }
    if *status == 404 && request["needs"].as_str().is_some_and(|needs| needs.contains("404")) {
        return;
    }
    assert!(matches!(status, 200 | 201), "{request_line}: {status} {text}");
    if request_line.contains("_bulk") {
        let statuses = list_item_statuses(json);
        let statuses = statuses.as_array().unwrap();
        assert_eq!(statuses.len(), request["body"].as_str().unwrap().lines().count() / 2, "{request_line}");
        // Fluent Bit derives ids from the content, so its repeated lines conflict.
        let is_expected = |status: &Value| {
            *status == 200
                || *status == 201
                || (*status == 409 && request["config"].to_string().contains("generate_id"))
        };
        assert!(statuses.iter().all(is_expected), "{request_line}: {text}");
    }
    for search in json["responses"].as_array().into_iter().flatten() {
        assert!(
            search["status"] == 200 && search["hits"]["total"]["value"].is_u64(),
            "{request_line}: {text}"
        );
    }
    for (needs, pointer) in [
        ("@timestamp.date", "/fields/@timestamp/date"),
        ("license.", "/license/status"),
        ("version.number", "/version/number"),
    ] {
        assert!(
            !request["needs"].to_string().contains(needs) || json.pointer(pointer).is_some(),
            "{request_line}: {text}"
        );
    }
}
