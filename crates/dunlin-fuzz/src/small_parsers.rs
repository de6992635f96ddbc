//! Targets that need no segment.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use dunlin_api::fuzzing;
use dunlin_core::{GeneratedId, IndexUuid, SessionToken};
use dunlin_date::{DateFormat, TimeZone, parse_time_zone};
use dunlin_dsl::SourceFilter;

use crate::{NOW, accept_client_error, assert_json};

/// Line endings and blank lines do not change the number of actions.
pub fn check_bulk(body: &[u8]) {
    let count_actions = |body: Vec<u8>| accept_client_error(fuzzing::count_bulk_actions(&body.into(), NOW));
    let lines: Vec<&[u8]> = body.split(|&byte| byte == b'\n').collect();
    assert_eq!(count_actions(body.to_vec()), count_actions(lines.join(&b"\r\n\n"[..])));
}

/// Every record becomes a JSON document.
pub fn check_otlp(body: &[u8]) {
    let documents = fuzzing::convert_otlp_logs(Bytes::copy_from_slice(body), body.starts_with(b"{"), NOW);
    accept_client_error(documents).iter().flatten().for_each(|document| assert_json(document));
}

/// Every entry becomes a JSON document.
pub fn check_loki(body: &[u8]) {
    let documents = fuzzing::convert_loki_push(body, body.starts_with(b"{"), NOW);
    accept_client_error(documents).iter().flatten().for_each(|document| assert_json(document));
}

/// Every event becomes a JSON document, and no raw body is refused.
pub fn check_hec(body: &[u8]) {
    let convert_body = |is_raw| fuzzing::convert_hec_body(Bytes::copy_from_slice(body), is_raw, NOW);
    accept_client_error(convert_body(false)).iter().flatten().for_each(|document| assert_json(document));
    convert_body(true).unwrap().iter().for_each(|document| assert_json(document));
}

/// No gRPC message or snappy block expands past its limit.
pub fn check_framing(body: &[u8]) {
    let scanned_bytes = fuzzing::scan_http2_frames(body, body.len() + 1);
    assert_eq!(fuzzing::scan_http2_frames(body, 1 + body.len() % 13), scanned_bytes);
    for is_grpc in [false, true] {
        let message = fuzzing::decode_framed_body(Bytes::copy_from_slice(body), is_grpc, 2 * body.len());
        assert!(accept_client_error(message).flatten().is_none_or(|message| message.len() <= 2 * body.len()));
    }
}

/// The input is a format, a time zone and a date expression, separated by semicolons.
pub fn check_date(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    accept_client_error(dunlin_dsl::parse_duration(&text));
    let [format, zone, expression] = text.splitn(3, ';').collect::<Vec<_>>()[..] else { return };
    dunlin_segment::parse_timestamp(expression);
    let Some(format) = accept_client_error(DateFormat::parse(format)) else { return };
    let zone = accept_client_error(parse_time_zone(zone)).unwrap_or(TimeZone::UTC);
    for round_up in [false, true] {
        let time = accept_client_error(format.evaluate_unbounded_date_math(expression, NOW, &zone, round_up));
        let mut output = String::new();
        format.write_nanoseconds(&mut output, time.unwrap_or(NOW.into()), &zone);
        format.parse_date(&output, &zone, round_up);
    }
}

/// The first byte is the length of each read. The messages do not depend on it.
pub fn check_rpc_frames(input: &[u8]) {
    let Some((&read_length, wire_bytes)) = input.split_first() else { return };
    let messages = dunlin_cluster::parse_frames(wire_bytes, usize::from(read_length) + 1);
    assert_eq!(messages, dunlin_cluster::parse_frames(wire_bytes, usize::MAX));
}

/// A record of format version 1 with a valid checksum.
fn frame_record(magic: &[u8; 4], version: u16, body: &[u8]) -> Vec<u8> {
    let content = [magic, &version.to_le_bytes()[..], body].concat();
    [&content[..], &crc32fast::hash(&content).to_le_bytes()].concat()
}

/// The input is read as it is, and as the bodies of headers and payloads between `|`, which get valid checksums.
pub fn check_log_object(input: &[u8]) {
    const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
    let _ = dunlin_log::read_object_payloads(Bytes::copy_from_slice(input));
    let mut parts = input.split(|&byte| byte == b'|');
    let prefix_length = |record: Vec<u8>| [(record.len() as u32).to_le_bytes().to_vec(), record].concat();
    let mut object = prefix_length(frame_record(b"DLLO", 1, parts.next().unwrap_or_default()));
    while let (Some(header), Some(payload)) = (parts.next(), parts.next()) {
        let payload_fields = (payload.len() as u64, crc32fast::hash(payload));
        let header = dunlin_core::codec::append_message(&payload_fields, header.to_vec()).unwrap();
        let version = if payload.starts_with(ZSTD_MAGIC) { 2 } else { 1 };
        object.extend(prefix_length(frame_record(b"DLLR", version, &header)));
        object.extend(payload);
    }
    let _ = dunlin_log::read_object_payloads(object.into());
}

/// Session tokens and generated ids survive a round trip, and no credentials or signed token are accepted.
pub fn check_tokens(input: &[u8]) {
    let texts = [
        String::from_utf8_lossy(input).into_owned(),
        URL_SAFE_NO_PAD.encode(input),
        URL_SAFE_NO_PAD.encode(frame_record(b"DLST", 1, input)),
    ];
    for text in texts {
        if let Some(token) = accept_client_error(SessionToken::decode(&text)) {
            assert_eq!(SessionToken::decode(&token.encode().unwrap()), Ok(token));
        }
        if let Some(id) = GeneratedId::decode(&text, IndexUuid(1)) {
            assert_eq!(id.encode(IndexUuid(1)), text.as_bytes());
        }
        assert_eq!(accept_client_error(fuzzing::decode_signed_token(&text)), None);
        assert_eq!(accept_client_error(fuzzing::authenticate_header(&text)), None);
    }
}

/// The first line is used as an index expression, a `filter_path` and a source filter; the rest is the JSON to filter.
pub fn check_url_parts(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let (parameter, json) = text.split_once('\n').unwrap_or((&text, "{}"));
    if let Some(expression) = accept_client_error(fuzzing::evaluate_index_expression(parameter, NOW)) {
        assert_eq!(expression.matches(',').count(), parameter.matches(',').count(), "date math added a name");
    }
    if dunlin_segment::validate_document(json.as_bytes()).is_err() {
        return;
    }
    if let Some(filtered) = accept_client_error(fuzzing::apply_filter_path(parameter, json.as_bytes())) {
        assert_json(&filtered);
    }
    for name in ["_source_includes", "_source_excludes"] {
        let mut output = Vec::new();
        if let Some(filter) = SourceFilter::from_parameters(&[(name.to_owned(), parameter.to_owned())]) {
            filter.write_source(&mut output, json.as_bytes()).unwrap();
            assert_json(&output);
        }
    }
}
