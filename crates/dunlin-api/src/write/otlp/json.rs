//! Decodes OTLP's JSON encoding.
//!
//! Invariants: `null` is an absent member. A value that does not fit its declared type is kept as a string. Recursion
//! ends at `MAX_VALUE_DEPTH`.

use bytes::Bytes;
use dunlin_core::{Result, format_error};
use dunlin_dsl::json::DocumentCursor;
use serde::de::IgnoredAny;

use super::element_limit::check_json_elements;
use super::messages::{
    AnyValue, ArrayValue, ExportRequest, KeyValue, KeyValueList, LogRecord, ResourceLogs, Scope, ScopeLogs,
    Value,
};
use crate::write::conversion::{read_members, read_value_text, skip_null};

/// A deeper value is stored as its JSON text.
const MAX_VALUE_DEPTH: usize = 64;
/// Each has four severity numbers, starting from 1.
const SEVERITY_NAMES: [&str; 6] = ["TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL"];

pub(super) trait JsonMessage: Default {
    /// Consumes the value of the member `key`, which is not `null`. `depth` counts the enclosing `AnyValue`s.
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, depth: usize) -> Result<()>;
}

pub(super) fn decode_request(text: &str) -> Result<ExportRequest> {
    check_json_elements(text.as_bytes())?;
    // The cursor checks no syntax. Python writes NaN and the infinities without quotes.
    serde_json::from_str::<IgnoredAny>(text)
        .or_else(|error| {
            serde_json::from_str(&text.replace("NaN", "0").replace("Infinity", "0")).or(Err(error))
        })
        .map_err(|error| format_error!(Parsing, "{error}"))?;
    let mut request = ExportRequest::default();
    let (mut has_resource_logs, mut has_unknown_member) = (false, false);
    read_members(&mut DocumentCursor::new(text.as_bytes())?, |key, cursor| {
        if matches!(key, "resourceLogs" | "resource_logs") {
            has_resource_logs = true;
            return append_messages(&mut request.resource_logs, cursor, 0);
        }
        has_unknown_member = true;
        cursor.read_raw_value();
        Ok(())
    })?;
    if has_unknown_member && !has_resource_logs {
        return Err(format_error!(Parsing, "[resourceLogs] is missing"));
    }
    Ok(request)
}

pub(super) fn read_message<T: JsonMessage>(cursor: &mut DocumentCursor, depth: usize) -> Result<T> {
    let mut message = T::default();
    read_members(cursor, |key, cursor| message.read_member(key, cursor, depth))?;
    Ok(message)
}

/// A value that is not an array is its own only element.
fn read_elements<T>(
    cursor: &mut DocumentCursor,
    mut read_element: impl FnMut(&mut DocumentCursor) -> Result<T>,
) -> Result<Vec<T>> {
    if cursor.peek_byte() != b'[' {
        return Ok(vec![read_element(cursor)?]);
    }
    cursor.enter_container();
    std::iter::from_fn(|| cursor.has_next_entry().then(|| read_element(cursor))).collect()
}

fn append_messages<T: JsonMessage>(
    messages: &mut Vec<T>,
    cursor: &mut DocumentCursor,
    depth: usize,
) -> Result<()> {
    read_elements(cursor, |cursor| {
        if !skip_null(cursor) {
            messages.push(read_message(cursor, depth)?);
        }
        Ok(())
    })
    .map(drop)
}

fn read_bytes(cursor: &mut DocumentCursor) -> Bytes {
    read_value_text(cursor).into_owned().into()
}

fn copy_raw_value(cursor: &mut DocumentCursor) -> Bytes {
    cursor.read_raw_value().to_owned().into()
}

/// Accepts an integer, a floating-point number and RFC 3339. An empty string is an absent time.
fn read_nanoseconds(key: &str, cursor: &mut DocumentCursor) -> Result<u64> {
    let text = read_value_text(cursor);
    let nanoseconds = (text.parse::<i128>().ok())
        .or_else(|| text.parse::<f64>().ok().filter(|number| number.is_finite()).map(|number| number as i128))
        .or_else(|| text.parse().ok().map(jiff::Timestamp::as_nanosecond))
        .or(text.is_empty().then_some(0));
    nanoseconds
        .and_then(|nanoseconds| nanoseconds.try_into().ok())
        .ok_or_else(|| format_error!(Parsing, "[{key}] is not an unsigned 64-bit integer: [{text:.100}]"))
}

/// Accepts a number, and a name such as `SEVERITY_NUMBER_WARN2`.
fn parse_severity_number(text: &str) -> Option<i32> {
    let name = text.trim_start_matches("SEVERITY_NUMBER_");
    text.parse().ok().or((name == "UNSPECIFIED").then_some(0)).or_else(|| {
        SEVERITY_NAMES.iter().enumerate().find_map(|(index, prefix)| {
            let suffix = name.strip_prefix(prefix)?;
            let offset = ["", "2", "3", "4"].iter().position(|&expected| expected == suffix)?;
            Some((4 * index + offset + 1) as i32)
        })
    })
}

/// Also accepts a plain JSON object.
fn read_attributes(cursor: &mut DocumentCursor, depth: usize) -> Result<Vec<KeyValue>> {
    let mut attributes = Vec::new();
    if cursor.peek_byte() == b'{' {
        read_members(cursor, |key, cursor| append_attribute(&mut attributes, key, cursor, depth))?;
    } else {
        let mut members: Vec<Attribute> = Vec::new();
        append_messages(&mut members, cursor, depth)?;
        let create_attribute = |Attribute { key, value, other_members }| KeyValue {
            key,
            value: value.unwrap_or_else(|| other_members.into_value()),
        };
        attributes.extend(members.into_iter().map(create_attribute));
    }
    Ok(attributes)
}

fn append_attribute(
    attributes: &mut Vec<KeyValue>,
    key: &str,
    cursor: &mut DocumentCursor,
    depth: usize,
) -> Result<()> {
    // In a plain object, `{}` is an object, not an empty `AnyValue`.
    let empty_value = (cursor.peek_byte() == b'{').then(|| Value::Object(KeyValueList::default()));
    let value = AnyValue { value: read_any_value(cursor, depth)?.value.or(empty_value) };
    attributes.push(KeyValue { key: key.to_owned().into(), value });
    Ok(())
}

fn read_scalar(cursor: &mut DocumentCursor, parse_text: fn(&str) -> Option<Value>) -> Value {
    let text = read_value_text(cursor);
    parse_text(&text).unwrap_or_else(|| Value::String(text.into_owned().into()))
}

/// `None` for an integer beyond 64 bits, whose digits a double would round.
fn parse_number(text: &str) -> Option<Value> {
    if text.contains(['.', 'e', 'E']) {
        text.parse().ok().map(Value::Double)
    } else {
        text.parse().ok().map(Value::Integer)
    }
}

/// Also accepts a plain JSON value.
fn read_any_value(cursor: &mut DocumentCursor, parent_depth: usize) -> Result<AnyValue> {
    if skip_null(cursor) {
        return Ok(AnyValue::default());
    }
    let depth = parent_depth + 1;
    let value = match cursor.peek_byte() {
        b'{' if depth <= MAX_VALUE_DEPTH => {
            return read_message(cursor, depth).map(ValueMembers::into_value);
        }
        b'[' if depth <= MAX_VALUE_DEPTH => read_array(cursor, depth)?,
        b'{' | b'[' | b'"' => Value::String(read_bytes(cursor)),
        b't' | b'f' => Value::Boolean(cursor.read_raw_value() == "true"),
        _ => read_scalar(cursor, parse_number),
    };
    Ok(AnyValue { value: Some(value) })
}

fn read_array(cursor: &mut DocumentCursor, depth: usize) -> Result<Value> {
    Ok(Value::Array(match cursor.peek_byte() {
        b'{' => read_message(cursor, depth)?,
        _ => ArrayValue { values: read_elements(cursor, |cursor| read_any_value(cursor, depth))? },
    }))
}

/// An element of a list of attributes. Some senders put the members of its `AnyValue` beside `key`.
#[derive(Default)]
struct Attribute {
    key: Bytes,
    value: Option<AnyValue>,
    other_members: ValueMembers,
}

/// The members of an object in the place of an `AnyValue`.
#[derive(Default)]
struct ValueMembers {
    values: Vec<KeyValue>,
    /// Whether a member is none of `AnyValue`'s.
    is_plain: bool,
}

impl ValueMembers {
    /// Only an object with one effective member of `AnyValue` stands for that member. Any other is kept whole.
    fn into_value(mut self) -> AnyValue {
        // A serializer that omits nothing writes the other members with their defaults.
        let is_set = |member: &KeyValue| match &member.value.value {
            Some(Value::String(bytes) | Value::Binary(bytes)) => !bytes.is_empty(),
            Some(Value::Boolean(value)) => *value,
            Some(Value::Integer(value)) => *value != 0,
            Some(Value::Double(value)) => *value != 0.0,
            Some(Value::Array(array)) => !array.values.is_empty(),
            Some(Value::Object(object)) => !object.values.is_empty(),
            Some(Value::EncodedArray(bytes) | Value::EncodedObject(bytes)) => !bytes.is_empty(),
            None => false,
        };
        if !self.is_plain && self.values.iter().filter(|member| is_set(member)).count() == 1 {
            self.values.retain(is_set);
        }
        match self.is_plain || self.values.len() > 1 {
            true => AnyValue { value: Some(Value::Object(KeyValueList { values: self.values })) },
            false => self.values.pop().map(|member| member.value).unwrap_or_default(),
        }
    }
}

impl JsonMessage for ValueMembers {
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, depth: usize) -> Result<()> {
        let value = match key {
            "stringValue" | "string_value" => Value::String(read_bytes(cursor)),
            "boolValue" | "bool_value" => read_scalar(cursor, |text| text.parse().ok().map(Value::Boolean)),
            "intValue" | "int_value" => read_scalar(cursor, parse_number),
            "doubleValue" | "double_value" => {
                read_scalar(cursor, |text| text.parse().ok().map(Value::Double))
            }
            "bytesValue" | "bytes_value" => {
                read_scalar(cursor, |text| Some(Value::Binary(super::decode_base64(text.as_bytes())?.into())))
            }
            "arrayValue" | "array_value" => read_array(cursor, depth)?,
            "kvlistValue" | "kvlist_value" => Value::Object(match cursor.peek_byte() {
                b'{' => read_message(cursor, depth)?,
                _ => KeyValueList { values: read_attributes(cursor, depth)? },
            }),
            // An index into the string table of a profile, which logs do not have.
            "stringValueStrindex" | "string_value_strindex" => {
                cursor.read_raw_value();
                return Ok(());
            }
            _ => {
                self.is_plain = true;
                return append_attribute(&mut self.values, key, cursor, depth);
            }
        };
        self.values.push(KeyValue { key: key.to_owned().into(), value: AnyValue { value: Some(value) } });
        Ok(())
    }
}

impl JsonMessage for ResourceLogs {
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, depth: usize) -> Result<()> {
        match key {
            "resource" => self.resource = Some(copy_raw_value(cursor)),
            "scopeLogs" | "scope_logs" => append_messages(&mut self.scope_logs, cursor, depth)?,
            "instrumentationLibraryLogs" | "instrumentation_library_logs" => {
                append_messages(&mut self.instrumentation_library_logs, cursor, depth)?;
            }
            "logRecords" | "log_records" => {
                self.scope_logs.push_mut(ScopeLogs::default()).read_member(key, cursor, depth)?
            }
            _ => _ = cursor.read_raw_value(),
        }
        Ok(())
    }
}

impl JsonMessage for ScopeLogs {
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, _depth: usize) -> Result<()> {
        match key {
            "scope" | "instrumentationLibrary" | "instrumentation_library" => {
                self.scope = Some(copy_raw_value(cursor))
            }
            "logRecords" | "log_records" | "logs" => {
                self.log_records.extend(read_elements(cursor, |cursor| Ok(copy_raw_value(cursor)))?);
            }
            _ => _ = cursor.read_raw_value(),
        }
        Ok(())
    }
}

impl JsonMessage for Scope {
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, depth: usize) -> Result<()> {
        match key {
            "name" => self.name = read_bytes(cursor),
            "version" => self.version = read_bytes(cursor),
            "attributes" => self.attributes.extend(read_attributes(cursor, depth)?),
            _ => _ = cursor.read_raw_value(),
        }
        Ok(())
    }
}

impl LogRecord {
    /// Stores a `severityNumber` that is neither a number nor a known name, and cannot be the severity text.
    fn keep_severity_number(&mut self, text: Bytes) {
        if !text.is_empty() {
            let value = AnyValue { value: Some(Value::String(text)) };
            self.attributes.push(KeyValue { key: "severity_number".into(), value });
        }
    }
}

impl JsonMessage for LogRecord {
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, depth: usize) -> Result<()> {
        match key {
            "timeUnixNano" | "time_unix_nano" => self.time_unix_nano = read_nanoseconds(key, cursor)?,
            "observedTimeUnixNano" | "observed_time_unix_nano" => {
                self.observed_time_unix_nano = read_nanoseconds(key, cursor)?
            }
            "severityNumber" | "severity_number" => {
                let text = read_value_text(cursor);
                match parse_severity_number(&text) {
                    Some(number) => self.severity_number = number,
                    None if self.severity_text.is_empty() => self.severity_text = text.into_owned().into(),
                    None => self.keep_severity_number(text.into_owned().into()),
                }
            }
            "severityText" | "severity_text" => {
                let number_text = std::mem::replace(&mut self.severity_text, read_bytes(cursor));
                self.keep_severity_number(number_text);
            }
            "eventName" | "event_name" => self.event_name = read_bytes(cursor),
            "traceId" | "trace_id" => self.trace_id = read_bytes(cursor),
            "spanId" | "span_id" => self.span_id = read_bytes(cursor),
            "body" => self.body = read_any_value(cursor, depth)?,
            "attributes" => self.attributes.extend(read_attributes(cursor, depth)?),
            _ => _ = cursor.read_raw_value(),
        }
        Ok(())
    }
}

impl JsonMessage for KeyValueList {
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, depth: usize) -> Result<()> {
        match key {
            "values" | "attributes" => self.values.extend(read_attributes(cursor, depth)?),
            // The other members of a `Resource`.
            "droppedAttributesCount" | "dropped_attributes_count" | "entityRefs" | "entity_refs"
                if depth == 0 =>
            {
                cursor.read_raw_value();
            }
            _ => append_attribute(&mut self.values, key, cursor, depth)?,
        }
        Ok(())
    }
}

impl JsonMessage for Attribute {
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, depth: usize) -> Result<()> {
        match key {
            "key" => self.key = read_bytes(cursor),
            "value" => self.value = Some(read_any_value(cursor, depth)?),
            _ if depth < MAX_VALUE_DEPTH => self.other_members.read_member(key, cursor, depth + 1)?,
            _ => self.value = Some(AnyValue { value: Some(Value::String(read_bytes(cursor))) }),
        }
        Ok(())
    }
}

impl JsonMessage for ArrayValue {
    fn read_member(&mut self, key: &str, cursor: &mut DocumentCursor, depth: usize) -> Result<()> {
        if key == "values" {
            self.values.extend(read_elements(cursor, |cursor| read_any_value(cursor, depth))?);
        } else {
            let mut object = KeyValueList::default();
            append_attribute(&mut object.values, key, cursor, depth)?;
            self.values.push(AnyValue { value: Some(Value::Object(object)) });
        }
        Ok(())
    }
}
