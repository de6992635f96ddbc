//! Words with punctuation at their split, in new segments and in one of format version 4, which split them after every
//! 255th character.

use dunlin_core::codec::decode_message;
use dunlin_core::{Epoch, Mapping, SegmentSummary, SequenceNumber};
use dunlin_segment::{
    BuiltSegment, FilterProbe, GroupLimits, MergeInput, TokenMatcher, merge_segments_with_limits,
};

use crate::generator::{Document, Value, build_documents, make_segment_id};
use crate::oracle::check_segment;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/segment-v4-long-words.bin");
const LIMITS: GroupLimits = GroupLimits { max_rows: 200, max_source_bytes: 1 << 20, chunk_bytes: 4_096 };

/// The fixture's content. It must never change. Only the first of its two groups has long words.
fn create_document(row: u64) -> Document {
    let word = match row {
        10 => format!("{}.request17", "a".repeat(255)),
        20 => format!("{}.{}timeout", "1".repeat(255), "2".repeat(255)),
        _ => "none".to_owned(),
    };
    let members = [("message", format!("the cache is warm for user{row} and {word} today")), ("label", word)];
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
    for (path, token) in
        ["message", "label"].into_iter().flat_map(|path| [(path, "request17"), (path, "timeout")])
    {
        let reader = segment.open_reader().unwrap();
        let column = reader.find_columns(path).next().unwrap().id;
        let list_candidates = |token| {
            let probe = FilterProbe::from_tokens([(token, false)]);
            let groups =
                reader.find_candidate_groups_in(&segment.bytes, &probe, || reader.find_columns(path));
            Vec::from_iter(groups.unwrap().iter())
        };
        let count_rows = |group: u32| {
            let group = reader.get_group(group as usize, &segment.bytes);
            let selection = group.select_phrase(
                column,
                group.read_postings(column).unwrap(),
                &[TokenMatcher::Exact(token)],
            );
            selection.unwrap().unwrap().find_all_rows().count_ones()
        };
        for search_number in 0..2 {
            let row_count: u32 = list_candidates(token).into_iter().map(count_rows).sum();
            assert_eq!(row_count, 1, "{path}: {token} in search {search_number}");
        }
        assert_eq!(list_candidates("request17"), [0]);
    }
    check_segment(segment, documents, &mut fastrand::Rng::with_seed(1));
}

#[test]
fn finds_the_last_token_in_new_stored_and_merged_segments() {
    let documents: Vec<_> = (0..400).map(create_document).collect();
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
