//! Searches that allow partial results during a store outage.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Api, DevCluster, wait_until};

const SEARCH: &str = "_search?allow_partial_search_results=true&sort=number";

/// Waits for a result of `index` that is labelled partial, and returns the sources of its hits.
async fn fetch_partial_sources(api: &Api, index: &str) -> Value {
    wait_until(async || {
        let response = api.fetch_json(Method::GET, &format!("/{index}/{SEARCH}"), "").await;
        let sources = response["hits"]["hits"].as_array().unwrap().iter().map(|hit| hit["_source"].clone());
        (response["_shards"]["failed"] == 1).then(|| sources.collect()).ok_or(response.to_string())
    })
    .await
}

#[tokio::test]
async fn store_outage_returns_labelled_results_without_deleted_documents() {
    let cluster = DevCluster::start(&["--profile", "none", "--indexers", "1", "--searchers", "1"]).await;
    let [store, indexer, searcher] = ["blob", "indexer", "searcher"]
        .map(|role| Api::new(format!("http://{}", cluster.list_processes(role)[0].address)));
    for (number, path) in ["/kept/_doc/a", "/kept/_doc/b", "/deleted/_doc/c"].into_iter().enumerate() {
        indexer.fetch_json(Method::PUT, &format!("{path}?refresh"), json!({"number": number})).await;
    }
    // The searcher caches both catalog entries and both views.
    for (index, expected_total) in [("kept", 2), ("deleted", 1)] {
        let response = searcher.fetch_json(Method::GET, &format!("/{index}/{SEARCH}"), "").await;
        assert_eq!(response["hits"]["total"]["value"], expected_total);
    }
    indexer.fetch_json(Method::DELETE, "/deleted", "").await;
    indexer.fetch_json(Method::DELETE, "/kept/_doc/a", "").await;
    indexer.fetch_json(Method::PUT, "/kept/_doc/b", json!({"number": 3})).await;

    store.fetch_json(Method::PUT, "/_admin/faults", json!({"outage": true})).await;
    // Without the store, the owner cannot rule out a successor that has deleted any document.
    assert_eq!(fetch_partial_sources(&searcher, "kept").await, json!([]));
    assert_eq!(fetch_partial_sources(&searcher, "deleted").await, json!([]));

    store.fetch_json(Method::PUT, "/_admin/faults", json!({"outage": false})).await;
    assert_eq!(searcher.read_numbers("kept").await, [3].into());
}
