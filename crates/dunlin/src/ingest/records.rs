//! Turns lines into JSON documents: gives each its time, and joins stack traces and a container's split lines.
//!
//! Invariant: every line is in exactly one document or refusal, which has the number of its first line.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use dunlin_core::TIMESTAMP_FIELD;
use dunlin_core::limits::MAX_DOCUMENT_BYTES;
use jiff::Timestamp;
use serde_json::Value;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::input::{InputLine, LineContent};
use super::line_time::{TIME_FIELDS, TimeParser};
use super::stack_trace::TraceState;
use crate::json_members::{decode_value, list_members};

/// How long a record from an idle pipe waits for more of its lines.
const CONTINUATION_TIMEOUT: Duration = Duration::from_millis(500);
/// A longer stack trace continues in another record.
const MAX_TRACE_BYTES: usize = 1 << 20;
/// Docker splits a line into parts of this size.
const DOCKER_PART_BYTES: usize = 16 << 10;
/// Keeps the nanoseconds that order equal times below a millisecond.
const MAX_TIE_NANOSECONDS: u64 = 999_999;

/// The number of the first line, and a JSON object on one line or the reason for its refusal.
pub type Record = (u64, Result<String, String>);

/// A container's two streams are interleaved, so each has its own open record.
#[derive(Clone, Copy)]
enum Stream {
    Plain,
    Stdout,
    Stderr,
}

/// A message, and the JSON members around it in its document.
struct TextLine<'a> {
    stream: Stream,
    time: Option<Timestamp>,
    json_prefix: &'a str,
    message: String,
    json_suffix: &'a str,
    /// The container runtime split the line, and the next part follows.
    is_partial: bool,
}

/// A record that later lines may extend.
struct OpenRecord {
    first_number: u64,
    json_prefix: String,
    message: String,
    json_suffix: String,
    is_partial: bool,
    /// `None` if no stack trace may follow.
    trace_state: Option<TraceState>,
}

pub struct RecordReader {
    receiver: mpsc::Receiver<InputLine>,
    parser: TimeParser,
    joins_traces: bool,
    is_pipe: bool,
    /// By `Stream`.
    open_records: [Option<OpenRecord>; 3],
    /// At most the open records and one more.
    closed_records: VecDeque<Record>,
    last_line_number: u64,
    /// The last time that a line stated, and the number of later records with that time.
    last_time: Option<(Timestamp, u64)>,
    /// The pauses of a pipe since `last_time`. A line without a time is that much later.
    total_idle_time: Duration,
    idle_start: Option<Instant>,
    /// The records that got the current time, since neither they nor an earlier one stated a time.
    pub undated_count: u64,
}

fn parse_stream(name: &str) -> Option<Stream> {
    match name {
        "stdout" => Some(Stream::Stdout),
        "stderr" => Some(Stream::Stderr),
        _ => None,
    }
}

/// The JSON text at `path`, whose dots may be part of a key.
fn find_member<'a>(members: &[(String, &'a str)], path: &str) -> Option<&'a str> {
    members.iter().rev().find_map(|(key, value)| match path.strip_prefix(key)? {
        "" => Some(*value),
        rest => find_member(&list_members(value), rest.strip_prefix('.')?),
    })
}

/// The text before and after `value`, which is a slice of `json`.
fn split_around<'a>(json: &'a str, value: &str) -> (&'a str, &'a str) {
    let offset = value.as_ptr().addr() - json.as_ptr().addr();
    (&json[..offset], &json[offset + value.len()..])
}

impl RecordReader {
    pub fn new(
        receiver: mpsc::Receiver<InputLine>,
        parser: TimeParser,
        joins_traces: bool,
        is_pipe: bool,
    ) -> Self {
        Self {
            receiver,
            parser,
            joins_traces,
            is_pipe,
            open_records: Default::default(),
            closed_records: VecDeque::new(),
            last_line_number: 0,
            last_time: None,
            total_idle_time: Duration::ZERO,
            idle_start: None,
            undated_count: 0,
        }
    }

    /// Returns `None` at the end of the input. Cancellation loses no line.
    pub async fn read_record(&mut self) -> Option<Record> {
        while self.closed_records.is_empty() {
            if self.is_pipe && self.receiver.is_empty() {
                self.idle_start.get_or_insert_with(Instant::now);
            }
            let has_open_record = self.open_records.iter().any(Option::is_some);
            let line = match self.idle_start.filter(|_| has_open_record) {
                Some(start) => tokio::time::timeout_at(start + CONTINUATION_TIMEOUT, self.receiver.recv())
                    .await
                    .unwrap_or(None),
                None => self.receiver.recv().await,
            };
            match line {
                Some(line) => self.add_line(line),
                None if has_open_record => self.close_records(),
                None => break,
            }
        }
        self.closed_records.pop_front()
    }

    fn add_line(&mut self, InputLine { number, content }: InputLine) {
        let idle_time = self.idle_start.take().map(|start| start.elapsed());
        self.total_idle_time += idle_time.filter(|time| *time >= CONTINUATION_TIMEOUT).unwrap_or_default();
        let result = content.and_then(|content| match content {
            LineContent::Json(json) => self.add_json(number, json),
            LineContent::Text(text) => self.add_text(number, text),
        });
        self.closed_records.extend(result.err().map(|reason| (number, Err(reason))));
        self.last_line_number = number;
    }

    fn add_text(&mut self, number: u64, text: String) -> Result<(), String> {
        let line = self.parse_cri_line(&text).unwrap_or_else(|| TextLine {
            stream: Stream::Plain,
            time: self.parser.find_text_time(&text),
            json_prefix: r#""message":"#,
            message: text,
            json_suffix: "}",
            is_partial: false,
        });
        self.add_message(number, line)
    }

    /// Reads `TIME STREAM TAG MESSAGE`, as containerd and CRI-O write it.
    fn parse_cri_line(&mut self, text: &str) -> Option<TextLine<'static>> {
        let mut parts = text.splitn(4, ' ');
        let (time_text, stream) = (parts.next()?, parse_stream(parts.next()?)?);
        let is_partial = parts.next().filter(|tag| matches!(*tag, "P" | "F"))? == "P";
        let json_prefix = match stream {
            Stream::Stderr => r#""stream":"stderr","message":"#,
            _ => r#""stream":"stdout","message":"#,
        };
        let (time, message) =
            (Some(self.parser.parse_prefix(time_text)?), parts.next().unwrap_or_default().to_owned());
        Some(TextLine { stream, time, json_prefix, message, json_suffix: "}", is_partial })
    }

    fn add_json(&mut self, number: u64, json: String) -> Result<(), String> {
        let (time_field, has_format) =
            (self.parser.arguments.time_field.clone(), self.parser.arguments.time_format.is_some());
        let has_override = time_field.is_some() || has_format;
        let first_value = json
            .strip_prefix(r#"{"@timestamp":"#)
            .map(str::trim_start)
            .filter(|rest| !has_override && rest.starts_with('"'));
        let members = if first_value.is_some() { Vec::new() } else { list_members(&json) };
        let stored_value = first_value.or_else(|| find_member(&members, TIMESTAMP_FIELD));
        if let Some(value) = stored_value.filter(|value| !has_override && *value != "null") {
            self.last_time = self.parser.parse_value(value.trim_matches('"')).map(|time| (time, 0));
            self.total_idle_time = Duration::ZERO;
            self.close_records();
            self.push_document(number, json);
            return Ok(());
        }
        let mut read_field = |path: &str| {
            self.parser.parse_value(decode_value(find_member(&members, path)?).trim_start_matches('['))
        };
        let time = match &time_field {
            Some(path) => read_field(path),
            None => [TIMESTAMP_FIELD].into_iter().chain(TIME_FIELDS).find_map(read_field),
        };
        self.check_override(time.is_some())?;
        let body = &json.trim_start()[1..];
        if let Some(log) = find_member(&members, "log").filter(|_| stored_value.is_none() && time.is_some())
            && let Some(stream) =
                find_member(&members, "stream").and_then(|name| parse_stream(name.trim_matches('"')))
            && let Ok(message) = serde_json::from_str::<String>(log)
        {
            let (json_prefix, json_suffix) = split_around(body, log);
            let is_partial = message.len() >= DOCKER_PART_BYTES && !message.ends_with('\n');
            return self.add_message(
                number,
                TextLine { stream, time, json_prefix, message, json_suffix, is_partial },
            );
        }
        let document = match (self.assign_time(time), stored_value.map(|value| split_around(&json, value))) {
            (Some(time), Some((before, after))) => format!("{before}\"{time}\"{after}"),
            (Some(time), None) if !members.is_empty() => format!("{{\"@timestamp\":\"{time}\",{body}"),
            _ => json,
        };
        self.close_records();
        self.push_document(number, document);
        Ok(())
    }

    /// Fails if a flag says where or how the time is written, and none was found.
    fn check_override(&self, has_time: bool) -> Result<(), String> {
        match (&self.parser.arguments.time_field, &self.parser.arguments.time_format) {
            (Some(field), _) if !has_time => {
                Err(format!("--time-field [{field}] is missing or holds no valid time"))
            }
            (_, Some(format)) if !has_time => Err(format!("no date matches --time-format [{format}]")),
            _ => Ok(()),
        }
    }

    fn add_message(&mut self, number: u64, line: TextLine) -> Result<(), String> {
        let is_plain = matches!(line.stream, Stream::Plain);
        let text = line.message.trim_end_matches(['\r', '\n']);
        if let Some(record) = &mut self.open_records[line.stream as usize] {
            let byte_count = record.message.len() + line.message.len();
            if record.is_partial && byte_count < MAX_DOCUMENT_BYTES / 2 {
                record.message += &line.message;
                record.is_partial = line.is_partial;
                return Ok(());
            }
            if let Some(state) = record
                .trace_state
                .filter(|_| byte_count < MAX_TRACE_BYTES && !(is_plain && line.time.is_some()))
                && let Some(state) = if text.is_empty() { Some(state) } else { state.accept_line(text) }
            {
                // Blank lines are not received, but leave a gap in the numbers.
                let break_count = (number - self.last_line_number).min(3) as usize
                    - usize::from(record.message.ends_with('\n'));
                record.message.extend(std::iter::repeat_n("\n", break_count).chain([line.message.as_str()]));
                (record.trace_state, record.is_partial) = (Some(state), line.is_partial);
                return Ok(());
            }
        }
        self.close_record(line.stream);
        self.check_override(line.time.is_some() || self.last_time.is_some())?;
        // A file may indent every line.
        let may_start_trace =
            self.joins_traces && (is_plain && line.time.is_some() || !text.starts_with([' ', '\t']));
        // The read time keeps the order of the lines, which the arrival times of concurrent bulks would not.
        let time = self.assign_time(line.time).unwrap_or_else(Timestamp::now);
        self.open_records[line.stream as usize] = Some(OpenRecord {
            first_number: number,
            json_prefix: format!("{{\"@timestamp\":\"{time}\",{}", line.json_prefix),
            trace_state: may_start_trace.then(|| TraceState::from_first_line(text)),
            message: line.message,
            json_suffix: line.json_suffix.to_owned(),
            is_partial: line.is_partial,
        });
        Ok(())
    }

    /// `own_time`, or else the previous record's. Consecutive equal times get a nanosecond more each, which keeps their
    /// order across shards and bulks.
    fn assign_time(&mut self, own_time: Option<Timestamp>) -> Option<Timestamp> {
        let (time, tie_count) = match self.last_time {
            _ if self.parser.arguments.no_parse_time => return None,
            Some((time, tie_count)) if own_time.is_none_or(|own| own == time) => {
                (time, MAX_TIE_NANOSECONDS.min(tie_count + 1))
            }
            _ => {
                self.undated_count += u64::from(own_time.is_none());
                (own_time?, 0)
            }
        };
        self.last_time = Some((time, tie_count));
        if own_time.is_some() {
            self.total_idle_time = Duration::ZERO;
        }
        time.checked_add(self.total_idle_time + Duration::from_nanos(tie_count)).ok()
    }

    fn close_record(&mut self, stream: Stream) {
        if let Some(record) = self.open_records[stream as usize].take() {
            let message = Value::String(record.message).to_string();
            self.push_document(
                record.first_number,
                [record.json_prefix, message, record.json_suffix].concat(),
            );
        }
    }

    fn close_records(&mut self) {
        [Stream::Plain, Stream::Stdout, Stream::Stderr]
            .into_iter()
            .for_each(|stream| self.close_record(stream));
    }

    fn push_document(&mut self, number: u64, document: String) {
        let document = Some(document).filter(|document| document.len() <= MAX_DOCUMENT_BYTES);
        self.closed_records.push_back((
            number,
            document.ok_or_else(|| format!("longer than {MAX_DOCUMENT_BYTES} bytes as JSON")),
        ));
    }
}
