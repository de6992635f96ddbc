//! ES|QL obeys key privileges, metering, deadlines, cancellation and the memory budget.

use serde_json::{Value, json};

use crate::client::*;
use crate::harness::wait_until;
use crate::security::{create_key, start_secured_cluster};

/// Gives each row 2^`doubling_count` rows, with a different `n`.
fn create_expansion(doubling_count: usize) -> String {
    " | EVAL bit = [0, 1] | MV_EXPAND bit | EVAL n = n * 2 + bit".repeat(doubling_count)
}

/// Takes milliseconds for each row and needs little memory.
fn create_slow_filter() -> String {
    let enlargement = ", text = CONCAT(text, text)".repeat(10);
    let conditions = r#"LENGTH(REPLACE(text, "[0-9]", "x")) > 0 AND "#.repeat(20);
    format!(" | EVAL text = TO_STRING(n){enlargement} | WHERE {conditions} true")
}

async fn send_query(client: &Client, parameters: &str, query: &str) -> Response {
    client.send_request(&format!("POST /_query?{parameters}"), json!({"query": query})).await
}

async fn fetch_rows(client: &Client, query: &str) -> Value {
    client.fetch_json("POST /_query", json!({"query": query})).await["values"].clone()
}

async fn create_reader(administrator: &Client, pattern: &str) -> Client {
    let role = json!({"indices": [{"names": [pattern], "privileges": ["read"]}]});
    create_key(administrator, role, json!({})).await.0
}

async fn reads_only_the_indexes_of_its_key(administrator: Client) {
    administrator.fetch_json("PUT /own-logs/_doc/1?refresh", json!({"shown": 1})).await;
    administrator.fetch_json("PUT /other-logs/_doc/1?refresh", json!({"hidden": 2})).await;
    let (administrator, query) = (administrator.with_node(0), "FROM o*-logs | DROP @timestamp | SORT shown");
    // This caches the schemas of both indexes on the node.
    assert_eq!(fetch_rows(&administrator, query).await, json!([[null, 1], [2, null]]));
    let reader = create_reader(&administrator, "own-*").await;
    assert_eq!(fetch_rows(&reader, query).await, json!([[1]]));
    send_query(&reader, "", "FROM o*-logs | KEEP hidden").await.assert_contains(400, "Unknown column");
    send_query(&reader, "", "FROM other-logs").await.assert_contains(403, "security_exception");
    let role = json!({"indices": [{"names": ["own-*"], "privileges": ["create_doc"]}]});
    let writer = create_key(&administrator, role, json!({})).await.0;
    send_query(&writer, "", "FROM own-logs").await.assert_contains(403, "security_exception");
}

async fn meters_stages_outside_a_search(administrator: Client) {
    let reader = create_reader(&administrator, "unused").await;
    let query = format!("ROW n = 0{} | STATS COUNT(*)", create_expansion(17));
    assert_eq!(fetch_rows(&reader, &query).await, json!([[1 << 17]]));
    wait_until(async || {
        administrator.send_request("POST /_usage/flush", "").await;
        let rows = reader.fetch_json("GET /_cat/usage/keys?format=json", "").await;
        let milliseconds = rows[0]["total.cpu_ms"].as_str().and_then(|text| text.parse::<u64>().ok());
        if milliseconds > Some(1) { Ok(()) } else { Err(rows.to_string()) }
    })
    .await;
}

async fn ends_at_its_timeout_or_cancellation(administrator: Client) {
    administrator.write_numbers("slow", 0..10_000).await;
    let (reader, filter) = (create_reader(&administrator, "slow").await, create_slow_filter());
    // The filter runs on the leaves, on the root and on the receiving node.
    let queries = [
        format!("FROM slow | EVAL n = number{filter} | STATS COUNT(*)"),
        format!("FROM slow | STATS BY n = number + 0{filter} | STATS COUNT(*)"),
        format!("FROM slow | LIMIT 10000 | EVAL n = number{filter} | STATS COUNT(*)"),
    ];
    for query in &queries {
        send_query(&reader, "timeout=200ms", query).await.assert_contains(503, "timeout");
    }
    // Node 0 is an indexer, and node 1 a searcher.
    for (query, node_index) in queries.iter().zip([0; 3]).chain([(&queries[2], 1)]) {
        let sender = reader.with_node(node_index);
        let cancel_tasks = async {
            loop {
                tokio::time::sleep(std::time::Duration::from_millis(300)).await;
                let listing = reader.fetch_json("GET /_tasks", "").await;
                for node in listing["nodes"].as_object().unwrap().values() {
                    for id in list_keys(&node["tasks"]) {
                        reader.send_request(&format!("POST /_tasks/{id}/_cancel"), "").await;
                    }
                }
            }
        };
        tokio::select! {
            biased;
            response = send_query(&sender, "", query) => response.assert_contains(400, "task_cancelled_exception"),
            () = cancel_tasks => {}
        }
    }
}

async fn selects_the_largest_of_many_groups_in_one_search(administrator: Client) {
    administrator.write_numbers("groups", 0..3_000).await;
    for (id, source) in [("a", json!({"number": 2_999})), ("b", json!({})), ("c", json!({}))] {
        administrator.fetch_json(&format!("PUT /groups/_doc/{id}?refresh"), source).await;
    }
    let reader = create_reader(&administrator, "groups").await.with_node(0);
    let count_searches = async || {
        wait_until(async || {
            let response = administrator.send_request("POST /_usage/flush", "").await;
            if response.status == 200 { Ok(()) } else { Err(response.text) }
        })
        .await;
        let rows = reader.fetch_json("GET /_cat/usage/keys?format=json", "").await;
        rows[0]["total.searches"].as_str().unwrap().parse::<u64>().unwrap()
    };
    // A late root is hedged, which usage counts as a further search, unless the search waits for writes.
    let fetch_unhedged_rows = async |query: &str| {
        reader.fetch_json("POST /_query?wait_for_writes=true", json!({"query": query})).await["values"]
            .clone()
    };
    fetch_unhedged_rows("FROM groups | KEEP number | LIMIT 1").await;
    let old_search_count = count_searches().await;
    let query = "FROM groups | STATS n = COUNT(*) BY number | SORT n DESC, number DESC | LIMIT 3";
    assert_eq!(fetch_unhedged_rows(query).await, json!([[2, null], [2, 2_999], [1, 2_998]]));
    assert_eq!(count_searches().await, old_search_count + 1);
}

async fn reads_a_long_beyond_64_bits_in_every_plan(client: Client) {
    client.fetch_json("PUT /wide", json!({"mappings": {"properties": {"n": {"type": "long"}}}})).await;
    for source in [json!({"n": 1}), json!({"n": 1e20})] {
        client.fetch_json("POST /wide/_doc?refresh", source).await;
    }
    for (stages, expected) in [
        ("SORT n DESC | KEEP n", json!([[1e20], [1]])),
        ("WHERE n > 5 | KEEP n", json!([[1e20]])),
        ("STATS COUNT(n), AVG(n)", json!([[2, 5e19]])),
        ("STATS COUNT(n), AVG(n), MAX(n), SUM(n)", json!([[2, 5e19, 1e20, null]])),
    ] {
        assert_eq!(fetch_rows(&client, &format!("FROM wide | {stages}")).await, expected, "{stages}");
    }
    for source in [json!({"n": 0.5}), json!({"n": u64::MAX - 1}), json!({"n": (1_u64 << 53) + 1})] {
        client.fetch_json("POST /rounded/_doc?refresh", source).await;
    }
    for (condition, row_count) in [
        ("n == 18446744073709551614", 1),
        ("n >= 18446744073709551614", 1),
        ("n == 18446744073709551615", 0),
        ("n >= 18446744073709551615", 0),
        ("n == 9007199254740992.0", 1),
    ] {
        for start in ["FROM rounded", "FROM rounded | LIMIT 9"] {
            let query = format!("{start} | WHERE {condition} | STATS COUNT(*)");
            assert_eq!(fetch_rows(&client, &query).await, json!([[row_count]]), "{query}");
        }
    }
}

#[tokio::test]
async fn obeys_the_limits_of_a_search() {
    let (_cluster, client) = start_secured_cluster().await;
    run_cases!(
        client,
        reads_only_the_indexes_of_its_key,
        meters_stages_outside_a_search,
        ends_at_its_timeout_or_cancellation,
        selects_the_largest_of_many_groups_in_one_search,
        reads_a_long_beyond_64_bits_in_every_plan,
    );
}

#[tokio::test]
async fn refuses_a_table_beyond_the_memory_budget() {
    let limits = [("DUNLIN_MEMORY_LIMIT_MB", "512"), ("DUNLIN_MEMORY_CACHE_MB", "64")];
    let (_cluster, client) = start_cluster(&limits).await;
    client.write_numbers("large", 0..2_000).await;
    // Over 1 GiB in 2,000 distinct strings.
    let enlargement =
        format!(" | EVAL text = TO_STRING(n + 1000){}", ", text = CONCAT(text, text)".repeat(17));
    for start in ["EVAL n = number", "STATS BY n = number + 0", "LIMIT 2000 | EVAL n = number"] {
        let query = format!("FROM large | {start}{enlargement} | STATS COUNT(text)");
        send_query(&client, "", &query).await.assert_contains(400, "memory budget");
    }
    assert_eq!(fetch_rows(&client, "FROM large | STATS COUNT(*)").await, json!([[2_000]]));
}
