//! A search from its JSON to its response, on a small segment with values of every type.

use std::sync::{Arc, LazyLock};

use dunlin_core::{IndexUuid, Result, ShardId, TimeRange};
use dunlin_dsl::{IndexFields, ParsedSearch, ResponseMetadata};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{
    HitMode, HitRow, PartialResult, SearchPlan, SearchRequest, SearchResponse, SearchResult, SegmentContext,
};
use dunlin_schema::Mapping;
use dunlin_segment::{BuiltSegment, SegmentReader};
use serde_json::json;

use crate::segment::{build_sample_segment, list_sample_documents};
use crate::{NOW, accept_client_error, assert_json};

const MAPPING: &str = r#"{"properties":{"level":{"type":"keyword"},"ip":{"type":"ip"},"seen":{"type":"date"},"took":{"type":"float"}}}"#;

struct SampleIndex {
    mapping: Arc<Mapping>,
    segment: BuiltSegment,
}

static SAMPLE_INDEX: LazyLock<SampleIndex> = LazyLock::new(|| {
    let mapping = Arc::new(dunlin_schema::parse_mapping(MAPPING.as_bytes()).unwrap());
    SampleIndex { segment: build_sample_segment(&mapping, &list_sample_documents(24)), mapping }
});

fn run_request(
    request: &SearchRequest,
    mapping: &Mapping,
    segment: &BuiltSegment,
    reader: &SegmentReader,
) -> Result<SearchResult> {
    let mut request = request.clone();
    if request.needs_survey() {
        let passes = request.create_survey_requests();
        let results =
            passes.map(|pass| run_request(&pass, mapping, segment, reader)).collect::<Result<_>>()?;
        request.apply_survey(results)?;
    }
    if request.needs_statistics() {
        let statistics_request = request.create_statistics_request();
        request.statistics = Some(run_request(&statistics_request, mapping, segment, reader)?.statistics);
    }
    let context = SegmentContext {
        indexes: None,
        matching_rows: None,
        limits: &dunlin_core::RequestLimits::create_unlimited(),
        summary: &segment.summary,
        index_name: "logs",
        index_uuid: IndexUuid(1),
        deletes: None,
        hit_mode: HitMode::Collect,
        time_range: TimeRange::ALL,
        read_strategy: Default::default(),
    };
    let partial = SearchPlan::compile(&request, mapping)?.search_segment(&context, reader, &segment.bytes)?;
    let mut merged = PartialResult::default();
    merged.merge(&partial, &request)?;
    merged.finalize(&request)
}

/// Returns the body of the response.
pub fn run_search(search: &ParsedSearch, mapping: &Arc<Mapping>, segment: &BuiltSegment) -> Result<Vec<u8>> {
    let reader = segment.open_reader()?;
    let result = run_request(&search.request, mapping, segment, &reader)?;
    let mut row_numbers: Vec<u32> = result.collect_hits().iter().map(|hit| hit.row).collect();
    row_numbers.sort_unstable();
    row_numbers.dedup();
    let rows = reader.fetch_rows(&segment.bytes, &row_numbers)?.into_iter().zip(row_numbers);
    let rows = rows.map(|(fetched, row)| HitRow {
        segment: segment.summary.id,
        row,
        index: 0,
        metadata: fetched.metadata,
        source: fetched.source,
    });
    let index = IndexMetadata {
        uuid: IndexUuid(1),
        name: "logs".into(),
        version: 1,
        shards: vec![ShardId(1)],
        home_shard_count: 1,
        mapping: mapping.clone(),
        retention_seconds: None,
        id_window_seconds: None,
        creation_time: 0,
    };
    let indexes = vec![Arc::new(index)];
    let response = SearchResponse { result, indexes, rows: rows.collect(), ..SearchResponse::default() };
    let mut output = Vec::new();
    dunlin_dsl::write_search_response(&mut output, search, &response, ResponseMetadata::default())?;
    Ok(output)
}

/// The result is a client error or valid JSON.
pub fn check_search_of(body: &[u8], mapping: &Arc<Mapping>, segment: &BuiltSegment) {
    let search = dunlin_dsl::parse_search(body, &[], NOW);
    if let Some(response) =
        accept_client_error(search.and_then(|search| run_search(&search, mapping, segment)))
    {
        assert_json(&response);
    }
}

pub fn check_search(body: &[u8]) {
    for item in accept_client_error(dunlin_dsl::parse_multi_search(body, &[])).into_iter().flatten() {
        accept_client_error(dunlin_dsl::parse_search(&body[item.line_range], &item.parameters, NOW));
    }
    check_search_of(body, &SAMPLE_INDEX.mapping, &SAMPLE_INDEX.segment);
}

pub fn check_query_string(text: &[u8]) {
    let options = json!({"query": String::from_utf8_lossy(text), "fields": ["message", "level"]});
    let fragment_options = json!({"query": options["query"], "match_fragments": true});
    for (syntax, options) in
        [("query_string", &options), ("simple_query_string", &options), ("query_string", &fragment_options)]
    {
        let body = json!({"query": {syntax: options}, "size": 2, "highlight": {"fields": {"message": {}}}});
        check_search_of(body.to_string().as_bytes(), &SAMPLE_INDEX.mapping, &SAMPLE_INDEX.segment);
    }
}

/// An accepted mapping can be described, and applies to any stored values.
pub fn check_mapping(source: &[u8]) {
    let Some(mapping) = accept_client_error(dunlin_schema::parse_mapping(source)) else { return };
    let (mut output, mapping_sources) = (Vec::new(), &[source.to_vec().into()]);
    let index = IndexFields {
        name: "logs",
        mapping_sources,
        rules: &mapping.rules,
        stored_fields: &Default::default(),
    };
    dunlin_dsl::write_mapping(&mut output, index).unwrap();
    assert_json(&output);
    let body = br#"{"query":{"query_string":{"query":"error 7 10.0.0.1"}},"sort":["seen","level"],"fields":["*"],"size":2}"#;
    check_search_of(body, &Arc::new(mapping), &SAMPLE_INDEX.segment);
}
