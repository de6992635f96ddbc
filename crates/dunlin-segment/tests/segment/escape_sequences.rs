//! Words next to terminal escape sequences, in new segments and in one of format version 1, whose stored tokens
//! include the ends of those sequences.

use dunlin_core::codec::decode_message;
use dunlin_core::{Epoch, SegmentSummary, SequenceNumber};
use dunlin_schema::Mapping;
use dunlin_segment::{
    BuiltSegment, FilterProbe, GroupLimits, MergeInput, TokenMatcher, merge_segments_with_limits,
};

use crate::generator::{Document, Value, build_documents, make_segment_id};
use crate::oracle::check_segment;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/segment-v1-escapes.bin");
const LIMITS: GroupLimits = GroupLimits { max_rows: 200, max_source_bytes: 1 << 20, chunk_bytes: 4_096 };

/// The fixture's content. It must never change.
fn make_document(row: u64) -> Document {
    let level = ["DEBUG", "ERROR"][row as usize % 2];
    let members = [
        ("level", format!("\x1b[1;31m{level}\x1b[m")),
        (
            "message",
            format!("\x1b[32m{level}\x1b[0;39m cache warm for \x1b[36mrequest{row}\x1b(B\x1b[m today"),
        ),
    ];
    Document {
        timestamp: row as i64,
        sequence: SequenceNumber(row + 1),
        epoch: Epoch(1),
        version: 1,
        client_id: None,
        source: serde_json::Value::from_iter(members.clone()).to_string(),
        values: members.map(|(key, text)| (key.to_owned(), Value::String(text))).into(),
    }
}

fn check_searches(segment: &BuiltSegment, documents: &[Document]) {
    let reader = segment.open_reader().unwrap();
    for (path, tokens, expected_count) in [
        ("level", &["debug"][..], 100),
        ("level", &["m"], 0),
        ("message", &["debug"], 100),
        ("message", &["error", "cache", "warm"], 100),
        ("message", &["for", "request17", "today"], 1),
        ("message", &["32mdebug"], 0),
    ] {
        let column = reader.find_columns(path).next().unwrap().id;
        let phrase: Vec<_> = tokens.iter().map(|token| TokenMatcher::Exact(token)).collect();
        let selection = reader.get_group(0, &segment.bytes).select_phrase(column, None, &phrase).unwrap();
        assert_eq!(selection.unwrap().find_all_rows().count_ones(), expected_count, "{path}: {tokens:?}");
    }
    assert!(segment.summary.filter_chunk_count > 0);
    assert!(
        reader
            .find_candidate_groups(&segment.bytes, &FilterProbe::from_text("request17"))
            .unwrap()
            .contains(0)
    );
    check_segment(segment, documents, &mut fastrand::Rng::with_seed(1));
}

#[test]
fn finds_words_in_new_stored_and_merged_segments() {
    let documents: Vec<_> = (0..200).map(make_document).collect();
    check_searches(&build_documents(1, &documents, LIMITS), &documents);
    let (summary, bytes): (SegmentSummary, Vec<u8>) =
        decode_message(&std::fs::read(FIXTURE_PATH).unwrap()).unwrap();
    let stored = BuiltSegment { summary, bytes: bytes.into() };
    check_searches(&stored, &documents);
    let input =
        MergeInput { reader: &stored.open_reader().unwrap(), source: &stored.bytes, deleted_rows: None };
    let merged =
        merge_segments_with_limits(make_segment_id(2), &Mapping::default(), &[input], LIMITS).unwrap();
    check_searches(&merged.segment, &documents);
}
