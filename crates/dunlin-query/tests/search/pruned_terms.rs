//! Responses without the rare keys of `terms` give the result of complete ones.

use dunlin_query::*;
use dunlin_schema::Mapping;
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::{Value as Json, json};

use crate::harness::*;

/// `generate_key` gets the number of a segment.
fn build_segments(row_counts: &[usize], mut generate_key: impl FnMut(u64) -> Json) -> Vec<Segment> {
    let mut sequence = 0;
    let build_segment = |(number, &row_count): (u64, &usize)| {
        let documents = Vec::from_iter((0..row_count).map(|_| {
            sequence += 1;
            let source = json!({"key": generate_key(number), "bytes": sequence % 100, "level": sequence % 3});
            Document::new(START_TIME + sequence as i64 * MILLISECOND, 0, sequence, &source)
        }));
        Segment::build(number, &Mapping::default(), documents.iter().collect(), GroupLimits::default())
    };
    (0..).zip(row_counts).map(build_segment).collect()
}

/// Searches some of `segments` and sends the others to up to four children, which do the same.
fn search_tree(
    request: &SearchRequest,
    segments: &[Segment],
    random: &mut Rng,
    sent_bytes: &mut usize,
) -> PartialResult {
    let plan = SearchPlan::compile(request, &Mapping::default()).unwrap();
    let (own_segments, others) = segments.split_at(if segments.len() == 1 { 1 } else { random.usize(..2) });
    let mut merged = PartialResult::default();
    for child_segments in others.chunks(others.len().div_ceil(random.usize(2..5)).max(1)) {
        let mut response = search_tree(request, child_segments, random, sent_bytes);
        response.prune_terms(request, 0).unwrap();
        let bytes = postcard::to_stdvec(&response).unwrap();
        *sent_bytes += bytes.len();
        merged.merge(&postcard::from_bytes(&bytes).unwrap(), request).unwrap();
    }
    for segment in own_segments {
        let context = segment.create_context(HitMode::Collect);
        merged
            .merge(&plan.search_segment(&context, &segment.reader, &segment.built.bytes).unwrap(), request)
            .unwrap();
    }
    merged
}

/// Checks the result, and returns the number of passes and the bytes of their responses.
fn check_pruned_search(request: &SearchRequest, segments: &[Segment], random: &mut Rng) -> (usize, usize) {
    let expected = run_search(request, &Mapping::default(), segments, &mut Access::RowScan).unwrap();
    let (mut request, mut sent_bytes) =
        (request.create_pruning_request().unwrap_or_else(|| request.clone()), 0);
    for pass_count in 1..=3 {
        let mut merged = search_tree(&request, segments, random, &mut sent_bytes);
        let unresolved = merged.clone();
        let Some(next_request) = merged.resolve_pruned_terms(&request).unwrap() else {
            for merged in [merged, unresolved] {
                // Unlike equality, the text tells 7 from 7.0.
                let actual = merged.finalize(&request).unwrap().aggregations;
                assert_eq!(format!("{actual:?}"), format!("{:?}", expected.aggregations), "{request:?}");
            }
            return (pass_count, sent_bytes);
        };
        assert!(unresolved.finalize(&request).is_err());
        request = next_request;
    }
    panic!("the third pass has omitted keys");
}

fn create_request(aggregations: Vec<(TermsAggregation, Vec<Aggregation>)>) -> SearchRequest {
    let create = |(terms, children)| create_aggregation("terms", AggregationKind::Terms(terms), children);
    SearchRequest {
        size: 0,
        aggregations: aggregations.into_iter().map(create).collect(),
        ..SearchRequest::default()
    }
}

fn create_terms(field: &str, size: u32) -> TermsAggregation {
    TermsAggregation { size, ..TermsAggregation::new(create_source(field)) }
}

const KEY_GENERATORS: [fn(u64) -> Json; 4] = [
    |rank| json!(rank * 618_033 % 1_000_000),
    |rank| json!(rank.wrapping_mul(0x1E37_79B9_7F4A_7C15) as i64),
    |rank| json!(format!("user{rank}")),
    |rank| json!(format!("the request of user {rank} has failed")),
];

#[test]
fn pruned_responses_give_exact_results() {
    let mut pass_counts = [0; 4];
    for seed in 0..100 {
        let random = &mut Rng::with_seed(seed);
        let row_counts =
            Vec::from_iter((0..random.usize(2..14)).map(|_| 1 + (random.usize(..3_000) >> random.u8(..3))));
        let (generate_key, bit_count) = (KEY_GENERATORS[random.usize(..4)], f64::from(random.u8(6..18)));
        // How far the frequent keys differ between segments, and the segment with keys of other types.
        let (shift, odd_segment) = ([0, 0, 1, 7, 1_000][random.usize(..5)], random.u64(..15));
        let segments = build_segments(&row_counts, |number| {
            let mut draw_key = || generate_key((random.f64() * bit_count).exp2() as u64 + shift * number);
            let keys = [draw_key(), draw_key()];
            match random.u8(..if number == odd_segment { 40 } else { 1 }) {
                1..4 => json!(keys),
                4 => json!(keys[0].as_f64()),
                5 => json!(0.5),
                6..9 => json!(keys[0].to_string()),
                _ if random.u8(..50) == 0 => Json::Null,
                _ => keys[0].clone(),
            }
        });
        for _ in 0..8 {
            let mut draw_aggregation = |field| {
                let mut terms = create_terms(field, random.u32(1..30) >> random.u8(..3) | 1);
                let create_order = |path: &str, order| BucketOrder { path: path.to_owned(), order };
                match random.u8(..12) {
                    0 => {
                        terms.order =
                            ["_count", "_key"].map(|path| create_order(path, SortOrder::Descending)).to_vec()
                    }
                    1 => terms.order = vec![create_order("_count", SortOrder::Ascending)],
                    2 => terms.min_doc_count = random.u64(..500),
                    3 => terms.source.missing = Some(Literal::from_text("none")),
                    4 => terms.include = Some(TermFilter::Partition { index: 1, count: 2 }),
                    _ => {}
                }
                let kind = AggregationKind::Metric { source: create_source("bytes"), metric: Metric::Stats };
                (
                    terms,
                    Vec::from_iter(
                        (random.u8(..4) == 0).then(|| create_aggregation("bytes", kind, Vec::new())),
                    ),
                )
            };
            let mut aggregations = ["key", "level", "key"].map(&mut draw_aggregation).to_vec();
            aggregations.truncate(random.usize(1..4));
            pass_counts[check_pruned_search(&create_request(aggregations), &segments, random).0] += 1;
        }
    }
    assert!(pass_counts[1..].iter().all(|&count| count >= 5), "searches by their passes: {pass_counts:?}");
}

#[test]
fn response_size_follows_the_selected_keys() {
    for generate_key in KEY_GENERATORS {
        // With a burst, one key is the most frequent although only one segment has it.
        for (has_burst, expected_pass_count) in [(false, 1), (true, 2)] {
            let random = &mut Rng::with_seed(1);
            let segments = build_segments(&[10_000; 4], |number| {
                let is_burst = has_burst && number == 2 && random.bool();
                generate_key(if is_burst { 0 } else { (random.f64() * 20.0).exp2() as u64 })
            });
            let (request, mut complete_bytes) =
                (create_request(vec![(create_terms("key", 5), Vec::new())]), 0);
            let (pass_count, pruned_bytes) = check_pruned_search(&request, &segments, &mut Rng::with_seed(1));
            search_tree(&request, &segments, &mut Rng::with_seed(1), &mut complete_bytes);
            assert_eq!(pass_count, expected_pass_count);
            assert!(
                8 * pruned_bytes < pass_count * complete_bytes,
                "{pruned_bytes} bytes against {complete_bytes}"
            );
        }
    }
}

#[test]
fn row_groups_with_many_strings_list_only_the_frequent_ones() {
    let mut pass_counts = [0; 4];
    for seed in 0..24 {
        let random = &mut Rng::with_seed(seed);
        let row_counts =
            Vec::from_iter((0..4).map(|number| if number == 0 { 12_000 } else { random.usize(1..12_000) }));
        let shift = [0, 0, 3, 10_000][seed as usize % 4];
        let segments = build_segments(&row_counts, |number| {
            let rank = (random.f64() * 12.0).exp2() as u64 + shift * number;
            match (seed % 5, number, random.u8(..100)) {
                (0, _, 0) => Json::Null,
                (1, 1, 0..5) => json!(7),
                // A `.keyword` field omits it.
                (2, 2, 0) => json!(format!("{rank:x>300}")),
                _ => json!(format!("pod{rank}")),
            }
        });
        for (field, size) in [("key", 1), ("key.keyword", 10), ("key", 20), ("key.keyword", 40)] {
            let mut terms = create_terms(field, size);
            terms.source.missing = random.bool().then(|| Literal::from_text("pod3000"));
            let request = create_request(vec![(terms, Vec::new())]);
            pass_counts[check_pruned_search(&request, &segments, random).0] += 1;
            let pruning_request = request.create_pruning_request().unwrap();
            let [(complete_key, complete_bytes), (pruned_key, pruned_bytes)] = [request, pruning_request]
                .map(|request| {
                    let plan = SearchPlan::compile(&request, &Mapping::default()).unwrap();
                    let result = search_tree(&request, &segments[..1], random, &mut 0);
                    (plan.get_cache_key(dunlin_core::TimeRange::ALL, HitMode::Skip), result.get_memory_size())
                });
            assert_ne!(complete_key, pruned_key);
            assert!(
                size > 10 || seed % 5 == 0 || 4 * pruned_bytes < complete_bytes,
                "{pruned_bytes} bytes against {complete_bytes}"
            );
        }
    }
    assert!(pass_counts[1..].iter().all(|&count| count > 0), "searches by their passes: {pass_counts:?}");
}
