//! A push request in protobuf. Its lists are read in place, since a decoded empty element takes 30 times its bytes.
//!
//! | Message | Fields by tag |
//! |---|---|
//! | Request | 1: streams |
//! | Stream | 1: labels, 2: entries |
//! | Entry | 1: time, 2: line, 3: pairs of structured metadata |
//! | Pair | 1: name, 2: value |

use dunlin_core::{Result, Timestamp, format_error};
use dunlin_dsl::json::JsonWriter;
use prost::Message;

use super::labels::{LabelSet, MAX_EXPANSION, Stream};
use crate::write::conversion::{Conversion, check_document_length, convert_epoch_time, write_time_member};
use crate::write::protobuf_fields::visit_delimited_fields;
use crate::write::text::decode_text;

/// `google.protobuf.Timestamp`.
#[derive(Message)]
struct EntryTime {
    #[prost(int64, tag = "1")]
    seconds: i64,
    #[prost(int32, tag = "2")]
    nanoseconds: i32,
}

pub(super) fn convert_request(body: &[u8], conversion: &mut Conversion) -> Result<()> {
    let mut document = Vec::new();
    visit_elements(body, 1, |message| {
        let [labels, last_entry] = find_leading_fields(message)?;
        if last_entry.is_none() {
            return Ok(());
        }
        let labels = labels.unwrap_or(b"{}");
        conversion.reserve_line_buffers(estimate_buffer_bytes(labels))?;
        let stream = Stream::new(LabelSet::parse(labels), conversion);
        visit_elements(message, 2, |entry| {
            conversion.reserve_line_buffers(estimate_buffer_bytes(entry))?;
            document.clear();
            let result = write_entry(&mut JsonWriter { output: &mut document }, entry, conversion.now);
            stream.add_entry(result.map(|()| &document[..]), conversion)
        })
    })
}

/// A longer `message` is refused unread.
fn estimate_buffer_bytes(message: &[u8]) -> usize {
    check_document_length(message.len()).map_or(0, |()| MAX_EXPANSION * message.len())
}

/// Leaves the object open. Without a time, the document gets its arrival time.
fn write_entry(json: &mut JsonWriter, entry: &[u8], now: Timestamp) -> Result<()> {
    check_document_length(entry.len())?;
    let [time, line] = find_leading_fields(entry)?;
    json.write_raw("{");
    if let Some(time) = time {
        let time = EntryTime::decode(time)
            .ok()
            .and_then(|time| jiff::Timestamp::new(time.seconds, time.nanoseconds).ok())
            .and_then(|time| convert_epoch_time(time.as_nanosecond(), now));
        let time = time.ok_or_else(|| format_error!(InvalidDocument, "an entry's [timestamp] is invalid"))?;
        write_time_member(json, "@timestamp", time);
    }
    json.write_key("message").write_string(&decode_text(line.unwrap_or_default()));
    let mut has_metadata = false;
    visit_elements(entry, 3, |pair| {
        if !std::mem::replace(&mut has_metadata, true) {
            json.write_raw(r#","metadata":{"#);
        }
        let [name, value] = find_leading_fields(pair)?.map(|text| decode_text(text.unwrap_or_default()));
        json.write_key(&name).write_string(&value);
        Ok(())
    })?;
    json.output.extend(has_metadata.then_some(b'}'));
    Ok(())
}

/// The last values of the tags 1 and 2.
fn find_leading_fields(message: &[u8]) -> Result<[Option<&[u8]>; 2]> {
    let mut fields = [None; 2];
    visit_delimited_fields(message, |tag, content| {
        if let 1 | 2 = tag {
            fields[tag as usize - 1] = Some(content);
        }
        Ok(())
    })?;
    Ok(fields)
}

fn visit_elements(
    message: &[u8],
    list_tag: u32,
    mut visit_element: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    visit_delimited_fields(
        message,
        |tag, content| if tag == list_tag { visit_element(content) } else { Ok(()) },
    )
}
