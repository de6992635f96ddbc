//! A stored segment of each format version, which every release must read and merge.

use dunlin_core::codec::{decode_message, encode_message};
use dunlin_core::{Epoch, SegmentSummary, SequenceNumber};
use dunlin_schema::Mapping;
use dunlin_segment::{BuiltSegment, GroupLimits, MergeInput, Number, merge_segments};

use crate::generator::{Document, Value, build_documents, make_segment_id};
use crate::oracle::check_segment;

const NEWEST_VERSION: u16 = 5;

fn format_fixture_path(version: u16) -> String {
    format!("{}/tests/fixtures/segment-v{version}.bin", env!("CARGO_MANIFEST_DIR"))
}

/// The fixture's content, which uses every encoding. It must never change.
fn make_document(row: u64) -> Document {
    let timestamp = 1_767_323_040_000_000_000 + row as i64 * 50_000_000;
    let (second, millisecond) = (row / 20, row % 20 * 50);
    let mut source = match row % 3 {
        0 => format!(r#"{{"@timestamp":"2026-01-02T03:04:{second:02}.{millisecond:03}Z""#),
        1 => format!(r#"{{ "@timestamp": "2026-01-02 08:34:{second:02},{millisecond:03}+05:30""#),
        _ => format!(r#"{{"@timestamp":{},"empty":[null,{{}}]"#, timestamp / 1_000_000),
    };
    let mut values = Vec::new();
    let mut add_member = |key: &str, text: String, member_values: Vec<Value>| {
        source += &format!(r#","{key}":{text}"#);
        values.extend(member_values.into_iter().map(|value| (key.to_owned(), value)));
    };
    let bits = row.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    for (key, text) in [
        ("level", ["INFO", "ERROR"][usize::from(row.is_multiple_of(7))].to_owned()),
        ("trace", format!("{bits:016x}")),
        ("uuid", format!("{:08x}-{:04x}", bits as u32, row % 5)),
        (
            "message",
            format!("Request {row} for Café № {} completed in {} ms, 日本.", bits % 9, bits % 1_000_003),
        ),
        (
            "stack",
            format!("{} failed\n{}", row % 40, "\tat com.example.Handler.process(Handler.java)\n".repeat(5)),
        ),
    ] {
        add_member(key, serde_json::to_string(&text).unwrap(), vec![Value::String(text)]);
    }
    let (text, number) = match row % 16 {
        0 => ("1e3".to_owned(), Number::Float(1_000.0)),
        1 => ("0.30000000000000004".to_owned(), Number::Float(0.1 + 0.2)),
        2 => (u64::MAX.to_string(), Number::Unsigned(u64::MAX)),
        3 => ("true".to_owned(), Number::Boolean(true)),
        _ => (format!("-{row}"), Number::Integer(-(row as i64))),
    };
    add_member("mixed", text, vec![Value::Number(number)]);
    let took = [row as f64 + 0.5, 0.25].map(|value| Value::Number(Number::Float(value)));
    add_member("took", format!("[{row}.50,0.25]"), took.to_vec());
    if row.is_multiple_of(50) {
        add_member(
            "html",
            r#""\u003C\/\u00E9\u0027\u003D""#.to_owned(),
            vec![Value::String("</é'=".to_owned())],
        );
    }
    let client_id = row.is_multiple_of(2).then(|| format!("order-{row}"));
    Document {
        timestamp,
        sequence: SequenceNumber(900 - row),
        epoch: Epoch(2),
        version: 1 + row % 2,
        client_id,
        source: source + "}",
        values,
    }
}

#[test]
fn reads_and_merges_the_stored_segments() {
    (1..=NEWEST_VERSION).for_each(check_fixture);
}

fn check_fixture(version: u16) {
    let documents: Vec<_> = (0..300).map(make_document).collect();
    let (summary, bytes): (SegmentSummary, Vec<u8>) =
        decode_message(&std::fs::read(format_fixture_path(version)).unwrap()).unwrap();
    let segment = BuiltSegment { summary, bytes: bytes.into() };
    let mut rng = fastrand::Rng::with_seed(1);
    check_segment(&segment, &documents, &mut rng);
    let input =
        MergeInput { reader: &segment.open_reader().unwrap(), source: &segment.bytes, deleted_rows: None };
    let merged = merge_segments(make_segment_id(2), &Mapping::default(), &[input]).unwrap();
    check_segment(&merged.segment, &documents, &mut rng);
}

#[test]
#[ignore = "writes the fixture of a new format version, after NEWEST_VERSION is raised"]
fn write_fixture() {
    let documents: Vec<_> = (0..300).map(make_document).collect();
    let segment = build_documents(
        1,
        &documents,
        GroupLimits { max_rows: 150, max_source_bytes: 1 << 20, chunk_bytes: 4_096 },
    );
    let mut file = std::fs::File::create_new(format_fixture_path(NEWEST_VERSION)).unwrap();
    std::io::Write::write_all(&mut file, &encode_message(&(&segment.summary, &segment.bytes[..])).unwrap())
        .unwrap();
}
