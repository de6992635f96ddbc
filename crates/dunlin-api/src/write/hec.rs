//! Splunk's HTTP Event Collector. Each event, or each line of a raw body, becomes one document.

use bytes::Bytes;
use dunlin_core::limits::MAX_INDEX_NAME_BYTES;
use dunlin_core::{ErrorKind, Result, convert_to_nanoseconds, format_error};
use dunlin_dsl::json::{DocumentCursor, JsonWriter, trim_body};
use serde_json::value::RawValue;

use super::conversion::{Conversion, read_members, read_value_text, write_converted_body, write_time_member};
use super::index_naming::format_index_name;
use super::non_finite::quote_non_finite_numbers;
use super::text::{decode_text, measure_escaped_length};
use crate::status::cluster::serve_readiness;
use crate::transport::{Reply, Request};

/// The members of an envelope for which a URL parameter gives the default.
pub(crate) const METADATA_NAMES: [&str; 5] = ["index", "time", "host", "source", "sourcetype"];
/// Follows the index prefix, for an event without `index`.
const DEFAULT_INDEX: &str = "hec";
/// `parse_timestamp` reads a smaller number as milliseconds.
const MIN_DETECTED_SECONDS: f64 = 1e8;
/// The buffers of a raw line up to this length need no reservation.
const MAX_UNMEASURED_LINE_BYTES: usize = 64 << 10;

/// The JSON text for each of `METADATA_NAMES`.
type Metadata<T> = [Option<T>; METADATA_NAMES.len()];

/// Holds JSON text.
#[derive(Default)]
struct Envelope<'a> {
    metadata: Metadata<&'a str>,
    event: Option<&'a str>,
    fields: Option<&'a str>,
    /// An object, or empty.
    unknown_members: Vec<u8>,
}

struct EventWriter<'a> {
    conversion: &'a mut Conversion,
    document: Vec<u8>,
    /// The `index` of the previous event, which `index_name` is derived from.
    index_text: Option<String>,
    index_name: String,
}

pub(crate) async fn serve_events(request: &Request<'_>) -> Result<Reply> {
    store_body(request, convert_events).await
}

pub(crate) async fn serve_raw_lines(request: &Request<'_>) -> Result<Reply> {
    store_body(request, convert_raw_lines).await
}

pub(crate) async fn serve_health(request: &Request<'_>) -> Result<Reply> {
    request.api.get_clients()?;
    serve_readiness(request).await?;
    Ok(Reply::from_json_bytes(br#"{"text":"HEC is healthy","code":17}"#.into()))
}

async fn store_body(
    request: &Request<'_>,
    convert_body: fn(Bytes, &Metadata<String>, &mut Conversion) -> Result<()>,
) -> Result<Reply> {
    request.require_body()?;
    // Each event reads these two, and no document repeats them, so no other limit bounds that work.
    let is_too_long =
        |name: &&str| request.find_parameter(name).is_some_and(|value| value.len() > MAX_INDEX_NAME_BYTES);
    if let Some(name) = ["index", "time"].into_iter().find(is_too_long) {
        return Err(format_error!(
            LimitExceeded,
            "the parameter [{name}] exceeds the limit of {MAX_INDEX_NAME_BYTES} bytes"
        ));
    }
    let defaults =
        METADATA_NAMES.map(|name| Some(serde_json::Value::from(request.find_parameter(name)?).to_string()));
    let completed = write_converted_body(request, false, move |body, conversion| {
        convert_body(body, &defaults, conversion)
    });
    if let Some(failures) = completed.await?.find_line_failures() {
        return Err(failures.into_error(&[ErrorKind::Forbidden]));
    }
    Ok(Reply::from_json_bytes(br#"{"text":"Success","code":0}"#.into()))
}

/// `body` is a sequence of envelopes, or of arrays of them.
pub(crate) fn convert_events(
    body: Bytes,
    defaults: &Metadata<String>,
    conversion: &mut Conversion,
) -> Result<()> {
    // A quoted number takes up to half as much again.
    conversion.reserve_line_buffers(body.len() * 3 / 2)?;
    let (sent_length, body) = (body.len(), quote_non_finite_numbers(body));
    if body.len() > sent_length {
        conversion.reserve_body_copy(body.len())?;
    }
    let (text, mut writer) = (conversion.decode_body(trim_body(&body))?, EventWriter::new(conversion));
    for value in serde_json::Deserializer::from_str(&text).into_iter::<&RawValue>() {
        let value = value
            .map_err(|error| format_error!(Parsing, "the body is not a sequence of JSON events: {error}"))?;
        // An unescaped key, its copy in the envelope, and the document.
        writer.conversion.reserve_line_buffers(3 * value.get().len())?;
        let cursor = &mut DocumentCursor::from_text(value.get());
        if cursor.peek_byte() == b'[' {
            cursor.enter_container();
        }
        while cursor.has_next_entry() {
            writer.add_event(&read_envelope(cursor, defaults)?)?;
        }
    }
    Ok(())
}

pub(crate) fn convert_raw_lines(
    body: Bytes,
    defaults: &Metadata<String>,
    conversion: &mut Conversion,
) -> Result<()> {
    let (metadata, text) = (defaults.each_ref().map(Option::as_deref), conversion.decode_body(&body)?);
    let (mut writer, mut event) = (EventWriter::new(conversion), Vec::new());
    for line in text.trim_start_matches('\u{feff}').lines().filter(|line| !line.trim_ascii().is_empty()) {
        if line.len() > MAX_UNMEASURED_LINE_BYTES {
            let byte_count = measure_escaped_length(line.as_bytes());
            writer.conversion.check_total_length(byte_count)?;
            writer.conversion.reserve_line_buffers(2 * byte_count)?;
        }
        event.clear();
        JsonWriter { output: &mut event }.write_string(line);
        writer.add_event(&Envelope { metadata, event: Some(&decode_text(&event)), ..Envelope::default() })?;
    }
    Ok(())
}

fn read_envelope<'a>(
    cursor: &mut DocumentCursor<'a>,
    defaults: &'a Metadata<String>,
) -> Result<Envelope<'a>> {
    let mut envelope =
        Envelope { metadata: defaults.each_ref().map(Option::as_deref), ..Envelope::default() };
    read_members(cursor, |key, cursor| {
        let value = cursor.read_raw_value();
        match (key, METADATA_NAMES.iter().position(|name| *name == key)) {
            (_, Some(_)) if value == r#""""# => {}
            (_, Some(index)) => envelope.metadata[index] = Some(value),
            ("event", _) => envelope.event = Some(value),
            ("fields", _) => envelope.fields = Some(value),
            _ => {
                let output = &mut envelope.unknown_members;
                if output.pop().is_none() {
                    output.push(b'{');
                }
                JsonWriter { output }.write_key(key).write_raw(value).write_raw("}");
            }
        }
        Ok(())
    })?;
    Ok(envelope)
}

impl<'a> EventWriter<'a> {
    fn new(conversion: &'a mut Conversion) -> Self {
        Self { conversion, document: Vec::new(), index_text: None, index_name: String::new() }
    }

    fn add_event(&mut self, envelope: &Envelope) -> Result<()> {
        let [index_text, .., source_type] = envelope.metadata;
        // The OpenTelemetry Collector does not start unless its heartbeat, which is no log line, succeeds.
        if (index_text, source_type) == (Some(r#""_internal""#), Some(r#""heartbeat""#)) {
            return Ok(());
        }
        if self.index_name.is_empty() || index_text != self.index_text.as_deref() {
            self.index_text = index_text.map(str::to_owned);
            self.index_name =
                match index_text.map(|text| read_value_text(&mut DocumentCursor::from_text(text))) {
                    Some(name) if !name.is_empty() => format_index_name("", &name),
                    _ => format_index_name(&self.conversion.index_prefix, DEFAULT_INDEX),
                };
        }
        self.document.clear();
        write_document(&mut JsonWriter { output: &mut self.document }, envelope);
        if envelope.event.is_none() && self.document == b"{}" {
            return Ok(());
        }
        self.conversion.add_document(&self.index_name, &[&self.document])
    }
}

/// syslog-ng omits the `event` of an empty message.
fn write_document(json: &mut JsonWriter, envelope: &Envelope) {
    let (event, [_, time_text, host, source, source_type]) =
        (envelope.event.unwrap_or("{}"), envelope.metadata);
    let time = time_text.and_then(parse_event_time);
    json.write_raw("{");
    if let Some(time) = time {
        write_time_member(json, "@timestamp", time);
    }
    let members = [
        ("invalid_time", time_text.filter(|_| time.is_none()).unwrap_or_default().as_bytes()),
        ("host", host.unwrap_or_default().as_bytes()),
        ("source", source.unwrap_or_default().as_bytes()),
        ("sourcetype", source_type.unwrap_or_default().as_bytes()),
        ("fields", envelope.fields.unwrap_or_default().as_bytes()),
        ("envelope", &envelope.unknown_members),
    ];
    let members = members.iter().filter(|(_, value)| !value.is_empty());
    for (key, value) in members.clone() {
        json.write_key(key).write_raw(value);
    }
    if let Some(event_members) = event.strip_prefix('{') {
        let mut cursor = DocumentCursor::from_text(event_members);
        while cursor.has_next_entry() {
            let mut key = cursor.read_string();
            if (time.is_some() && key == "@timestamp") || members.clone().any(|(name, _)| *name == key) {
                key = format!("event.{key}").into();
            }
            json.write_key(&key).write_raw(cursor.read_raw_value());
        }
    } else {
        json.write_key("message").write_raw(event);
    }
    json.write_raw("}");
}

/// Epoch seconds, or any other spelling that `@timestamp` may have.
fn parse_event_time(json_text: &str) -> Option<jiff::Timestamp> {
    let text = read_value_text(&mut DocumentCursor::from_text(json_text));
    let nanoseconds = match text.parse::<f64>() {
        Ok(seconds) if seconds.abs() < MIN_DETECTED_SECONDS => Some((seconds * 1e6).round() as i128 * 1_000),
        _ => dunlin_segment::parse_timestamp_spelling(&text).map(convert_to_nanoseconds),
    };
    jiff::Timestamp::from_nanosecond(nanoseconds?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_documents(conversion: Conversion) -> Vec<Bytes> {
        conversion.into_plan().list_sources().collect()
    }

    #[test]
    fn converts_each_form_of_event() {
        for (body, expected) in [
            (
                r#"{"event":"a"}{"event":1} [{"event":{}}, {"event":{"b":NaN,"c":null}}]"#,
                &[r#"{"message":"a"}"#, r#"{"message":1}"#, "{}", r#"{"b":"NaN","c":null}"#][..],
            ),
            (
                r#"{"event":{"host":"a","source":"b"},"host":"c","fields":{"d":1},"e":2,"f":3}"#,
                &[r#"{"host":"c","fields":{"d":1},"envelope":{"e":2,"f":3},"event.host":"a","source":"b"}"#],
            ),
            (r#"{"event":"HEC heartbeat","index":"_internal","sourcetype":"heartbeat"}"#, &[]),
            (
                r#"{"time":1.5,"event":{"@timestamp":"a"}}"#,
                &[r#"{"@timestamp":"1970-01-01T00:00:01.5Z","event.@timestamp":"a"}"#],
            ),
            (
                r#"{}{"host":"a"}{"event":"b","time":"soon"}{"event":"c","time":"","host":null}"#,
                &[r#"{"host":"a"}"#, r#"{"invalid_time":"soon","message":"b"}"#, r#"{"message":"c"}"#],
            ),
        ] {
            let mut conversion = Conversion::new(0);
            convert_events(body.into(), &Metadata::default(), &mut conversion).unwrap();
            assert_eq!(list_documents(conversion), expected);
        }
        for body in [r#"{"event":"a"}{"event""#, "text", r#"["a"]"#] {
            assert!(
                convert_events(body.into(), &Metadata::default(), &mut Conversion::new(0)).is_err(),
                "{body}"
            );
        }
    }

    #[test]
    fn reads_the_time_in_any_unit() {
        assert_eq!(parse_event_time("9999999999").unwrap().to_string(), "2286-11-20T17:46:39Z");
        for text in ["1767323045.123", r#""1767323045.123""#, "1767323045123", "1.767323045123E9"] {
            assert_eq!(parse_event_time(text).unwrap().to_string(), "2026-01-02T03:04:05.123Z", "{text}");
        }
    }

    #[test]
    fn splits_a_raw_body_into_lines() {
        let (defaults, mut conversion) =
            ([None, None, Some(r#""h""#.into()), None, None], Conversion::new(0));
        convert_raw_lines(b"a \"b\"\r\n\n \xff"[..].into(), &defaults, &mut conversion).unwrap();
        let expected = [r#"{"host":"h","message":"a \"b\""}"#, "{\"host\":\"h\",\"message\":\" \u{fffd}\"}"];
        assert_eq!(list_documents(conversion), expected);
    }
}
