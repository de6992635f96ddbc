//! Scrolls and points in time.

use serde_json::{Value, json};

use crate::client::*;
use crate::harness::wait_until;

#[tokio::test]
async fn pages_through_snapshots() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        scrolls_on_any_node,
        refuses_a_client_that_keeps_the_first_id,
        keeps_ids_short_for_large_searches_and_positions,
        pages_a_point_in_time,
        expires_a_scroll
    );
}

fn list_numbers(page: &Value) -> Vec<u64> {
    page["hits"]["hits"]
        .as_array()
        .unwrap()
        .iter()
        .map(|hit| hit["_source"]["number"].as_u64().unwrap())
        .collect()
}

async fn scrolls_on_any_node(client: Client) {
    client.fetch_json("PUT /scrolled", json!({"settings": {"number_of_shards": 3}})).await;
    client.write_numbers("scrolled", 0..100).await;
    let search = json!({"size": 7, "aggs": {"highest": {"max": {"field": "number"}}}});
    let mut page = client.fetch_json("POST /scrolled/_search?scroll=5m", search).await;
    assert_eq!(page["aggregations"]["highest"]["value"], 99.0);
    client.write_numbers("scrolled", 50..150).await;
    let mut numbers = Vec::new();
    while !list_numbers(&page).is_empty() {
        numbers.extend(list_numbers(&page));
        let request = json!({"scroll_id": page["_scroll_id"], "scroll": "5m"});
        page = client.with_node(numbers.len()).fetch_json("POST /_search/scroll", &request).await;
        assert_eq!((&page["hits"]["total"]["value"], page.get("aggregations")), (&json!(100), None));
        let repeated_page = client.fetch_json("POST /_search/scroll", &request).await;
        assert_eq!(list_numbers(&repeated_page), list_numbers(&page));
    }
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..100));
    let id = json!({"scroll_id": page["_scroll_id"]});
    assert_eq!(client.fetch_json("DELETE /_search/scroll", &id).await["num_freed"], 1);
    client.assert_error("POST /_search/scroll", &id, 404, "search_context_missing_exception").await;
    client.assert_error("GET /_search/scroll/abc", "", 400, "Cannot parse scroll id").await;
}

fn format_scroll_request(page: &Value) -> String {
    format!("GET /_search/scroll/{}", page["_scroll_id"].as_str().unwrap())
}

async fn refuses_a_client_that_keeps_the_first_id(client: Client) {
    client.write_numbers("first-id", 0..5).await;
    let mut page = client.fetch_json("POST /first-id/_search?scroll=5m&size=2&sort=number:desc", "").await;
    let request_line = format_scroll_request(&page);
    for node_number in 0..11 {
        page = client.with_node(node_number).fetch_json(&request_line, "").await;
        assert_eq!(list_numbers(&page), [2, 1]);
    }
    client.assert_error(&request_line, "", 400, "send the [_scroll_id] of the newest response").await;
    assert_eq!(list_numbers(&client.fetch_json(&format_scroll_request(&page), "").await), [0]);
}

async fn keeps_ids_short_for_large_searches_and_positions(client: Client) {
    let mappings = json!({"mappings": {"properties": {"text": {"type": "keyword"}}}});
    client.fetch_json("PUT /long-values", mappings).await;
    for number in 0..5 {
        let document = json!({"number": number, "text": format!("{}{number}", "x".repeat(30_000))});
        client.fetch_json("POST /long-values/_doc", document).await;
    }
    let query = json!({"bool": {"must_not": {"terms": {"number": Vec::from_iter(4..10_000)}}}});
    let search = json!({"size": 1, "sort": "text", "query": query});
    let mut page = client.fetch_json("POST /long-values/_search?scroll=5m", search).await;
    for (node_number, expected) in [&[1][..], &[2], &[3], &[], &[]].into_iter().enumerate() {
        let request_line = format_scroll_request(&page);
        assert!(request_line.len() < 1_000);
        for repeat_number in 0..2 {
            page = client.with_node(node_number + repeat_number).fetch_json(&request_line, "").await;
            assert_eq!(list_numbers(&page), expected);
        }
    }
    let request_line = format_scroll_request(&page);
    client.fetch_json(&request_line.replacen("GET", "DELETE", 1), "").await;
    client.assert_error(&request_line, "", 404, "search_context_missing_exception").await;
}

async fn pages_a_point_in_time(client: Client) {
    client.write_numbers("pinned", 0..10).await;
    let id = client.fetch_json("POST /pinned/_pit?keep_alive=5m", "").await["id"].clone();
    client.fetch_json("POST /pinned/_delete_by_query?q=number:>4&refresh", "").await;
    let (mut search, mut numbers) =
        (json!({"size": 4, "sort": ["_shard_doc"], "pit": {"id": id}}), Vec::new());
    for node_number in 0..3 {
        let page = client.with_node(node_number).fetch_json("POST /_search", &search).await;
        search["search_after"] = page["hits"]["hits"].as_array().unwrap().last().unwrap()["sort"].clone();
        search["pit"]["id"] = page["pit_id"].clone();
        numbers.extend(list_numbers(&page));
    }
    assert_eq!(numbers, Vec::from_iter(0..10));
    let listing = client.fetch_json("GET /_search/point_in_time/_all", "").await;
    assert_eq!(collect_values(&listing["pits"], "/pit_id"), json!([id]));
    client.fetch_json("DELETE /_search/point_in_time", json!({"pit_id": [id]})).await;
    client.assert_error("POST /_search", &search, 404, "search_context_missing_exception").await;
}

async fn expires_a_scroll(client: Client) {
    client.write_numbers("expiring", 0..3).await;
    client.assert_error("POST /expiring/_search?scroll=25h", "", 400, "limit").await;
    let page = client.fetch_json("POST /expiring/_search?scroll=5s", "").await;
    wait_until(async || {
        match client.send_request("POST /_search/scroll", json!({"scroll_id": page["_scroll_id"]})).await {
            Response { status: 404, .. } => Ok(()),
            response => Err(response.text),
        }
    })
    .await;
}
