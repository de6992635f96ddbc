//! Fragments on segments with identifier filters: new ones, one of format version 2, and merges of both.

use dunlin_core::codec::decode_message;
use dunlin_core::{HashMap, SegmentSummary};
use dunlin_query::*;
use dunlin_schema::Mapping;
use dunlin_segment::{BuiltSegment, GroupLimits};
use serde_json::json;

use crate::harness::*;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/fragments-v2.bin");
/// `build_split_segment(LIMITS)`, as format version 3 wrote it.
const SPLIT_FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/split-words-v3.bin");
const LIMITS: GroupLimits = GroupLimits { max_rows: 100, max_source_bytes: 1 << 20, chunk_bytes: 4_096 };
const ROW_COUNT: u64 = 400;

fn create_identifier(row: u64) -> String {
    format!("a{:016x}", (row + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// The fixture's message, which is stored as text, and its label, which is not. They must never change.
/// Each kind of compound token is in one row of one group, and the first group has none.
fn create_values(row: u64) -> [String; 2] {
    let identifier = create_identifier(row);
    let compound_tokens = [
        format!("req_{identifier}"),
        format!("{identifier}_retry"),
        format!("traceId:{}", identifier.to_uppercase()),
        format!("__{identifier}"),
        format!("café_{identifier}"),
        format!("l\u{b7}{identifier}"),
        format!("blk_{}", 1_000_000 + row),
        format!("10.0.3.{row}.8080"),
        format!("1,{0};{0}'7", 2_000_000 + row),
        format!("org.log4j.Logger{}.Timeout", ["", "s"][row as usize % 2]),
        format!("\u{212a}elvin_{row}"),
        format!("x_b{row}cdef_y"),
    ];
    let mut values = [
        format!("request {identifier} was completed by the worker of the default queue after a few attempts"),
        format!("label {}", row % 7),
    ];
    if row >= 100 && row % 25 < 2 {
        let token = &compound_tokens[row as usize / 25 - 4];
        values[0] = "failed".to_owned();
        values[row as usize % 25] = format!("failed on {token} today");
    }
    values
}

fn build_segment() -> Segment {
    let create_document = |row| {
        let [message, label] = create_values(row);
        Document::new(START_TIME + row as i64, 0, row + 1, &json!({"message": message, "label": label}))
    };
    let documents: Vec<_> = (0..ROW_COUNT).map(create_document).collect();
    Segment::build(0, &Mapping::default(), documents.iter().collect(), LIMITS)
}

fn open_fixture() -> Segment {
    open_segment(FIXTURE_PATH)
}

pub fn open_segment(path: &str) -> Segment {
    let (summary, bytes): (SegmentSummary, Vec<u8>) = decode_message(&std::fs::read(path).unwrap()).unwrap();
    let built = BuiltSegment { summary, bytes: bytes.into() };
    Segment {
        reader: built.open_reader().unwrap(),
        built,
        deletes: Default::default(),
        indexes: Default::default(),
    }
}

fn merge_segment(segment: Segment, limits: GroupLimits) -> Segment {
    merge_by_shard(&[segment], &Mapping::default(), limits).remove(0)
}

fn create_request(field: &str, text: &str) -> SearchRequest {
    let fragment = Some(FragmentScope::TextAndKeywords);
    let phrase = Predicate::Phrase { value: Literal::from_text(text), slop: 0, is_prefix: false, fragment };
    let query = Query::from_predicate(field, phrase);
    SearchRequest { query, size: 0, track_total_hits: TrackTotalHits::Exact, ..SearchRequest::default() }
}

/// Every substring of a word of `text` that starts and ends with a letter or a digit, next to neither.
fn list_fragments(text: &str) -> Vec<String> {
    let mut fragments = Vec::new();
    for word in text.to_lowercase().split(' ') {
        let find_boundaries = |is_start: bool| {
            (0..=word.len()).filter(move |&offset| {
                word.split_at_checked(offset).is_some_and(|(before, after)| {
                    before.ends_with(char::is_alphanumeric) != is_start
                        && after.starts_with(char::is_alphanumeric) == is_start
                })
            })
        };
        for start in find_boundaries(true) {
            fragments.extend(
                find_boundaries(false).filter(|&end| end > start).map(|end| word[start..end].to_owned()),
            );
        }
    }
    fragments
}

#[test]
fn finds_every_fragment_in_every_format() {
    let rows: Vec<_> =
        (0..ROW_COUNT).map(|row| create_values(row).map(|text| list_fragments(&text))).collect();
    let fragments: std::collections::BTreeSet<_> = rows.iter().flatten().flatten().collect();
    let segments = [
        build_segment(),
        open_fixture(),
        merge_segment(build_segment(), LIMITS),
        merge_segment(open_fixture(), LIMITS),
        merge_segment(open_fixture(), GroupLimits { max_rows: 300, ..LIMITS }),
    ];
    for fragment in fragments {
        for (field, columns) in [("message", 0..1), ("label", 1..2), ("*", 0..2)] {
            let has_fragment =
                |row: &&[Vec<String>; 2]| row[columns.clone()].iter().any(|list| list.contains(fragment));
            let expected_count = rows.iter().filter(has_fragment).count() as u64;
            let plan = SearchPlan::compile(&create_request(field, fragment), &Mapping::default()).unwrap();
            // The last reader has computed no sketch yet.
            for (index, segment) in segments.iter().chain([&open_fixture()]).enumerate() {
                let partial = segment.search_cold(&plan, &segment.create_context(HitMode::Skip)).unwrap().0;
                let total = partial.finalize(&create_request(field, fragment)).unwrap().total.unwrap();
                assert_eq!(total.value, expected_count, "{field}:{fragment} in segment {index}");
            }
        }
    }
}

#[test]
fn absent_identifier_reads_only_the_filter() {
    let reads_only_filter = |segment: &Segment, text: &str| {
        let plan = SearchPlan::compile(&create_request("*", text), &Mapping::default()).unwrap();
        let (ranges, bytes) = (plan.list_first_chunks(&segment.built.summary), &segment.built.bytes);
        let chunks: HashMap<_, _> = ranges
            .into_iter()
            .map(|range| (range, bytes.slice(range.offset as usize..range.to_range().end as usize)))
            .collect();
        let context = segment.create_context(HitMode::Skip);
        let is_complete = plan.search_segment(&context, &segment.reader, &chunks).is_ok();
        segment.search_cold(&plan, &context).unwrap();
        is_complete
    };
    let (new_segment, old_segment) = (build_segment(), open_fixture());
    // Compound tokens have parts of this length.
    assert!(reads_only_filter(&new_segment, &create_identifier(ROW_COUNT)));
    assert!(!reads_only_filter(&old_segment, "4bf92f3577b34da6a3ce929d0e0e4736"));
    for segment in [new_segment, old_segment, merge_segment(open_fixture(), LIMITS)] {
        assert!(reads_only_filter(&segment, "0af7651916cd43dd8448eb211c80319c"));
        assert!(reads_only_filter(&segment, "550e8400-e29b-41d4-a716-446655440000"));
    }
}

/// Each is in one row of one group. They must never change, as the fixture has them.
fn list_split_words() -> [String; 3] {
    let (package, identifier) = ("package.", create_identifier(ROW_COUNT));
    [
        format!("{}PaymentException.handler", package.repeat(31)),
        format!("{}_{identifier}_{}_end", "é".repeat(250), "x7".repeat(150)),
        format!("log4j.{}Gateway.Timeout", package.repeat(31)),
    ]
}

fn build_split_segment(limits: GroupLimits) -> Segment {
    let words = list_split_words();
    let create_document = |row: u64| {
        let [mut message, mut label] = create_values(row);
        if row > 100 && row % 100 == 10 {
            message = format!("failed on {} today", words[row as usize / 100 - 1]);
            label.clone_from(&message);
        }
        Document::new(START_TIME + row as i64, 0, row + 1, &json!({"message": message, "label": label}))
    };
    let documents: Vec<_> = (0..ROW_COUNT).map(create_document).collect();
    Segment::build(0, &Mapping::default(), documents.iter().collect(), limits)
}

#[test]
fn finds_fragments_across_the_split_of_a_long_word() {
    let open_version_3 = || open_segment(SPLIT_FIXTURE_PATH);
    let segments = [
        build_split_segment(LIMITS),
        build_split_segment(GroupLimits::default()),
        open_version_3(),
        merge_segment(open_version_3(), LIMITS),
        merge_segment(build_split_segment(LIMITS), GroupLimits { max_rows: 300, ..LIMITS }),
    ];
    let identifier = create_identifier(ROW_COUNT);
    for (fragment, expected_count) in [
        ("PaymentException", 1),
        ("package.PaymentException.handler today", 1),
        ("Gateway.Timeout", 1),
        (&identifier, 1),
        (&format!("{identifier}_{}", "x7".repeat(150)), 1),
        ("PaymentExceptio", 0),
        ("PaymentException today", 0),
    ] {
        for field in ["message", "label", "*"] {
            let request = create_request(field, fragment);
            let plan = SearchPlan::compile(&request, &Mapping::default()).unwrap();
            for (index, segment) in segments.iter().chain([&open_version_3()]).enumerate() {
                let partial = segment.search_cold(&plan, &segment.create_context(HitMode::Skip)).unwrap().0;
                let total = partial.finalize(&request).unwrap().total.unwrap();
                assert_eq!(total.value, expected_count, "{field}:{fragment} in segment {index}");
            }
        }
    }
}
