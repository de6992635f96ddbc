//! Compares a cluster's answers with those of an evaluation of each row, on seeded data, requests and thresholds.
//!
//! The indexer's API sends each search with `scans_rows`, and the searchers' APIs use every [`Shortcut`]. Both read the same
//! segments. `DUNLIN_DIFFERENTIAL_SEEDS=100..200` runs other seeds. Their data is relative to the clock, and merges and
//! builds run concurrently, so a seed repeats its requests but not always their paths.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod aggregations;
mod cluster;
mod documents;
mod esql;
mod queries;

use std::collections::BTreeSet;

use cluster::{Cluster, Response};
use documents::Corpus;
use dunlin_segment::Shortcut;
use fastrand::Rng;
use futures::{StreamExt, stream};
use queries::{Generator, Request};
use serde_json::{Value, json};

const DEFAULT_SEEDS: std::ops::Range<u64> = 0..2;
/// Builds race with searches, so further seeds run while a path is unused.
const MAX_EXTRA_SEED_COUNT: usize = 4;
const REQUEST_COUNT: usize = 300;
/// Caches fill at the second run, and runs are indexed at the third.
const REPETITION_COUNT: usize = 4;
const PAGE_COUNT: usize = 4;
const PAGE_LENGTH: usize = 70;
const CONCURRENT_REQUEST_COUNT: usize = 3;
/// They only divide the work, so a row scan takes them too.
const SCHEDULING_SHORTCUTS: [Shortcut; 5] = [
    Shortcut::HeavySearch,
    Shortcut::TermsPasses,
    Shortcut::Offloading,
    Shortcut::OwnerFetch,
    Shortcut::PoolBatch,
];

/// The path to the first difference, with both values. Sums of floats depend on the order of their terms.
fn find_difference(expected: &Value, actual: &Value) -> Option<String> {
    let is_close = |left: f64, right: f64| (left - right).abs() <= 1e-6 * left.abs().max(right.abs());
    match (expected, actual) {
        (Value::Object(left), Value::Object(right)) if left.keys().eq(right.keys()) => left
            .iter()
            .filter(|(key, _)| !matches!(key.as_str(), "took" | "_shards"))
            .find_map(|(key, value)| Some(format!("/{key}{}", find_difference(value, &right[key])?))),
        (Value::Array(left), Value::Array(right)) => (0..left.len().max(right.len())).find_map(|index| {
            let [left, right] =
                [left, right].map(|items| items.get(index).cloned().unwrap_or(json!("no element")));
            Some(format!("/{index}{}", find_difference(&left, &right)?))
        }),
        _ if expected.is_f64() && actual.is_f64() && is_close(expected.as_f64()?, actual.as_f64()?) => None,
        _ => (expected != actual)
            .then(|| format!(": expected {:.400}, actual {:.400}", expected.to_string(), actual.to_string())),
    }
}

fn count_derived_uses() -> Vec<(Shortcut, u64)> {
    let shortcuts = Shortcut::ALL.iter().filter(|shortcut| !SCHEDULING_SHORTCUTS.contains(shortcut));
    shortcuts.map(|&shortcut| (shortcut, shortcut.get_use_count())).collect()
}

async fn scan_rows(cluster: &Cluster, requests: &[Request]) -> Vec<Response> {
    let scans =
        requests.iter().map(|request| cluster.send_to_scanner(&request.path, &request.reference_body));
    let responses: Vec<_> = stream::iter(scans).buffered(CONCURRENT_REQUEST_COUNT).collect().await;
    let has_rows =
        |body: &Value| body["hits"]["total"]["value"].as_u64() > Some(0) || !body["values"][0].is_null();
    let matching_count = responses.iter().filter(|response| has_rows(&response.body)).count();
    assert!(
        matching_count > requests.len() / 2,
        "{matching_count} of {} requests have a match",
        requests.len()
    );
    responses
}

/// Describes each request that gets another answer than its `expected` one.
async fn list_differences(cluster: &Cluster, requests: &[Request], expected: &[Response]) -> Vec<String> {
    let compare_answers = async |(number, (request, expected)): (usize, (&Request, &Response))| {
        for repetition in 0..REPETITION_COUNT {
            let actual =
                cluster.send_to_searcher(number + repetition / 3, &request.path, &request.body).await;
            let difference = match (expected.status, actual.status) {
                (200, 200) => find_difference(&expected.body, &actual.body),
                (400, 400) => None,
                _ => Some(format!(
                    ": expected {:.400}, actual {:.400}",
                    expected.to_string(),
                    actual.to_string()
                )),
            };
            if let Some(difference) = difference {
                return Some(format!(
                    "{} {:.2000}\n    run {repetition} at {difference}",
                    request.path,
                    request.body.to_string()
                ));
            }
        }
        None
    };
    let comparisons = stream::iter(requests.iter().zip(expected).enumerate()).map(compare_answers);
    comparisons.buffered(CONCURRENT_REQUEST_COUNT).filter_map(std::future::ready).collect().await
}

/// Compares the first pages of a scroll with one page of a row scan.
async fn compare_pages(cluster: &Cluster, target: &str, mut body: Value) -> Option<String> {
    body["size"] = (PAGE_COUNT * PAGE_LENGTH).into();
    let expected = cluster.send_to_scanner(&format!("/{target}/_search"), &body).await;
    body["size"] = PAGE_LENGTH.into();
    let mut page = cluster.send_to_searcher(0, &format!("/{target}/_search?scroll=2m"), &body).await;
    let list_ids = |page: &Response| {
        Vec::from_iter(
            page.body["hits"]["hits"].as_array().into_iter().flatten().map(|hit| hit["_id"].clone()),
        )
    };
    let mut ids = list_ids(&page);
    for number in (1..PAGE_COUNT).filter(|_| expected.status == 200) {
        page = cluster
            .send_to_searcher(
                number,
                "/_search/scroll",
                &json!({"scroll": "2m", "scroll_id": page.body["_scroll_id"]}),
            )
            .await;
        ids.extend(list_ids(&page));
    }
    Some(format!(
        "scroll of {target} {body}\n    at {}",
        find_difference(&json!(list_ids(&expected)), &json!(ids))?
    ))
}

async fn list_matching_ids(cluster: &Cluster, index: &str, query: &Value) -> BTreeSet<String> {
    let body = json!({"query": query, "size": 10_000, "_source": false, "sort": ["_doc"]});
    let response = cluster.send_to_scanner(&format!("/{index}/_search"), &body).await;
    let hits = response.body["hits"]["hits"].as_array().unwrap_or_else(|| panic!("{body}: {response}"));
    hits.iter().map(|hit| hit["_id"].to_string()).collect()
}

/// Deletes some rows that lack a word, which searches have by now indexed.
async fn check_deletion(cluster: &Cluster, random: &mut Rng) {
    let word = random.choice(["refused", "error", "request"]).unwrap();
    let query = json!({"query_string": {"query": format!("host:node{:02} AND NOT {word}", random.u8(2..6))}});
    let old_ids = list_matching_ids(cluster, "hot", &json!({"match_all": {}})).await;
    let matching_ids = list_matching_ids(cluster, "hot", &query).await;
    let response =
        cluster.send_to_searcher(0, "/hot/_delete_by_query?refresh=true", &json!({"query": query})).await;
    assert_eq!(response.status, 200, "{response}");
    let deleted_ids = &old_ids - &list_matching_ids(cluster, "hot", &json!({"match_all": {}})).await;
    assert!(
        !deleted_ids.is_empty() && deleted_ids == matching_ids,
        "{query} deleted {} rows, and matches {}",
        deleted_ids.len(),
        matching_ids.len()
    );
}

async fn run_seed(seed: u64) -> Vec<String> {
    let random = &mut Rng::with_seed(seed);
    let cluster = Cluster::start(random).await;
    let mut corpus = Corpus::write_indexes(&cluster, random).await;
    let generate_requests = |corpus: &Corpus, random: &mut Rng, count| {
        Vec::from_iter((0..count).map(|_| Generator::new(corpus, random).generate_request()))
    };
    let mut requests = generate_requests(&corpus, random, REQUEST_COUNT);
    let old_counts = count_derived_uses();
    let expected = scan_rows(&cluster, &requests).await;
    assert_eq!(count_derived_uses(), old_counts, "a row scan has used a shortcut");
    let mut differences = list_differences(&cluster, &requests, &expected).await;

    check_deletion(&cluster, random).await;
    corpus.change_documents(&cluster, random).await;
    let (path, field_type) = random
        .choice([("status", "keyword"), ("level", "keyword"), ("duration", "long"), ("pod", "text")])
        .unwrap();
    for index in ["hot", "small-4"] {
        cluster
            .put_resource(&format!("{index}/_mapping"), &json!({"properties": {path: {"type": field_type}}}))
            .await;
    }
    // The requests that remain have cached results from before the changes.
    requests.splice(..REQUEST_COUNT / 2, generate_requests(&corpus, random, REQUEST_COUNT / 2));
    for target in ["hot", "small-*", "old"] {
        differences.extend(
            compare_pages(&cluster, target, Generator::new(&corpus, random).generate_paged_search()).await,
        );
    }
    differences.extend(list_differences(&cluster, &requests, &scan_rows(&cluster, &requests).await).await);
    differences
}

#[test]
fn answers_equal_a_row_scan_on_every_path() {
    let parse_seeds = |text: String| {
        let (start, end) = text.split_once("..").expect("DUNLIN_DIFFERENTIAL_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    };
    let list_unused =
        || Vec::from_iter(Shortcut::ALL.iter().filter(|shortcut| shortcut.get_use_count() == 0));
    let seeds = std::env::var("DUNLIN_DIFFERENTIAL_SEEDS").map_or(DEFAULT_SEEDS, parse_seeds);
    let extra_seeds = (seeds.end..).take(MAX_EXTRA_SEED_COUNT).take_while(|_| !list_unused().is_empty());
    let mut difference_count = 0;
    Shortcut::enable_counting();
    cluster::limit_cores();
    for seed in seeds.chain(extra_seeds) {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().thread_stack_size(8 << 20).enable_all().build();
        let differences = runtime.unwrap().block_on(run_seed(seed));
        differences.iter().for_each(|difference| println!("seed {seed}: {difference}"));
        println!("after seed {seed}, unused: {:?}", list_unused());
        difference_count += differences.len();
    }
    println!(
        "{:?}",
        Vec::from_iter(Shortcut::ALL.iter().map(|shortcut| (shortcut, shortcut.get_use_count())))
    );
    assert_eq!(difference_count, 0, "answers differ from those of a row scan");
    assert!(list_unused().is_empty(), "no request has reached {:?}", list_unused());
}
