//! What a query on undeclared fields means depends only on their first values.

use std::time::Duration;

use fastrand::Rng;
use serde_json::{Value, json};

use crate::client::*;

const FIELD_COUNT: usize = 8;
const BULK_COUNT: usize = 3;
const DOCUMENTS_PER_BULK: usize = 100;
const HOUR_MILLISECONDS: i64 = 3_600_000;

struct Document {
    id: usize,
    source: Value,
    is_deleted: bool,
}

/// Each field has one usual kind of value, and about two documents of another, of which half are deleted later.
/// The first documents of each field are kept, so that an index without the deleted ones has the same types.
fn generate_documents(random: &mut Rng, now: i64) -> Vec<Document> {
    let kinds = [
        vec![Value::Null],
        vec![json!("5"), json!("5.0"), json!("40"), json!(""), json!("true")],
        vec![json!(5), json!(40), json!(0.5), json!(true)],
        vec![json!("2026-01-02T03:04:05Z")],
        vec![json!("get 5"), json!("ann")],
    ];
    let usual_kinds: Vec<_> = (0..FIELD_COUNT).map(|_| random.choice(&kinds).unwrap()).collect();
    let generate_document = |id: usize| {
        // Rows that arrive hours late are not merged with current ones.
        let time = now - (id / DOCUMENTS_PER_BULK) as i64 * 5 * HOUR_MILLISECONDS - id as i64;
        let mut source = json!({"@timestamp": time, "message": format!("f{}:5", id % FIELD_COUNT)});
        let mut is_deleted = false;
        for (field, usual_values) in usual_kinds.iter().enumerate() {
            let has_other_kind = random.usize(..BULK_COUNT * DOCUMENTS_PER_BULK) < 2;
            let values = if has_other_kind { random.choice(&kinds).unwrap() } else { usual_values };
            source[format!("f{field}")] = random.choice(values).unwrap().clone();
            is_deleted |= has_other_kind && random.bool();
        }
        Document { id, source, is_deleted }
    };
    let mut documents = Vec::from_iter((0..BULK_COUNT * DOCUMENTS_PER_BULK).map(generate_document));
    for field in (0..FIELD_COUNT).map(|field| format!("f{field}")) {
        for document in documents.iter_mut().filter(|document| !document.source[&field].is_null()) {
            document.is_deleted = false;
            if document.source[&field] != "" {
                break;
            }
        }
    }
    documents
}

fn list_searches() -> Vec<Value> {
    let create_searches = |field: String| {
        let queries = [
            json!({"term": {&field: 5}}),
            json!({"exists": {"field": field}}),
            json!({"prefix": {&field: "4"}}),
            json!({"match": {&field: "get 5"}}),
            json!({"query_string": {"query": format!(r#"NOT {field}:"-""#)}}),
            json!({"query_string": {"query": format!("{field}:5"), "match_fragments": true}}),
        ];
        let searches = queries.map(|query| json!({"query": query, "sort": {"@timestamp": "desc"}}));
        let sort = json!({"sort": [{&field: "desc"}, {"@timestamp": "desc"}]});
        let terms = json!({"sort": {"@timestamp": "desc"}, "aggs": {"values": {"terms": {"field": field}}}});
        searches.into_iter().chain([sort, terms])
    };
    let all_fields =
        json!({"query": {"query_string": {"query": "absent 40"}}, "sort": {"@timestamp": "desc"}});
    (0..FIELD_COUNT).map(|field| format!("f{field}")).flat_map(create_searches).chain([all_fields]).collect()
}

async fn write_documents(client: &Client, index: &str, documents: impl Iterator<Item = &Document>) {
    let format_item =
        |document: &Document| format!("{}\n{}\n", json!({"index": {"_id": document.id}}), document.source);
    let body: String = documents.map(format_item).collect();
    assert_eq!(client.fetch_json(&format!("POST /{index}/_bulk?refresh"), body).await["errors"], false);
    // Opening a point in time commits. A delete would rebuild a segment that is not committed.
    client.fetch_json(&format!("POST /{index}/_pit?keep_alive=1s"), "").await;
}

/// The ids and sort values of the hits, and the aggregations.
async fn fetch_result(client: &Client, index: &str, search: &Value, size: usize) -> (Vec<Value>, Value) {
    let request_line = format!("POST /{index}/_search?size={size}&track_total_hits=false&_source=false");
    let response = client.fetch_json(&request_line, search).await;
    let hits = response["hits"]["hits"].as_array().unwrap().iter();
    (hits.map(|hit| json!([hit["_id"], hit["sort"]])).collect(), response["aggregations"].clone())
}

async fn assert_equal_results(client: &Client, reference_index: &str, index: &str, stage: &str) {
    for search in list_searches() {
        let (hits, aggregations) = fetch_result(client, reference_index, &search, 1_000).await;
        for size in [1, 1_000] {
            let expected = (hits[..hits.len().min(size)].to_vec(), aggregations.clone());
            assert!(
                fetch_result(client, index, &search, size).await == expected,
                "{index} {stage}, size {size}: {search}"
            );
        }
    }
}

async fn check_seed(client: &Client, seed: u64) {
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let documents = generate_documents(&mut Rng::with_seed(seed), now);
    let (reference_index, index) = (&format!("reference-{seed}"), &format!("seed-{seed}"));
    write_documents(client, reference_index, documents.iter().filter(|document| !document.is_deleted)).await;
    for bulk in documents.chunks(DOCUMENTS_PER_BULK) {
        write_documents(client, index, bulk.iter()).await;
    }
    for document in documents.iter().filter(|document| document.is_deleted) {
        client.fetch_json(&format!("DELETE /{index}/_doc/{}?refresh", document.id), "").await;
    }
    assert_equal_results(client, reference_index, index, "with deleted rows").await;

    client.fetch_json(&format!("POST /{index}/_forcemerge?only_expunge_deletes=true"), "").await;
    // A read lease can keep the view from before the merge for this long.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_equal_results(client, reference_index, index, "after a merge").await;
}

#[tokio::test]
async fn results_do_not_depend_on_merges_deletes_or_page_size() {
    let (_cluster, client) = start_cluster(&[]).await;
    futures::future::join_all((0..4).map(|seed| check_seed(&client, seed))).await;
}

/// A search of the last hour runs shard by shard, and any other on the root's own views.
#[tokio::test]
async fn the_first_value_on_any_shard_types_every_search() {
    let (_cluster, client) = start_cluster(&[]).await;
    for (index, first, later, expected_key) in
        [("numbers", json!(7), json!("1.10"), json!(1.1)), ("text", json!("7"), json!(1.1), json!("1.1"))]
    {
        client.fetch_json(&format!("PUT /{index}"), json!({"settings": {"number_of_shards": 4}})).await;
        let old_line = json!({"@timestamp": "2020-01-01", "version": first});
        client.fetch_json(&format!("PUT /{index}/_doc/first?refresh"), old_line).await;
        let documents = Vec::from_iter((0..40).map(|id| Document {
            id,
            source: json!({"version": later}),
            is_deleted: false,
        }));
        write_documents(&client, index, documents.iter()).await;
        let point_in_time = client.fetch_json(&format!("POST /{index}/_pit?keep_alive=1m"), "").await;
        for start in ["now-10m", "now-10m", "now-1d", "2019-01-01"] {
            let mut search = json!({
                "size": 0,
                "query": {"range": {"@timestamp": {"gte": start}}},
                "aggs": {"versions": {"terms": {"field": "version", "size": 1}}},
            });
            let current = client.fetch_json(&format!("POST /{index}/_search"), &search).await;
            search["pit"] = json!({"id": point_in_time["id"]});
            for response in [current, client.fetch_json("POST /_search", &search).await] {
                assert_eq!(response["_shards"]["total"], 4);
                let buckets = &response["aggregations"]["versions"]["buckets"];
                assert_eq!(*buckets, json!([{"key": expected_key, "doc_count": 40}]), "{index} from {start}");
            }
        }
    }
}
