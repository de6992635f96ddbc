//! Cases with known answers: limits, caching, chunk reads, field listing and highlighting.

use dunlin_core::{ErrorKind, HashMap, Result};
use dunlin_query::*;
use dunlin_schema::{FieldMapping, FieldType, Mapping};
use dunlin_segment::{GroupLimits, ReadError};
use serde_json::{Value as Json, json};

use crate::harness::*;

const SECOND: i64 = 1_000 * MILLISECOND;

/// One document a second.
fn build_segment(mapping: &Mapping, sources: impl IntoIterator<Item = Json>, limits: GroupLimits) -> Segment {
    let create_document =
        |(index, source)| Document::new(START_TIME + index * SECOND, 0, 1 + index as u64, &source);
    let documents: Vec<Document> = (0..).zip(sources).map(create_document).collect();
    Segment::build(0, mapping, documents.iter().collect(), limits)
}

fn search_sources(
    request: &SearchRequest,
    mapping: &Mapping,
    sources: impl IntoIterator<Item = Json>,
) -> Result<SearchResult> {
    run_search(
        request,
        mapping,
        &[build_segment(mapping, sources, GroupLimits::default())],
        &mut Access::Plain,
    )
}

fn declare_field(name: &str, field: FieldMapping) -> Mapping {
    Mapping { fields: [(name.to_owned(), field)].into(), ..Mapping::default() }
}

fn create_match(field: &str, text: &str) -> Query {
    Query::from_predicate(field, Predicate::Match(MatchOptions::new(Literal::from_text(text), Operator::Or)))
}

fn create_time_filter(start_seconds: i64, end_seconds: i64) -> Query {
    let create_bound = |seconds| {
        Some(RangeBound {
            value: create_date(START_TIME + seconds * SECOND),
            is_inclusive: true,
            is_normalized: false,
        })
    };
    Query::from_predicate(
        TIMESTAMP_FIELD,
        Predicate::Range { lower: create_bound(start_seconds), upper: create_bound(end_seconds) },
    )
}

fn create_time_histogram(
    field: &str,
    milliseconds: i64,
    end_seconds: Option<i64>,
    children: Vec<Aggregation>,
) -> Aggregation {
    let histogram = DateHistogramAggregation {
        source: create_source(field),
        rounding: DateRounding {
            interval: Interval::Fixed(milliseconds),
            time_zone: TimeZoneId::UTC,
            offset_milliseconds: 0,
        },
        min_doc_count: 0,
        extended_bounds: Box::new(HistogramBounds {
            min: None,
            max: end_seconds.map(|seconds| Literal::from_timestamp(START_TIME + seconds * SECOND)),
        }),
        hard_bounds: Box::default(),
        order: Vec::new(),
    };
    create_aggregation("time", AggregationKind::DateHistogram(histogram), children)
}

fn create_terms(field: &str, include: Option<TermFilter>, children: Vec<Aggregation>) -> Aggregation {
    let terms = TermsAggregation {
        size: 1_000,
        min_doc_count: 1,
        order: Vec::new(),
        include,
        exclude: None,
        ..TermsAggregation::new(create_source(field))
    };
    create_aggregation("terms", AggregationKind::Terms(terms), children)
}

fn create_pipeline(name: &str, kind: PipelineKind, path: &str) -> Aggregation {
    let pipeline = Pipeline { kind, paths: vec![path.to_owned()], gap_policy: GapPolicy::Skip };
    create_aggregation(name, AggregationKind::Pipeline(pipeline), Vec::new())
}

fn create_newest_request(query: Query, size: u32) -> SearchRequest {
    let sort = vec![SortField::new(SortKey::Field(TIMESTAMP_FIELD.to_owned()), SortOrder::Descending)];
    SearchRequest {
        query,
        sort,
        size,
        track_total_hits: TrackTotalHits::Disabled,
        ..SearchRequest::default()
    }
}

fn create_aggregation_request(aggregation: Aggregation) -> SearchRequest {
    SearchRequest { size: 0, aggregations: vec![aggregation], ..SearchRequest::default() }
}

fn get_buckets(result: &SearchResult) -> &[Bucket] {
    let AggregationResult::Buckets { buckets, .. } = &result.aggregations[0] else { panic!("{result:?}") };
    buckets
}

#[test]
fn cache_key_ignores_the_time_range_outside_the_segment() {
    let mapping = Mapping::default();
    let summary = build_segment(&mapping, vec![json!({}); 10], GroupLimits::default()).built.summary;
    let compute_key = |start_seconds, end_seconds, text, mapping: &Mapping| {
        let filter = vec![create_time_filter(start_seconds, end_seconds), create_match("level", text)];
        let query = Query::Bool(BoolQuery { filter, ..BoolQuery::default() });
        let request = SearchRequest {
            query,
            ..create_aggregation_request(create_time_histogram(
                TIMESTAMP_FIELD,
                1_000,
                Some(end_seconds),
                Vec::new(),
            ))
        };
        SearchPlan::compile(&request, mapping).unwrap().get_cache_key(summary.time_range, HitMode::Collect)
    };
    let key = compute_key(-60, 60, "error", &mapping);
    assert_eq!(key, compute_key(-50, 70, "error", &mapping));
    assert_eq!(
        key,
        compute_key(-60, 60, "error", &declare_field("other", FieldMapping::new(FieldType::Keyword)))
    );
    assert_ne!(
        key,
        compute_key(-60, 60, "error", &declare_field("level", FieldMapping::new(FieldType::Keyword)))
    );
    assert_ne!(key, compute_key(1, 60, "error", &mapping));
    assert_ne!(key, compute_key(-60, 60, "warn", &mapping));
}

#[test]
fn summary_answers_a_count_but_no_histogram() {
    let segment = build_segment(&Mapping::default(), vec![json!({}); 10], GroupLimits::default());
    let search_summary = |request: SearchRequest| {
        let plan = SearchPlan::compile(&request, &Mapping::default()).unwrap();
        let result = plan.search_summary(&segment.create_context(HitMode::Collect))?.finalize(&request);
        Some(result.unwrap().total?.value)
    };
    let histogram =
        create_aggregation_request(create_time_histogram(TIMESTAMP_FIELD, 10_000, None, Vec::new()));
    assert_eq!(search_summary(SearchRequest { aggregations: Vec::new(), ..histogram.clone() }), Some(10));
    assert_eq!(search_summary(histogram), None);
}

#[test]
fn newest_rows_and_identifiers_read_few_chunks() {
    let mapping = Mapping::default();
    let sources = (0..2_000_u64)
        .map(|index| json!({"message": "done", "trace": format!("{:x}", (index + 99) * 0x9e37_79b9_7f4a)}));
    let segment = build_segment(
        &mapping,
        sources,
        GroupLimits { max_rows: 50, chunk_bytes: 64, ..GroupLimits::default() },
    );
    let count_chunks = |request: &SearchRequest| {
        let plan = SearchPlan::compile(request, &mapping).unwrap();
        let read_chunk = |range: dunlin_core::ChunkRange| {
            (range, segment.built.bytes.slice(range.offset as usize..range.to_range().end as usize))
        };
        let chunks: HashMap<_, _> =
            plan.list_first_chunks(&segment.built.summary).into_iter().map(read_chunk).collect();
        assert_eq!(segment.search_cold(&plan, &segment.create_context(HitMode::Collect)).unwrap().1, 1);
        let Err(ReadError::NeedChunks(ranges)) =
            plan.search_segment(&segment.create_context(HitMode::Collect), &segment.reader, &chunks)
        else {
            panic!("the search read no chunk")
        };
        ranges.len()
    };
    let lookup = SearchRequest {
        query: create_match("*", &format!("{:x}", 500 * 0x9e37_79b9_7f4a_u64)),
        ..SearchRequest::default()
    };
    assert!(!lookup.needs_statistics());
    let chunks_per_group = segment.reader.list_chunks().len().div_ceil(segment.reader.get_group_count());
    assert!(count_chunks(&lookup) <= chunks_per_group);
    assert!(count_chunks(&create_newest_request(Query::MatchAll, 10)) <= 2);
    assert!(count_chunks(&create_newest_request(create_match("message", "done"), 10)) <= 24);
    assert_eq!(segment.reader.get_group_count(), 40);
}

#[test]
fn older_segment_is_skipped_once_hits_and_total_are_known() {
    let mapping = Mapping::default();
    let segment = build_segment(&mapping, vec![json!({}); 10], GroupLimits::default());
    let mut older = segment.built.summary.clone();
    (older.time_range.start, older.time_range.end) = (START_TIME - 9 * SECOND, START_TIME - SECOND);
    let cases = [
        (5, TrackTotalHits::UpTo(9), None),
        (5, TrackTotalHits::UpTo(10), Some(HitMode::Skip)),
        (11, TrackTotalHits::Disabled, Some(HitMode::Collect)),
    ];
    for (size, track_total_hits, expected) in cases {
        let request = SearchRequest { track_total_hits, ..create_newest_request(Query::MatchAll, size) };
        let plan = SearchPlan::compile(&request, &mapping).unwrap();
        assert_eq!(
            plan.select_hit_mode(
                &older,
                &segment.search_cold(&plan, &segment.create_context(HitMode::Collect)).unwrap().0
            ),
            expected
        );
    }
}

#[test]
fn statistics_are_needed_only_for_ranked_hits() {
    let query = create_match("message", "disk slow");
    assert!(SearchRequest { query: query.clone(), ..SearchRequest::default() }.needs_statistics());
    assert!(!SearchRequest { query: query.clone(), size: 0, ..SearchRequest::default() }.needs_statistics());
    assert!(!create_newest_request(query, 10).needs_statistics());
}

#[test]
fn requests_past_a_limit_or_with_a_wrong_type_are_refused() {
    let mapping = declare_field("count", FieldMapping::new(FieldType::Long));
    let create_request = |query| SearchRequest { query, ..SearchRequest::default() };
    let create_regexp = |pattern: &str| {
        create_request(Query::from_predicate(
            "a",
            Predicate::Regexp { pattern: pattern.to_owned(), case_mode: CaseMode::Sensitive },
        ))
    };
    let deep_query = (0..300).fold(Query::MatchAll, |query, _| Query::ConstantScore(Box::new(query)));
    let wide_query = Query::Bool(BoolQuery { should: vec![Query::MatchAll; 5_000], ..BoolQuery::default() });
    let cycle = vec![
        create_pipeline("a", PipelineKind::CumulativeSum, "b"),
        create_pipeline("b", PipelineKind::CumulativeSum, "a"),
    ];
    let cardinality =
        create_aggregation("distinct", AggregationKind::Cardinality(create_source("tags")), Vec::new());
    let cases = [
        (
            SearchRequest { from: 9_999, size: 2, ..SearchRequest::default() },
            ErrorKind::LimitExceeded,
            "Result window",
        ),
        (create_request(deep_query), ErrorKind::LimitExceeded, "nested deeper"),
        (create_request(wide_query), ErrorKind::LimitExceeded, "clauses"),
        (create_request(create_match("a", &"word ".repeat(5_000))), ErrorKind::LimitExceeded, "tokens"),
        (create_regexp("(.{900}){900}"), ErrorKind::LimitExceeded, "bytes"),
        (create_regexp("a&b"), ErrorKind::Unsupported, "[&]"),
        (create_request(create_match("count", "many")), ErrorKind::InvalidArgument, "[many]"),
        (
            create_aggregation_request(create_time_histogram(TIMESTAMP_FIELD, 1, Some(86_400), Vec::new())),
            ErrorKind::LimitExceeded,
            "too many buckets",
        ),
        (
            create_aggregation_request(create_time_histogram(TIMESTAMP_FIELD, 1, None, cycle)),
            ErrorKind::InvalidArgument,
            "Cyclical",
        ),
        (
            create_aggregation_request(create_pipeline("a", PipelineKind::CumulativeSum, "_count")),
            ErrorKind::InvalidArgument,
            "parent",
        ),
        (create_aggregation_request(create_terms("_id", None, Vec::new())), ErrorKind::Unsupported, "[_id]"),
        (
            create_aggregation_request(create_time_histogram(
                TIMESTAMP_FIELD,
                1,
                Some(60),
                vec![cardinality.clone(); 100],
            )),
            ErrorKind::LimitExceeded,
            "values",
        ),
        (
            create_request(Query::DisMax {
                queries: vec![create_regexp("a.*b").query; 3_000],
                tie_breaker: 0.0,
            }),
            ErrorKind::LimitExceeded,
            "patterns",
        ),
        // Each of 20,000 buckets holds 16 KB of hashes.
        (
            create_aggregation_request(create_terms("keys", None, vec![cardinality])),
            ErrorKind::LimitExceeded,
            "256 MiB",
        ),
    ];
    let source = json!({"keys": (0..20_000).collect::<Vec<_>>(), "tags": (0..2_000).collect::<Vec<_>>()});
    let segments = [build_segment(&mapping, [source], GroupLimits::default())];
    for (request, kind, message) in cases {
        let error = run_search(&request, &mapping, &segments, &mut Access::Plain).unwrap_err();
        assert!(error.kind == kind && error.message.contains(message), "{error:?} lacks {message}");
    }
}

#[test]
fn partitions_split_the_terms() {
    let list_keys = |index| {
        let request = create_aggregation_request(create_terms(
            "key",
            Some(TermFilter::Partition { index, count: 3 }),
            Vec::new(),
        ));
        let result =
            search_sources(&request, &Mapping::default(), (0..90).map(|key| json!({"key": key}))).unwrap();
        assert!(get_buckets(&result).len() > 10);
        get_buckets(&result).iter().map(|bucket| bucket.key.clone()).collect::<Vec<_>>()
    };
    let mut keys: Vec<BucketKey> = (0..3).flat_map(list_keys).collect();
    keys.sort();
    assert_eq!(keys, (0..90).map(|key| BucketKey::Value(Value::Integer(key))).collect::<Vec<_>>());
}

#[test]
fn chained_pipelines_and_moving_functions_have_known_values() {
    let sum = AggregationKind::Metric { source: create_source("size"), metric: Metric::Stats };
    let create_moving = |function| {
        create_pipeline("moving", PipelineKind::MovingFunction { function, window: 3, shift: 1 }, "stats.sum")
    };
    let children = vec![
        create_pipeline("slope", PipelineKind::Derivative { unit_milliseconds: Some(60_000) }, "total"),
        create_pipeline("total", PipelineKind::CumulativeSum, "stats[sum]"),
        create_aggregation("stats", sum, Vec::new()),
        create_moving(MovingFunction::Min),
        create_moving(MovingFunction::StandardDeviation),
        create_moving(MovingFunction::LinearWeightedAverage),
        create_moving(MovingFunction::ExponentialAverage { alpha: 0.5 }),
        create_moving(MovingFunction::Holt { alpha: 0.5, beta: 0.5 }),
    ];
    let request = create_aggregation_request(create_time_histogram(TIMESTAMP_FIELD, 1_000, None, children));
    let result =
        search_sources(&request, &Mapping::default(), [2, 4, 6].map(|size| json!({"size": size}))).unwrap();
    let last = &get_buckets(&result)[2].children;
    assert_eq!(last[0], AggregationResult::Derivative { value: Some(6.0), normalized_value: Some(360.0) });
    let expected = [2.0, (8.0_f64 / 3.0).sqrt(), 28.0 / 7.0, 4.5, 4.75];
    assert_eq!(
        last[3..],
        expected.map(|value| AggregationResult::Metric { value: Some(value), is_date: false })
    );
}

#[test]
fn declared_date_format_reads_values_and_literals() {
    let mapping = declare_field(
        "day",
        FieldMapping { date_format: Some("dd/MM/yyyy".to_owned()), ..FieldMapping::new(FieldType::Date) },
    );
    let value = Literal { default_format_zone: Some(TimeZoneId::UTC), ..Literal::from_text("15/01/2026") };
    let query = Query::from_predicate(
        "day",
        Predicate::Range {
            lower: Some(RangeBound { value, is_inclusive: false, is_normalized: false }),
            upper: None,
        },
    );
    let sources = ["31/12/2025", "15/01/2026", "01/02/2026", "never"].map(|day| json!({"day": day}));
    let result = search_sources(&create_newest_request(query, 10), &mapping, sources).unwrap();
    assert_eq!(result.hits.iter().map(|hit| hit.row).collect::<Vec<_>>(), [2]);
}

#[test]
fn indexes_with_different_mappings_merge() {
    let alias =
        FieldMapping { source_path: Some(TIMESTAMP_FIELD.to_owned()), ..FieldMapping::new(FieldType::Date) };
    let request = create_aggregation_request(create_time_histogram("time", 60_000, None, Vec::new()));
    let mut merged = PartialResult::default();
    for mapping in [declare_field("time", alias.clone()), Mapping::default(), declare_field("time", alias)] {
        let segment =
            build_segment(&mapping, [json!({"time": format_date(START_TIME)})], GroupLimits::default());
        let plan = SearchPlan::compile(&request, &mapping).unwrap();
        merged
            .merge(&segment.search_cold(&plan, &segment.create_context(HitMode::Skip)).unwrap().0, &request)
            .unwrap();
    }
    assert_eq!(get_buckets(&merged.finalize(&request).unwrap())[0].doc_count, 3);
}

#[test]
fn fields_are_listed_with_their_kinds() {
    let request = SearchRequest { kind: RequestKind::ListFields, ..SearchRequest::default() };
    let sources = [json!({"a": {"b": 1}, "seen": "2026-01-02T03:04:05Z"}), json!({"a.b": [1.5, "x", true]})];
    let fields = search_sources(&request, &Mapping::default(), sources)
        .unwrap()
        .into_index_fields()
        .remove(INDEX_NAME)
        .unwrap();
    let date = ValueKinds { has_dates: true, ..ValueKinds::default() };
    let mixed = ValueKinds {
        has_strings: true,
        has_dates: false,
        has_integers: true,
        has_floats: true,
        has_booleans: true,
    };
    assert_eq!(
        fields,
        [(TIMESTAMP_FIELD, date), ("a.b", mixed), ("seen", date)]
            .map(|(path, kinds)| (path.to_owned(), kinds))
            .into()
    );
}

#[test]
fn highlighter_marks_positive_clauses_of_the_field() {
    let phrase = Predicate::Phrase {
        value: Literal::from_text("timed out"),
        slop: 0,
        is_prefix: false,
        fragment: None,
    };
    let query = Query::Bool(BoolQuery {
        filter: vec![
            Query::from_predicate("message", phrase),
            create_match("level", "error"),
            create_match("*", "café"),
        ],
        must_not: vec![create_match("message", "retry")],
        ..BoolQuery::default()
    });
    let plan = SearchPlan::compile(&create_newest_request(query, 1), &Mapping::default()).unwrap();
    let text = "Error: CAFÉ timed out, retry timed";
    let list_matches = |requires_field_match| {
        let ranges = plan.create_highlighter("message", "message", requires_field_match).find_matches(text);
        ranges.into_iter().map(|range| &text[range]).collect::<Vec<_>>()
    };
    assert_eq!(list_matches(true), ["CAFÉ", "timed", "out"]);
    assert_eq!(list_matches(false), ["Error", "CAFÉ", "timed", "out"]);

    let request = create_newest_request(create_match("tags.keyword", "blue"), 1);
    let plan = SearchPlan::compile(&request, &Mapping::default()).unwrap();
    let highlighter = plan.create_highlighter("tags", "tags.keyword", true);
    assert_eq!(["blue", "blue-green"].map(|value| highlighter.find_matches(value).len()), [1, 0]);
}

/// A search for every row skips no row group. Later groups have shorter lines, so their scores are slightly higher.
#[test]
fn ranked_search_skips_only_groups_without_a_hit() {
    const ROW_COUNT: usize = 3_000;
    let create_source = |row: usize| {
        let words = ["card declined", "card card accepted", "disk slow", "declined by e7"][row % 4];
        let padding = " and so on".repeat(8) + &" more".repeat((ROW_COUNT - row) / 400 + row % 3);
        json!({"message": format!("{words}{padding} {row}"), "note": (["card", "slow card", "-"][row % 3]), "tags": ["disk", words]})
    };
    let mapping = Mapping::default();
    let limits = GroupLimits { max_rows: 200, ..GroupLimits::default() };
    let segments = [build_segment(&mapping, (0..ROW_COUNT).map(create_source), limits)];
    let create_alternatives = |tie_breaker| Query::DisMax {
        queries: vec![
            create_match("message", "card"),
            create_match("note", "card"),
            create_match("tags", "card"),
        ],
        tie_breaker,
    };
    let clauses = vec![create_match("message", "disk"), create_match("note.keyword", "card")];
    for query in [
        create_match("message", "card"),
        create_match("message", "card declined slow"),
        create_match("message", "declined e7"),
        create_match("note", "slow"),
        Query::Boost { query: Box::new(create_match("message", "disk")), boost: 2.5 },
        Query::Bool(BoolQuery { should: clauses, ..BoolQuery::default() }),
        create_alternatives(0.0),
        create_alternatives(0.7),
    ] {
        let find_hits = |size: usize| {
            let request = SearchRequest { query: query.clone(), size: size as _, ..SearchRequest::default() };
            let hits = run_search(&request, &mapping, &segments, &mut Access::Plain).unwrap().hits;
            hits.iter().map(|hit| (hit.row, hit.score)).collect::<Vec<_>>()
        };
        let all_hits = find_hits(ROW_COUNT);
        for size in [1, 10, 150] {
            assert_eq!(find_hits(size), all_hits[..size], "{query:?}");
        }
    }
}

#[test]
fn open_range_of_booleans_matches_no_number() {
    let sources = [json!({"flag": 7}), json!({"flag": true}), json!({"flag": false}), json!({"flag": 0.5})];
    let documents = Vec::from_iter(
        (1..).zip(&sources).map(|(sequence, source)| Document::new(START_TIME, 0, sequence, source)),
    );
    let segments = [Segment::build(0, &Mapping::default(), documents.iter().collect(), Default::default())];
    for (text, is_inclusive, expected) in
        [("true", false, 0), ("true", true, 1), ("false", false, 1), ("false", true, 2)]
    {
        let lower = Some(RangeBound { value: Literal::from_text(text), is_inclusive, is_normalized: false });
        let request = SearchRequest {
            query: Query::from_predicate("flag", Predicate::Range { lower, upper: None }),
            ..SearchRequest::default()
        };
        for mut access in [Access::Plain, Access::RowScan] {
            let result = run_search(&request, &Mapping::default(), &segments, &mut access).unwrap();
            assert_eq!(result.total.unwrap().value, expected, "{text}, is_inclusive {is_inclusive}");
        }
    }
}
