//! Breadth-first nested `terms`, `multi_terms`, `rare_terms` and `collapse`, each compared with simpler searches.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use dunlin_core::{ErrorKind, HashMap, RequestLimits, StepOptions};
use dunlin_query::*;
use dunlin_schema::Mapping;
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::json;

use crate::harness::*;

const DOCUMENT_COUNT: u32 = 3_000;

fn create_fixture() -> (Vec<Document>, Vec<Segment>) {
    let mut random = Rng::with_seed(1);
    let create_document = |index: u32| {
        let source = json!({
            "service": format!("service-{}", random.u32(0..30).min(random.u32(0..30))),
            "host": (random.u32(0..9) > 0).then(|| format!("host-{}", random.u32(0..40))),
            "tags": [random.u32(0..12), random.u32(0..12)],
            "user": format!("user-{}", random.u32(0..1_500)),
            "took": random.u32(0..500),
        });
        Document::new(START_TIME + i64::from(index / 2) * MILLISECOND, 0, u64::from(index) + 1, &source)
    };
    let documents: Vec<_> = (0..DOCUMENT_COUNT).map(create_document).collect();
    let build_segment = |(number, part): (u64, &[Document])| {
        Segment::build(number, &Mapping::default(), part.iter().collect(), GroupLimits::default())
    };
    let segments = (0..).zip(documents.chunks(700)).map(build_segment).collect();
    (documents, segments)
}

fn search_segments(request: &SearchRequest, segments: &[Segment]) -> SearchResult {
    let optimized = &mut Access::Optimized { cache: &mut HashMap::default(), max_round_count: 2 };
    let result = run_search(request, &Mapping::default(), segments, optimized).unwrap();
    assert_eq!(result, run_search(request, &Mapping::default(), segments, &mut Access::Plain).unwrap());
    result
}

fn list_buckets(kind: AggregationKind, segments: &[Segment]) -> Vec<Bucket> {
    let aggregations = vec![create_aggregation("buckets", kind, vec![create_sum()])];
    match search_segments(&SearchRequest { aggregations, ..SearchRequest::default() }, segments)
        .aggregations
        .remove(0)
    {
        AggregationResult::Buckets { buckets, .. } => buckets,
        result => panic!("expected buckets, found {result:?}"),
    }
}

fn create_sum() -> Aggregation {
    create_aggregation(
        "sum",
        AggregationKind::Metric { source: create_source("took"), metric: Metric::Sum },
        Vec::new(),
    )
}

fn create_terms(fields: &[&str], size: u32) -> TermsAggregation {
    let extra_sources = fields[1..].iter().copied().map(create_source).collect();
    TermsAggregation { size, extra_sources, ..TermsAggregation::new(create_source(fields[0])) }
}

#[test]
fn breadth_first_passes_give_the_same_result_in_less_memory() {
    let (_, segments) = create_fixture();
    let nest_terms = |terms, children| create_aggregation("terms", AggregationKind::Terms(terms), children);
    let selector = Pipeline {
        kind: PipelineKind::BucketSelector(Expression::Variable(0)),
        paths: vec!["terms._bucket_count".to_owned()],
        gap_policy: GapPolicy::Skip,
    };
    let users =
        nest_terms(TermsAggregation { min_doc_count: 0, ..create_terms(&["user"], 5) }, vec![create_sum()]);
    let tags = nest_terms(
        create_terms(&["tags", "took"], 5),
        vec![create_aggregation("selector", AggregationKind::Pipeline(selector), Vec::new()), users],
    );
    let order = vec![BucketOrder { path: "sum".to_owned(), order: SortOrder::Descending }];
    let hosts =
        nest_terms(TermsAggregation { order, ..create_terms(&["host"], 4) }, vec![tags, create_sum()]);
    let filter = create_aggregation("filter", AggregationKind::Filter(Query::MatchAll), vec![hosts]);
    let mut request = SearchRequest {
        aggregations: vec![nest_terms(create_terms(&["service"], 4), vec![filter])],
        ..SearchRequest::default()
    };
    assert_eq!(request.count_terms_levels(), 4);
    let mut restricted = request.clone();
    for level in 0..3 {
        let result = search_segments(&restricted.create_selection_request(level, None), &segments);
        restricted.apply_selection(level, &[result]);
    }
    let error = run_search(&request, &Mapping::default(), &segments, &mut Access::Plain).unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
    // Selecting only the root path lifts the limit of a single pass.
    if let AggregationKind::Terms(terms) = &mut request.aggregations[0].kind {
        terms.parent_hashes = Some(vec![0]);
    }
    assert_eq!(search_segments(&restricted, &segments), search_segments(&request, &segments));
    let [single_pass_bytes, last_pass_bytes] = [request, restricted].map(|request| {
        let (plan, segment) = (SearchPlan::compile(&request, &Mapping::default()).unwrap(), &segments[0]);
        plan.search_segment(&segment.create_context(HitMode::Skip), &segment.reader, &segment.built.bytes)
            .unwrap()
            .get_aggregation_bytes()
    });
    assert!(last_pass_bytes * 5 < single_pass_bytes, "{last_pass_bytes} of {single_pass_bytes} bytes");
}

#[test]
fn multi_terms_lists_the_largest_composite_buckets() {
    let (_, segments) = create_fixture();
    let fields = ["service", "tags", "host"];
    let sources = fields.map(|field| CompositeSource {
        field: field.to_owned(),
        kind: CompositeSourceKind::Terms,
        order: SortOrder::Ascending,
        has_missing_bucket: false,
        is_missing_first: true,
    });
    let mut expected = list_buckets(
        AggregationKind::Composite(CompositeAggregation {
            sources: sources.into(),
            size: 10_000,
            after: None,
            exact_after: Vec::new(),
        }),
        &segments,
    );
    expected.sort_by_key(|bucket| Reverse(bucket.doc_count));
    assert_eq!(list_buckets(AggregationKind::Terms(create_terms(&fields, 200)), &segments), expected[..200]);
}

#[test]
fn rare_terms_are_counted_over_all_segments() {
    let (_, segments) = create_fixture();
    let order = vec![BucketOrder { path: "_count".to_owned(), order: SortOrder::Ascending }];
    let terms = TermsAggregation { order, ..create_terms(&["user"], 10_000) };
    let mut expected = list_buckets(AggregationKind::Terms(terms.clone()), &segments);
    expected.retain(|bucket| bucket.doc_count <= 2);
    assert!(expected.len() > 100);
    assert_eq!(
        list_buckets(AggregationKind::Terms(TermsAggregation { max_doc_count: Some(2), ..terms }), &segments),
        expected
    );
}

#[test]
fn collapse_keeps_the_first_hit_of_each_value() {
    let (documents, segments) = create_fixture();
    let mut sorts = vec![Vec::new()];
    for order in [SortOrder::Ascending, SortOrder::Descending] {
        let keys = [TIMESTAMP_FIELD, "took", "host"].map(|name| SortKey::Field(name.to_owned()));
        sorts.extend(keys.into_iter().chain([SortKey::Doc]).map(|key| vec![SortField::new(key, order)]));
    }
    let scored = Predicate::Match(MatchOptions::new(Literal::from_text("service 3 17"), Operator::Or));
    for query in [Query::MatchAll, Query::from_predicate("service", scored)] {
        for sort in &sorts {
            let request = SearchRequest {
                query: query.clone(),
                sort: sort.clone(),
                size: DOCUMENT_COUNT,
                ..SearchRequest::default()
            };
            let uncollapsed = search_segments(&request, &segments);
            for (field, from, size) in [
                ("host", 0, 1),
                ("host", 3, 30),
                ("host", 0, 100),
                ("service", 0, 10),
                ("user", 0, 50),
                ("took", 5, 20),
            ] {
                let (mut expected, mut keys) = (uncollapsed.clone(), BTreeSet::new());
                expected.hits.retain(|hit| {
                    keys.insert(
                        documents[hit.sequence.0 as usize - 1]
                            .fields
                            .get(field)
                            .map(|values| values[0].to_string()),
                    )
                });
                expected.hits = expected.hits.into_iter().skip(from as usize).take(size as usize).collect();
                let request =
                    SearchRequest { collapse_field: Some(field.to_owned()), from, size, ..request.clone() };
                assert_eq!(search_segments(&request, &segments), expected, "{request:?}");
            }
        }
    }
}

#[test]
fn merging_and_finalizing_stop_when_cancelled() {
    let (_, segments) = create_fixture();
    let terms = AggregationKind::Terms(create_terms(&["user", "tags", "tags", "tags"], 10_000));
    let aggregations = vec![create_aggregation("terms", terms, Vec::new())];
    let request = SearchRequest { aggregations, ..SearchRequest::default() };
    let (plan, segment) = (SearchPlan::compile(&request, &Mapping::default()).unwrap(), &segments[0]);
    let context = segment.create_context(HitMode::Skip);
    let partial = plan.search_segment(&context, &segment.reader, &segment.built.bytes).unwrap();
    let limits = std::sync::Arc::new(RequestLimits::create_unlimited());
    for expected_kind in [None, Some(ErrorKind::Cancelled)] {
        let errors = [
            limits.run_step(StepOptions::default(), || partial.clone().merge(&partial, &request)).err(),
            limits.run_step(StepOptions::default(), || partial.clone().finalize(&request)).err(),
        ];
        assert_eq!(errors.map(|error| error.map(|error| error.kind)), [expected_kind; 2]);
        limits.cancel_request();
    }
}
