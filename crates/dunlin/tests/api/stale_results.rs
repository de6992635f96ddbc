//! Searches that allow stale results during a store outage, and the grace period of API keys.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::client::*;
use crate::harness::{DevCluster, wait_until};

const SECRET: &str = "cluster-secret-for-tests";
const STALE_COUNT: &str = "GET /logs-*/_count?allow_stale_results=true";

/// Returns the cluster, and the administrator's client of one searcher. `logs-0` and `logs-1` have 3 lines each.
async fn start_loaded_cluster(grace_seconds: &str) -> (DevCluster, Client) {
    let variables = [("DUNLIN_CLUSTER_SECRET", SECRET), ("DUNLIN_STALE_KEY_GRACE_SECONDS", grace_seconds)];
    let (cluster, client) = start_cluster(&variables).await;
    let client = client.with_header("authorization", &format!("Bearer {SECRET}")).with_node(1);
    for index in ["logs-0", "logs-1", "secrets"] {
        client.write_numbers(index, 0..3).await;
    }
    assert_eq!(client.count_documents("*").await, 9);
    (cluster, client)
}

/// Returns the key's client and its id.
async fn create_key(administrator: &Client, allows_stale_results: bool) -> (Client, Value) {
    let role = json!({"indices": [{"names": ["logs-*"], "privileges": ["read"]}]});
    let body = json!({"name": "test", "role_descriptors": {"role": role}, "allow_stale_results": allows_stale_results});
    let key = administrator.fetch_json("POST /_security/api_key", body).await;
    let authorization = format!("ApiKey {}", key["encoded"].as_str().unwrap());
    (administrator.with_header("authorization", &authorization), key["id"].clone())
}

/// Returns once no node trusts a confirmation from before the outage.
async fn start_store_outage(cluster: &DevCluster, administrator: &Client) {
    let mut store = administrator.clone();
    store.url = format!("http://{}", cluster.list_processes("blob")[0].address);
    store.fetch_json("PUT /_admin/faults", json!({"outage": true})).await;
    tokio::time::sleep(Duration::from_secs(7)).await;
}

/// Every shard of `response` has answered from a view that is at least `min_age` old.
#[track_caller]
fn assert_stale_labels(response: &Value, min_age: Duration) {
    let shards = &response["_shards"];
    assert!(shards["total"] != 0 && shards["failed"] == shards["total"], "{response}");
    for failure in shards["failures"].as_array().unwrap() {
        assert_eq!(failure["reason"]["type"], "stale_view", "{response}");
        assert!(
            u128::from(failure["reason"]["age_ms"].as_u64().unwrap()) >= min_age.as_millis(),
            "{response}"
        );
    }
}

#[tokio::test]
async fn only_searches_that_opt_in_get_stale_results() {
    let (cluster, administrator) = start_loaded_cluster("600").await;
    // No node has used these keys.
    let ((key, _), (stale_key, _)) =
        (create_key(&administrator, false).await, create_key(&administrator, true).await);
    let (invalidated_key, invalidated_id) = create_key(&administrator, true).await;
    assert_eq!(invalidated_key.fetch_json(STALE_COUNT, "").await["_shards"]["failed"], 0);
    administrator.fetch_json("DELETE /_security/api_key", json!({"ids": [invalidated_id]})).await;
    administrator.assert_error("GET /_count?allow_stale_results=yes", "", 400, "allow_stale_results").await;
    administrator
        .with_header("x-dunlin-allow-stale", "1")
        .assert_error("GET /_count", "", 400, "Allow-Stale")
        .await;

    start_store_outage(&cluster, &administrator).await;
    let (min_age, header_key) = (Duration::from_secs(6), key.with_header("x-dunlin-allow-stale", "true"));
    for (client, request_line) in
        [(&key, STALE_COUNT), (&header_key, "GET /_count"), (&stale_key, "GET /logs-0,logs-1/_count")]
    {
        let response = client.fetch_json(request_line, "").await;
        assert_eq!(response["count"], 6, "{response}");
        assert_stale_labels(&response, min_age);
    }
    let response = &stale_key.fetch_json("POST /_msearch", "{}\n{}\n").await["responses"][0];
    assert_eq!(response["hits"]["hits"].as_array().unwrap().len(), 6, "{response}");
    assert_stale_labels(response, min_age);
    stale_key.assert_error("GET /secrets/_count", "", 403, "privileges").await;
    invalidated_key.assert_error(STALE_COUNT, "", 401, "invalidated").await;
    let refused_requests = [
        (&key, "GET /logs-0/_count"),
        (&key, "GET /logs-0/_count?allow_partial_search_results=true"),
        (&stale_key, "GET /logs-0/_count?allow_stale_results=false"),
        (&stale_key, "GET /logs-0/_doc/1?allow_stale_results=true"),
        (&stale_key, "GET /logs-0/_search?scroll=1m&allow_stale_results=true"),
        (&stale_key, "POST /logs-0/_pit?keep_alive=1m&allow_stale_results=true"),
        (&administrator, "GET /logs-0/_count"),
        (&administrator, "GET /logs-*/_count"),
    ];
    let check_refusal = async |(client, request_line): (&Client, &str)| {
        client.assert_error(request_line, "", 503, "unavailable").await
    };
    futures::future::join_all(refused_requests.map(check_refusal)).await;

    // An expression that no cache has waits for a slow owner.
    let indexer = &cluster.list_processes("indexer")[0];
    indexer.send_signal(Signal::STOP);
    let resume_indexer = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        indexer.send_signal(Signal::CONT);
    };
    let count = administrator.fetch_json("GET /log*/_count?allow_stale_results=true", "");
    assert_eq!(tokio::join!(count, resume_indexer).0["count"], 6);

    // The searchers' caches answer when the owner of every shard does not.
    cluster.list_processes("indexer")[0].send_signal(Signal::STOP);
    tokio::time::sleep(Duration::from_secs(2)).await;
    let response = key.fetch_json(STALE_COUNT, "").await;
    assert_eq!(response["count"], 6, "{response}");
    assert_stale_labels(&response, min_age + Duration::from_secs(2));
    cluster.list_processes("indexer")[0].send_signal(Signal::CONT);
}

#[tokio::test]
async fn api_key_is_refused_after_the_grace_period() {
    let check_grace_period = async |grace_seconds: u64| {
        let (cluster, administrator) = start_loaded_cluster(&grace_seconds.to_string()).await;
        let (key, _) = create_key(&administrator, true).await;
        assert_eq!(key.count_documents("logs-*").await, 6);
        let start_time = Instant::now();
        start_store_outage(&cluster, &administrator).await;
        let mut success_time = Duration::ZERO;
        wait_until(async || {
            let send_time = start_time.elapsed();
            let response = key.send_request(STALE_COUNT, "").await;
            success_time = if response.status == 200 { send_time } else { success_time };
            (response.status == 503).then_some(()).ok_or(response.text)
        })
        .await;
        assert!(success_time.as_secs() <= grace_seconds, "{success_time:?}");
        // The cluster secret needs no confirmation.
        assert_eq!(administrator.fetch_json(STALE_COUNT, "").await["count"], 6);
    };
    tokio::join!(check_grace_period(0), check_grace_period(10));
}
