//! `_delete_by_query` deletes no more than its request says.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::client::*;
use crate::harness::DevCluster;

const SECRET: &str = "a-secret-of-at-least-32-characters-0123456789";

#[tokio::test]
async fn refuses_ambiguous_deletions() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(client, refuses_conflicting_options);
}

async fn refuses_conflicting_options(client: Client) {
    client.write_numbers("options", 0..10).await;
    let all = json!({"match_all": {}});
    let create_range = |bounds| json!({"query": {"range": {"number": bounds}}});
    for (parameters, body, fragment) in [
        ("max_docs=5", json!({"query": all, "max_docs": 2}), "[max_docs] has different values"),
        ("max_docs=2&max_docs=5", json!({"query": all}), "[max_docs] has two different values"),
        (
            "conflicts=proceed",
            json!({"query": all, "conflicts": "abort"}),
            "[conflicts] has different values",
        ),
        ("q=number:*", create_range(json!({"lt": 1})), "[q] cannot be combined"),
        ("q=number:1&q=number:*", json!({}), "[q] has two different values"),
        ("default_operator=AND", json!({"query": {"query_string": {"query": "1 2"}}}), "requires [q]"),
        ("preference=_shards:1", json!({"query": all}), "_shards"),
        ("", create_range(json!({"gte": 3, "include_lower": false})), "[gte] contradicts"),
        ("", create_range(json!({"lt": 3, "include_upper": true})), "[lt] contradicts"),
    ] {
        client
            .assert_error(&format!("POST /options/_delete_by_query?{parameters}"), body, 400, fragment)
            .await;
    }
    let body = json!({"query": {"range": {"number": {"gte": 3, "include_lower": true}}}, "max_docs": 2});
    client.fetch_json("POST /options/_delete_by_query?max_docs=2&refresh", body).await;
    assert_eq!(client.count_documents("options").await, 8);
}

/// Stores `document_count` documents in `logs`. Returns an administrator, a key with `limits`, and its `Authorization`.
async fn start_tenant(limits: Value, document_count: u64) -> (DevCluster, Client, Client, String) {
    let (cluster, client) = start_cluster(&[("DUNLIN_CLUSTER_SECRET", SECRET)]).await;
    let administrator = client.with_header("authorization", &format!("Bearer {SECRET}"));
    let role = json!({"indices": [{"names": ["logs"], "privileges": ["all"]}]});
    let body = json!({"name": "test", "role_descriptors": {"role": role}, "limits": limits});
    let key = administrator.fetch_json("POST /_security/api_key", body).await;
    let authorization = format!("ApiKey {}", key["encoded"].as_str().unwrap());
    administrator.write_numbers("logs", 0..document_count).await;
    (cluster, administrator, client.with_header("authorization", &authorization), authorization)
}

#[tokio::test]
async fn counts_a_deletion_as_one_search() {
    let (_cluster, _, tenant, _) = start_tenant(json!({"searches_per_second": 1}), 45_000).await;
    // These are also rsyslog's headers, whose writes get a closed connection in place of a 429.
    let tenant = tenant.with_node(1).with_header("accept", "*/*");
    let tenant = tenant.with_header("content-type", "application/json; charset=utf-8");
    assert_eq!(tenant.fetch_json("POST /logs/_delete_by_query?q=number:*", "").await["deleted"], 45_000);
    let refusal = async { while tenant.send_request("POST /logs/_count", "").await.status != 429 {} };
    tokio::time::timeout(Duration::from_secs(90), refusal).await.unwrap();
}

#[tokio::test]
async fn closes_the_context_of_a_disconnected_deletion() {
    let (_cluster, administrator, tenant, authorization) =
        start_tenant(json!({"max_open_scrolls": 1}), 100_000).await;
    let address = tenant.node_urls[1].trim_start_matches("http://");
    let mut connection = tokio::net::TcpStream::connect(address).await.unwrap();
    let head = format!(
        "POST /logs/_delete_by_query?q=number:*&refresh HTTP/1.1\r\nHost: {address}\r\nAuthorization: {authorization}\r\n\r\n"
    );
    connection.write_all(head.as_bytes()).await.unwrap();
    let deletion_start = async { while administrator.count_documents("logs").await == 100_000 {} };
    tokio::time::timeout(Duration::from_secs(90), deletion_start).await.unwrap();
    drop(connection);

    // The timeout is below the context's keep-alive.
    let opening = async {
        while tenant.send_request("POST /logs/_pit?keep_alive=1m", "").await.status != 200 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(90), opening).await.unwrap();
}
