//! Document validation and timestamp parsing.

use dunlin_core::ErrorKind;
use dunlin_segment::{GroupLimits, parse_timestamp, validate_document};
use serde_json::value::RawValue;

use crate::generator::{Generator, build_documents};

#[test]
fn parses_timestamp_variants() {
    for (text, expected) in [
        ("2026-01-02T03:04:05.5Z", "2026-01-02T03:04:05.5Z"),
        ("2026-01-02 03:04:05,123456789999", "2026-01-02T03:04:05.123456789Z"),
        ("2026-01-02T03:04:05+05:30", "2026-01-01T21:34:05Z"),
        ("2026/01/02 03:04:05 -0800", "2026-01-02T11:04:05Z"),
        ("2026-01-02T03:04-01", "2026-01-02T04:04:00Z"),
        ("2024-02-29T03", "2024-02-29T03:00:00Z"),
        ("2026-03", "2026-03-01T00:00:00Z"),
        ("2026", "2026-01-01T00:00:00Z"),
        ("1969-12-31T23:59:59.999Z", "1969-12-31T23:59:59.999Z"),
        ("1767323045", "2026-01-02T03:04:05Z"),
        ("1767323045.5", "2026-01-02T03:04:05.5Z"),
        ("1.7673230455E9", "2026-01-02T03:04:05.5Z"),
        ("1767323045123.5", "2026-01-02T03:04:05.1235Z"),
        ("1767323045123456", "2026-01-02T03:04:05.123456Z"),
        ("1767323045123456789", "2026-01-02T03:04:05.123456789Z"),
        ("15000", "1970-01-01T00:00:15Z"),
        ("-1500", "1969-12-31T23:59:58.5Z"),
    ] {
        assert_eq!(
            parse_timestamp(text).map(i128::from),
            Some(expected.parse::<jiff::Timestamp>().unwrap().as_nanosecond()),
            "{text}"
        );
    }
    for text in [
        "",
        "now",
        "2026-04-31",
        "2100-02-29",
        "2026-01-02T24:00",
        "2026-01-02T03:04:05.Z",
        "2026-01-02T03:04:05+19:00",
        "2026-01-02T03:04:05+01:00Z",
        "-999999999999999",
        "1e30",
        "1.2.3",
    ] {
        assert_eq!(parse_timestamp(text), None, "{text}");
    }
}

#[test]
fn timestamps_of_every_year_round_trip_without_a_column() {
    let mut generator = Generator::new(2);
    let mut documents = generator.generate_documents(3_000, 0, 0);
    for document in &mut documents {
        document.timestamp = generator.rng.i64(-9_223_000_000_000_000_000..9_223_000_000_000_000_000);
        document.source = format!(
            "{{\"@timestamp\":\"{:.9}\"}}",
            jiff::Timestamp::from_nanosecond(document.timestamp.into()).unwrap()
        );
        (document.client_id, document.version, document.values) = (None, 1, Vec::new());
        assert_eq!(validate_document(document.source.as_bytes()), Ok(Some(document.timestamp)));
    }
    let segment = build_documents(1, &documents, GroupLimits::default());
    assert!(segment.bytes.len() < 12 * documents.len(), "{} bytes", segment.bytes.len());
    crate::generator::sort_documents(&mut documents);
    crate::oracle::check_segment(&segment, &documents, &mut generator.rng);
}

#[test]
fn errors_name_the_cause() {
    let nested = format!("{{\"a\":{}{}}}", "[".repeat(128), "]".repeat(128));
    let long_paths = format!("{{\"{}\":{{{}\"b\":1}}}}", "k".repeat(10_000), "\"a\":1,".repeat(1_000));
    let oversized = format!("{{\"a\":\"{}\"}}", "x".repeat(16 << 20));
    for (source, kind, cause) in [
        (&b"[1]"[..], ErrorKind::InvalidDocument, "a document is a JSON object"),
        (b"", ErrorKind::InvalidDocument, "found the end of the document"),
        (b"{\"a\":1,}", ErrorKind::InvalidDocument, "expected a quoted key at byte 7, found '}'"),
        (b"{\"a\":\"\xff\"}", ErrorKind::InvalidDocument, "invalid UTF-8 at byte 6"),
        (
            b"{\"@timestamp\":\"2026-04-31T00:00:00Z\"}",
            ErrorKind::InvalidDocument,
            "[@timestamp]: \"2026-04-31T00:00:00Z\"",
        ),
        (b"{\"@timestamp\":[1,2]}", ErrorKind::InvalidDocument, "more than one value"),
        (nested.as_bytes(), ErrorKind::LimitExceeded, "128 levels"),
        (long_paths.as_bytes(), ErrorKind::LimitExceeded, "field paths"),
        (oversized.as_bytes(), ErrorKind::LimitExceeded, "limit of 16777216 bytes"),
    ] {
        let error = validate_document(source).unwrap_err();
        assert!(error.kind == kind && error.message.contains(cause), "{error:?}");
    }
}

#[test]
fn accepts_the_same_mutated_documents_as_serde_json_and_builds_them() {
    let mut generator = Generator::new(3);
    let mut accepted = Vec::new();
    for seed in 0..40 {
        for document in Generator::new(seed).generate_documents(500, 0, 1_000) {
            let (rng, mut source) = (&mut generator.rng, document.source.clone().into_bytes());
            let index = rng.usize(..source.len());
            let inserted = b"{}[]\",:\\ \n\x00\xc3-+.e019tnu".get(rng.usize(..30));
            source.splice(index..index + rng.usize(..2), inserted.copied());
            let parsed =
                str::from_utf8(&source).ok().and_then(|text| serde_json::from_str::<&RawValue>(text).ok());
            match validate_document(&source) {
                Err(error) if error.message.contains("[@timestamp]") => {}
                result => {
                    let is_object = parsed.is_some_and(|value| value.get().starts_with('{'));
                    assert_eq!(result.is_ok(), is_object, "{result:?}: {}", String::from_utf8_lossy(&source));
                    accepted.extend(is_object.then(|| crate::generator::Document {
                        source: String::from_utf8(source).unwrap(),
                        ..document
                    }));
                }
            }
        }
    }
    assert!((5_000..18_000).contains(&accepted.len()), "{} accepted", accepted.len());
    accepted.iter_mut().zip(1..).for_each(|(document, sequence)| document.sequence.0 = sequence);
    crate::generator::sort_documents(&mut accepted);
    let segment = build_documents(1, &accepted, GroupLimits::default());
    let rows: Vec<u32> = (0..accepted.len() as u32).collect();
    for (fetched, document) in
        segment.open_reader().unwrap().fetch_rows(&segment.bytes, &rows).unwrap().iter().zip(&accepted)
    {
        assert_eq!(String::from_utf8_lossy(&fetched.source), document.source);
    }
}
