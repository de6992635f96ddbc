//! A stream's labels, and the index that they select.

use dunlin_core::{Result, format_error};
use dunlin_dsl::json::JsonWriter;

use crate::write::conversion::{Conversion, UNKNOWN_SERVICE, check_document_length};
use crate::write::index_naming::format_index_name;
use crate::write::text::decode_text;

/// The buffers of labels or of a line in protobuf, per byte: an escape in JSON has 6, and other copies precede it.
pub(super) const MAX_EXPANSION: usize = 8;
/// In the order in which Loki derives `service_name` by default.
const SERVICE_LABELS: [&str; 14] = [
    "service_name",
    "service",
    "app",
    "application",
    "app_name",
    "name",
    "app_kubernetes_io_name",
    "container",
    "container_name",
    "k8s_container_name",
    "component",
    "workload",
    "job",
    "k8s_job_name",
];

pub(super) struct LabelSet {
    /// The member `labels`, still open.
    member: Vec<u8>,
    service: String,
    /// The index in `SERVICE_LABELS` of the label that gave `service`.
    service_rank: usize,
}

/// What the entries of one stream share. The error is that of invalid labels, which fail each entry.
pub(super) struct Stream(Result<StreamTarget>);

struct StreamTarget {
    index_name: String,
    /// The member `labels` and the document's closing brace.
    document_suffix: Vec<u8>,
}

impl LabelSet {
    pub fn new() -> Self {
        let member = br#","labels":{"#.to_vec();
        Self { member, service: UNKNOWN_SERVICE.to_owned(), service_rank: SERVICE_LABELS.len() }
    }

    pub fn add_label(&mut self, name: &str, value: &str) {
        JsonWriter { output: &mut self.member }.write_key(name).write_string(value);
        let rank = SERVICE_LABELS[..self.service_rank].iter().position(|label| *label == name);
        if let Some(rank) = rank.filter(|_| !value.is_empty()) {
            (self.service, self.service_rank) = (value.to_owned(), rank);
        }
    }

    /// Parses `{name="value", ...}`. Values, and optionally names, are quoted as in Go.
    pub fn parse(text: &[u8]) -> Result<Self> {
        check_document_length(text.len())?;
        let mut rest = text;
        Self::read_labels(&mut rest).ok_or_else(|| {
            let offset = text.len() - rest.len();
            format_error!(InvalidDocument, "[labels] differs from {{name=\"value\", ...}} at byte {offset}")
        })
    }

    fn read_labels(rest: &mut &[u8]) -> Option<Self> {
        let (mut labels, mut name, mut value) = (Self::new(), Vec::new(), Vec::new());
        skip_delimiter(rest, b'{')?;
        while skip_delimiter(rest, b'}').is_none() {
            if rest.starts_with(b"\"") {
                read_quoted_text(rest, &mut name)?;
            } else {
                let length =
                    rest.iter().position(|byte| b"=\",{} ".contains(byte)).filter(|&length| length > 0)?;
                rest.split_off(..length)?.clone_into(&mut name);
            }
            skip_delimiter(rest, b'=')?;
            read_quoted_text(rest, &mut value)?;
            labels.add_label(&decode_text(&name), &decode_text(&value));
            skip_delimiter(rest, b',');
        }
        rest.is_empty().then_some(labels)
    }
}

/// Also skips whitespace on both sides.
fn skip_delimiter(rest: &mut &[u8], delimiter: u8) -> Option<()> {
    *rest = rest.trim_ascii_start().strip_prefix(&[delimiter])?.trim_ascii_start();
    Some(())
}

/// Replaces `output`. A backslash that starts no escape is kept, since some clients escape only quotes.
fn read_quoted_text(rest: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
    output.clear();
    *rest = rest.strip_prefix(b"\"")?;
    loop {
        output.extend_from_slice(rest.split_off(..memchr::memchr2(b'"', b'\\', rest)?)?);
        if *rest.split_off_first()? == b'"' {
            return Some(());
        }
        match decode_escape(rest, output) {
            Some(length) => *rest = &rest[length..],
            None => output.push(b'\\'),
        }
    }
}

/// `escape` follows a backslash. Appends its value to `output`, and returns its length.
fn decode_escape(escape: &[u8], output: &mut Vec<u8>) -> Option<usize> {
    let letter = *escape.first()?;
    let (digits, radix) = match letter {
        b'0'..=b'3' => (0..3, 8),
        b'x' => (1..3, 16),
        b'u' => (1..5, 16),
        b'U' => (1..9, 16),
        _ => {
            output.push(b"\x07\x08\x0c\n\r\t\x0b\\\""[memchr::memchr(letter, b"abfnrtv\\\"")?]);
            return Some(1);
        }
    };
    let add_digit = |code, &digit| Some(code * radix + char::from(digit).to_digit(radix)?);
    let code = escape.get(digits.clone())?.iter().try_fold(0, add_digit)?;
    match letter {
        b'u' | b'U' => output.extend_from_slice(char::from_u32(code)?.encode_utf8(&mut [0; 4]).as_bytes()),
        _ => output.push(code as u8),
    }
    Some(digits.end)
}

impl Stream {
    pub fn new(labels: Result<LabelSet>, conversion: &Conversion) -> Self {
        Self(labels.map(|LabelSet { mut member, service, .. }| {
            member.extend_from_slice(b"}}");
            StreamTarget {
                index_name: format_index_name(&conversion.index_prefix, &service),
                document_suffix: member,
            }
        }))
    }

    /// `entry` is an open JSON object with at least one member.
    pub fn add_entry(&self, entry: Result<&[u8]>, conversion: &mut Conversion) -> Result<()> {
        match (&self.0, entry) {
            (Ok(target), Ok(entry)) => {
                conversion.add_document(&target.index_name, &[entry, &target.document_suffix])
            }
            // It is as malformed as invalid syntax, and its sender would repeat the other entries after an error.
            (Err(error), _) if conversion.repairs_invalid_lines => Err(error.clone()),
            (_, Err(error)) if conversion.repairs_invalid_lines => Err(error),
            (Err(error), _) => conversion.add_failure(error.clone()),
            (_, Err(error)) => conversion.add_failure(error),
        }
    }
}
