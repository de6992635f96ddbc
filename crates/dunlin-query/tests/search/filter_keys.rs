//! Words and long numbers in the identifier filter.

use dunlin_core::HashMap;
use dunlin_query::*;
use dunlin_schema::{FieldMapping, FieldType, Mapping};
use dunlin_segment::GroupLimits;
use serde_json::json;

use crate::fragments::open_segment;
use crate::harness::*;

const LIMITS: GroupLimits = GroupLimits { max_rows: 2, max_source_bytes: 1 << 20, chunk_bytes: 64 };
/// Each is stored as a JSON number and as a string, and is searched for.
pub const NUMBERS: &str = "7 999999 999999.99 1000000 1234567 -1234567 1234567.0 1234567.5 1.234567e6 1e-1234567 \
    16777216 16777217 20000000 20000000.5 123456789012345 9007199254740992 9007199254740993 \
    9223372036854775807 -9223372036854775808 -9223372036854775809 18446744073709551615 18446744073709551616";
pub const STRINGS: [&str; 6] =
    ["01234567", "+1234567", "Deadlock", "ÉCHEC total", "disk is full", "java.io.Failure"];

pub fn create_request(field: &str, predicate: Predicate) -> SearchRequest {
    let query = Query::from_predicate(field, predicate);
    SearchRequest { query, size: 0, track_total_hits: TrackTotalHits::Exact, ..SearchRequest::default() }
}

pub fn list_predicates(text: &str) -> [Predicate; 3] {
    let value = Literal::from_text(text);
    [
        Predicate::Term { value: value.clone(), is_case_insensitive: false },
        Predicate::Terms(vec![value.clone(), Literal::from_text("7654321")]),
        Predicate::Phrase { value, slop: 0, is_prefix: false, fragment: None },
    ]
}

pub fn create_mapping(field_type: Option<FieldType>) -> Mapping {
    let mut mapping = Mapping::default();
    if let Some(field_type) = field_type {
        mapping.fields.insert("id".into(), FieldMapping::new(field_type));
    }
    mapping
}

/// `None` if the field's type refuses the request.
pub fn count_matches(request: &SearchRequest, mapping: &Mapping, segments: &[Segment]) -> Option<u64> {
    Some(run_search(request, mapping, segments, &mut Access::Plain).ok()?.total.unwrap().value)
}

#[test]
fn filters_change_no_count() {
    use FieldType::{Double, Float, HalfFloat, Keyword, Long, Text};
    let texts: Vec<_> = NUMBERS.split(' ').chain(STRINGS).collect();
    let mut values: Vec<_> = texts
        .iter()
        .map(|text| json!(text).to_string())
        .chain(NUMBERS.split(' ').map(String::from))
        .collect();
    let mut rng = fastrand::Rng::with_seed(1);
    for field_type in [Long, Double, Float, HalfFloat, Keyword, Text].map(Some).into_iter().chain([None]) {
        let mapping = create_mapping(field_type);
        rng.shuffle(&mut values);
        let create_document = |(row, value)| Document {
            source: format!(r#"{{"id":{value}}}"#),
            ..Document::new(START_TIME, 0, row, &json!({}))
        };
        let documents: Vec<_> = (1..).zip(&values).map(create_document).collect();
        let build_segments = |limits| [Segment::build(0, &mapping, documents.iter().collect(), limits)];
        let (unfiltered, filtered) =
            (build_segments(GroupLimits::default()), build_segments(GroupLimits { max_rows: 1, ..LIMITS }));
        assert_eq!(unfiltered[0].built.summary.filter_chunk_count, 0);
        assert_ne!(filtered[0].built.summary.filter_chunk_count, 0);
        let merged = merge_by_shard(&filtered, &mapping, GroupLimits { max_rows: 3, ..LIMITS });
        let mut match_count = 0;
        for text in &texts {
            let long_list = (0..9).map(|digit| format!("765432{digit}")).chain([text.to_string()]);
            let long_list = Predicate::Terms(long_list.map(|text| Literal::from_text(&text)).collect());
            for predicate in list_predicates(text).into_iter().chain([long_list]) {
                for field in ["id", "id.keyword", "*"] {
                    let request = create_request(field, predicate.clone());
                    let expected = count_matches(&request, &mapping, &unfiltered);
                    match_count += expected.unwrap_or(0);
                    for segments in [&filtered[..], &merged] {
                        let actual = count_matches(&request, &mapping, segments);
                        assert_eq!(actual, expected, "{field_type:?} {field} {predicate:?}");
                    }
                }
            }
        }
        assert!(match_count > 0, "{field_type:?}");
    }
}

#[test]
fn absent_word_or_long_number_reads_only_the_filter() {
    let create_document = |row| {
        let source = json!({"id": 5_000_000_000 + 2 * row, "took": 1.5, "message": "request completed"});
        Document::new(START_TIME, 0, row, &source)
    };
    let documents: Vec<_> = (1..20).map(create_document).collect();
    for field_type in [None, Some(FieldType::Long), Some(FieldType::Keyword), Some(FieldType::Text)] {
        let mapping = create_mapping(field_type);
        let segment = Segment::build(0, &mapping, documents.iter().collect(), LIMITS);
        for (field, text) in [("id", "5000000007"), ("*", "5000000007"), ("message", "deadlock")] {
            for predicate in list_predicates(text) {
                let plan = SearchPlan::compile(&create_request(field, predicate.clone()), &mapping).unwrap();
                let ranges = plan.list_first_chunks(&segment.built.summary).into_iter();
                let chunks: HashMap<_, _> = ranges
                    .map(|range| {
                        (
                            range,
                            segment.built.bytes.slice(range.offset as usize..range.to_range().end as usize),
                        )
                    })
                    .collect();
                let result =
                    plan.search_segment(&segment.create_context(HitMode::Skip), &segment.reader, &chunks);
                assert!(result.is_ok(), "{field_type:?} {field} {predicate:?}");
            }
        }
    }
}

#[test]
fn groups_of_format_version_4_match_words_and_numbers_after_a_merge() {
    let (mapping, limits) = (Mapping::default(), GroupLimits { max_rows: 150, ..LIMITS });
    let old_segment =
        open_segment(concat!(env!("CARGO_MANIFEST_DIR"), "/../dunlin-segment/tests/fixtures/segment-v4.bin"));
    let source = json!({"mixed": u64::MAX, "level": "ERROR"});
    let document = Document::new(START_TIME, old_segment.built.summary.id.shard.0, 1_000, &source);
    let inputs = [old_segment, Segment::build(9, &mapping, vec![&document], limits)];
    for segments in [&inputs[..], &merge_by_shard(&inputs, &mapping, limits)] {
        for (field, text, expected) in [("mixed", "18446744073709551615", 20), ("level", "error", 44)] {
            for predicate in list_predicates(text) {
                assert_eq!(
                    count_matches(&create_request(field, predicate), &mapping, segments),
                    Some(expected)
                );
            }
        }
    }
}
