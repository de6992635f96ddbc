//! `_bulk`.
//!
//! A bad document or action fails only its own item. The request fails as a whole, before any write, only if
//! a line cannot be identified as an action, since the lines after it could not be paired. Under a repairing policy, such
//! a line continues the previous document.
//!
//! Invariant: a line that may be either a document or an action is not executed.

use bytes::Bytes;
use dunlin_core::{Error, Result, Timestamp, format_error};
use dunlin_dsl::json::{Json, JsonWriter, trim_body};
use dunlin_segment::list_first_raw_members;
use serde_json::json;

use super::action::{Action, ActionKind, split_rsyslog_action};
use super::plan::{CompletedWrite, WritePlan, repair_body, reserve_write_memory};
use super::policy::WritePolicy;
use super::receipt::{ReceiptFormat, write_failure};
use super::write_index::split_route_pin;
use crate::transport::response::create_validation_error;
use crate::transport::{Reply, Request};

const FORMAT_HINT: &str = r#"Each line is one JSON object and ends with LF or CRLF, and an action such as {"index":{}} precedes each document"#;
/// A longer body reserves memory before it is parsed, since its plan may take 12 times its length.
const MAX_UNRESERVED_BYTES: usize = 6 << 20;
const RESPONSE_BYTES_PER_ITEM: usize = 224;

pub(crate) async fn serve_bulk(request: &Request<'_>) -> Result<Reply> {
    let (route_pin, body) = split_route_pin(request)?;
    let ((body, _memory), now) = (repair_body(request, body)?, request.get_wall_time());
    let defaults = Action::read_url(request, ActionKind::Index)?;
    let count_actions = || memchr::memchr_iter(b'\n', &body).count() / 2;
    let parse_memory = (body.len() > MAX_UNRESERVED_BYTES)
        .then(|| reserve_write_memory(request, 0, count_actions()))
        .transpose()?;
    let policy = request.write_policy;
    let mut plan =
        request.run_sized_job(body.len(), move || parse_bulk(&body, &defaults, policy, now)).await?;
    drop(parse_memory);
    plan.route_pin = route_pin;
    let completed = plan.execute(request).await?;
    if let Some(pin) = &completed.route_pin {
        return Ok(Reply::from_json(json!({"route_pin": pin})));
    }
    let formats = ActionKind::ALL.map(|kind| ReceiptFormat::new(request, &["items", kind.get_name()]));
    let (took_milliseconds, byte_count) =
        (request.get_elapsed_milliseconds(), completed.get_action_count() * RESPONSE_BYTES_PER_ITEM);
    let write =
        move || write_response(&completed, formats, took_milliseconds, Vec::with_capacity(byte_count));
    request.run_sized_job(byte_count, write).await.map(Reply::from_json_bytes)
}

fn write_response(
    completed: &CompletedWrite,
    formats: [ReceiptFormat; 4],
    took_milliseconds: u64,
    mut body: Vec<u8>,
) -> Result<Vec<u8>> {
    let json = &mut JsonWriter { output: &mut body };
    json.write_raw(r#"{"took":"#).write_integer(took_milliseconds);
    // Vector and Fluent Bit search the response for these exact bytes.
    json.write_raw(r#","errors":"#).write_boolean(completed.has_errors()).write_raw(r#","items":["#);
    for (kind, result) in completed.list_items() {
        json.write_separator().write_raw("{\"").write_raw(kind.get_name()).write_raw("\":{");
        match result {
            Ok(item) => {
                let status = formats[kind as usize].write_receipt(json, &item)?;
                json.write_separator().write_raw(r#""status":"#).write_raw(status.as_str());
            }
            Err(item) => write_failure(json, &item),
        }
        json.write_raw("}}");
    }
    json.write_raw("]}");
    Ok(body)
}

/// An action with invalid options is one too, but not a document such as `{"index":"web"}`, or one with more members.
fn is_action_line(line: &[u8]) -> bool {
    let members = list_first_raw_members(trim_body(line), 2).unwrap_or_default();
    matches!(members[..], [(_, options)] if options.get().starts_with('{'))
        && Action::default().read_line(line).is_ok()
}

fn starts_like_rsyslog_action(line: &[u8]) -> bool {
    str::from_utf8(line).is_ok_and(|text| split_rsyslog_action(text).is_some())
}

/// Whether the sender of `action_line` cannot have meant `line` as its next action, under a repairing policy. An action
/// with invalid options is told from a document's part by its `_index`.
fn continues_document(line: &[u8], action_line: &[u8], policy: WritePolicy) -> bool {
    // Only rsyslog puts a space after just this colon, and all its action lines start alike.
    const RSYSLOG_PREFIXES: [&[u8]; 2] = [br#"{"index":{"_index": ""#, br#"{"create":{"_index": ""#];
    let mut action = Action::default();
    line != action_line
        && !starts_like_rsyslog_action(line)
        && (action.read_line(line).is_err()
            || (action.error.is_some() && action.index.is_none())
            || (policy.has_fixed_action_lines()
                && (RSYSLOG_PREFIXES.iter().any(|prefix| action_line.starts_with(prefix))
                    || matches!(action.kind, ActionKind::Update | ActionKind::Delete))))
}

/// What a line is that follows an action and a blank line.
#[derive(Clone, Copy, PartialEq)]
enum LineRole {
    Document,
    /// The blank line was the document, and its item fails.
    Action,
    /// Both readings pair the later lines, so both items fail.
    Ambiguous,
}

fn classify_line_after_blank(line: &[u8], next_line: Option<&[u8]>) -> LineRole {
    let mut action = Action::default();
    if !is_action_line(line) || action.read_line(line).is_err() {
        LineRole::Document
    } else if action.kind != ActionKind::Delete
        && next_line.is_some_and(|next_line| !is_action_line(next_line))
    {
        LineRole::Action
    } else if action.error.is_some() && action.index.is_none() && action.id.is_none() {
        LineRole::Document
    } else {
        LineRole::Ambiguous
    }
}

/// From the start of `first` to the end of `last`, which are slices of `body`.
fn join_slices<'a>(body: &'a [u8], first: &[u8], last: &[u8]) -> &'a [u8] {
    let get_offset = |pointer: *const u8| pointer.addr() - body.as_ptr().addr();
    &body[get_offset(first.as_ptr())..get_offset(last.as_ptr_range().end)]
}

/// Skips blank lines, and accepts CRLF, a byte order mark and a missing final newline.
pub(crate) fn parse_bulk(
    body: &Bytes,
    defaults: &Action,
    policy: WritePolicy,
    now: Timestamp,
) -> Result<WritePlan> {
    let mut line_start = 0;
    let split_line = move |line_end: usize| &body[std::mem::replace(&mut line_start, line_end + 1)..line_end];
    let line_ends = memchr::memchr_iter(b'\n', body).chain([body.len()]);
    let mut lines =
        line_ends.map(split_line).zip(1_usize..).filter(|(line, _)| !trim_body(line).is_empty()).peekable();
    let mut plan = WritePlan::new(now);
    let defaults = Action { index: defaults.index.as_deref().map(Into::into), ..defaults.clone() };
    // Shippers repeat one action line for every document. A line with an id is rarely repeated.
    let mut previous: (&[u8], Action) = (b"", Action::default());
    let mut next_role = LineRole::Action;
    while let Some((mut line, mut line_number)) = lines.next() {
        // rsyslog does not escape a line break in an index name or an id either.
        if defaults.is_repairable
            && !line.ends_with(b"}}")
            && starts_like_rsyslog_action(line)
            && Json::parse(line).is_err()
        {
            let mut last_part = line;
            while !last_part.trim_ascii_end().ends_with(b"}}")
                && let Some(next) = lines.next()
            {
                (last_part, line_number) = next;
                line = join_slices(body, line, last_part);
            }
        }
        let mut action = if line == previous.0 { previous.1.clone() } else { defaults.clone() };
        if line != previous.0 {
            action.read_line(line).map_err(|error| {
                let message =
                    format!("Malformed action/metadata line [{line_number}]: {error}. {FORMAT_HINT}");
                Error { message, ..error }
            })?;
            if action.id.is_none() {
                previous = (line, action.clone());
            }
        }
        if next_role == LineRole::Ambiguous {
            action.error = Some(Box::new(format_error!(
                InvalidDocument,
                "line [{line_number}] was not executed, since it may be the document of the action before the blank line"
            )));
        }
        next_role = match lines.peek().copied() {
            _ if action.kind == ActionKind::Delete => LineRole::Action,
            Some((next_line, number))
                if number > line_number + 1
                    && !(defaults.is_repairable && continues_document(next_line, line, policy)) =>
            {
                classify_line_after_blank(next_line, lines.clone().nth(1).map(|(line, _)| line))
            }
            _ => LineRole::Document,
        };
        let mut source = lines.next_if(|_| next_role == LineRole::Document).map(|(line, _)| line);
        while defaults.is_repairable
            && let Some(first_part) = source
            && let Some((part, _)) =
                lines.next_if(|&(next_line, _)| continues_document(next_line, line, policy))
        {
            source = Some(join_slices(body, first_part, part));
        }
        let source = source.map(|line| body.slice_ref(line.strip_suffix(b"\r").unwrap_or(line)));
        plan.add_action(action, source.unwrap_or_default())?;
    }
    if plan.get_action_count() == 0 {
        return Err(create_validation_error("no requests added"));
    }
    Ok(plan)
}
