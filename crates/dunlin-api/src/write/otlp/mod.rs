//! OTLP logs, over HTTP and gRPC. Each record becomes one document in the index of its `service.name`.

mod element_limit;
mod json;
mod messages;
#[cfg(test)]
mod tests;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use dunlin_core::limits::MAX_DOCUMENT_DEPTH;
use dunlin_core::{Error, ErrorKind, Result, Timestamp, format_error};
use dunlin_dsl::json::{DocumentCursor, JsonWriter, trim_body};
use http::{HeaderMap, StatusCode};
use prost::Message;
use serde_json::json;

use self::element_limit::{estimate_decoding_bytes, estimate_request_bytes};
use self::json::JsonMessage;
use self::messages::{
    AnyValue, ArrayValue, ExportRequest, ExportResponse, KeyValue, KeyValueList, LogRecord, PartialSuccess,
    ResourceLogs, Scope, Status, Value,
};
use super::conversion::{
    Conversion, UNKNOWN_SERVICE, check_document_length, convert_epoch_time, write_converted_body,
    write_time_member,
};
use super::index_naming::format_index_name;
use super::text::decode_text;
use crate::transport::protocol::has_json_body;
use crate::transport::response::get_error_status;
use crate::transport::{Reply, Request, grpc};

const PROTOBUF: &str = "application/x-protobuf";
/// The OpenTelemetry Collector's own default. Decoding takes several times as much memory.
const MAX_EXPORT_BYTES: usize = 20 << 20;

pub(crate) async fn serve_grpc_export(request: &Request<'_>) -> Result<Reply> {
    let partial_success = store_logs(request, false).await?;
    Ok(grpc::create_message_reply(&ExportResponse { partial_success }.encode_to_vec()))
}

pub(crate) async fn serve_logs(request: &Request<'_>) -> Result<Reply> {
    let is_json = has_json_body(&request.head.headers);
    let partial_success = store_logs(request, is_json).await?;
    Ok(match partial_success {
        _ if !is_json => Reply::from_bytes(PROTOBUF, ExportResponse { partial_success }.encode_to_vec()),
        None => Reply::from_json(json!({})),
        Some(partial) => Reply::from_json(json!({"partialSuccess": {
            "rejectedLogRecords": partial.rejected_log_records.to_string(),
            "errorMessage": partial.error_message,
        }})),
    })
}

/// A `Status` in the encoding of the request that has `headers`.
pub(crate) fn create_error_reply(headers: &HeaderMap, error: Error) -> Reply {
    // Restoring an object ends a `Corrupt` error, and exporters do not retry a 500.
    let status = if error.kind == ErrorKind::Corrupt {
        StatusCode::SERVICE_UNAVAILABLE
    } else {
        get_error_status(&error)
    };
    let reply = if has_json_body(headers) {
        Reply::from_json(json!({"message": error.message}))
    } else {
        Reply::from_bytes(PROTOBUF, Status { message: error.message }.encode_to_vec())
    };
    reply.with_status(status)
}

async fn store_logs(request: &Request<'_>, is_json: bool) -> Result<Option<PartialSuccess>> {
    if request.body.len() > MAX_EXPORT_BYTES {
        return Err(format_error!(
            BodyTooLarge,
            "the OTLP request exceeds the limit of {MAX_EXPORT_BYTES} bytes"
        ));
    }
    let completed =
        write_converted_body(request, false, move |body, conversion| convert_logs(body, is_json, conversion))
            .await?;
    match completed.find_line_failures() {
        // Many exporters do not log a partial success.
        Some(failures) if failures.is_request_blocked() => Err(failures.error),
        failures => Ok(failures.map(|failures| PartialSuccess {
            rejected_log_records: failures.count as i64,
            error_message: failures.error.message,
        })),
    }
}

fn decode_protobuf<T: Message + Default>(bytes: Bytes) -> Result<T> {
    element_limit::check_protobuf_elements(&bytes)?;
    T::decode(bytes).map_err(|error| format_error!(Parsing, "{:.300}", error.to_string()))
}

/// Decodes a resource, a scope or a record. The error is that of the affected records.
fn decode_nested_message<T: Message + JsonMessage>(bytes: Bytes, is_json: bool, name: &str) -> Result<T> {
    let result = if is_json {
        json::read_message(&mut DocumentCursor::new(&bytes)?, 0)
    } else {
        decode_protobuf(bytes)
    };
    result.map_err(|error| format_error!(InvalidDocument, "invalid OTLP {name}: {}", error.message))
}

pub(crate) fn convert_logs(body: Bytes, is_json: bool, conversion: &mut Conversion) -> Result<()> {
    let text = is_json.then(|| conversion.decode_body(trim_body(&body))).transpose()?;
    conversion.reserve_body_copy(estimate_request_bytes(
        text.as_ref().map_or(&body, |text| text.as_bytes()),
        is_json,
    ))?;
    let request: ExportRequest = text
        .map_or_else(|| decode_protobuf(body.clone()), |text| json::decode_request(&text))
        .map_err(|error| format_error!(Parsing, "the body is not an OTLP logs request: {}", error.message))?;
    let mut document = Vec::new();
    for ResourceLogs { resource, scope_logs, instrumentation_library_logs } in request.resource_logs {
        conversion.reserve_line_buffers(estimate_decoding_bytes(resource.as_deref().unwrap_or_default()))?;
        let resource = convert_resource(resource, is_json, &conversion.index_prefix);
        for scope_logs in if scope_logs.is_empty() { instrumentation_library_logs } else { scope_logs } {
            conversion.reserve_line_buffers(estimate_decoding_bytes(
                scope_logs.scope.as_deref().unwrap_or_default(),
            ))?;
            let scope_member = convert_scope(scope_logs.scope, is_json);
            for record in scope_logs.log_records {
                conversion.reserve_line_buffers(estimate_decoding_bytes(&record))?;
                document.clear();
                let result =
                    resource.as_ref().map_err(Error::clone).and_then(|(index_name, resource_member)| {
                        let scope_member = scope_member.as_ref().map_err(Error::clone)?;
                        let json = &mut JsonWriter { output: &mut document };
                        write_record(
                            json,
                            &decode_nested_message(record, is_json, "record")?,
                            is_json,
                            conversion.now,
                        )?;
                        let byte_count = json.write_separator().output.len()
                            + scope_member.len()
                            + resource_member.len()
                            + 1;
                        check_document_length(byte_count)?;
                        // One record never fails a request.
                        conversion
                            .check_total_length(byte_count)
                            .map_err(|error| Error { kind: ErrorKind::InvalidDocument, ..error })?;
                        Ok((index_name, scope_member, resource_member))
                    });
                match result {
                    Ok((index_name, scope, resource)) => {
                        conversion.add_document(index_name, &[&document, scope, resource, b"}"])?
                    }
                    Err(error) => conversion.add_failure(error)?,
                }
            }
        }
    }
    Ok(())
}

/// Returns the index name and the member `resource`.
fn convert_resource(bytes: Option<Bytes>, is_json: bool, prefix: &str) -> Result<(String, Vec<u8>)> {
    let resource = bytes.map(|bytes| decode_nested_message(bytes, is_json, "resource")).transpose()?;
    let KeyValueList { values: attributes } = resource.unwrap_or_default();
    let mut member = br#""resource":{"#.to_vec();
    write_attributes(&mut JsonWriter { output: &mut member }, &attributes)?;
    member.push(b'}');
    Ok((derive_index_name(prefix, &attributes), member))
}

/// Returns the member `scope` and a comma, or nothing if `bytes` is `None`.
fn convert_scope(bytes: Option<Bytes>, is_json: bool) -> Result<Vec<u8>> {
    let Some(bytes) = bytes else { return Ok(Vec::new()) };
    let scope: Scope = decode_nested_message(bytes, is_json, "scope")?;
    let mut member = br#""scope":{"#.to_vec();
    let json = &mut JsonWriter { output: &mut member };
    write_text(json, "name", &scope.name);
    write_text(json, "version", &scope.version);
    write_attributes(json, &scope.attributes)?;
    json.write_raw("},");
    Ok(member)
}

fn decode_base64(text: &[u8]) -> Option<Vec<u8>> {
    STANDARD.decode(text).ok()
}

/// Lowercase hexadecimal, or the text as sent if it is malformed. Generic protobuf libraries write an id in JSON as
/// base64, which is padded for both 8 and 16 bytes.
fn format_id(id: &[u8], is_json: bool) -> Vec<u8> {
    if !is_json {
        hex::encode(id).into()
    } else if id.iter().all(u8::is_ascii_hexdigit) {
        id.to_ascii_lowercase()
    } else {
        let bytes = decode_base64(id).filter(|bytes| matches!(bytes.len(), 8 | 16));
        bytes.map_or_else(|| id.to_vec(), |bytes| hex::encode(bytes).into())
    }
}

fn derive_index_name(prefix: &str, attributes: &[KeyValue]) -> String {
    let value = attributes
        .iter()
        .find(|attribute| attribute.key == "service.name")
        .and_then(|attribute| attribute.value.value.as_ref());
    // In JSON, an `AnyValue` with an unknown member is kept whole.
    let value = match value {
        Some(Value::Object(object)) => {
            let member = object
                .values
                .iter()
                .find(|member| member.key == "stringValue" || member.key == "string_value");
            member.and_then(|member| member.value.value.as_ref())
        }
        value => value,
    };
    match value {
        Some(Value::String(name)) if !name.is_empty() => format_index_name(prefix, &decode_text(name)),
        _ => format_index_name(prefix, UNKNOWN_SERVICE),
    }
}

/// Leaves the object open. Without a time, the document gets its arrival time.
fn write_record(json: &mut JsonWriter, record: &LogRecord, is_json: bool, now: Timestamp) -> Result<()> {
    json.write_raw("{");
    let time =
        if record.time_unix_nano == 0 { record.observed_time_unix_nano } else { record.time_unix_nano };
    for (key, time) in [("@timestamp", time), ("observed_timestamp", record.observed_time_unix_nano)] {
        if let Some(time) = convert_epoch_time(time.into(), now).filter(|_| time != 0) {
            write_time_member(json, key, time);
        }
    }
    write_text(json, "severity_text", &record.severity_text);
    if record.severity_number != 0 {
        json.write_key("severity_number").write_integer(record.severity_number);
    }
    write_text(json, "event_name", &record.event_name);
    write_text(json, "trace_id", &format_id(&record.trace_id, is_json));
    write_text(json, "span_id", &format_id(&record.span_id, is_json));
    if let Some(body) = &record.body.value {
        let key = if matches!(body, Value::String(_)) { "text" } else { "structured" };
        write_value(json.write_key("body").write_raw("{").write_key(key), &record.body, 2)?;
        json.write_raw("}");
    }
    write_attributes(json, &record.attributes)
}

fn write_text(json: &mut JsonWriter, key: &str, text: &[u8]) {
    if !text.is_empty() {
        json.write_key(key).write_string(&decode_text(text));
    }
}

fn write_attributes(json: &mut JsonWriter, attributes: &[KeyValue]) -> Result<()> {
    if attributes.is_empty() { Ok(()) } else { write_object(json.write_key("attributes"), attributes, 1) }
}

fn write_object(json: &mut JsonWriter, members: &[KeyValue], depth: usize) -> Result<()> {
    json.write_raw("{");
    for KeyValue { key, value } in members {
        write_value(json.write_key(&decode_text(key)), value, depth + 1)?;
    }
    json.write_raw("}");
    Ok(())
}

fn write_array(json: &mut JsonWriter, array: &ArrayValue, depth: usize) -> Result<()> {
    json.write_raw("[");
    array.values.iter().try_for_each(|element| write_value(json.write_separator(), element, depth + 1))?;
    json.write_raw("]");
    Ok(())
}

/// At least `depth` objects and arrays enclose `value`.
fn write_value(json: &mut JsonWriter, value: &AnyValue, depth: usize) -> Result<()> {
    if depth > MAX_DOCUMENT_DEPTH {
        return Err(format_error!(
            InvalidDocument,
            "an OTLP value exceeds the nesting limit of {MAX_DOCUMENT_DEPTH}"
        ));
    }
    match &value.value {
        Some(Value::String(text)) => json.write_string(&decode_text(text)),
        Some(Value::Boolean(value)) => json.write_boolean(*value),
        Some(Value::Integer(value)) => json.write_integer(*value),
        Some(Value::Double(value)) => json.write_double(*value),
        Some(Value::Binary(bytes)) => json.write_string(&STANDARD.encode(bytes)),
        Some(Value::Object(list)) => return write_object(json, &list.values, depth),
        Some(Value::Array(array)) => return write_array(json, array, depth),
        Some(Value::EncodedObject(bytes)) => {
            let list: KeyValueList = decode_nested_message(bytes.clone(), false, "object")?;
            return write_object(json, &list.values, depth);
        }
        Some(Value::EncodedArray(bytes)) => {
            return write_array(json, &decode_nested_message(bytes.clone(), false, "array")?, depth);
        }
        None => json.write_raw("null"),
    };
    Ok(())
}
