//! Date histograms from the counts by minute in a segment's footer.

use dunlin_query::*;
use dunlin_schema::{FieldType, Mapping};
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::{Value as Json, json};

use crate::filter_keys::{create_mapping, list_predicates};
use crate::harness::*;

const LIMITS: GroupLimits = GroupLimits { max_rows: 500, max_source_bytes: 1 << 20, chunk_bytes: 64 };

fn create_request(query: Query, interval_milliseconds: i64, offset_milliseconds: i64) -> SearchRequest {
    let interval = Interval::Fixed(interval_milliseconds);
    let histogram = AggregationKind::DateHistogram(DateHistogramAggregation {
        source: create_source("@timestamp"),
        rounding: DateRounding { interval, time_zone: TimeZoneId::UTC, offset_milliseconds },
        min_doc_count: 0,
        extended_bounds: Box::default(),
        hard_bounds: Box::default(),
        order: Vec::new(),
    });
    let aggregations = vec![create_aggregation("lines", histogram, Vec::new())];
    SearchRequest {
        query,
        size: 0,
        aggregations,
        track_total_hits: TrackTotalHits::Exact,
        ..SearchRequest::default()
    }
}

/// About 200 rows a minute, each with one of `values` as its `id`.
fn create_documents(rng: &mut Rng, values: &[Json]) -> Vec<Document> {
    let create_document = |row| {
        let source = json!({"id": rng.choice(values), "other": rng.bool()});
        Document::new(START_TIME + rng.i64(0..600_000) * MILLISECOND, 0, row, &source)
    };
    (1..2_000).map(create_document).collect()
}

fn create_range(lower: Literal) -> Predicate {
    Predicate::Range {
        lower: Some(RangeBound { value: lower, is_inclusive: true, is_normalized: false }),
        upper: None,
    }
}

fn draw_query(rng: &mut Rng, depth: u32) -> Query {
    let text =
        rng.choice(["ERROR", "error", "disk full", "full", "500", "404", "-1", "true", "500.0"]).unwrap();
    let field = rng.choice(["id", "id", "id", "id.keyword", "other", "absent"]).unwrap();
    let draw_clauses =
        |rng: &mut Rng| Vec::from_iter((0..rng.usize(..2)).map(|_| draw_query(rng, depth + 1)));
    match rng.u8(..if depth < 2 { 8 } else { 6 }) {
        0 => Query::from_predicate(field, Predicate::Exists),
        1 => Query::from_predicate(field, create_range(Literal::from_text(text))),
        2..6 => Query::from_predicate(field, rng.choice(list_predicates(text)).unwrap()),
        _ => Query::Bool(BoolQuery {
            filter: draw_clauses(rng),
            should: draw_clauses(rng),
            must_not: draw_clauses(rng),
            ..BoolQuery::default()
        }),
    }
}

#[test]
fn stored_counts_agree_with_the_scan() {
    use FieldType::{Double, HalfFloat, Keyword, Long, Text};
    let value_lists = [
        json!(["ERROR", "disk full", null]),
        json!([200, 404, 500, -1, null]),
        json!(["500", "404", "true", ""]),
        json!([true, false, null]),
        json!([500, "500", "ERROR", 500.5]),
        json!([["ERROR", "error"], "ERROR", [500, 404]]),
    ];
    let rng = &mut Rng::with_seed(1);
    for values in &value_lists {
        for field_type in [Long, Double, HalfFloat, Keyword, Text].map(Some).into_iter().chain([None]) {
            let (mapping, mut documents) =
                (create_mapping(field_type), create_documents(rng, values.as_array().unwrap()));
            documents[0].is_deleted = rng.bool();
            let build_segments = |limits| [Segment::build(0, &mapping, documents.iter().collect(), limits)];
            let (plain, counted) = (build_segments(GroupLimits::default()), build_segments(LIMITS));
            assert!(
                plain[0].reader.get_group(0, &plain[0].built.bytes).read_minute_counts().unwrap().is_none()
            );
            let merged = merge_by_shard(&counted, &mapping, LIMITS);
            for _ in 0..60 {
                let start = create_date(START_TIME + rng.i64(-200_000..200_000) * MILLISECOND);
                let filter =
                    vec![draw_query(rng, 0), Query::from_predicate("@timestamp", create_range(start))];
                let query = Query::Bool(BoolQuery { filter, ..BoolQuery::default() });
                let (interval, offset) = (
                    rng.choice([60_000, 60_000, 90_000, 300_000]).unwrap(),
                    rng.choice([0, 0, 0, 1]).unwrap(),
                );
                let request = create_request(query, interval, offset);
                let search = |segments: &[Segment]| {
                    let result = run_search(&request, &mapping, segments, &mut Access::Plain).ok()?;
                    Some(format!("{:?}", (result.total, result.aggregations)))
                };
                let expected = search(&plain);
                for segments in [&counted[..], &merged] {
                    assert_eq!(search(segments), expected, "{values} {field_type:?} {:?}", request.query);
                }
            }
        }
    }
}

/// Bursts that are up to 5 hours apart, each with a few late lines.
fn create_bursts(rng: &mut Rng, first_sequence: u64) -> Vec<Document> {
    let burst_times = [(); 6].map(|()| START_TIME + rng.i64(0..300) * 60_000 * MILLISECOND);
    let create_document = |sequence| {
        let max_delay = if rng.u8(..200) == 0 { 3_600_000 } else { 90_000 };
        let timestamp = rng.choice(burst_times).unwrap() - rng.i64(0..max_delay) * MILLISECOND;
        let id = rng.choice(["ok", "ok", "ok", "ERROR"]);
        Document::new(timestamp, 0, sequence, &json!({"id": id, "other": rng.choice([Some(true), None])}))
    };
    (first_sequence..first_sequence + 2_000).map(create_document).collect()
}

#[test]
fn stored_counts_agree_with_the_scan_under_late_lines_overwrites_merges_and_expiry() {
    let (mapping, rng, mut parts) = (Mapping::default(), &mut Rng::with_seed(2), Vec::<Vec<Document>>::new());
    for step in 0..20 {
        let mut documents = create_bursts(rng, 1 + 2_000 * step);
        // The first new row overwrites an old one. Another old one is deleted.
        for position in (0..parts.len().min(2)).map(|_| rng.usize(..parts.len())).collect::<Vec<_>>() {
            let old = &mut parts[position][rng.usize(..2_000)];
            (old.is_deleted, documents[0].timestamp) = (true, old.timestamp);
        }
        parts.push(documents);
        if parts.len() > 4 {
            parts.remove(rng.usize(..4));
        }
        let build_segments = |limits| {
            let numbered = (0..).zip(&parts);
            Vec::from_iter(
                numbered
                    .map(|(number, part)| Segment::build(number, &mapping, part.iter().collect(), limits)),
            )
        };
        let (plain, counted) = (build_segments(GroupLimits::default()), build_segments(LIMITS));
        let merged = merge_by_shard(&counted, &mapping, LIMITS);
        for _ in 0..30 {
            let request = create_request(draw_query(rng, 0), rng.choice([60_000, 600_000]).unwrap(), 0);
            let search = |segments: &[Segment]| {
                let result = run_search(&request, &mapping, segments, &mut Access::Plain).ok()?;
                Some((result.total, result.aggregations))
            };
            let expected = search(&plain);
            assert!(
                search(&counted) == expected && search(&merged) == expected,
                "step {step}: {:?}",
                request.query
            );
        }
    }
}

#[test]
fn histogram_of_bursts_reads_no_column() {
    let (mapping, documents) = (Mapping::default(), create_bursts(&mut Rng::with_seed(1), 1));
    let segment =
        Segment::build(0, &mapping, documents.iter().collect(), GroupLimits { max_rows: 2_000, ..LIMITS });
    let [term, ..] = list_predicates("error");
    let plan =
        SearchPlan::compile(&create_request(Query::from_predicate("id", term), 60_000, 0), &mapping).unwrap();
    assert_eq!(segment.search_cold(&plan, &segment.create_context(HitMode::Skip)).unwrap().1, 0);
}

#[test]
fn histogram_of_one_condition_reads_no_column() {
    let mapping = Mapping::default();
    let [term, ..] = list_predicates("error");
    for (values, predicate) in
        [(json!(["ok", "ERROR"]), term), (json!([200, 503]), create_range(create_number(500)))]
    {
        let documents = create_documents(&mut Rng::with_seed(1), values.as_array().unwrap());
        let built = [Segment::build(0, &mapping, documents.iter().collect(), LIMITS)];
        let request = create_request(Query::from_predicate("id", predicate), 60_000, 0);
        let plan = SearchPlan::compile(&request, &mapping).unwrap();
        for segment in built.iter().chain(&merge_by_shard(&built, &mapping, LIMITS)) {
            assert_eq!(plan.list_first_chunks(&segment.built.summary), []);
            let (result, round_count) =
                segment.search_cold(&plan, &segment.create_context(HitMode::Skip)).unwrap();
            let expected_count =
                documents.iter().filter(|document| document.fields["id"][0] == values[1]).count();
            assert_eq!(
                (result.finalize(&request).unwrap().total.unwrap().value, round_count),
                (expected_count as u64, 0)
            );
        }
    }
}
