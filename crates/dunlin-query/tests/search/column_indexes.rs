//! Compares seeded searches on in-memory indexes with the plain scan, on segments that are large enough for postings
//! with several blocks, hashed postings and codes of every width. `properties.rs` covers mappings and value types.

use dunlin_query::*;
use dunlin_schema::{FieldKinds, FieldMapping, FieldType, Mapping, ValueKind};
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::json;

use crate::harness::*;
use crate::properties::get_seed_count;

const WORDS: [&str; 8] = ["request", "Timeout", "slow", "query", "größe", "pool", "closed", "don't"];
const SPAN_MILLISECONDS: i64 = 60_000;

fn generate_document(random: &mut Rng, sequence: u64) -> Document {
    let mut draw_skewed = |count: f64| count.powf(random.f64()) as usize;
    let mut source = json!({
        "level": (["", "INFO", "DEBUG", "WARN", "ERROR"][draw_skewed(5.0)]),
        "host": format!("node{:02}", draw_skewed(60.0)),
        "pod": format!("pod-{}", draw_skewed(700.0)),
        "status": 199 + draw_skewed(9.0),
        "user": draw_skewed(1e6) * 618_033 % 1_000_000,
        "account": format!("account/{}", draw_skewed(1e6)),
        "rounded": (1 << 26) + draw_skewed(1e7),
    });
    let [first, second, third] = [(); 3].map(|()| WORDS[random.usize(..WORDS.len())]);
    source["message"] = format!("{first} {second} {} {third}.", random.u32(..)).into();
    source["duration"] = (f64::from(random.i32(-500..20_000)) / 100.0 + 0.001).into();
    source["offset"] = random.i32(..).into();
    source["tags"] = json!([first, third]);
    for path in
        ["host", "user", "account", "duration", "message"].into_iter().filter(|_| sequence.is_multiple_of(7))
    {
        source[path] = if random.bool() { source[path].take() } else { json!(null) };
    }
    let timestamp = START_TIME + random.i64(0..SPAN_MILLISECONDS * MILLISECOND);
    Document { is_deleted: random.u8(..50) == 0, ..Document::new(timestamp, 0, sequence, &source) }
}

fn create_phrase(path: &str, value: Literal) -> Query {
    Query::from_predicate(path, Predicate::Phrase { value, slop: 0, is_prefix: false, fragment: None })
}

fn create_range(path: &str, bounds: [Option<Literal>; 2], is_inclusive: bool) -> Query {
    let create_bound = |value| RangeBound { value, is_inclusive, is_normalized: false };
    let [lower, upper] = bounds.map(|bound| bound.map(create_bound));
    Query::from_predicate(path, Predicate::Range { lower, upper })
}

/// The values are those of `document`, so that conjunctions have matches.
fn generate_query(random: &mut Rng, document: &Document, depth: u32) -> Query {
    if depth == 0 || depth == 1 && random.u8(..4) == 0 {
        let [filter, should, must_not] = [3, 2 * depth + 1, 2].map(|max_count| {
            (0..random.u32(..=max_count) / 2 + random.u32(..4) / 3)
                .map(|_| generate_query(random, document, depth + 1))
                .collect()
        });
        return Query::Bool(BoolQuery { filter, should, must_not, ..BoolQuery::default() });
    }
    let (path, values) = random.choice(&document.fields).unwrap();
    match values[0].as_str() {
        Some(text) if path == "message" => {
            let words: Vec<_> = text.split(' ').skip(random.usize(..4)).take(random.usize(1..3)).collect();
            create_phrase(if random.bool() { path } else { "*" }, Literal::from_text(words.join(" ")))
        }
        Some(text) if random.u8(..6) == 0 => create_phrase("*", Literal::from_text(text)),
        Some(text) if random.u8(..3) == 0 => create_phrase(path, Literal::from_text(text)),
        Some(text) => create_phrase(&format!("{path}.keyword"), Literal::from_text(text)),
        None => match (create_number(&values[0]), random.u8(..4)) {
            (value, 0) => create_range(path, [Some(value), None], random.bool()),
            (value, 1) => create_range(path, [None, Some(value)], random.bool()),
            (value, _) => create_phrase(path, value),
        },
    }
}

fn generate_request(random: &mut Rng, documents: &[Document]) -> SearchRequest {
    let document = random.choice(documents).unwrap();
    let times = [0, SPAN_MILLISECONDS / 2].map(|start| {
        let time = START_TIME + random.i64(start..start + SPAN_MILLISECONDS / 2) * MILLISECOND;
        random.bool().then(|| create_date(time))
    });
    let mut filter = vec![create_range("@timestamp", times, true)];
    filter.extend((0..random.u8(1..3)).map(|_| generate_query(random, document, 0)));
    let interval = Interval::Fixed(random.choice([700, 5_000, 60_000]).unwrap());
    let histogram = AggregationKind::DateHistogram(DateHistogramAggregation {
        source: create_source("@timestamp"),
        rounding: DateRounding { interval, time_zone: TimeZoneId::UTC, offset_milliseconds: 0 },
        min_doc_count: 0,
        extended_bounds: Box::default(),
        hard_bounds: Box::default(),
        order: Vec::new(),
    });
    SearchRequest {
        query: Query::Bool(BoolQuery { filter, ..BoolQuery::default() }),
        sort: vec![SortField::new(SortKey::Field("@timestamp".to_owned()), SortOrder::Descending)],
        size: random.choice([0, 0, 10]).unwrap(),
        aggregations: Vec::from_iter(
            random.bool().then(|| create_aggregation("lines", histogram, Vec::new())),
        ),
        track_total_hits: TrackTotalHits::Exact,
        ..SearchRequest::default()
    }
}

#[test]
fn indexes_agree_with_the_plain_scan_before_during_and_after_their_builds() {
    let random = &mut Rng::with_seed(1);
    let documents: Vec<_> = (1..=80_000).map(|sequence| generate_document(random, sequence)).collect();
    let fields = [("rounded".to_owned(), FieldMapping::new(FieldType::Float))].into();
    let mapping = Mapping { fields, ..Mapping::default() };
    let limits = GroupLimits { max_rows: 9_001, ..GroupLimits::default() };
    let segments: Vec<_> = (0..)
        .zip(documents.chunks(75_000))
        .map(|(number, part)| Segment::build(number, &mapping, part.iter().collect(), limits))
        .collect();
    let (request_count, mut matching_count) = (50 * get_seed_count(24), 0);
    for number in 0..request_count {
        let request = generate_request(random, &documents);
        let [expected, actual] = [Access::Plain, Access::Indexed { builds_eagerly: number % 10 == 9 }]
            .map(|mut access| run_search(&request, &mapping, &segments, &mut access).unwrap());
        assert_eq!(json!(actual), json!(expected), "request {number}: {}", json!(request));
        matching_count += u64::from(expected.total.unwrap().value > 0);
    }
    assert!(matching_count > request_count / 2, "{matching_count} of {request_count} requests have a match");
}

#[test]
fn recurring_columns_are_indexed_and_then_new_values_read_no_column() {
    let (random, mapping) = (&mut Rng::with_seed(2), Mapping::default());
    let documents: Vec<_> = (1..=20_000).map(|sequence| generate_document(random, sequence)).collect();
    let segments = [Segment::build(1, &mapping, documents.iter().collect(), GroupLimits::default())];
    let create_request = |number: usize| {
        let filter = vec![
            create_phrase("host.keyword", Literal::from_text(format!("node{:02}", 1 + number % 50))),
            create_phrase("message", Literal::from_text(WORDS[number % WORDS.len()])),
            create_range("duration", [Some(create_number(number)), None], false),
        ];
        let must_not = vec![create_phrase("user", create_number(1_000_000 + number))];
        let query = Query::Bool(BoolQuery { filter, must_not, ..BoolQuery::default() });
        SearchRequest { query, size: 0, track_total_hits: TrackTotalHits::Exact, ..SearchRequest::default() }
    };
    let [segment] = &segments;
    let (indexes, budget) = &segment.indexes;
    for number in 0..50 {
        run_search(
            &create_request(number),
            &mapping,
            &segments,
            &mut Access::Indexed { builds_eagerly: false },
        )
        .unwrap();
        assert!(number > 0 || budget.byte_count.get() == 0, "the first search has built an index");
    }
    assert!(budget.byte_count.get() < 32 * documents.len(), "{:?} bytes", budget.byte_count);

    let request = create_request(50);
    let indexes = Some(dunlin_segment::IndexAccess { indexes, budget, builds_eagerly: false });
    let context = SegmentContext { indexes, ..segment.create_context(HitMode::Skip) };
    let plan = SearchPlan::compile(&request, &mapping).unwrap();
    let (partial, round_count) = segment.search_cold(&plan, &context).unwrap();
    assert_eq!(round_count, 0);
    let expected =
        run_search(&request, &mapping, &segments, &mut Access::Plain).unwrap().total.unwrap().value;
    assert!(expected > 0);
    assert_eq!(partial.finalize(&request).unwrap().total.unwrap().value, expected);
}

#[test]
fn word_in_any_field_reads_no_column_once_letter_pairs_are_built() {
    let (random, mapping) = (&mut Rng::with_seed(3), Mapping::default());
    let mut documents: Vec<_> = (1..=20_000).map(|sequence| generate_document(random, sequence)).collect();
    for (sequence, source) in (20_001..).zip([json!({"unit": "\u{212a}elvin"}), json!({"code": "DeadBeef"})])
    {
        documents.push(Document::new(START_TIME, 0, sequence, &source));
    }
    let segments = [Segment::build(1, &mapping, documents.iter().collect(), GroupLimits::default())];
    let (indexes, budget) = &segments[0].indexes;
    let indexes = Some(dunlin_segment::IndexAccess { indexes, budget, builds_eagerly: true });
    let context = SegmentContext { indexes, ..segments[0].create_context(HitMode::Skip) };
    for (word, has_matches) in [("kelvin", true), ("deadbeef", true), ("warn", true), ("quartz", false)] {
        let query = create_phrase("*", Literal::from_text(word));
        let request = SearchRequest {
            query,
            size: 0,
            track_total_hits: TrackTotalHits::Exact,
            ..SearchRequest::default()
        };
        let [expected, actual] =
            [Access::RowScan, Access::Indexed { builds_eagerly: true }].map(|mut access| {
                run_search(&request, &mapping, &segments, &mut access).unwrap().total.unwrap().value
            });
        assert_eq!((actual, expected > 0), (expected, has_matches), "{word}");
        let plan = SearchPlan::compile(&request, &mapping).unwrap();
        assert_eq!(segments[0].search_cold(&plan, &context).unwrap().1, 0, "rounds for {word}");
    }
}

#[test]
fn letter_pairs_keep_their_columns_beside_stored_timestamp_text() {
    let mapping = Mapping::default();
    for timestamp in [json!("2026/03/29 00:00:00"), json!(1_774_742_400.5), json!(1_774_742_400)] {
        let source =
            json!({"@timestamp": timestamp, "level": "error", "message": "refused", "service": "api"});
        let document = Document::new(START_TIME, 0, 1, &source);
        let segments = [Segment::build(1, &mapping, vec![&document], GroupLimits::default())];
        for word in ["error", "refused", "api"] {
            let request = SearchRequest {
                query: create_phrase("*", Literal::from_text(word)),
                ..SearchRequest::default()
            };
            let result =
                run_search(&request, &mapping, &segments, &mut Access::Indexed { builds_eagerly: true });
            assert_eq!(result.unwrap().total.unwrap().value, 1, "{word} beside {timestamp}");
        }
    }
}

#[test]
fn equal_dictionaries_of_two_paths_keep_their_own_conversions() {
    let kinds = [("code", ValueKind::Text.into()), ("code.keyword", ValueKind::Integer.into())];
    let (mapping, kinds) = (Mapping::default(), FieldKinds::from_sorted(kinds.to_vec(), false));
    let create_document = |row: u64| {
        let source = json!({(["code", "code.keyword"][row as usize / 100]): (["7", "x"][row as usize % 2])});
        Document::new(START_TIME, 0, row + 1, &source)
    };
    let documents = Vec::from_iter((0..200).map(create_document));
    let limits = GroupLimits { max_rows: 100, ..GroupLimits::default() };
    let segments = [Segment::build(1, &mapping, documents.iter().collect(), limits)];
    let child =
        create_aggregation("distinct", AggregationKind::Cardinality(create_source("code")), Vec::new());
    let terms = AggregationKind::Terms(TermsAggregation::new(create_source("code.keyword")));
    let request = SearchRequest {
        aggregations: vec![create_aggregation("terms", terms, vec![child])],
        ..SearchRequest::default()
    };
    let schema = BoundSchema { mapping: &mapping, kinds: Some(&kinds) };
    let [expected, actual] = [Access::RowScan, Access::Plain]
        .map(|mut access| run_search(&request, schema, &segments, &mut access).unwrap());
    assert_eq!(json!(actual), json!(expected));
}

#[test]
fn aggregations_on_shared_dictionaries_agree_with_the_plain_scan() {
    let (random, mapping) = (&mut Rng::with_seed(4), Mapping::default());
    let documents: Vec<_> = (1..=30_000).map(|sequence| generate_document(random, sequence)).collect();
    let limits = GroupLimits { max_rows: 4_001, ..GroupLimits::default() };
    let segments: Vec<_> = (0..)
        .zip(documents.chunks(17_000))
        .map(|(number, part)| Segment::build(number, &mapping, part.iter().collect(), limits))
        .collect();
    let create_aggregations = |[field, distinct_field]: [&str; 2], has_child: bool| {
        let distinct = AggregationKind::Cardinality(create_source(distinct_field));
        let children =
            Vec::from_iter(has_child.then(|| create_aggregation("distinct", distinct, Vec::new())));
        let terms = TermsAggregation { size: 1_000, ..TermsAggregation::new(create_source(field)) };
        vec![create_aggregation("terms", AggregationKind::Terms(terms), children)]
    };
    for number in 0..40 {
        let fields =
            [(); 2].map(|()| random.choice(["pod", "pod.keyword", "host", "level", "account"]).unwrap());
        let aggregations = create_aggregations(fields, fields[0] != "account" && random.bool());
        let request = SearchRequest { aggregations, ..generate_request(random, &documents) };
        let [expected, actual] = [Access::Plain, Access::Indexed { builds_eagerly: number >= 20 }]
            .map(|mut access| run_search(&request, &mapping, &segments, &mut access).unwrap());
        assert_eq!(json!(actual), json!(expected), "request {number}: {}", json!(request));
    }

    let aggregations = create_aggregations(["pod.keyword", "pod"], true);
    let request = SearchRequest { aggregations, size: 0, ..SearchRequest::default() };
    run_search(&request, &mapping, &segments, &mut Access::Indexed { builds_eagerly: true }).unwrap();
    let (indexes, budget) = &segments[0].indexes;
    let indexes = Some(dunlin_segment::IndexAccess { indexes, budget, builds_eagerly: false });
    let context = SegmentContext { indexes, ..segments[0].create_context(HitMode::Skip) };
    let plan = SearchPlan::compile(&request, &mapping).unwrap();
    assert_eq!(segments[0].search_cold(&plan, &context).unwrap().1, 0, "the stored column was read");
}
