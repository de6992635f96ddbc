//! The keys that a query requires, against the id directory of a segment.

use dunlin_query::*;
use dunlin_schema::{FieldType, Mapping};
use dunlin_segment::{DirectoryWriter, GroupLimits, SegmentKeys};
use serde_json::json;

use crate::filter_keys::{NUMBERS, STRINGS, count_matches, create_mapping, create_request, list_predicates};
use crate::fragments::open_segment;
use crate::harness::*;

const TRACE_ID: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const UUID: &str = "123e4567-e89b-12d3-a456-426614174abc";

/// Returns whether the directory of `segment` rules it out for a plan.
fn create_exclusion_test(segment: &Segment) -> impl Fn(&SearchPlan) -> bool + use<> {
    let (mut keys, summary) = (SegmentKeys::default(), &segment.built.summary);
    keys.add_groups(&segment.reader, &segment.built.bytes, 0..segment.reader.get_group_count()).unwrap();
    let (directory, bytes) =
        DirectoryWriter::from_segments(summary.id, vec![keys.finish(summary).unwrap()]).finish();
    move |plan| {
        let has_key = |key: &dunlin_segment::DirectoryKey| {
            let range = key.locate_chunk(&directory).to_range();
            key.find_segments(&directory, &bytes[range.start as usize..range.end as usize]).unwrap()[0]
        };
        let clauses =
            plan.derive_directory_condition().map(|condition| condition.clauses).unwrap_or_default();
        clauses.iter().any(|keys| !keys.iter().any(has_key))
    }
}

/// With `is_text`, other rows give the column the encoding of log messages.
fn build_segment(value: &str, is_text: bool, mapping: &Mapping) -> Segment {
    let messages = (0..if is_text { 40 } else { 0 })
        .map(|row| json!(format!("the request {row} of a client has completed")));
    let create_document = |(row, value)| Document {
        source: format!(r#"{{"id":{value},"took":1.5}}"#),
        ..Document::new(START_TIME, 0, row, &json!({}))
    };
    let values = messages.map(|message| message.to_string()).chain([value.to_owned()]);
    let documents: Vec<_> = (1..).zip(values).map(create_document).collect();
    Segment::build(0, mapping, documents.iter().collect(), GroupLimits::default())
}

fn list_all_predicates(text: &str) -> Vec<Predicate> {
    let fragment = Some(FragmentScope::TextAndKeywords);
    let long_list = (0..9).map(|digit| format!("765432{digit}")).chain([text.to_owned()]);
    let others = [
        Predicate::Phrase { value: Literal::from_text(text), slop: 0, is_prefix: false, fragment },
        Predicate::Terms(long_list.map(|text| Literal::from_text(&text)).collect()),
    ];
    list_predicates(text).into_iter().chain(others).collect()
}

#[test]
fn directory_excludes_no_segment_with_a_match() {
    use FieldType::{Double, Float, Keyword, Long, Text};
    let split_word = format!("{}_{TRACE_ID}", "x".repeat(240));
    let other_texts =
        [TRACE_ID, UUID, &format!("span_{}.7", TRACE_ID.to_uppercase()), &split_word].map(String::from);
    let spellings = [
        " 1234567 ",
        "1.234567e+6",
        "1234567000e-3",
        "9007199254740993.5",
        "1.e+6",
        "1767323045000",
        "2026-01-02T03:04:05Z",
        "2026-01-02 08:34:05.000+05:30",
    ];
    let texts: Vec<_> = NUMBERS
        .split(' ')
        .chain(STRINGS)
        .chain(spellings)
        .chain(other_texts.iter().map(String::as_str))
        .collect();
    for field_type in [Long, Double, Float, Keyword, Text].map(Some).into_iter().chain([None]) {
        let mapping = create_mapping(field_type);
        let quoted_values = texts.iter().map(|text| json!(text).to_string());
        let values = quoted_values.clone().chain(NUMBERS.split(' ').map(String::from));
        let segments = values
            .map(|value| (value, false))
            .chain(quoted_values.map(|value| (value, true)))
            .map(|(value, is_text)| {
                let segment = build_segment(&value, is_text, &mapping);
                (value, create_exclusion_test(&segment), [segment])
            });
        let (segments, mut excluded_count) = (Vec::from_iter(segments), 0);
        for predicate in texts.iter().flat_map(|text| list_all_predicates(text)) {
            for field in ["id", "id.keyword", "*"] {
                let request = create_request(field, predicate.clone());
                let Ok(plan) = SearchPlan::compile(&request, &mapping) else { continue };
                for (value, _, segment) in segments.iter().filter(|(_, is_excluded, _)| is_excluded(&plan)) {
                    assert_eq!(
                        count_matches(&request, &mapping, segment),
                        Some(0),
                        "{field_type:?} {field} {predicate:?} {value}"
                    );
                    excluded_count += 1;
                }
            }
        }
        assert!(excluded_count > 0, "{field_type:?}");
    }
}

#[test]
fn directory_excludes_a_segment_without_the_identifier() {
    for field_type in [None, Some(FieldType::Long), Some(FieldType::Keyword), Some(FieldType::Text)] {
        let mapping = create_mapping(field_type);
        let is_excluded = create_exclusion_test(&build_segment("5000000006", false, &mapping));
        for (field, text) in
            [("id", "5000000007"), ("*", "5000000007"), ("*", TRACE_ID), ("*", UUID), ("trace", TRACE_ID)]
        {
            for predicate in list_predicates(text) {
                let plan = SearchPlan::compile(&create_request(field, predicate.clone()), &mapping).unwrap();
                assert!(is_excluded(&plan), "{field_type:?} {field} {predicate:?}");
            }
        }
    }
}

#[test]
fn segments_of_every_format_version_have_their_keys() {
    for version in 1..=5 {
        let path =
            format!("{}/../dunlin-segment/tests/fixtures/segment-v{version}.bin", env!("CARGO_MANIFEST_DIR"));
        let is_excluded = create_exclusion_test(&open_segment(&path));
        for (text, expected) in
            [("9e3779b97f4a7c15", false), ("18446744073709551615", false), (TRACE_ID, true)]
        {
            let [term, ..] = list_predicates(text);
            let plan = SearchPlan::compile(&create_request("*", term), &Mapping::default()).unwrap();
            assert_eq!(is_excluded(&plan), expected, "version {version}, {text}");
        }
    }
}

#[test]
fn number_that_is_also_a_date_requires_a_date_near_it() {
    let mapping = Mapping::default();
    let segment = [build_segment(r#""2026-01-02 08:34:05+05:30""#, true, &mapping)];
    let is_excluded = create_exclusion_test(&segment[0]);
    for (milliseconds, expected_count) in [(1_767_323_045_000, 1), (123_456_789_012_345, 0)] {
        let time = dunlin_core::convert_from_milliseconds(milliseconds);
        let time_range =
            Some(dunlin_core::TimeRange { start: time, end: dunlin_core::find_millisecond_end(time) });
        let value = Literal { time_range, ..create_number(milliseconds) };
        let request = create_request("id", Predicate::Term { value, is_case_insensitive: false });
        assert_eq!(count_matches(&request, &mapping, &segment), Some(expected_count));
        assert_eq!(is_excluded(&SearchPlan::compile(&request, &mapping).unwrap()), expected_count == 0);
    }
}
