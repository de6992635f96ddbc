//! A push request in JSON: streams with `stream` and `values`, or with the older `labels` and `entries`.

use dunlin_core::{Result, format_error};
use dunlin_dsl::json::{DocumentCursor, JsonWriter, trim_body};
use serde::de::IgnoredAny;

use super::labels::{LabelSet, Stream};
use crate::write::conversion::{
    Conversion, check_document_length, decode_text, enter_container, read_members, read_value_text,
    write_time_member,
};

pub(super) fn convert_request(body: &[u8], conversion: &mut Conversion) -> Result<()> {
    let text = decode_text(trim_body(body));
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
    let (mut labels, mut entries) = (None, None);
    read_members(cursor, |key, cursor| {
        match key {
            "stream" | "labels" if cursor.peek_byte() == b'"' => {
                labels = Some(LabelSet::parse(cursor.read_string().as_bytes()));
            }
            "stream" | "labels" => labels = Some(Ok(read_label_object(cursor)?)),
            "values" | "entries" if entries.is_some() => {
                return Err(format_error!(Parsing, "a stream has a second list of entries in [{key}]"));
            }
            // The labels may follow.
            "values" | "entries" => entries = Some(cursor.read_raw_value()),
            _ => _ = cursor.read_raw_value(),
        }
        Ok(())
    })?;
    let Some(cursor) = &mut entries.map(DocumentCursor::from_text) else { return Ok(()) };
    let stream = Stream::new(labels.unwrap_or_else(|| Ok(LabelSet::new())), conversion);
    enter_container(cursor, b'[', "an array of entries")?;
    while cursor.has_next_entry() {
        document.clear();
        let result = write_entry(&mut JsonWriter { output: document }, read_entry(cursor)?);
        stream.add_entry(result.map(|()| &document[..]), conversion)?;
    }
    Ok(())
}

fn read_label_object(cursor: &mut DocumentCursor) -> Result<LabelSet> {
    let mut labels = LabelSet::new();
    read_members(cursor, |name, cursor| {
        labels.add_label(name, &read_value_text(cursor));
        Ok(())
    })?;
    Ok(labels)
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
fn write_entry(json: &mut JsonWriter, parts: [Option<&str>; 3]) -> Result<()> {
    let [Some(time), Some(line), metadata] = parts else {
        return Err(format_error!(InvalidDocument, "an entry lacks its time or its line"));
    };
    check_document_length(line.len())?;
    let time = read_value_text(&mut DocumentCursor::from_text(time));
    let time = match time.parse::<i64>() {
        Ok(nanoseconds) => jiff::Timestamp::from_nanosecond(nanoseconds.into()),
        Err(_) => time.parse(),
    };
    let time = time.map_err(|_| {
        format_error!(InvalidDocument, "an entry's time is neither epoch nanoseconds nor RFC 3339")
    })?;
    write_time_member(json.write_raw("{"), "@timestamp", time);
    json.write_raw(r#","message":"#).write_raw(line);
    if let Some(metadata) = metadata.filter(|text| !matches!(*text, "{}" | "[]")) {
        json.write_raw(r#","metadata":"#).write_raw(metadata);
    }
    Ok(())
}
