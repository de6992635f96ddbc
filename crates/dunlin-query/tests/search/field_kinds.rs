//! Whether an undeclared field is mixed or absent depends only on the live rows in the time range.

use dunlin_core::HashMap;
use dunlin_query::*;
use dunlin_schema::Mapping;
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::{Value as Json, json};

use crate::generate_data::pick;
use crate::harness::*;

const PATHS: [&str; 4] = ["a", "b", "c", "d"];
const DOCUMENT_COUNT: u64 = 60;
/// Each row has a timestamp of its own.
const TIME_STEP: i64 = 1_000 * MILLISECOND;

/// Each field has one usual kind of value, and about one row of another.
fn generate_documents(random: &mut Rng) -> Vec<Document> {
    let kinds = [
        vec![Json::Null],
        vec![json!("5"), json!("5.0"), json!("40"), json!("-5"), json!(""), json!("true")],
        vec![json!(5), json!(40), json!(0.5), json!(true)],
        vec![json!("2026-01-02T03:04:05Z")],
        vec![json!("get 5"), json!("a:5"), json!("b:5")],
    ];
    let usual_kinds = PATHS.map(|_| pick(random, &kinds));
    let generate_document = |sequence| {
        let (mut source, mut is_unusual) = (json!({}), false);
        for (path, usual_values) in PATHS.iter().zip(&usual_kinds) {
            let has_other_kind = random.u64(..DOCUMENT_COUNT) == 0;
            let values = if has_other_kind { pick(random, &kinds) } else { usual_values.clone() };
            source[path] = pick(random, &values);
            is_unusual |= has_other_kind;
        }
        let document = Document::new(START_TIME + sequence as i64 * TIME_STEP, 0, sequence, &source);
        Document { is_deleted: random.u8(..10) < if is_unusual { 5 } else { 1 }, ..document }
    };
    (1..=DOCUMENT_COUNT).map(generate_document).collect()
}

fn generate_request(random: &mut Rng, start_time: i64) -> SearchRequest {
    let path = pick(random, &PATHS);
    let words = Predicate::Match(MatchOptions::new(Literal::from_text("get 5"), Operator::Or));
    let fragment = Some(FragmentScope::TextOrClause(format!("{path}:5")));
    let clause = match random.u8(..7) {
        0 => Query::MatchAll,
        1 => Query::from_predicate(path, Predicate::Exists),
        2 => Query::from_predicate(path, Predicate::Terms(vec![create_number(5)])),
        3 => Query::from_predicate(
            path,
            Predicate::Prefix { prefix: "4".into(), case_mode: CaseMode::Sensitive },
        ),
        4 => Query::from_predicate(path, words),
        5 => Query::from_predicate("*", words),
        _ => Query::from_predicate(
            path,
            Predicate::Phrase { value: Literal::from_text("5"), slop: 0, is_prefix: false, fragment },
        ),
    };
    let lower = Some(RangeBound { value: create_date(start_time), is_inclusive: true, is_normalized: false });
    let mut query = BoolQuery {
        filter: vec![Query::from_predicate(TIMESTAMP_FIELD, Predicate::Range { lower, upper: None })],
        ..BoolQuery::default()
    };
    if random.u8(..4) == 0 { &mut query.must_not } else { &mut query.filter }.push(clause);
    let names =
        [vec![TIMESTAMP_FIELD], vec![TIMESTAMP_FIELD, pick(random, &PATHS)], vec![pick(random, &PATHS)]];
    let create_key = |name: &str| SortField::new(SortKey::Field(name.to_owned()), SortOrder::Descending);
    SearchRequest {
        query: Query::Bool(query),
        sort: pick(random, &names).into_iter().map(create_key).collect(),
        size: DOCUMENT_COUNT as u32,
        track_total_hits: TrackTotalHits::Disabled,
        ..SearchRequest::default()
    }
}

/// Runs all passes, as a root does. Also returns whether the last one replaced the first.
fn list_hits(request: &SearchRequest, segments: &[Segment]) -> (Vec<(u64, Vec<Value>)>, bool) {
    let run_pass = |request: &SearchRequest| {
        let access = &mut Access::Optimized { cache: &mut HashMap::default(), max_round_count: 6 };
        run_pass(request, &Mapping::default(), segments, access).unwrap()
    };
    let mut result = run_pass(request);
    let mut inspection = FieldInspection::new(request, &mut result);
    while let Some(request) = inspection.create_pass_request() {
        inspection.apply_result(&request, run_pass(&request));
    }
    let final_result = inspection.create_final_request().map(|request| run_pass(&request));
    let is_replaced = final_result.is_some();
    let hits = final_result.unwrap_or(result).hits.into_iter();
    (hits.map(|hit| (hit.sequence.0, hit.sort_values)).collect(), is_replaced)
}

#[test]
fn hits_do_not_depend_on_segments_deleted_rows_or_page_size() {
    let (mapping, mut replaced_count) = (Mapping::default(), 0);
    for seed in 0..200 {
        let random = &mut Rng::with_seed(seed);
        let documents = generate_documents(random);
        let start_time = START_TIME + random.i64(0..DOCUMENT_COUNT as i64 / 2) * TIME_STEP;
        let visible =
            documents.iter().filter(|document| !document.is_deleted && document.timestamp >= start_time);
        let reference = [Segment::build(0, &mapping, visible.collect(), GroupLimits::default())];
        let limits =
            GroupLimits { max_rows: pick(random, &[3, 10, 70]), chunk_bytes: 64, ..GroupLimits::default() };
        let parts = documents.chunks(random.usize(4..30)).rev().zip(0..);
        let segments: Vec<_> = parts
            .map(|(part, number)| Segment::build(number, &mapping, part.iter().collect(), limits))
            .collect();
        let layouts = [merge_by_shard(&segments, &mapping, limits), segments];
        for _ in 0..10 {
            let request = generate_request(random, start_time);
            let (expected, is_replaced) = list_hits(&request, &reference);
            replaced_count += usize::from(is_replaced);
            for (layout, size) in layouts.iter().flat_map(|layout| [1, 3, 100].map(|size| (layout, size))) {
                let (actual, _) = list_hits(&SearchRequest { size, ..request.clone() }, layout);
                let expected = &expected[..expected.len().min(size as usize)];
                assert_eq!(
                    actual,
                    expected,
                    "seed {seed}, {} segments, size {size}: {request:?}",
                    layout.len()
                );
            }
        }
    }
    assert!(
        (200..1_800).contains(&replaced_count),
        "{replaced_count} of 2,000 requests had a mixed or absent field"
    );
}
