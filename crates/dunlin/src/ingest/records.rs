//! Turns lines into JSON documents: gives each its time, and joins stack traces and a container's split lines.
//!
//! Invariant: every line is in exactly one document or refusal, which has the number of its first line. Every
//! document has `@timestamp`.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::limits::MAX_DOCUMENT_BYTES;
use dunlin_schema::TIMESTAMP_FIELD;
use jiff::{SignedDuration, Timestamp};
use serde_json::Value;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::container::{
    Stream, find_part_tag, format_source_key, is_partial_log, parse_cri_prefix, parse_stream,
};
use super::csv_rows::{CsvReader, is_time_column};
use super::input::{InputLine, LineContent};
use super::invalid_json::list_valid_members;
use super::line_format::LineFormat;
use super::line_time::{TIME_FIELDS, TimeParser, has_padded_level};
use super::stack_trace::TraceState;
use super::time_sequence::TimeSequence;
use crate::json_members::{decode_value, list_members};

/// How long a record from a pipe waits for its next line.
const CONTINUATION_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a record from a pipe waits for all of its lines.
pub const RECORD_TIMEOUT: Duration = Duration::from_secs(5);
/// The largest difference between the times of consecutive lines of a container's stack trace.
const MAX_TRACE_GAP: SignedDuration = SignedDuration::from_secs(1);
/// The same for the parts of one line.
const MAX_PART_GAP: SignedDuration = SignedDuration::from_mins(1);
/// No time zone is further from UTC.
const MAX_ZONE_OFFSET: SignedDuration = SignedDuration::from_hours(14);
/// A record is closed after this many lines of other sources, even if the input never pauses.
const MAX_INTERLEAVED_LINE_COUNT: u64 = 10_000;
const MAX_OPEN_RECORD_COUNT: usize = 32;
/// A longer stack trace continues in another record.
const MAX_TRACE_BYTES: usize = 1 << 20;

/// The number of the first line, and a JSON object on one line or the reason for its refusal.
pub type Record = (u64, Result<String, String>);

/// The lines of different sources are interleaved, so each source has its own open record.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Plain,
    /// With the result of `format_source_key`, or an empty string for a CRI line.
    Container(Stream, String),
}

/// A message, and the JSON members around it in its document.
struct TextLine<'a> {
    source: Source,
    time: Option<Timestamp>,
    /// It starts with `{` if the document has its own `@timestamp`, and otherwise with a member.
    json_prefix: &'a str,
    message: String,
    /// The JSON text of `message`, if the line is JSON.
    message_json: Option<&'a str>,
    json_suffix: &'a str,
    /// The container runtime split the line, and the next part follows.
    is_partial: bool,
}

/// A record that later lines may extend.
struct OpenRecord {
    first_number: u64,
    last_number: u64,
    /// The time that the last line stated.
    last_time: Option<Timestamp>,
    /// The first line is plain text with a time, so the next record would have one too.
    is_dated_text: bool,
    first_read_time: Instant,
    last_read_time: Instant,
    json_prefix: String,
    message: String,
    /// `TextLine::message_json`, while the record has one line.
    message_json: Option<String>,
    json_suffix: String,
    is_partial: bool,
    /// `None` if no stack trace may follow.
    trace_state: Option<TraceState>,
}

pub struct RecordReader {
    receiver: mpsc::Receiver<InputLine>,
    /// Ends the input after the lines that are queued in `receiver`.
    pub stop_notification: Arc<Notify>,
    /// The line that `wait_for_first_line` received, until `read_record` adds it.
    first_line: Option<InputLine>,
    pub parser: TimeParser,
    times: TimeSequence,
    joins_traces: bool,
    is_pipe: bool,
    open_records: BTreeMap<Source, OpenRecord>,
    /// At most the open records and one more.
    closed_records: VecDeque<Record>,
    last_line_number: u64,
    /// Whether the last text line with a time was unindented, so that indentation marks a continuation.
    is_last_dated_line_unindented: bool,
    idle_start: Option<Instant>,
    /// The text lines whose time was read in each format.
    pub format_counts: BTreeMap<LineFormat, u64>,
    /// A task then joins the lines into rows, and receives `stop_notification`.
    is_csv: bool,
    /// Those of the CSV header that are not empty.
    column_names: Vec<String>,
    /// By CSV column, whether its first number was a time.
    has_epoch_times: BTreeMap<String, bool>,
    csv_row_count: u64,
    invalid_csv_row_count: u64,
    invalid_json_count: u64,
}

impl OpenRecord {
    fn get_deadline(&self) -> Instant {
        (self.last_read_time + CONTINUATION_TIMEOUT).min(self.first_read_time + RECORD_TIMEOUT)
    }

    /// Appends `line` if it continues the record. `line_distance` is the difference from the previous line's number.
    fn append_line(&mut self, line: &TextLine, line_distance: u64) -> bool {
        let byte_count = self.message.len() + line.message.len();
        let is_within = |max_gap| match (&line.source, line.time.zip(self.last_time)) {
            (Source::Container(..), Some((time, last_time))) => {
                time.duration_since(last_time).abs() <= max_gap
            }
            _ => line.time.is_none(),
        };
        let text = line.message.trim_end_matches(['\r', '\n']);
        if self.is_partial && byte_count < MAX_DOCUMENT_BYTES / 2 && is_within(MAX_PART_GAP) {
            self.message += &line.message;
        } else if let Some(state) = self.trace_state
            && byte_count < MAX_TRACE_BYTES
            && is_within(MAX_TRACE_GAP)
            && (!has_padded_level(text) || self.is_dated_text && has_problem_level(text))
            && let Some(state) = if text.is_empty() { Some(state) } else { state.accept_line(text) }
        {
            // Blank lines are not received, but leave a gap in the numbers.
            let break_count = line_distance.min(3) as usize - usize::from(self.message.ends_with('\n'));
            self.message.extend(std::iter::repeat_n("\n", break_count).chain([line.message.as_str()]));
            self.trace_state = Some(state);
        } else {
            return false;
        }
        (self.is_partial, self.last_time) = (line.is_partial, line.time);
        self.message_json = None;
        true
    }
}

/// Whether `line` starts with a level that an event's details may quote, as in ` ERROR: duplicate key`.
fn has_problem_level(line: &str) -> bool {
    ["ERROR", "FATAL", "WARNING"].iter().any(|level| line.trim_start().starts_with(level))
}

/// The JSON text at `path`, whose dots may be part of a key.
fn find_member<'a>(members: &[(String, &'a str)], path: &str) -> Option<&'a str> {
    members.iter().rev().find_map(|(key, value)| match path.strip_prefix(key)? {
        "" => Some(*value),
        rest => find_member(&list_members(value), rest.strip_prefix('.')?),
    })
}

/// Whether a server would replace the JSON `value` of `@timestamp` with the arrival time.
fn is_absent_value(value: &str) -> bool {
    matches!(value.trim_matches(['[', ']', ' ', '\t']), "" | "null")
}

/// The text before and after `value`, which is a slice of `json`.
fn split_around<'a>(json: &'a str, value: &str) -> (&'a str, &'a str) {
    let offset = value.as_ptr().addr() - json.as_ptr().addr();
    (&json[..offset], &json[offset + value.len()..])
}

/// Reads a record of Docker or Fluent Bit. The values of `members` are slices of `json`.
fn parse_container_line<'a>(
    json: &'a str,
    members: &[(String, &'a str)],
    time_key: &str,
    time: Timestamp,
) -> Option<TextLine<'a>> {
    let log = find_member(members, "log")?;
    let stream = parse_stream(find_member(members, "stream")?.trim_matches('"').as_bytes())?;
    let message = serde_json::from_str::<String>(log).ok()?;
    let (json_prefix, json_suffix) = split_around(json, log);
    let source = Source::Container(stream, format_source_key(members, time_key));
    let is_partial = is_partial_log(members, &message);
    Some(TextLine {
        source,
        time: Some(time),
        json_prefix,
        message,
        message_json: Some(log),
        json_suffix,
        is_partial,
    })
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
            stop_notification: Arc::default(),
            first_line: None,
            parser,
            times: TimeSequence::default(),
            joins_traces,
            is_pipe,
            open_records: BTreeMap::new(),
            closed_records: VecDeque::new(),
            last_line_number: 0,
            is_last_dated_line_unindented: false,
            idle_start: None,
            format_counts: BTreeMap::new(),
            is_csv: false,
            column_names: Vec::new(),
            has_epoch_times: BTreeMap::new(),
            csv_row_count: 0,
            invalid_csv_row_count: 0,
            invalid_json_count: 0,
        }
    }

    /// Returns whether the input has a line, without parsing it. Call it at most once, before `read_record`.
    pub async fn wait_for_first_line(&mut self) -> bool {
        self.first_line = loop {
            tokio::select! {
                biased;
                () = self.stop_notification.notified() => self.receiver.close(),
                line = self.receiver.recv() => break line,
            }
        };
        self.first_line.is_some()
    }

    /// Returns `None` at the end of the input. Cancellation loses no line.
    pub async fn read_record(&mut self) -> Option<Record> {
        if let Some(line) = self.first_line.take() {
            self.add_line(line);
        }
        while self.closed_records.is_empty() {
            // A queued line may have arrived before a deadline, so only an empty queue lets one expire.
            let mut deadline = None;
            if self.is_pipe && self.receiver.is_empty() {
                self.idle_start.get_or_insert_with(Instant::now);
                deadline = self.open_records.values().map(OpenRecord::get_deadline).min();
            }
            let wait_for_deadline = async {
                tokio::time::sleep_until(deadline?).await;
                deadline
            };
            tokio::select! {
                biased;
                () = self.stop_notification.notified(), if !self.is_csv => self.receiver.close(),
                line = self.receiver.recv() => match line {
                    Some(line) => self.add_line(line),
                    None if self.open_records.is_empty() => break,
                    None => self.close_records(|_| true),
                },
                Some(deadline) = wait_for_deadline => self.close_records(|record| record.get_deadline() <= deadline),
            }
        }
        self.closed_records.pop_front()
    }

    /// Every earlier line is in a record that `read_record` has returned.
    pub fn get_first_pending_number(&self) -> u64 {
        let open_numbers = self.open_records.values().map(|record| record.first_number);
        let closed_numbers = self.closed_records.iter().map(|(number, _)| *number);
        open_numbers.chain(closed_numbers).min().unwrap_or(self.last_line_number + 1)
    }

    /// Describes the lines that may not have got their own time or fields.
    pub fn list_notes(&self) -> Vec<String> {
        let counted_notes = [
            (
                self.csv_row_count,
                "were read as rows of CSV, with the first line as the header; --format text stores lines as they are",
            ),
            (
                self.invalid_csv_row_count,
                "do not have one cell for each column of the CSV header, and were stored as text",
            ),
            (
                self.invalid_json_count,
                "are invalid JSON, and were stored as text; --format ndjson lists them",
            ),
            (
                self.times.excess_tie_count,
                "follow a million others with the same time, so their order is not kept",
            ),
            (
                self.times.undated_count,
                "have no recognized time, and got the current time; --time-format or --time-field reads other formats",
            ),
            (
                self.times.unread_count,
                "have a time member in an unknown format, and got the previous line's time; pass --time-format",
            ),
            (
                self.times.unordered_count,
                "repeat an @timestamp that was left unchanged, so their order is not kept; --time-field @timestamp keeps it",
            ),
            (
                self.parser.history.unknown_zone_count,
                "have a zone abbreviation that is ambiguous or unknown, and were read in --time-zone, which has another",
            ),
            (
                self.parser.history.unconverted_count,
                "have an @timestamp in an unknown format, to which --time-zone was not applied; pass --time-format",
            ),
            (
                self.parser.history.misread_count,
                "got a wrong time, since the index's format of @timestamp misreads every supported spelling",
            ),
        ];
        let counted_notes = counted_notes.into_iter().filter(|(line_count, _)| *line_count > 0);
        counted_notes.map(|(line_count, note)| format!("{line_count} lines {note}")).collect()
    }

    fn add_line(&mut self, InputLine { number, content }: InputLine) {
        let idle_time = self.idle_start.take().map(|start| start.elapsed());
        self.times.total_idle_time +=
            idle_time.filter(|time| *time >= CONTINUATION_TIMEOUT).unwrap_or_default();
        let result = content.and_then(|content| match content {
            LineContent::Json(json) => self.add_json(number, json, false),
            LineContent::CsvRow(json) => {
                self.csv_row_count += 1;
                self.add_json(number, json, true)
            }
            LineContent::CsvHeader(reader) => {
                self.column_names = reader.list_column_names();
                self.start_csv_task(*reader);
                Ok(())
            }
            LineContent::Text(text) | LineContent::CsvLine(text) => self.add_text(number, text, None),
            LineContent::InvalidCsvRow(text) => {
                self.invalid_csv_row_count += 1;
                self.add_text(number, text, None)
            }
            LineContent::InvalidJson(text) => {
                self.invalid_json_count += 1;
                let members = list_valid_members(&text);
                let time = self.find_member_time(&members).map(|(_, time)| time);
                self.add_text(number, text, time)
            }
        });
        self.closed_records.extend(result.err().map(|reason| (number, Err(reason))));
        // A row of CSV follows a refused line inside one of its cells.
        let number = number.max(self.last_line_number);
        self.last_line_number = number;
        self.close_records(|record| number - record.last_number > MAX_INTERLEAVED_LINE_COUNT);
    }

    fn start_csv_task(&mut self, reader: CsvReader) {
        let (sender, receiver) = mpsc::channel(self.receiver.max_capacity());
        let lines = std::mem::replace(&mut self.receiver, receiver);
        self.is_csv = true;
        tokio::spawn(reader.forward_rows(lines, sender, self.stop_notification.clone(), self.is_pipe));
    }

    /// `member_time` is that of invalid JSON.
    fn add_text(&mut self, number: u64, text: String, member_time: Option<Timestamp>) -> Result<(), String> {
        if self.parser.allows_format(LineFormat::Cri)
            && let Some(prefix) = parse_cri_prefix(text.as_bytes())
            && let time_text = &text[..prefix.time_length]
            && let Some(time) = self.parser.parse_prefix(time_text)
        {
            *self.format_counts.entry(LineFormat::Cri).or_default() += 1;
            let mut json_prefix = match prefix.stream {
                Stream::Stdout => r#""stream":"stdout","message":"#.to_owned(),
                Stream::Stderr => r#""stream":"stderr","message":"#.to_owned(),
            };
            if self.parser.arguments.no_parse_time {
                json_prefix = format!("\"time\":{},{json_prefix}", Value::from(time_text));
            }
            let line = TextLine {
                source: Source::Container(prefix.stream, String::new()),
                time: Some(time),
                json_prefix: &json_prefix,
                message: text[prefix.message_offset..].to_owned(),
                message_json: None,
                json_suffix: "}",
                is_partial: prefix.is_partial,
            };
            return self.add_message(number, line);
        }
        let may_be_continuation = self.is_last_dated_line_unindented
            && !has_padded_level(&text)
            && TraceState::Message.accept_line(&text).is_some();
        let time = member_time.or_else(|| match may_be_continuation {
            true => self.parser.find_continuation_time(&text),
            false => self.parser.find_text_time(&text),
        });
        if let Some(format) = self.parser.matched_format.take().filter(|_| time.is_some()) {
            *self.format_counts.entry(format).or_default() += 1;
        }
        if time.is_some() {
            self.is_last_dated_line_unindented = !text.starts_with([' ', '\t']) || has_padded_level(&text);
        }
        let (source, json_prefix) = (Source::Plain, r#""message":"#);
        self.add_message(
            number,
            TextLine {
                source,
                time,
                json_prefix,
                message: text,
                message_json: None,
                json_suffix: "}",
                is_partial: false,
            },
        )
    }

    /// Appends an indented object to the open text record. Only after a line with a time is its own time data.
    fn append_indented_json(&mut self, number: u64, json: &str) -> bool {
        let has_time_member = || {
            let members = list_members(json);
            [TIMESTAMP_FIELD].iter().chain(&TIME_FIELDS).any(|path| find_member(&members, path).is_some())
        };
        if !json.starts_with([' ', '\t']) || !self.is_last_dated_line_unindented && has_time_member() {
            return false;
        }
        let (source, message) = (Source::Plain, json.to_owned());
        let line = TextLine {
            source,
            time: None,
            json_prefix: "",
            message,
            message_json: None,
            json_suffix: "",
            is_partial: false,
        };
        self.extend_open_record(number, &line, Instant::now())
    }

    /// Returns whether `line` continues the open record of its source.
    fn extend_open_record(&mut self, number: u64, line: &TextLine, read_time: Instant) -> bool {
        let Some(record) = self.open_records.get_mut(&line.source) else { return false };
        let is_appended = record.append_line(line, number.saturating_sub(self.last_line_number).max(1));
        if is_appended {
            (record.last_number, record.last_read_time) = (number, read_time);
        }
        is_appended
    }

    /// Reads `--time-field`, or else the first valid time member. Also returns the latter's name.
    fn find_member_time(&mut self, members: &[(String, &str)]) -> Option<(Option<&'static str>, Timestamp)> {
        let time_field = self.parser.arguments.time_field.clone();
        let mut read_field =
            |path| self.parser.parse_member_value(path, &decode_value(find_member(members, path)?));
        match &time_field {
            Some(path) => Some((None, read_field(path)?)),
            None => [TIMESTAMP_FIELD]
                .into_iter()
                .chain(TIME_FIELDS)
                .find_map(|path| Some((Some(path), read_field(path)?))),
        }
    }

    /// First columns `Date`, with a year, and `Time` date the row, unless another column can be the same time with its zone.
    fn find_row_time(&mut self, cells: &[(String, &str)]) -> Option<Timestamp> {
        let earlier_history = self.parser.history;
        let cell_time = self.find_cell_time(cells);
        let [(date_name, date), (time_name, time), other_cells @ ..] = cells else { return cell_time };
        let has_year =
            date.split(|character: char| !character.is_ascii_digit()).any(|digits| digits.len() == 4);
        // `cells` omits the empty ones, so only the header shows which columns are the first.
        let is_pair = date_name.eq_ignore_ascii_case("date")
            && time_name.eq_ignore_ascii_case("time")
            && self.column_names.iter().take(2).eq([date_name, time_name]);
        if !(is_pair && has_year && other_cells.iter().any(|(name, _)| is_time_column(name))) {
            return cell_time;
        }
        let text = format!("{} {}", decode_value(date).trim(), decode_value(time).trim());
        let is_distant = |time: &Timestamp| {
            cell_time.is_none_or(|cell_time| cell_time.duration_since(*time).abs() > MAX_ZONE_OFFSET)
        };
        // Each candidate is compared with the previous row, and only the chosen one with the next.
        let cell_history = std::mem::replace(&mut self.parser.history, earlier_history);
        self.parser.parse_value(&text).filter(is_distant).or_else(|| {
            self.parser.history = cell_history;
            cell_time
        })
    }

    /// After empty cells, the first other one counts as the first column only if the row has no time otherwise.
    fn find_cell_time(&mut self, cells: &[(String, &str)]) -> Option<Timestamp> {
        // `cells` omits the empty ones, so it can start with a later column.
        let has_first_column = cells.first().is_some_and(|(name, _)| {
            self.column_names
                .iter()
                .position(|column_name| column_name == name)
                .is_none_or(|index| index == 0)
        });
        let time = self.select_cell_time(cells, has_first_column);
        if time.is_some() || has_first_column { time } else { self.select_cell_time(cells, true) }
    }

    /// The first cell that has a time, if it is the row's first or its column is named as a time. A number is a duration
    /// if its column's first one was no time, or if the column is named as `response_time` is and another has a written time.
    fn select_cell_time(&mut self, cells: &[(String, &str)], has_first_column: bool) -> Option<Timestamp> {
        let texts: Vec<_> = (cells.iter().enumerate())
            .map(|(index, cell)| (index == 0 && has_first_column, cell))
            .filter(|(is_first, (name, value))| is_time_column(name) || *is_first && value.starts_with('"'))
            .map(|(is_first, (name, value))| (is_first, name, decode_value(value).trim().to_owned()))
            .collect();
        let mut ambiguous_time = None;
        for (is_first, name, text) in &texts {
            let time = self.parser.parse_value(text);
            let Ok(number) = text.parse::<f64>() else {
                match time {
                    Some(_) => return time,
                    None => continue,
                }
            };
            // 0 often stands for an absent time.
            if number <= 0.0
                || !*self.has_epoch_times.entry((*name).clone()).or_insert(time.is_some())
                || ambiguous_time.is_some()
            {
                continue;
            }
            match time {
                Some(_) if !is_first && name.to_lowercase().ends_with("time") => ambiguous_time = time,
                Some(_) => return time,
                None => {}
            }
        }
        // The date and the time of day can be two columns.
        let mut joined_texts = texts.windows(2).map(|pair| format!("{} {}", pair[0].2, pair[1].2));
        ambiguous_time.or_else(|| joined_texts.find_map(|text| self.parser.parse_value(&text)))
    }

    fn add_json(&mut self, number: u64, json: String, is_csv_row: bool) -> Result<(), String> {
        if self.append_indented_json(number, &json) {
            return Ok(());
        }
        self.close_record(&Source::Plain);
        let (time_field, has_format) =
            (self.parser.arguments.time_field.clone(), self.parser.arguments.time_format.is_some());
        let has_override = time_field.is_some() || has_format;
        let first_value = json
            .strip_prefix(r#"{"@timestamp":"#)
            .map(str::trim_start)
            .filter(|_| !has_override)
            .and_then(|rest| rest.get(..rest.strip_prefix('"')?.find('"')? + 2));
        let members = if first_value.is_some() { Vec::new() } else { list_members(&json) };
        let stored_value = first_value.or_else(|| find_member(&members, TIMESTAMP_FIELD));
        if let Some(value) = stored_value.filter(|value| !has_override && !is_absent_value(value)) {
            let (mut time, mut new_value) = self.adjust_timestamp_value(value).unzip();
            // Kibana exports `@timestamp` in a format that the server refuses.
            if is_csv_row
                && time.is_none()
                && let Some(own_time) = self.parser.parse_value(&decode_value(value))
            {
                time = Some(own_time);
                let assigned_time = self.assign_time(time);
                new_value = Some(Some(self.parser.format_timestamp_value(assigned_time, None)));
            }
            let document = new_value.flatten().map(|new_value| {
                let (before, after) = split_around(&json, value);
                [before, &new_value, after].concat()
            });
            return self.add_dated_document(number, document.unwrap_or(json), time);
        }
        let (time_key, mut time) = self.find_member_time(&members).unzip();
        let time_key = time_key.and_then(|key| key.or(time_field.as_deref()));
        if is_csv_row && time.is_none() && time_field.is_none() {
            time = self.find_row_time(&members);
        }
        self.check_override(time.is_some())?;
        let has_time_member = || TIME_FIELDS.iter().any(|path| find_member(&members, path).is_some());
        self.times.unread_count +=
            u64::from(time.is_none() && self.times.last_time.is_some() && (is_csv_row || has_time_member()));
        let body = &json.trim_start()[1..];
        if let Some(time_key) = time_key.filter(|_| stored_value.is_none())
            && let Some(line) = time.and_then(|time| parse_container_line(body, &members, time_key, time))
        {
            return self.add_message(number, line);
        }
        let (own_time, time) = (time, self.assign_time(time));
        let time = self.parser.format_timestamp_value(time, None);
        let document = match stored_value.map(|value| split_around(&json, value)) {
            Some((before, after)) => format!("{before}{time}{after}"),
            None if body.trim() == "}" => format!("{{\"@timestamp\":{time}}}"),
            None => format!("{{\"@timestamp\":{time},{body}"),
        };
        self.add_dated_document(number, document, own_time)
    }

    /// `document` has its final `@timestamp`.
    fn add_dated_document(
        &mut self,
        number: u64,
        document: String,
        own_time: Option<Timestamp>,
    ) -> Result<(), String> {
        let time_field = self.parser.arguments.time_field.as_deref();
        let time_key = time_field.filter(|field| *field != TIMESTAMP_FIELD).unwrap_or("time");
        if document.contains(r#""stream""#)
            && let Some(time) = own_time
            && let Some(line) = parse_container_line(&document, &list_members(&document), time_key, time)
        {
            return self.add_message(number, line);
        }
        self.push_document(number, document);
        Ok(())
    }

    /// Returns the time in the JSON `value` of `@timestamp`, and a replacement if `--time-zone` or a tie changes it.
    fn adjust_timestamp_value(&mut self, value: &str) -> Option<(Timestamp, Option<String>)> {
        let text = decode_value(value);
        let declared_times = self.parser.parse_declared_value(&text);
        let Some((server_time, own_time)) =
            declared_times.or_else(|| self.parser.parse_timestamp_value(&text))
        else {
            self.times.last_time = None;
            return None;
        };
        let time =
            if self.parser.arguments.no_parse_time { own_time } else { self.assign_time(Some(own_time)) };
        // A tie alone replaces only a string that starts with the year and the month.
        let starts_with_year =
            matches!(value.as_bytes(), [b'"', b'0'..=b'9', _, b'0'..=b'9', _, b'-' | b'/', ..]);
        let is_replaced =
            own_time != server_time || time != own_time && starts_with_year && declared_times.is_none();
        self.times.unordered_count += u64::from(!is_replaced && time != own_time);
        Some((own_time, is_replaced.then(|| self.parser.format_timestamp_value(time, Some(value)))))
    }

    /// Fails if a flag says where or how the time is written, and none was found.
    fn check_override(&self, has_time: bool) -> Result<(), String> {
        match (&self.parser.arguments.time_field, &self.parser.arguments.time_format) {
            (Some(field), _) if !has_time => {
                Err(format!("--time-field [{field}] is missing or holds no valid time"))
            }
            (_, Some(format)) if !has_time => Err(format!("no date matches --time-format [{format}]")),
            _ if let Some(format) = self.parser.required_format.filter(|_| !has_time) => {
                Err(format!("it has no time in --format [{}]", format.format_name()))
            }
            _ => Ok(()),
        }
    }

    fn add_message(&mut self, number: u64, line: TextLine) -> Result<(), String> {
        let read_time = Instant::now();
        if self.extend_open_record(number, &line, read_time) {
            return Ok(());
        }
        self.close_record(&line.source);
        self.check_override(line.time.is_some() || self.times.last_time.is_some())?;
        if self.open_records.len() >= MAX_OPEN_RECORD_COUNT {
            let oldest_number = self.open_records.values().map(|record| record.last_number).min();
            self.close_records(|record| Some(record.last_number) == oldest_number);
        }
        let text = line.message.trim_end_matches(['\r', '\n']);
        let text = if has_padded_level(text) { text.trim_start() } else { text };
        let is_dated_text = line.source == Source::Plain && line.time.is_some();
        // A file may indent every line.
        let may_start_trace = self.joins_traces && (is_dated_text || !text.starts_with([' ', '\t']));
        let json_prefix = match line.json_prefix.trim_start().starts_with('{') {
            true => line.json_prefix.to_owned(),
            false => {
                let time = self.assign_time(line.time);
                format!(
                    "{{\"@timestamp\":{},{}",
                    self.parser.format_timestamp_value(time, None),
                    line.json_prefix
                )
            }
        };
        let record = OpenRecord {
            first_number: number,
            last_number: number,
            last_time: line.time,
            is_dated_text,
            first_read_time: read_time,
            last_read_time: read_time,
            json_prefix,
            trace_state: may_start_trace.then(|| TraceState::from_first_line(text)),
            message: line.message,
            message_json: line.message_json.map(str::to_owned),
            json_suffix: line.json_suffix.to_owned(),
            is_partial: line.is_partial,
        };
        self.open_records.insert(line.source, record);
        Ok(())
    }

    fn assign_time(&mut self, own_time: Option<Timestamp>) -> Timestamp {
        match self.parser.arguments.no_parse_time {
            true => self.times.assign_read_time(),
            false => self.times.assign_time(own_time),
        }
    }

    fn close_record(&mut self, source: &Source) {
        if let Some(record) = self.open_records.remove(source) {
            let message = record.message_json.unwrap_or_else(|| Value::String(record.message).to_string());
            let mut document = [record.json_prefix, message, record.json_suffix].concat();
            // The members are those of the first part.
            if !record.is_partial
                && document.contains(r#""P""#)
                && let Some(tag @ r#""P""#) = find_part_tag(&list_members(&document))
            {
                let (before, after) = split_around(&document, tag);
                document = [before, r#""F""#, after].concat();
            }
            self.push_document(record.first_number, document);
        }
    }

    fn close_records(&mut self, should_close: impl Fn(&OpenRecord) -> bool) {
        let records = self.open_records.iter().filter(|(_, record)| should_close(record));
        for source in Vec::from_iter(records.map(|(source, _)| source.clone())) {
            self.close_record(&source);
        }
    }

    fn push_document(&mut self, number: u64, document: String) {
        let document = Some(document).filter(|document| document.len() <= MAX_DOCUMENT_BYTES);
        self.closed_records.push_back((
            number,
            document.ok_or_else(|| format!("longer than {MAX_DOCUMENT_BYTES} bytes as JSON")),
        ));
    }
}
