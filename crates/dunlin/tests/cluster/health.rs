//! Health reports while the store is down or a shard cannot be served.

use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Api, DevCluster, wait_until};

async fn wait_for_health(cluster: &DevCluster, status: &str, inactive_shard_count: u64) {
    wait_until(async || {
        let health = cluster.api.fetch_json(Method::GET, "/_cluster/health", "").await;
        let output = cluster.run_command(&["status"]).await;
        let is_match = health["status"] == status
            && health["unassigned_shards"] == inactive_shard_count
            && health["active_shards"] == output.matches("STARTED").count()
            && output.contains(&format!("health: {status}"));
        if is_match { Ok(()) } else { Err(format!("{health}\n{output}")) }
    })
    .await
}

#[tokio::test]
async fn health_is_red_during_store_outage_and_with_corrupt_head() {
    let cluster = DevCluster::start(&["--profile", "none", "--indexers", "1", "--searchers", "1"]).await;
    let store = Api::new(format!("http://{}", cluster.list_processes("blob")[0].address));
    wait_for_health(&cluster, "green", 0).await;
    for (is_outage, status, inactive_shard_count) in [(true, "red", 8), (false, "green", 0)] {
        store.fetch_json(Method::PUT, "/_admin/faults", json!({"outage": is_outage})).await;
        wait_for_health(&cluster, status, inactive_shard_count).await;
    }

    let indexer = &cluster.list_processes("indexer")[0];
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = client.put(format!("{}/dunlin/meta/shards/00003/head", store.url)).body("corrupt");
    request.send().await.unwrap().error_for_status().unwrap();
    indexer.send_signal(Signal::KILL);
    wait_for_health(&cluster, "red", 1).await;
    let path = "/_cluster/health?wait_for_status=yellow&timeout=2s";
    assert_eq!(cluster.api.send_request(Method::GET, path, "").await.0, 408);
}
