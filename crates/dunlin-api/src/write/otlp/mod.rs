//! OTLP/HTTP logs, in protobuf and JSON. Each record becomes one document in the index of its `service.name`.

mod element_limit;
mod json;
mod messages;
#[cfg(test)]
mod tests;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use dunlin_core::limits::{MAX_BODY_BYTES, MAX_DOCUMENT_BYTES, MAX_DOCUMENT_DEPTH, MAX_INDEX_NAME_BYTES};
use dunlin_core::{Error, ErrorKind, Result, Timestamp, format_error};
use dunlin_dsl::json::{DocumentCursor, JsonWriter};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue};
use prost::Message;
use serde_json::json;

use self::json::JsonMessage;
use self::messages::{
    AnyValue, ArrayValue, ExportRequest, ExportResponse, KeyValue, KeyValueList, LogRecord, PartialSuccess,
    ResourceLogs, Scope, Status, Value,
};
use super::action::{Action, ActionKind};
use super::plan::WritePlan;
use crate::transport::response::get_error_status;
use crate::transport::{Reply, Request};

const PROTOBUF: &str = "application/x-protobuf";
const PREFIX_HEADER: &str = "x-dunlin-index-prefix";
const DEFAULT_PREFIX: &str = "logs-";
/// The OpenTelemetry Collector's own default. Decoding takes several times as much memory.
const MAX_EXPORT_BYTES: usize = 20 << 20;

fn has_json_body(headers: &HeaderMap) -> bool {
    let content_type = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    content_type.is_some_and(|name| name.to_ascii_lowercase().contains("json"))
}

pub(crate) async fn serve_logs(request: &Request<'_>) -> Result<Reply> {
    let is_json = has_json_body(&request.head.headers);
    let prefix =
        request.head.headers.get(PREFIX_HEADER).map_or(DEFAULT_PREFIX.as_bytes(), HeaderValue::as_bytes);
    let prefix = str::from_utf8(prefix).map_err(|error| {
        format_error!(InvalidArgument, "the header [{PREFIX_HEADER}] is not UTF-8: {error}")
    })?;
    let partial_success = store_logs(request, is_json, prefix.to_owned()).await?;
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
    let status = get_error_status(&error);
    let reply = if has_json_body(headers) {
        Reply::from_json(json!({"message": error.message}))
    } else {
        Reply::from_bytes(PROTOBUF, Status { message: error.message }.encode_to_vec())
    };
    reply.with_status(status)
}

async fn store_logs(request: &Request<'_>, is_json: bool, prefix: String) -> Result<Option<PartialSuccess>> {
    let (body, now) = (request.body.clone(), request.get_wall_time());
    if body.len() > MAX_EXPORT_BYTES {
        return Err(format_error!(
            BodyTooLarge,
            "the OTLP request exceeds the limit of {MAX_EXPORT_BYTES} bytes"
        ));
    }
    // Decoding costs about eight times as much per byte as splitting a bulk.
    let plan = request.run_sized_job(body.len() * 8, move || plan_logs(body, is_json, &prefix, now)).await?;
    let completed = plan.execute(request).await?;
    let errors: Vec<_> = completed.list_errors().collect();
    match errors.first() {
        // Many exporters do not log a partial success.
        Some(&error)
            if errors.len() == completed.get_action_count() && error.kind != ErrorKind::InvalidDocument =>
        {
            Err(error.clone())
        }
        error => Ok(error.map(|error| PartialSuccess {
            rejected_log_records: errors.len() as i64,
            error_message: error.message.clone(),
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

pub(crate) fn plan_logs(body: Bytes, is_json: bool, prefix: &str, now: Timestamp) -> Result<WritePlan> {
    let request: ExportRequest = if is_json { json::decode_request(&body) } else { decode_protobuf(body) }
        .map_err(|error| format_error!(Parsing, "the body is not an OTLP logs request: {}", error.message))?;
    let (mut plan, mut total_bytes) = (WritePlan::new(now), 0);
    for ResourceLogs { resource, scope_logs, instrumentation_library_logs } in request.resource_logs {
        let resource = convert_resource(resource, is_json, prefix);
        for scope_logs in if scope_logs.is_empty() { instrumentation_library_logs } else { scope_logs } {
            let scope_member = convert_scope(scope_logs.scope, is_json);
            let mut convert_record = |record| -> Result<(&str, Vec<u8>)> {
                let (index_name, resource_member) = resource.as_ref().map_err(Error::clone)?;
                let scope_member = scope_member.as_ref().map_err(Error::clone)?;
                let mut document = Vec::with_capacity(512);
                let json = &mut JsonWriter { output: &mut document };
                write_record(json, &decode_nested_message(record, is_json, "record")?, is_json)?;
                // Every record repeats its resource, and JSON takes up to 6 bytes for a byte of text.
                let byte_count =
                    json.write_separator().output.len() + scope_member.len() + resource_member.len() + 1;
                if byte_count > MAX_DOCUMENT_BYTES {
                    return Err(format_error!(
                        InvalidDocument,
                        "a record's document has {byte_count} bytes, and the limit is {MAX_DOCUMENT_BYTES}"
                    ));
                }
                if total_bytes + byte_count > MAX_BODY_BYTES {
                    return Err(format_error!(
                        InvalidDocument,
                        "the OTLP request's documents exceed the limit of {MAX_BODY_BYTES} bytes; send smaller batches"
                    ));
                }
                total_bytes += byte_count;
                json.output.reserve_exact(byte_count - json.output.len());
                json.write_raw(scope_member).write_raw(resource_member).write_raw("}");
                Ok((index_name, document))
            };
            for record in scope_logs.log_records {
                let mut action = Action { kind: ActionKind::Create, ..Action::default() };
                let document = match convert_record(record) {
                    Ok((index_name, document)) => {
                        action.index = Some(index_name.into());
                        document
                    }
                    Err(error) => {
                        action.error = Some(Box::new(error));
                        Vec::new()
                    }
                };
                plan.add_action(action, document.into())?;
            }
        }
    }
    Ok(plan)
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

/// The service name is lowercased, and any character that an index name or an expression treats specially
/// becomes an underscore.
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
    let service = match value {
        Some(Value::String(name)) if !name.is_empty() => String::from_utf8_lossy(name).to_lowercase(),
        _ => "unknown_service".to_owned(),
    };
    let is_special = |character: char| !character.is_alphanumeric() && !matches!(character, '-' | '.');
    let mut name = format!("{prefix}{}", service.replace(is_special, "_"));
    name.truncate(name.floor_char_boundary(MAX_INDEX_NAME_BYTES));
    name
}

/// Leaves the object open. Without a time, the document gets its arrival time.
fn write_record(json: &mut JsonWriter, record: &LogRecord, is_json: bool) -> Result<()> {
    json.write_raw("{");
    let time =
        if record.time_unix_nano == 0 { record.observed_time_unix_nano } else { record.time_unix_nano };
    for (key, time) in [("@timestamp", time), ("observed_timestamp", record.observed_time_unix_nano)] {
        if let Some(time) = jiff::Timestamp::from_nanosecond(time.into()).ok().filter(|_| time != 0) {
            json.write_key(key).write_string(&time.to_string());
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
        json.write_key(key).write_string(&String::from_utf8_lossy(text));
    }
}

fn write_attributes(json: &mut JsonWriter, attributes: &[KeyValue]) -> Result<()> {
    if attributes.is_empty() { Ok(()) } else { write_object(json.write_key("attributes"), attributes, 1) }
}

fn write_object(json: &mut JsonWriter, members: &[KeyValue], depth: usize) -> Result<()> {
    json.write_raw("{");
    for KeyValue { key, value } in members {
        write_value(json.write_key(&String::from_utf8_lossy(key)), value, depth + 1)?;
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
        Some(Value::String(text)) => json.write_string(&String::from_utf8_lossy(text)),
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
