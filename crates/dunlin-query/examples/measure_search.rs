//! Times searches on the reference corpus, in CPU time of one thread: compiling, searching every segment,
//! merging and finalizing, but not fetching hits.
//!
//! `cargo run --release -p dunlin-query --example measure_search -- FILE [NAME_PREFIX] [LAYOUT_INDEX]`

use std::hint::black_box;
use std::io::BufRead;
use std::sync::LazyLock;

use dunlin_core::*;
use dunlin_query::*;
use dunlin_schema::*;
use dunlin_segment::{BuiltSegment, InputRow, SegmentReader, build_segment, validate_document};

type MeasureResult<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const LINE_COUNT: usize = 2_000_000;
const MINUTE: i64 = 60_000_000_000;
/// Each layout keeps every n-th line, and puts this many into a segment.
const LAYOUTS: [(usize, usize); 3] = [(1, 500_000), (20, 3_000), (200, 100)];

/// A 32-bit float is the slowest type of number to read.
static MAPPING: LazyLock<Mapping> = LazyLock::new(|| Mapping {
    fields: [("duration_ms".to_owned(), FieldMapping::new(FieldType::Float))].into(),
    ..Mapping::default()
});

fn create_literal(text: impl ToString, timestamp: Option<Timestamp>) -> Literal {
    Literal {
        time_range: timestamp.map(|start| TimeRange { start, end: start }),
        ..Literal::from_text(text.to_string())
    }
}

fn create_range(field: &str, lower: Literal, upper: Option<Literal>) -> Query {
    let create_bound = |value| RangeBound { value, is_inclusive: true, is_normalized: false };
    Query::from_predicate(
        field,
        Predicate::Range { lower: Some(create_bound(lower)), upper: upper.map(create_bound) },
    )
}

fn create_phrase(field: &str, text: &str, slop: u32) -> Query {
    Query::from_predicate(
        field,
        Predicate::Phrase { value: Literal::from_text(text), slop, is_prefix: false, fragment: None },
    )
}

fn create_fragment(field: &str, text: &str) -> Query {
    let fragment = Some(FragmentScope::TextAndKeywords);
    Query::from_predicate(
        field,
        Predicate::Phrase { value: Literal::from_text(text), slop: 0, is_prefix: false, fragment },
    )
}

fn create_wildcard(field: &str, pattern: &str) -> Query {
    Query::from_predicate(
        field,
        Predicate::Wildcard { pattern: pattern.to_owned(), case_mode: CaseMode::Normalized },
    )
}

fn create_source(field: &str) -> ValueSource {
    ValueSource::new(field)
}

fn create_aggregation(kind: AggregationKind, children: Vec<Aggregation>) -> Vec<Aggregation> {
    vec![Aggregation { name: "result".to_owned(), kind, children }]
}

fn create_terms(field: &str, min_doc_count: u64, children: Vec<Aggregation>) -> Vec<Aggregation> {
    let source = ValueSource {
        transform: None,
        missing: (min_doc_count == 0).then(|| Literal::from_text("unknown")),
        ..create_source(field)
    };
    let terms = TermsAggregation { min_doc_count, ..TermsAggregation::new(source) };
    create_aggregation(AggregationKind::Terms(terms), children)
}

fn create_time_histogram(children: Vec<Aggregation>) -> Vec<Aggregation> {
    let interval = Interval::Fixed(60_000);
    let histogram = DateHistogramAggregation {
        source: create_source(TIMESTAMP_FIELD),
        rounding: DateRounding { interval, time_zone: TimeZoneId::UTC, offset_milliseconds: 0 },
        min_doc_count: 0,
        extended_bounds: Box::default(),
        hard_bounds: Box::default(),
        order: Vec::new(),
    };
    create_aggregation(AggregationKind::DateHistogram(histogram), children)
}

/// Every request covers one hour.
fn list_requests(start_time: Timestamp, trace_id: &str) -> Vec<(&'static str, SearchRequest)> {
    let [start, end] =
        [5, 65].map(|minutes| create_literal("date", Some(start_time + minutes * MINUTE + 12_345)));
    let create_request = |mut filter: Vec<Query>, size, aggregations| {
        filter.insert(0, create_range(TIMESTAMP_FIELD, start.clone(), Some(end.clone())));
        let sort = vec![SortField::new(SortKey::Field(TIMESTAMP_FIELD.to_owned()), SortOrder::Descending)];
        let query = Query::Bool(BoolQuery { filter, ..BoolQuery::default() });
        SearchRequest {
            query,
            sort,
            size,
            aggregations,
            track_total_hits: TrackTotalHits::Exact,
            ..SearchRequest::default()
        }
    };
    let count = |query| create_request(vec![query], 0, Vec::new());
    let aggregate = |aggregations| create_request(Vec::new(), 0, aggregations);
    let aggregate_kind = |kind| aggregate(create_aggregation(kind, Vec::new()));
    let sort_by = |key| SearchRequest {
        sort: vec![SortField::new(key, SortOrder::Descending)],
        ..create_request(Vec::new(), 100, Vec::new())
    };
    let is_error = create_phrase("level.keyword", "ERROR", 0);
    let has_word = create_phrase("message", "request", 0);
    let is_slow = create_range("duration_ms", create_literal(20, None), None);
    let is_failure = create_range("status", create_literal(500, None), None);
    let duration = create_source("duration_ms");
    let percentiles = create_aggregation(
        AggregationKind::Percentiles { source: duration.clone(), percents: vec![50.0, 95.0, 99.0] },
        Vec::new(),
    );
    let average = create_aggregation(
        AggregationKind::Metric { source: duration.clone(), metric: Metric::Avg },
        Vec::new(),
    );
    let histogram = create_time_histogram(Vec::new());
    let duration_histogram = HistogramAggregation {
        source: duration,
        interval: 50.0,
        offset: 0.0,
        min_doc_count: 1,
        extended_bounds: HistogramBounds::default(),
        hard_bounds: HistogramBounds::default(),
        order: Vec::new(),
    };
    let sources = ["service", "host"].map(|field| CompositeSource {
        field: field.to_owned(),
        kind: CompositeSourceKind::Terms,
        order: SortOrder::Ascending,
        has_missing_bucket: false,
        is_missing_first: true,
    });
    let newest = create_request(Vec::new(), 100, Vec::new());
    let top_hits =
        AggregationKind::TopHits { sort: newest.sort.clone(), from: 0, size: 3, metric_fields: Vec::new() };
    let ranked = Query::from_predicate(
        "message",
        Predicate::Match(MatchOptions::new(Literal::from_text("request timeout"), Operator::Or)),
    );
    let ranked = Query::Bool(BoolQuery {
        must: vec![ranked],
        filter: vec![newest.query.clone()],
        ..BoolQuery::default()
    });
    let explore =
        |query| create_request(vec![query], 100, create_time_histogram(create_terms("level", 1, Vec::new())));
    vec![
        ("a: newest 100", SearchRequest { track_total_hits: TrackTotalHits::Disabled, ..newest }),
        (
            "b: error word, histogram",
            create_request(vec![is_error, create_phrase("message", "timeout", 0)], 100, histogram.clone()),
        ),
        (
            "c: trace id",
            create_request(vec![create_phrase("trace_id.keyword", trace_id, 0)], 100, Vec::new()),
        ),
        ("d: hosts of failures", create_request(vec![is_failure], 0, create_terms("host", 1, Vec::new()))),
        ("e: phrase count", count(create_phrase("message", "request completed", 0))),
        ("f: percentiles per minute", aggregate(create_time_histogram(percentiles.clone()))),
        (
            "g: 500 filtered, histogram",
            create_request(vec![has_word.clone(), is_slow], 500, histogram.clone()),
        ),
        (
            "h: filtered percentiles",
            create_request(vec![has_word.clone()], 0, create_time_histogram(percentiles)),
        ),
        ("i: terms host", aggregate(create_terms("host", 1, Vec::new()))),
        (
            "j: filtered terms status",
            create_request(vec![has_word], 0, create_terms("status", 1, Vec::new())),
        ),
        ("k: hosts, histogram", aggregate(create_terms("host", 1, histogram.clone()))),
        ("l: log volume", aggregate(create_terms("level", 0, histogram))),
        ("m: histogram, levels", aggregate(create_time_histogram(create_terms("level", 1, Vec::new())))),
        ("n: average per minute", aggregate(create_time_histogram(average.clone()))),
        ("o: average per host", aggregate(create_terms("host", 1, average))),
        ("p: terms trace id", aggregate(create_terms("trace_id", 1, Vec::new()))),
        ("q: cardinality trace id", aggregate_kind(AggregationKind::Cardinality(create_source("trace_id")))),
        ("r: number histogram", aggregate_kind(AggregationKind::Histogram(duration_histogram))),
        (
            "s: composite",
            aggregate_kind(AggregationKind::Composite(CompositeAggregation {
                sources: sources.to_vec(),
                size: 100,
                after: None,
                exact_after: Vec::new(),
            })),
        ),
        (
            "t: top hits per host",
            aggregate(create_terms("host", 1, create_aggregation(top_hits, Vec::new()))),
        ),
        ("u: sort by duration", sort_by(SortKey::Field("duration_ms".to_owned()))),
        ("u: sort by host", sort_by(SortKey::Field("host".to_owned()))),
        ("u: sort by _doc", sort_by(SortKey::Doc)),
        ("v: BM25", SearchRequest { query: ranked, ..SearchRequest::default() }),
        ("w: word in any field", count(create_phrase("*", "timeout", 0))),
        ("x: wildcard on tokens", count(create_wildcard("message", "*ecli*"))),
        ("x: wildcard on keywords", count(create_wildcard("path.keyword", "*orders/1*"))),
        ("y: sloppy phrase", count(create_phrase("message", "request GET", 2))),
        ("z: explorer, word", explore(create_phrase("*", "timeout", 0))),
        ("z:   as a fragment", explore(create_fragment("*", "timeout"))),
        ("z: explorer, absent word", explore(create_phrase("*", "IOException", 0))),
        ("z:   as a fragment", explore(create_fragment("*", "IOException"))),
        ("z: explorer, IP:port", explore(create_phrase("*", "10.0.3.17:5432", 0))),
        ("z:   as a fragment", explore(create_fragment("*", "10.0.3.17:5432"))),
        ("z: explorer, trace id", explore(create_phrase("*", trace_id, 0))),
        ("z:   as a fragment", explore(create_fragment("*", trace_id))),
        ("z: count, word in message", count(create_phrase("message", "timeout", 0))),
        ("z:   as a fragment", count(create_fragment("message", "timeout"))),
    ]
}

fn run_search(request: &SearchRequest, segments: &[(SegmentReader, BuiltSegment)]) -> Result<SearchResult> {
    if request.needs_statistics() {
        let statistics = Some(run_search(&request.create_statistics_request(), segments)?.statistics);
        return run_search(&SearchRequest { statistics, ..request.clone() }, segments);
    }
    let plan = SearchPlan::compile(request, &*MAPPING)?;
    let limits = &dunlin_core::RequestLimits::create_unlimited();
    let mut merged = PartialResult::default();
    for (reader, BuiltSegment { summary, bytes }) in segments.iter().rev() {
        let Some(hit_mode) = plan.select_hit_mode(summary, &merged) else { continue };
        let context = SegmentContext {
            indexes: None,
            matching_rows: None,
            limits,
            summary,
            index_name: "logs",
            index_uuid: IndexUuid(0),
            deletes: None,
            hit_mode,
            time_range: TimeRange::ALL,
            read_strategy: ReadStrategy::default(),
        };
        let partial =
            plan.search_summary(&context).map_or_else(|| plan.search_segment(&context, reader, bytes), Ok)?;
        merged.merge(&partial, request)?;
    }
    merged.finalize(request)
}

/// The least mean CPU time of 20 batches of at least 10 ms each, in microseconds.
fn measure_cpu_time(run: impl Fn() -> Result<SearchResult>) -> Result<f64> {
    let read_clock = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    let measure_batch = || {
        let (start, mut run_count) = (read_clock(), 0.0);
        while read_clock() - start < 10_000.0 {
            black_box(run()?);
            run_count += 1.0;
        }
        Ok((read_clock() - start) / run_count)
    };
    (0..20).try_fold(f64::MAX, |least, _| measure_batch().map(|mean| least.min(mean)))
}

fn main() -> MeasureResult<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let file = std::fs::File::open(arguments.get(1).ok_or("usage: FILE [NAME_PREFIX] [LAYOUT_INDEX]")?)?;
    let lines: Vec<String> =
        std::io::BufReader::new(file).lines().take(LINE_COUNT).collect::<std::io::Result<_>>()?;
    let mut rows = Vec::new();
    for (sequence, line) in (1..).map(SequenceNumber).zip(&lines) {
        let timestamp = validate_document(line.as_bytes())?.ok_or("a line has no @timestamp")?;
        rows.push(InputRow {
            timestamp,
            sequence,
            epoch: Epoch(1),
            version: 1,
            client_id: None,
            source: line.as_bytes(),
        });
    }
    let mut layouts = Vec::new();
    print!("{:<28}", "microseconds per search");
    for (index, (step, segment_row_count)) in LAYOUTS.into_iter().enumerate() {
        if arguments.get(3).is_some_and(|selected| *selected != index.to_string()) {
            continue;
        }
        let rows: Vec<InputRow> = rows.iter().copied().step_by(step).collect();
        let mut segments = Vec::new();
        for (number, rows) in (0..).zip(rows.chunks(segment_row_count)) {
            let built = build_segment(
                SegmentId { number, ..SegmentId::default() },
                &Mapping::default(),
                rows.iter().copied(),
            )?;
            segments.push((built.open_reader()?, built));
        }
        print!("{:>14}", format!("{} x {segment_row_count}", segments.len()));
        layouts.push(segments);
    }
    println!();
    let middle: serde_json::Value = serde_json::from_str(&lines[lines.len() / 2])?;
    for (name, request) in list_requests(rows[0].timestamp, middle["trace_id"].as_str().unwrap_or_default()) {
        if arguments.get(2).is_none_or(|prefix| name.starts_with(prefix)) {
            print!("{name:<28}");
            for segments in &layouts {
                print!("{:>14.1}", measure_cpu_time(|| run_search(&request, segments))?);
            }
            println!();
        }
    }
    Ok(())
}
