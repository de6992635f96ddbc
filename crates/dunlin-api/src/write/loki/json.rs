//! A push request in JSON: streams with `stream` and `values`, or with the older `labels` and `entries`.

use dunlin_core::{Result, Timestamp, format_error};
use dunlin_dsl::json::{DocumentCursor, JsonWriter, trim_body};
use serde::de::IgnoredAny;

use super::labels::{LabelSet, MAX_EXPANSION, Stream};
use crate::write::conversion::{
    Conversion, check_document_length, convert_epoch_time, enter_container, read_members, read_value_text,
    write_time_member,
};

pub(super) fn convert_request(body: &[u8], conversion: &mut Conversion) -> Result<()> {
    let text = conversion.decode_body(trim_body(body))?;
    // The cursor checks no syntax.
    serde_json::from_str::<IgnoredAny>(&text).map_err(|error| format_error!(Parsing, "{error}"))?;
    let (mut has_streams, mut has_unknown_member, mut document) = (false, false, Vec::new());
    read_members(&mut DocumentCursor::from_text(&text), |key, cursor| {
        if key != "streams" {
            has_unknown_member = true;
            cursor.read_raw_value();
            return Ok(());
        }
        has_streams = true;
        enter_container(cursor, b'[', "an array of streams")?;
        while cursor.has_next_entry() {
            convert_stream(cursor, &mut document, conversion)?;
        }
        Ok(())
    })?;
    if has_unknown_member && !has_streams {
        return Err(format_error!(Parsing, "[streams] is missing"));
    }
    Ok(())
}

fn convert_stream(
    cursor: &mut DocumentCursor,
    document: &mut Vec<u8>,
    conversion: &mut Conversion,
) -> Result<()> {
    let (mut labels, mut entries, mut has_unknown_member) = (None, None, false);
    read_members(cursor, |key, cursor| {
        match key {
            "stream" | "labels" => labels = Some(read_labels(cursor.read_raw_value(), conversion)?),
            "values" | "entries" if entries.is_some() => {
                return Err(format_error!(Parsing, "a stream has a second list of entries in [{key}]"));
            }
            // The labels may follow.
            "values" | "entries" => entries = Some(cursor.read_raw_value()),
            _ => {
                // Loki's own struct for a stream has a `hash`.
                has_unknown_member |= key != "hash";
                cursor.read_raw_value();
            }
        }
        Ok(())
    })?;
    if has_unknown_member && entries.is_none() {
        return Err(format_error!(Parsing, "a stream has an unknown member and no [values]"));
    }
    let Some(cursor) = &mut entries.map(DocumentCursor::from_text) else { return Ok(()) };
    let stream = Stream::new(labels.unwrap_or_else(|| Ok(LabelSet::new())), conversion);
    enter_container(cursor, b'[', "an array of entries")?;
    while cursor.has_next_entry() {
        document.clear();
        let parts = read_entry(cursor)?;
        conversion.reserve_line_buffers(parts.iter().flatten().map(|text| text.len()).sum())?;
        let result = write_entry(&mut JsonWriter { output: document }, parts, conversion);
        stream.add_entry(result.map(|()| &document[..]), conversion)?;
    }
    Ok(())
}

/// The inner error is that of the stream's entries.
fn read_labels(json_text: &str, conversion: &mut Conversion) -> Result<Result<LabelSet>> {
    if let Err(error) = check_document_length(json_text.len()) {
        return Ok(Err(error));
    }
    conversion.reserve_line_buffers(MAX_EXPANSION * json_text.len())?;
    let cursor = &mut DocumentCursor::from_text(json_text);
    if cursor.peek_byte() == b'"' {
        return Ok(LabelSet::parse(cursor.read_string().as_bytes()));
    }
    let mut labels = LabelSet::new();
    read_members(cursor, |name, cursor| {
        labels.add_label(name, &read_value_text(cursor));
        Ok(())
    })?;
    Ok(Ok(labels))
}

/// Returns the JSON text of the time, the line and the structured metadata.
fn read_entry<'a>(cursor: &mut DocumentCursor<'a>) -> Result<[Option<&'a str>; 3]> {
    let mut parts = [None; 3];
    let mut read_part = |index: Option<usize>, cursor: &mut DocumentCursor<'a>| {
        let text = cursor.read_raw_value();
        if let Some(part) = index.and_then(|index| parts.get_mut(index)) {
            *part = Some(text).filter(|text| *text != "null");
        }
        Ok(())
    };
    if cursor.peek_byte() == b'{' {
        read_members(cursor, |key, cursor| {
            read_part(["ts", "line", "structuredMetadata"].iter().position(|name| *name == key), cursor)
        })?;
    } else {
        enter_container(cursor, b'[', "an entry of the form [time, line]")?;
        let mut indexes = 0..;
        while cursor.has_next_entry() {
            read_part(indexes.next(), cursor)?;
        }
    }
    Ok(parts)
}

/// Leaves the object open.
fn write_entry(json: &mut JsonWriter, parts: [Option<&str>; 3], conversion: &Conversion) -> Result<()> {
    let [time_text, line, metadata] = parts;
    let time = time_text.and_then(|text| parse_entry_time(text, conversion.now));
    if !conversion.repairs_invalid_lines {
        if time_text.is_none() || line.is_none() {
            return Err(format_error!(InvalidDocument, "an entry lacks its time or its line"));
        }
        time.ok_or_else(|| {
            format_error!(InvalidDocument, "an entry's time is neither an epoch number nor RFC 3339")
        })?;
    }
    conversion.check_line_length(parts.iter().flatten().map(|text| text.len()).sum())?;
    json.write_raw("{");
    match (time, time_text) {
        (Some(time), _) => write_time_member(json, "@timestamp", time),
        (None, Some(text)) => _ = json.write_key("invalid_time").write_raw(text),
        (None, None) => {}
    }
    json.write_key("message").write_raw(line.unwrap_or(r#""""#));
    if let Some(metadata) = metadata.filter(|text| !matches!(*text, "{}" | "[]")) {
        json.write_raw(r#","metadata":"#).write_raw(metadata);
    }
    Ok(())
}

fn parse_entry_time(json_text: &str, now: Timestamp) -> Option<jiff::Timestamp> {
    let text = read_value_text(&mut DocumentCursor::from_text(json_text));
    match text.parse::<i64>() {
        Ok(number) => convert_epoch_time(number.into(), now),
        Err(_) => text.parse().ok(),
    }
}
