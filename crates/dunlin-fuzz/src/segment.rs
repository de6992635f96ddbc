//! Documents into segments, and the reading of segments whose bytes were changed.

use std::sync::{Arc, LazyLock};

use dunlin_core::{Epoch, ErrorKind, SegmentId, SequenceNumber};
use dunlin_schema::Mapping;
use dunlin_segment::{
    BuiltSegment, GroupLimits, InputRow, MergeInput, build_segment_with_limits, merge_segments_with_limits,
    validate_document, verify_segment,
};
use serde::de::IgnoredAny;
use serde_json::json;

use crate::search::{check_search_of, run_search};
use crate::{NOW, accept_client_error};

/// Together they read every kind of column in every way.
const SEARCH_BODIES: [&str; 3] = [
    r#"{"query":{"query_string":{"query":"request \"for user\" fail* 00000007 n:[3 TO 9] _exists_:tags"}},"size":100,"fields":["*"]}"#,
    r#"{"query":{"range":{"@timestamp":{"gt":"now-9m"}}},"sort":["trace","n"],"aggs":{"a":{"terms":{"field":"message"},"aggs":{"b":{"stats":{"field":"took"}}}}}}"#,
    r#"{"query":{"bool":{"should":[{"ids":{"values":["id-2"]}},{"term":{"trace.keyword":"9e3779b97f4a7c15"}}]}},"aggs":{"a":{"date_histogram":{"field":"@timestamp","fixed_interval":"1m"}}}}"#,
];

fn create_group_limits() -> GroupLimits {
    let mut limits = GroupLimits::default();
    (limits.max_rows, limits.chunk_bytes) = (70, 2_048);
    limits
}

pub fn list_sample_documents(count: u64) -> Vec<String> {
    let create_document = |number: u64| {
        let bits = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed =
            [json!(-1), json!(1e300), json!(u64::MAX), json!(true), json!("7"), json!(null), json!(i64::MIN)];
        let outcome = ["failed: Café 日本", "completed"][usize::from(!number.is_multiple_of(3))];
        json!({
            "message": format!("request {:08} for user u{} {outcome} in {} ms", number, bits % 7, bits % 1_009),
            "level": if number.is_multiple_of(4) { "ERROR" } else { "INFO" },
            "n": number,
            "took": number as f64 / 4.0,
            "mixed": mixed[number as usize % mixed.len()],
            "tags": vec![format!("t{}", number % 5); number as usize % 3],
            "ip": format!("10.0.0.{number}"),
            "seen": format!("2025-{:02}-28T01:30:00Z", number % 12 + 1),
            "trace": format!("{bits:016x}"),
            "host": {"name": format!("web-{}", number % 3)},
        })
    };
    (0..count).map(|number| create_document(number).to_string()).collect()
}

/// The documents' timestamps ascend up to `NOW`, unless they have their own.
pub fn build_sample_segment(mapping: &Mapping, documents: &[impl AsRef<[u8]>]) -> BuiltSegment {
    let ids: Vec<String> = (0..documents.len()).map(|index| format!("id-{index}")).collect();
    let rows = documents.iter().enumerate().map(|(index, document)| InputRow {
        timestamp: validate_document(document.as_ref())
            .unwrap()
            .unwrap_or(NOW - (documents.len() - index) as i64 * 30_000_000_000),
        sequence: SequenceNumber(index as u64),
        epoch: Epoch(1),
        version: 1,
        client_id: index.is_multiple_of(2).then(|| ids[index].as_str()),
        source: document.as_ref(),
    });
    build_segment_with_limits(SegmentId::default(), mapping, rows.collect(), create_group_limits()).unwrap()
}

/// Drops the first row, so that its group is decoded and not copied.
fn merge_without_first_row(segment: &BuiltSegment) -> dunlin_core::Result<BuiltSegment> {
    let (reader, deleted_rows) = (segment.open_reader()?, [0].into());
    let input = MergeInput { reader: &reader, source: &segment.bytes, deleted_rows: Some(&deleted_rows) };
    let merged = merge_segments_with_limits(
        SegmentId::default(),
        &Mapping::default(),
        &[input],
        create_group_limits(),
    );
    Ok(merged?.segment)
}

/// Each line is a document. Validation agrees with serde_json, and a built or merged segment returns every source
/// byte for byte.
pub fn check_documents(input: &[u8]) {
    let is_accepted = |line: &&[u8]| {
        let parse_object =
            |text| serde_json::from_str::<IgnoredAny>(text).is_ok() && text.trim_start().starts_with('{');
        let is_object = str::from_utf8(line).is_ok_and(parse_object);
        let result = validate_document(line);
        match &result {
            Ok(_) => assert!(is_object, "serde_json refuses {}", line.escape_ascii()),
            Err(error) if error.kind == ErrorKind::LimitExceeded || error.message.contains("@timestamp") => {}
            Err(error) => assert!(!is_object, "{error}, but serde_json accepts {}", line.escape_ascii()),
        }
        accept_client_error(result).is_some()
    };
    let documents: Vec<&[u8]> = input.split(|&byte| byte == b'\n').filter(is_accepted).collect();
    if documents.is_empty() {
        return;
    }
    // Repetition reaches the encodings that only larger columns get.
    let documents = documents.repeat([1, 2, 24][input.len() % 3]);
    let mapping = Arc::new(Mapping::default());
    let segment = build_sample_segment(&mapping, &documents);
    let merged = merge_without_first_row(&segment).unwrap();
    for (segment, row_count) in [(&segment, documents.len()), (&merged, documents.len() - 1)] {
        verify_segment(&segment.summary, &segment.bytes).unwrap();
        let row_numbers: Vec<u32> = (0..row_count as u32).collect();
        for row in segment.open_reader().unwrap().fetch_rows(&segment.bytes, &row_numbers).unwrap() {
            assert_eq!(row.source, documents[row.metadata.sequence.0 as usize]);
        }
    }
    check_search_of(SEARCH_BODIES[input.len() / 3 % SEARCH_BODIES.len()].as_bytes(), &mapping, &segment);
}

/// The first byte selects a segment, and each following triple is an offset (u16 LE) and the byte to put there. So
/// inputs outlive changes of the format. Verification fails, and reading the segment anyway does not panic.
pub fn check_damaged_segment(input: &[u8]) {
    static SEGMENTS: LazyLock<[BuiltSegment; 2]> = LazyLock::new(|| {
        [3, 130].map(|count| build_sample_segment(&Mapping::default(), &list_sample_documents(count)))
    });
    let Some((selector, patches)) = input.split_first() else { return };
    let original = &SEGMENTS[usize::from(selector % 2)];
    let mut bytes = original.bytes.to_vec();
    for &[low, high, byte] in patches.as_chunks().0.iter().take(8) {
        bytes[usize::from(u16::from_le_bytes([low, high])) % original.bytes.len()] = byte;
    }
    let segment = BuiltSegment { summary: original.summary.clone(), bytes: bytes.into() };
    assert_eq!(verify_segment(&segment.summary, &segment.bytes).is_ok(), segment.bytes == original.bytes);
    match SEARCH_BODIES.get(usize::from(selector / 2) % (SEARCH_BODIES.len() + 1)) {
        Some(body) => {
            let search = dunlin_dsl::parse_search(body.as_bytes(), &[], NOW).unwrap();
            let result = run_search(&search, &Arc::default(), &segment);
            assert!(result.is_ok() || segment.bytes != original.bytes, "{result:?}");
        }
        None => drop(merge_without_first_row(&segment)),
    }
}

/// `input` is the chunk of an id directory, without its checksum. Its first byte also chooses the bucket count.
pub fn check_directory_chunk(input: &[u8]) {
    let segment =
        dunlin_core::DirectorySegment { id: Default::default(), key_count: 1, has_split_tokens: false };
    let directory = dunlin_core::IdDirectory {
        id: Default::default(),
        segments: vec![segment; 3],
        bucket_count: u32::from(input.first().copied().unwrap_or_default()).pow(4).max(1),
        min_chunk_length: 0,
        long_chunks: Vec::new(),
    };
    for key in (1_000_000..1_000_008).filter_map(dunlin_segment::DirectoryKey::from_magnitude) {
        key.find_segments(&directory, input).into_iter().for_each(|matches| assert_eq!(matches.len(), 3));
    }
}
