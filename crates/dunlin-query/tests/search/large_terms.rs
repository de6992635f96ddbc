//! `terms` and distinct counts on fields with many values, compared with counts of the documents.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use dunlin_core::{ErrorKind, Result};
use dunlin_query::*;
use dunlin_schema::Mapping;
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::json;

use crate::harness::*;

fn build_segments(sources: impl Iterator<Item = serde_json::Value>) -> Vec<Segment> {
    let create_document =
        |(index, source)| Document::new(START_TIME + index * MILLISECOND, 0, index as u64 + 1, &source);
    let documents: Vec<_> = (0_i64..).zip(sources).map(create_document).collect();
    let parts = (0..).zip(documents.chunks(9_000).map(|part| part.iter().collect()));
    parts
        .map(|(number, part)| Segment::build(number, &Mapping::default(), part, GroupLimits::default()))
        .collect()
}

fn create_request(terms: TermsAggregation, distinct_field: Option<&str>) -> SearchRequest {
    let create_child = |field| {
        create_aggregation("distinct", AggregationKind::Cardinality(create_source(field)), Vec::new())
    };
    let children = distinct_field.into_iter().map(create_child).collect();
    let aggregations = vec![create_aggregation("terms", AggregationKind::Terms(terms), children)];
    SearchRequest { aggregations, ..SearchRequest::default() }
}

fn run_pass(request: &SearchRequest, segments: &[Segment]) -> Result<SearchResult> {
    run_search(request, &Mapping::default(), segments, &mut Access::Plain)
}

/// Returns the result and the number of passes.
fn run_passes(request: &SearchRequest, segments: &[Segment]) -> (SearchResult, usize) {
    let mut passes = TermsPasses::new(request);
    let run_next_pass = |pass_count| {
        let outcome = run_pass(&passes.create_next_request(), segments);
        Some((passes.record_outcome(outcome).unwrap()?, pass_count))
    };
    (1..100).find_map(run_next_pass).unwrap()
}

/// The key, the count and the distinct count, if any, of a bucket.
type BucketSummary = (Value, u64, Option<f64>);

/// Returns the buckets and the count of the other keys.
fn summarize_buckets(result: &SearchResult) -> (Vec<BucketSummary>, u64) {
    let AggregationResult::Buckets { buckets, other_doc_count, .. } = &result.aggregations[0] else {
        panic!("expected buckets, found {result:?}");
    };
    let summarize_bucket = |bucket: &Bucket| match (&bucket.key, &bucket.children[..]) {
        (BucketKey::Value(key), []) => (key.clone(), bucket.doc_count, None),
        (BucketKey::Value(key), [AggregationResult::Metric { value, .. }]) => {
            (key.clone(), bucket.doc_count, *value)
        }
        _ => panic!("unexpected bucket {bucket:?}"),
    };
    (buckets.iter().map(summarize_bucket).collect(), *other_doc_count)
}

#[test]
fn refusal_of_the_memory_budget_partitions_the_keys() {
    let segments = build_segments((0..100).map(|number| json!({"key": number % 30})));
    let request = create_request(TermsAggregation::new(create_source("key")), None);
    let refusal = dunlin_core::MemoryBudget::new(1 << 20).create_reservation(0).grow_by(2 << 20).unwrap_err();
    let mut passes = TermsPasses::new(&request);
    assert!(passes.record_outcome(Err(refusal.add_context("searcher 1"))).unwrap().is_none());
    let result = (0..5)
        .find_map(|_| passes.record_outcome(run_pass(&passes.create_next_request(), &segments)).unwrap());
    assert_eq!(
        summarize_buckets(&result.unwrap()),
        summarize_buckets(&run_pass(&request, &segments).unwrap())
    );
}

#[test]
fn children_are_collected_only_for_selected_keys() {
    type KeyGenerator = fn(i64) -> Value;
    // Dense and sparse integers, integers that are stored with a step, a sorted dictionary, and text.
    let generators: [KeyGenerator; 5] = [
        |rank| Value::Integer(rank - 100),
        |rank| Value::Integer(rank.wrapping_mul(0x1E37_79B9_7F4A_7C15)),
        |rank| Value::Integer(rank * 1_000 + 7),
        |rank| Value::String(format!("user{rank}")),
        |rank| Value::String(format!("the request of user {rank} has failed")),
    ];
    // Only a column in which every row has a value is scanned for the selected keys.
    let cases =
        [false, true].into_iter().flat_map(|is_dense| generators.map(|generator| (generator, is_dense)));
    for (seed, (generate_key, is_dense)) in (0..).zip(cases) {
        let mut random = Rng::with_seed(seed);
        let generate_row = |_| {
            let key =
                (is_dense || random.u8(..10) > 0).then(|| generate_key((random.f64() * 15.0).exp2() as i64));
            (key, random.i64(0..2_000) * 104_729)
        };
        let rows: Vec<_> = (0..30_000).map(generate_row).collect();
        let segments = build_segments(rows.iter().map(|(key, session)| match key {
            Some(Value::Integer(key)) => json!({"key": key, "session": session}),
            Some(Value::String(key)) => json!({"key": key, "session": session}),
            _ => json!({"session": session}),
        }));
        let mut groups = BTreeMap::<&Value, (u64, BTreeSet<i64>)>::new();
        for (key, session) in rows.iter().filter_map(|row| Some((row.0.as_ref()?, row.1))) {
            let (row_count, sessions) = groups.entry(key).or_default();
            *row_count += 1;
            sessions.insert(session);
        }
        let mut expected: Vec<_> = groups
            .into_iter()
            .map(|(key, group)| (key.clone(), group.0, Some(group.1.len() as f64)))
            .collect();
        expected.sort_by_key(|bucket| Reverse(bucket.1));
        let other_count = expected.drain(40..).map(|bucket| bucket.1).sum();

        let terms = TermsAggregation { size: 40, ..TermsAggregation::new(create_source("key")) };
        let request = create_request(terms.clone(), Some("session"));
        assert_eq!(run_pass(&request, &segments).unwrap_err().kind, ErrorKind::LimitExceeded);
        let (result, pass_count) = run_passes(&request, &segments);
        assert_eq!(
            (summarize_buckets(&result), pass_count),
            ((expected.clone(), other_count), 2),
            "seed {seed}"
        );

        expected.iter_mut().for_each(|bucket| bucket.2 = None);
        let result = run_pass(&create_request(terms, None), &segments).unwrap();
        assert_eq!(summarize_buckets(&result), (expected, other_count), "seed {seed}");
    }
}

#[test]
fn frequent_keys_and_large_distinct_counts_agree_with_the_documents() {
    let mut random = Rng::with_seed(1);
    let generate_row = |_| ((random.f64() * 3.5).exp2() as i64, random.i64(0..1 << 24), random.u32(..2_500));
    let rows: Vec<_> = (0..40_000).map(generate_row).collect();
    let segments = build_segments(rows.iter().map(|(key, user, pod)| {
        json!({"key": key, "name": format!("k{key}"), "user": user, "pod": format!("pod{pod}"),
            "text": format!("the request of pod {pod} has {}", if pod % 2 == 0 { "failed" } else { "ended with 5" })})
    }));
    for (field, distinct_field) in [("key", "user"), ("name", "pod"), ("key", "text")] {
        let terms = TermsAggregation { size: 20, ..TermsAggregation::new(create_source(field)) };
        let result = run_pass(&create_request(terms, Some(distinct_field)), &segments).unwrap();
        let (buckets, other_count) = summarize_buckets(&result);
        assert_eq!((buckets.len(), other_count), (11, 0));
        for (key, row_count, distinct_count) in buckets {
            let has_key = |row: &&(i64, _, _)| {
                [Value::Integer(row.0), Value::String(format!("k{}", row.0))].contains(&key)
            };
            let get_value = |row: &(_, i64, u32)| if distinct_field == "user" { row.1 } else { row.2.into() };
            let values: Vec<_> = rows.iter().filter(has_key).map(get_value).collect();
            let expected = BTreeSet::from_iter(&values).len() as f64;
            let tolerance = if expected > 3_000.0 { 0.03 * expected } else { 0.0 };
            assert_eq!(row_count, values.len() as u64, "{key:?}");
            assert!((distinct_count.unwrap() - expected).abs() <= tolerance, "{key:?}, {distinct_field}");
        }
    }
}

#[test]
fn keys_that_exceed_the_memory_limit_are_selected_in_partitions() {
    // The order needs 16 KB for each of 20,000 keys. The later documents give three keys more values.
    let list_numbers = |count: i64| (0..count).collect::<Vec<_>>();
    let sources = [
        json!({"keys": list_numbers(20_000), "tags": list_numbers(1_700)}),
        json!({"keys": [5, 12_345, 19_999], "tags": -1}),
        json!({"keys": 12_345, "tags": -2}),
    ];
    let order = vec![BucketOrder { path: "distinct".to_owned(), order: SortOrder::Descending }];
    let terms = TermsAggregation { size: 4, order, ..TermsAggregation::new(create_source("keys")) };
    let (result, pass_count) =
        run_passes(&create_request(terms, Some("tags")), &build_segments(sources.into_iter()));
    let expected = [(12_345, 3, 1_702.0), (5, 2, 1_701.0), (19_999, 2, 1_701.0), (0, 1, 1_700.0)]
        .map(|(key, row_count, distinct_count)| (Value::Integer(key), row_count, Some(distinct_count)));
    assert_eq!(summarize_buckets(&result), (expected.to_vec(), 19_996));
    assert_eq!(pass_count, 6, "one failed selection, four partitions and the final pass");
}
