use opentelemetry_proto::tonic::logs::v1::LogsData;
use serde_json::Value as JsonValue;

use super::*;
use crate::write::plan::WritePlan;

pub(super) fn plan_logs(body: Bytes, is_json: bool) -> Result<WritePlan> {
    let mut conversion = Conversion::new(0);
    super::convert_logs(body, is_json, &mut conversion).map(|()| conversion.into_plan())
}

/// Returns the documents and the number of rejected records.
fn convert_logs(body: impl Into<Bytes>, is_json: bool) -> (Vec<JsonValue>, usize) {
    let plan = plan_logs(body.into(), is_json).unwrap();
    let documents: Vec<_> =
        plan.list_sources().map(|source| serde_json::from_slice(&source).unwrap()).collect();
    let rejected_count = plan.get_action_count() - documents.len();
    (documents, rejected_count)
}

/// Surrounds `record` with two valid records.
fn create_json_request(record: &[u8]) -> Vec<u8> {
    [br#"{"resourceLogs":[null,{"resource":null,"scopeLogs":[{"logRecords":[{},"#, record, b",{}]}]}]}"]
        .concat()
}

/// Wraps `content` in length-delimited fields. The outermost tag is first.
fn encode_fields(tags: &[u32], content: &[u8]) -> Vec<u8> {
    tags.iter().rfold(content.to_vec(), |content, &tag| {
        let mut output = Vec::new();
        prost::encoding::bytes::encode(tag, &content, &mut output);
        output
    })
}

#[test]
fn decodes_both_encodings_of_the_official_messages() {
    let attributes = json!([
        {"key": "b", "value": {"boolValue": true}},
        {"key": "d", "value": {"doubleValue": 1.5}},
        {"key": "x", "value": {"bytesValue": "AQI="}},
        {"key": "a", "value": {"arrayValue": {"values": [{"intValue": "-7"}]}}},
        {"key": "o", "value": {"kvlistValue": {"values": [{"key": "k", "value": {"stringValue": "v"}}]}}},
    ]);
    let (trace_id, span_id) = ("5b8efff798038103d269b633813fc60c", "eee19b7ec3c1b174");
    let record = json!({
        "timeUnixNano": "1000000001", "observedTimeUnixNano": "2000000000", "severityNumber": 17, "severityText": "E",
        "eventName": "e", "traceId": trace_id, "spanId": span_id, "body": {"stringValue": "text"}, "attributes": attributes,
    });
    let scope_logs =
        json!({"scope": {"name": "n", "version": "1", "attributes": attributes}, "logRecords": [record]});
    let request =
        json!({"resourceLogs": [{"resource": {"attributes": attributes}, "scopeLogs": [scope_logs]}]})
            .to_string();
    let attributes = json!({"b": true, "d": 1.5, "x": "AQI=", "a": [-7], "o": {"k": "v"}});
    let document = json!({
        "@timestamp": "1970-01-01T00:00:01.000000001Z", "observed_timestamp": "1970-01-01T00:00:02Z",
        "severity_text": "E", "severity_number": 17, "event_name": "e", "trace_id": trace_id, "span_id": span_id,
        "body": {"text": "text"}, "attributes": attributes,
        "scope": {"name": "n", "version": "1", "attributes": attributes}, "resource": {"attributes": attributes},
    });
    let expected = (vec![document], 0);
    assert_eq!(
        convert_logs(serde_json::from_str::<LogsData>(&request).unwrap().encode_to_vec(), false),
        expected
    );
    assert_eq!(convert_logs(request, true), expected);
}

#[test]
fn stores_nonconforming_json_records() {
    let wrap_body = |value| json!({"body": {"structured": value}});
    for (record, mut expected) in [
        (&b"{\"body\":{\"stringValue\":\"caf\xe9\"}}"[..], json!({"body": {"text": "caf\u{fffd}"}})),
        (br#"{"body":{"stringValue":"hi \ud83d"}}"#, json!({"body": {"text": "hi \u{fffd}"}})),
        (br#"{"body":{"arrayValue":{}}}"#, wrap_body(json!([]))),
        (br#"{"body":{"arrayValue":{"values":[{},null]}}}"#, wrap_body(json!([null, null]))),
        (br#"{"body":{"kvlistValue":{"values":null}}}"#, wrap_body(json!({}))),
        (br#"{"body":{"intValue":9223372036854775808}}"#, json!({"body": {"text": "9223372036854775808"}})),
        (br#"{"body":{"intValue":1e+21}}"#, wrap_body(json!(1e21))),
        (br#"{"body":{"doubleValue": "NaN"}}"#, wrap_body(json!("NaN"))),
        (br#"{"body":{"doubleValue":-Infinity}}"#, wrap_body(json!("-Infinity"))),
        (br#"{"body":{"doubleValue":"1.5"}}"#, wrap_body(json!(1.5))),
        (br#"{"body":{"user":["a",1,true]}}"#, wrap_body(json!({"user": ["a", 1, true]}))),
        (
            br#"{"body":"plain","attributes":{"a":1}}"#,
            json!({"body": {"text": "plain"}, "attributes": {"a": 1}}),
        ),
        (br#"{"traceId":null,"severityText":null,"attributes":null,"body":{"stringValue":null}}"#, json!({})),
        (
            br#"{"attributes":[null,{"key":"k"},{"value":{"int_value":1}}]}"#,
            json!({"attributes": {"k": null, "": 1}}),
        ),
        (
            br#"{"traceId":"Not-Hex","spanId":"EEE19B7EC3C1B174"}"#,
            json!({"trace_id": "Not-Hex", "span_id": "eee19b7ec3c1b174"}),
        ),
        (br#"{"span_id":"AAECAwQFBgc="}"#, json!({"span_id": "0001020304050607"})),
        (br#"{"severityNumber":"SEVERITY_NUMBER_WARN2","flags":-1}"#, json!({"severity_number": 14})),
        (br#"{"severityNumber":"notice"}"#, json!({"severity_text": "notice"})),
        (br#"{"body":{"a":{},"int_value":5}}"#, wrap_body(json!({"a": {}, "int_value": 5}))),
        (br#"{"body":{"boolValue":false,"intValue":3,"stringValue":""}}"#, wrap_body(json!(3))),
        (
            br#"{"body":{"intValue":3,"stringValue":"a"}}"#,
            wrap_body(json!({"intValue": 3, "stringValue": "a"})),
        ),
        (br#"{"body":{"intValue":0}}"#, wrap_body(json!(0))),
        (br#"{"body":{"kvlistValue":{"a":1}}}"#, wrap_body(json!({"a": 1}))),
        (br#"{"body":{"kvlistValue":[{"key":"a","intValue":1}]}}"#, wrap_body(json!({"a": 1}))),
        (br#"{"body":{"arrayValue":{"a":1}}}"#, wrap_body(json!([{"a": 1}]))),
        (
            br#"{"severityText":"W","severityNumber":"notice","attributes":{"a":1}}"#,
            json!({"severity_text": "W", "attributes": {"severity_number": "notice", "a": 1}}),
        ),
        (br#"{"timeUnixNano":1e18}"#, json!({"@timestamp": "2001-09-09T01:46:40Z"})),
    ] {
        let (documents, rejected_count) = convert_logs(create_json_request(record), true);
        expected["resource"] = json!({});
        assert_eq!((&documents[1], documents.len(), rejected_count), (&expected, 3, 0));
    }
    let nested_record = format!(r#"{{"body":{}{}}}"#, "[".repeat(100_000), "]".repeat(100_000));
    assert_eq!(convert_logs(create_json_request(nested_record.as_bytes()), true).0.len(), 3);
}

#[test]
fn bounds_the_depth_of_attributes_without_a_value_member() {
    let opening = r#"[{"key":"k","kvlistValue":"#.repeat(100_000);
    let record = format!(r#"{{"attributes":{opening}[]{}}}"#, "}]".repeat(100_000));
    assert_eq!(convert_logs(create_json_request(record.as_bytes()), true).0.len(), 3);
}

#[test]
fn converts_protobuf_objects_up_to_the_nesting_limit() {
    for (object_count, expected_count) in
        [(MAX_DOCUMENT_DEPTH - 2, 1), (MAX_DOCUMENT_DEPTH - 1, 0), (3_000, 0)]
    {
        let value = encode_fields(&[6, 1, 2].repeat(object_count), b"");
        let plan = plan_logs(encode_fields(&[1, 2, 2, 5], &value).into(), false).unwrap();
        assert_eq!((plan.list_sources().count(), plan.get_action_count()), (expected_count, 1));
    }
}

#[test]
fn rejects_only_the_records_past_the_total_size() {
    let resource = encode_fields(&[1, 1, 2, 1], &vec![b'a'; 15 << 20]);
    let scope_logs = encode_fields(&[2], &encode_fields(&[2], b"").repeat(1_000));
    let plan = plan_logs(encode_fields(&[1], &[resource, scope_logs].concat()).into(), false).unwrap();
    assert_eq!((plan.list_sources().count(), plan.get_action_count()), (6, 1_000));
}

#[test]
fn rejects_only_the_undecodable_record() {
    for record in ["7", "null", r#"{"timeUnixNano":"-1"}"#, r#"{"attributes":[7]}"#] {
        let (documents, rejected_count) = convert_logs(create_json_request(record.as_bytes()), true);
        assert_eq!((documents.len(), rejected_count), (2, 1), "{record}");
    }
    let records = [
        encode_fields(&[5, 1], b"caf\xe9"),
        vec![0xff],
        encode_fields(&[5], &encode_fields(&[5, 1].repeat(200), b"")),
    ];
    let records = records.map(|record| encode_fields(&[2], &record)).concat();
    let (documents, rejected_count) = convert_logs(encode_fields(&[1, 2], &records), false);
    assert_eq!(documents, [json!({"body": {"text": "caf\u{fffd}"}, "resource": {}})]);
    assert_eq!(rejected_count, 2);

    let scope_logs = json!([{"logRecords": [{}]}, {"scope": 7, "logRecords": [{}]}]);
    let request =
        json!({"resourceLogs": [{"resource": 7, "scopeLogs": scope_logs}, {"scopeLogs": scope_logs}]});
    assert_eq!(convert_logs(request.to_string(), true), (vec![json!({"resource": {}})], 3));
}

#[test]
fn stores_instrumentation_library_logs_once() {
    let expected = (vec![json!({"scope": {"name": "app"}, "resource": {}})], 0);
    for key in ["logs", "logRecords"] {
        let logs = json!([{"instrumentationLibrary": {"name": "app"}, key: [{}]}]);
        let request = json!({"resourceLogs": [{"instrumentationLibraryLogs": logs}]});
        assert_eq!(convert_logs(request.to_string(), true), expected);
    }
    let logs = [encode_fields(&[1, 1], b"app"), encode_fields(&[2], b"")].concat();
    for tags in [&[1000][..], &[2, 1000]] {
        let fields: Vec<u8> = tags.iter().flat_map(|&tag| encode_fields(&[tag], &logs)).collect();
        assert_eq!(convert_logs(encode_fields(&[1], &fields), false), expected);
    }
}

#[test]
fn refuses_json_that_is_not_a_logs_request() {
    for body in ["", "[]", r#"{"resourceSpans":[]}"#, r#"{"message":"text"}"#, r#"{"resourceLogs":["#] {
        assert!(plan_logs(body.into(), true).is_err(), "{body}");
    }
    assert_eq!(convert_logs("{ }", true), (Vec::new(), 0));
}

#[test]
fn stores_records_that_have_no_scope_logs() {
    let request = json!({"resourceLogs": [{"logRecords": [{}]}]});
    assert_eq!(convert_logs(request.to_string(), true), (vec![json!({"resource": {}})], 0));
}

#[test]
fn damaged_object_gives_a_status_that_exporters_retry() {
    let reply = create_error_reply(&HeaderMap::new(), format_error!(Corrupt, "the bundle is missing"));
    assert_eq!(reply.status, StatusCode::SERVICE_UNAVAILABLE);
}
