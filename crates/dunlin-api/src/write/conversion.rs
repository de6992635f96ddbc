//! Builds a write from documents that OTLP, Loki push or Splunk HEC requests are converted to.
//!
//! Invariant: a document repeats its stream's labels, so a small body can expand to `MAX_BODY_BYTES`. The memory
//! budget and the API key's write rate therefore count the documents, and not only the body.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use dunlin_core::limits::MAX_DOCUMENT_BYTES;
use dunlin_core::{
    Error, ErrorKind, MemoryBudget, MemoryReservation, Result, Timestamp, convert_to_nanoseconds,
    format_error,
};
use dunlin_dsl::json::{DocumentCursor, JsonWriter};
use jiff::fmt::temporal::DateTimePrinter;

use super::action::{Action, ActionKind};
use super::plan::{CompletedWrite, WritePlan, check_total_length, estimate_write_memory};
use super::tenants::IndexPrefix;
use super::text::{decode_text, measure_decoded_length};
use crate::transport::Request;
use crate::transport::server::MAX_INLINE_BYTES;

const PREFIX_HEADER: &str = "x-dunlin-index-prefix";
const DEFAULT_PREFIX: &str = "logs-";
pub(super) const UNKNOWN_SERVICE: &str = "unknown_service";
/// A conversion that needs less memory is covered only once its plan is executed.
const MAX_UNRESERVED_BYTES: usize = 4 << 20;
/// Of the buffers that consecutive documents share.
const MAX_BUFFER_BYTES: usize = 256 << 10;
const MAX_DETECTED_AGE: Duration = Duration::from_hours(20 * 365 * 24);

pub(crate) struct Conversion {
    pub(super) now: Timestamp,
    pub(super) index_prefix: String,
    /// A line with an invalid member is stored as far as it is valid.
    pub(super) repairs_invalid_lines: bool,
    plan: WritePlan,
    buffer: BytesMut,
    body_bytes: usize,
    /// Of the decoded copies of the body.
    copied_bytes: usize,
    line_buffer_bytes: usize,
    /// With the tenant.
    budget: Option<(Arc<MemoryBudget>, u64)>,
    memory: Option<MemoryReservation>,
    /// The plan may grow to this before `memory` must.
    covered_bytes: usize,
    /// It runs on an I/O thread, and so fails with `Preempted` where it would reserve memory.
    is_inline: bool,
}

impl Conversion {
    /// With the default options, and without a memory budget.
    pub fn new(now: Timestamp) -> Self {
        Self {
            now,
            index_prefix: DEFAULT_PREFIX.to_owned(),
            plan: WritePlan::new(now),
            buffer: BytesMut::new(),
            repairs_invalid_lines: false,
            body_bytes: 0,
            copied_bytes: 0,
            line_buffer_bytes: 0,
            budget: None,
            memory: None,
            covered_bytes: MAX_UNRESERVED_BYTES,
            is_inline: false,
        }
    }

    fn from_request(request: &Request, index_prefix: &str, is_inline: bool) -> Self {
        Self {
            index_prefix: index_prefix.to_owned(),
            budget: Some((request.api.environment.get_memory_budget().clone(), request.get_tenant())),
            repairs_invalid_lines: request.write_policy.repairs_invalid_lines,
            body_bytes: request.body.len(),
            is_inline,
            ..Self::new(request.get_wall_time())
        }
    }

    pub fn into_plan(self) -> WritePlan {
        self.plan
    }

    /// Fails with `BodyTooLarge` unless the request may have `byte_count` more bytes of documents.
    pub(super) fn check_total_length(&self, byte_count: usize) -> Result<()> {
        check_total_length(self.plan.converted_bytes + byte_count)
    }

    /// Covers the buffers in which one line is converted, before they grow to `byte_count`.
    pub(super) fn reserve_line_buffers(&mut self, byte_count: usize) -> Result<()> {
        if byte_count <= self.line_buffer_bytes {
            return Ok(());
        }
        self.line_buffer_bytes = byte_count;
        self.reserve_memory()
    }

    /// Covers a decoded form of the body that has `byte_count` bytes.
    pub(super) fn reserve_body_copy(&mut self, byte_count: usize) -> Result<()> {
        self.copied_bytes += byte_count;
        self.reserve_memory()
    }

    /// As `decode_text`, within the limits of a body and of the memory budget.
    pub(super) fn decode_body<'a>(&mut self, body: &'a [u8]) -> Result<Cow<'a, str>> {
        if let Ok(text) = str::from_utf8(body) {
            return Ok(text.into());
        }
        let byte_count = measure_decoded_length(body);
        check_total_length(byte_count)?;
        self.reserve_body_copy(byte_count)?;
        Ok(decode_text(body))
    }

    /// Adds the concatenation of `parts`. Fails only if the whole request must.
    pub(super) fn add_document(&mut self, index_name: &str, parts: &[&[u8]]) -> Result<()> {
        let byte_count = parts.iter().map(|part| part.len()).sum();
        if let Err(error) = self.check_line_length(byte_count) {
            return self.add_failure(error);
        }
        self.check_total_length(byte_count)?;
        self.plan.converted_bytes += byte_count;
        self.reserve_memory()?;
        if self.buffer.capacity() < byte_count {
            self.buffer =
                BytesMut::with_capacity(self.plan.converted_bytes.min(MAX_BUFFER_BYTES).max(byte_count));
        }
        parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
        let (index, is_repairable) = (Some(index_name.into()), self.repairs_invalid_lines);
        let action = Action { kind: ActionKind::Create, index, is_repairable, ..Action::default() };
        self.plan.add_action(action, self.buffer.split().freeze())
    }

    /// A repair splits a line that is too long.
    pub(super) fn check_line_length(&self, byte_count: usize) -> Result<()> {
        if self.repairs_invalid_lines { Ok(()) } else { check_document_length(byte_count) }
    }

    /// Counts a line that cannot be stored because of `error`.
    pub(super) fn add_failure(&mut self, error: Error) -> Result<()> {
        self.reserve_memory()?;
        let error = Error { kind: ErrorKind::InvalidDocument, ..error };
        self.plan.add_action(Action { error: Some(Box::new(error)), ..Action::default() }, Bytes::new())
    }

    fn reserve_memory(&mut self) -> Result<()> {
        let byte_count =
            estimate_write_memory(self.body_bytes, self.plan.converted_bytes, self.plan.get_action_count())
                + self.copied_bytes
                + self.line_buffer_bytes;
        if let Some((budget, tenant)) = self.budget.as_ref().filter(|_| byte_count > self.covered_bytes) {
            if self.is_inline {
                return Err(format_error!(Preempted, "the conversion is too large for an I/O thread"));
            }
            (self.memory, self.covered_bytes) = (None, byte_count + MAX_UNRESERVED_BYTES);
            self.memory = Some(budget.reserve_for_write(*tenant, self.covered_bytes)?);
        }
        Ok(())
    }
}

fn read_index_prefix<'a>(request: &'a Request) -> Result<&'a str> {
    let header = request.head.headers.get(PREFIX_HEADER).map(|value| str::from_utf8(value.as_bytes()));
    let header = header.transpose().map_err(|error| {
        format_error!(InvalidArgument, "the header [{PREFIX_HEADER}] is not UTF-8: {error}")
    })?;
    Ok(header.or(request.find_parameter("index_prefix")).unwrap_or(DEFAULT_PREFIX))
}

/// Writes the documents that `convert_body` adds. With `has_tenants`, `X-Scope-OrgID` extends the index prefix.
pub(super) async fn write_converted_body(
    request: &Request<'_>,
    has_tenants: bool,
    convert_body: impl Fn(Bytes, &mut Conversion) -> Result<()> + Clone + Send + 'static,
) -> Result<CompletedWrite> {
    let prefix = IndexPrefix::read_from(request, has_tenants, read_index_prefix(request)?)?;
    let run_conversion = async |job_bytes| {
        let mut conversion = Conversion::from_request(request, &prefix.text, job_bytes <= MAX_INLINE_BYTES);
        conversion.reserve_memory()?;
        let (body, convert_body) = (request.body.clone(), convert_body.clone());
        let job = move || convert_body(body, &mut conversion).map(|()| conversion);
        request.run_sized_job(job_bytes, job).await
    };
    // Decoding costs up to eight times as much per byte as splitting a bulk.
    let conversion = match run_conversion(request.body.len() * 8).await {
        Err(error) if error.kind == ErrorKind::Preempted => run_conversion(usize::MAX).await,
        result => result,
    }?;
    prefix.check_former_names(request, conversion.plan.get_targets()).await?;
    conversion.into_plan().execute(request).await
}

pub(super) fn check_document_length(byte_count: usize) -> Result<()> {
    if byte_count <= MAX_DOCUMENT_BYTES {
        return Ok(());
    }
    Err(format_error!(
        InvalidDocument,
        "a record's document has {byte_count} bytes, and the limit is {MAX_DOCUMENT_BYTES}"
    ))
}

pub(super) fn write_time_member(json: &mut JsonWriter, key: &str, time: jiff::Timestamp) {
    json.write_key(key).write_raw("\"");
    DateTimePrinter::new().print_timestamp(&time, &mut *json.output).expect("writing to a Vec cannot fail");
    json.write_raw("\"");
}

/// For a time that its protocol defines in nanoseconds. Some senders give seconds, milliseconds or microseconds, which
/// are recognized if that puts the time within `MAX_DETECTED_AGE` of `now`, and not in early 1970.
pub(super) fn convert_epoch_time(number: i128, now: Timestamp) -> Option<jiff::Timestamp> {
    let (now, max_age) = (convert_to_nanoseconds(now), MAX_DETECTED_AGE.as_nanos() as i128);
    let is_recent = |nanoseconds: &i128| (nanoseconds - now).abs() < max_age;
    let nanoseconds =
        [1, 1_000, 1_000_000, 1_000_000_000].map(|factor| number * factor).into_iter().find(is_recent);
    jiff::Timestamp::from_nanosecond(nanoseconds.unwrap_or(number)).ok()
}

/// `read_member` consumes the value of each member that is not `null`. No error quotes a value, since a pipeline
/// may have to redact it.
pub(super) fn read_members<'a>(
    cursor: &mut DocumentCursor<'a>,
    mut read_member: impl FnMut(&str, &mut DocumentCursor<'a>) -> Result<()>,
) -> Result<()> {
    enter_container(cursor, b'{', "an object")?;
    while cursor.has_next_entry() {
        let key = cursor.read_string();
        if !skip_null(cursor) {
            read_member(&key, cursor)?;
        }
    }
    Ok(())
}

pub(super) fn enter_container(cursor: &mut DocumentCursor, bracket: u8, description: &str) -> Result<()> {
    let actual = match cursor.peek_byte() {
        byte if byte == bracket => {
            cursor.enter_container();
            return Ok(());
        }
        b'{' => "an object",
        b'[' => "an array",
        b'"' => "a string",
        _ => "a number, a boolean or null",
    };
    Err(format_error!(Parsing, "expected {description} but found {actual}"))
}

pub(super) fn skip_null(cursor: &mut DocumentCursor) -> bool {
    cursor.peek_byte() == b'n' && cursor.read_raw_value() == "null"
}

/// The content of a string, or the JSON text of any other value.
pub(super) fn read_value_text<'a>(cursor: &mut DocumentCursor<'a>) -> Cow<'a, str> {
    if cursor.peek_byte() == b'"' { cursor.read_string() } else { cursor.read_raw_value().into() }
}
