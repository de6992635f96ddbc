//! Counts the elements of an OTLP message before it is decoded, since an empty one grows from 2 bytes to about 100.

use dunlin_core::{Result, format_error};

use crate::write::protobuf_fields::visit_delimited_fields;

/// An element with any content takes at least 10 bytes of a body of at most 20 MiB.
const MAX_ELEMENT_COUNT: usize = 1 << 21;
const ELEMENT_BYTES: usize = 100;
/// The elements of such a body take at most 3 MiB.
const MAX_UNCOUNTED_BYTES: usize = 64 << 10;

/// Of the lists of a request, whose resources, scopes and records stay encoded. JSON is copied up to three times.
pub(super) fn estimate_request_bytes(body: &[u8], is_json: bool) -> usize {
    let element_count = match is_json {
        _ if body.len() <= MAX_UNCOUNTED_BYTES => 0,
        true => memchr::memchr_iter(b'{', body).count(),
        false => count_delimited_fields(body, 3),
    };
    element_count.min(MAX_ELEMENT_COUNT) * ELEMENT_BYTES + if is_json { 3 * body.len() } else { 0 }
}

/// The most that the decoded elements of `message` and its JSON can take. An escape has 6 bytes.
pub(super) fn estimate_decoding_bytes(message: &[u8]) -> usize {
    (message.len() / 2).min(MAX_ELEMENT_COUNT) * ELEMENT_BYTES + 6 * message.len()
}

fn check_element_count(byte_count: usize, count_elements: impl FnOnce() -> usize) -> Result<()> {
    if byte_count / 2 <= MAX_ELEMENT_COUNT || count_elements() <= MAX_ELEMENT_COUNT {
        return Ok(());
    }
    Err(format_error!(Parsing, "it exceeds the limit of {MAX_ELEMENT_COUNT} nested messages"))
}

pub(super) fn check_json_elements(text: &[u8]) -> Result<()> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let starts_object = |&&byte: &&u8| {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        byte == b'{' && !is_in_string
    };
    check_element_count(text.len(), || text.iter().filter(starts_object).count())
}

/// No message decodes more than three levels of lists at once.
pub(super) fn check_protobuf_elements(bytes: &[u8]) -> Result<()> {
    check_element_count(bytes.len(), || count_delimited_fields(bytes, 3))
}

/// Stops at invalid bytes, which the decoder reports unless they are the text of a string.
fn count_delimited_fields(bytes: &[u8], level_count: usize) -> usize {
    let mut field_count = 0;
    if level_count > 0 {
        let _ = visit_delimited_fields(bytes, |_, content| {
            field_count += 1 + count_delimited_fields(content, level_count - 1);
            Ok(())
        });
    }
    field_count
}

#[cfg(test)]
mod tests {
    use super::super::tests::plan_logs;
    use super::*;

    #[test]
    fn refuses_too_many_empty_messages_but_no_text() {
        for (element_count, is_accepted) in [(MAX_ELEMENT_COUNT - 1, true), (MAX_ELEMENT_COUNT + 1, false)] {
            let json = format!(r#"{{"resourceLogs":[{}]}}"#, vec!["{}"; element_count].join(","));
            assert_eq!(plan_logs(json.into(), true).is_ok(), is_accepted);
            let protobuf = b"\x0a\x00".repeat(element_count);
            assert_eq!(plan_logs(protobuf.into(), false).is_ok(), is_accepted);
        }
        let text = format!(r#"{{"body":"\"{}"}}"#, "{".repeat(3 * MAX_ELEMENT_COUNT));
        assert_eq!(check_json_elements(text.as_bytes()), Ok(()));
    }
}
