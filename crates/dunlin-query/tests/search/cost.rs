//! The estimate that keeps slow searches off a searcher's I/O threads.

use std::sync::Arc;

use dunlin_query::*;
use dunlin_schema::Mapping;
use dunlin_segment::GroupLimits;
use serde_json::json;

use crate::harness::{Document, START_TIME, Segment};

#[test]
fn terms_of_many_distinct_values_are_estimated_to_cost_more() {
    let create_document = |number: u64| {
        let source = json!({"host": format!("host-{}", number % 50), "url": format!("/orders/{number}")});
        Document::new(START_TIME + number as i64, 0, number + 1, &source)
    };
    let documents: Vec<_> = (0..20_000).map(create_document).collect();
    let limits = GroupLimits { chunk_bytes: 4_096, ..GroupLimits::default() };
    let Segment { built, reader, .. } =
        Segment::build(1, &Mapping::default(), documents.iter().collect(), limits);
    let reader = Arc::new(reader);
    let estimate_cost = |field: &str, reader: Option<_>| {
        let source = ValueSource::new(field);
        let terms = TermsAggregation::new(source);
        let aggregation = Aggregation {
            name: "terms".to_owned(),
            kind: AggregationKind::Terms(terms),
            children: Vec::new(),
        };
        let request = SearchRequest { size: 0, aggregations: vec![aggregation], ..SearchRequest::default() };
        SearchPlan::compile(&request, &Mapping::default()).unwrap().estimate_cost(
            &built.summary,
            20_000,
            || reader,
        )
    };
    let (host_cost, url_cost) =
        (estimate_cost("host.keyword", Some(reader.clone())), estimate_cost("url.keyword", Some(reader)));
    assert!(url_cost >= 10 * host_cost, "{url_cost} for URLs, {host_cost} for hosts");
    assert_eq!(estimate_cost("host.keyword", None), url_cost);
}
