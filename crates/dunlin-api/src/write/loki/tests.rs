use dunlin_core::ErrorKind;
use serde_json::{Value, json};

use super::*;

/// Returns the documents and the number of failed entries.
fn convert_body(body: &[u8], is_json: bool) -> Result<(Vec<Value>, usize)> {
    let mut conversion = Conversion::new(1_800_000_000_000_000_000);
    convert_push(body, is_json, &mut conversion)?;
    let plan = conversion.into_plan();
    let documents =
        Vec::from_iter(plan.list_sources().map(|source| serde_json::from_slice(&source).unwrap()));
    let failure_count = plan.get_action_count() - documents.len();
    Ok((documents, failure_count))
}

fn encode_message(fields: &[(u32, &[u8])]) -> Vec<u8> {
    let mut message = Vec::new();
    fields
        .iter()
        .for_each(|(tag, content)| prost::encoding::bytes::encode(*tag, &content.to_vec(), &mut message));
    message
}

#[test]
fn every_encoding_gives_the_same_document() {
    let (labels, label_text) = (json!({"app": "web", "path": "a\"b"}), r#"{app="web", path="a\"b"}"#);
    let (line, metadata) = ("é\n\"x\"", json!({"trace": "7"}));
    let expected = json!({"@timestamp": "1970-01-01T00:01:40.000000005Z", "message": line, "metadata": metadata, "labels": labels});
    let legacy_entry =
        json!({"ts": "1970-01-01T01:01:40.000000005+01:00", "line": line, "structuredMetadata": metadata});
    for stream in [
        json!({"stream": labels, "values": [["100000000005", line, metadata]]}),
        json!({"values": [[100_000_000_005_u64, line, metadata]], "stream": labels}),
        json!({"labels": label_text, "entries": [legacy_entry]}),
    ] {
        let body = format!("{:#}", json!({"streams": [stream]}));
        assert_eq!(convert_body(body.as_bytes(), true), Ok((vec![expected.clone()], 0)), "{body}");
    }
    let pair = encode_message(&[(1, b"trace"), (2, b"7")]);
    let entry = encode_message(&[(3, &pair), (1, b"\x08\x64\x10\x05"), (2, line.as_bytes())]);
    let stream = encode_message(&[(2, &entry), (1, label_text.as_bytes())]);
    let body = encode_message(&[(1, &stream), (2, b"loki")]);
    assert_eq!(convert_body(&body, false), Ok((vec![expected], 0)));
    assert_eq!(convert_body(&body[..20], false).unwrap_err().kind, ErrorKind::Parsing);
}

#[test]
fn labels_have_the_escapes_of_go() {
    for (text, expected) in [
        ("{}", Some(json!({}))),
        (r#" { a = "1" , "b.c"="},=" , } "#, Some(json!({"a": "1", "b.c": "},="}))),
        (r#"{a="\t\\\xc3\xa9\u65e5\U0001f600\101\xff"}"#, Some(json!({"a": "\t\\é日😀A\u{fffd}"}))),
        (r#"{a="C:\Users\x"}"#, Some(json!({"a": r"C:\Users\x"}))),
        (r#"{a="1"#, None),
        (r#"{a=1}"#, None),
        (r#"{="1"}"#, None),
        (r#"{a="1"} x"#, None),
    ] {
        let body = json!({"streams": [{"labels": text, "values": [["1", "line"]]}]}).to_string();
        let (documents, failure_count) = convert_body(body.as_bytes(), true).unwrap();
        assert_eq!(documents.first().map(|document| &document["labels"]), expected.as_ref(), "{text}");
        assert_eq!(failure_count, usize::from(expected.is_none()));
    }
}

#[test]
fn an_invalid_entry_fails_alone_and_invalid_syntax_fails_the_request() {
    let body = b"{\"streams\":[{\"values\":[[\"soon\",\"a\"],[\"1\"],[\"1\",\"\xff\"]]}]}";
    let (documents, failure_count) = convert_body(body, true).unwrap();
    assert_eq!((&documents[0]["message"], failure_count), (&json!("\u{fffd}"), 2));
    for body in [
        "",
        r#"{"streams":["#,
        r#"{"streams":["secret"]}"#,
        r#"{"message":"secret"}"#,
        r#"{"streams":[{"Values":[["1","secret"]]}]}"#,
    ] {
        let error = convert_body(body.as_bytes(), true).unwrap_err();
        assert!(error.kind == ErrorKind::Parsing && !error.message.contains("secret"), "{error}");
    }
}

#[test]
fn repeated_labels_count_against_the_body_limit() {
    let body = json!({"streams": [{"stream": {"a": "x".repeat(1 << 20)}, "values": vec![["1", ""]; 100]}]});
    assert_eq!(convert_body(body.to_string().as_bytes(), true).unwrap_err().kind, ErrorKind::BodyTooLarge);
}

#[test]
fn a_recent_time_may_have_another_unit() {
    for time in ["1767323045", "1767323045000", "1767323045000000", "1767323045000000000"] {
        let body = json!({"streams": [{"values": [[time, "a"]]}]}).to_string();
        assert_eq!(
            convert_body(body.as_bytes(), true).unwrap().0[0]["@timestamp"],
            "2026-01-02T03:04:05Z",
            "{time}"
        );
    }
}

#[test]
fn invalid_utf8_counts_by_its_decoded_length() {
    let create_body = |label: &[u8]| {
        [br#"{"streams":[{"stream":{"app":""#, label, br#""},"values":[["1","a"]]}]}"#].concat()
    };
    assert_eq!(
        convert_body(&create_body(&vec![0xff; 34 << 20]), true).unwrap_err().kind,
        ErrorKind::BodyTooLarge
    );
    let body = create_body(&vec![b'a'; 17 << 20]);
    assert_eq!(convert_body(&body, true), Ok((Vec::new(), 1)));
}
