//! Builds a write from documents that OTLP, Loki push or Splunk HEC requests are converted to.
//!
//! Invariant: a document repeats its stream's labels, so a small body can expand to `MAX_BODY_BYTES`. The memory
//! budget and the API key's write rate therefore count the documents, and not only the body.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use dunlin_core::limits::{MAX_BODY_BYTES, MAX_DOCUMENT_BYTES, MAX_INDEX_NAME_BYTES};
use dunlin_core::{Error, ErrorKind, MemoryBudget, MemoryReservation, Result, Timestamp, format_error};
use dunlin_dsl::json::{DocumentCursor, JsonWriter};
use jiff::fmt::temporal::DateTimePrinter;

use super::action::{Action, ActionKind};
use super::plan::{CompletedWrite, WritePlan, estimate_write_memory};
use crate::transport::Request;
use crate::transport::response::get_error_status;
use crate::transport::server::MAX_INLINE_BYTES;

const PREFIX_HEADER: &str = "x-dunlin-index-prefix";
const DEFAULT_PREFIX: &str = "logs-";
pub(super) const UNKNOWN_SERVICE: &str = "unknown_service";
/// A conversion that needs less memory is covered only once its plan is executed.
const MAX_UNRESERVED_BYTES: usize = 4 << 20;
/// Of the buffers that consecutive documents share.
const MAX_BUFFER_BYTES: usize = 256 << 10;

pub(crate) struct Conversion {
    pub(super) index_prefix: String,
    plan: WritePlan,
    buffer: BytesMut,
    body_bytes: usize,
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
            index_prefix: DEFAULT_PREFIX.to_owned(),
            plan: WritePlan::new(now),
            buffer: BytesMut::new(),
            body_bytes: 0,
            budget: None,
            memory: None,
            covered_bytes: MAX_UNRESERVED_BYTES,
            is_inline: false,
        }
    }

    fn from_request(request: &Request, is_inline: bool) -> Result<Self> {
        let header = request.head.headers.get(PREFIX_HEADER).map(|value| str::from_utf8(value.as_bytes()));
        let header = header.transpose().map_err(|error| {
            format_error!(InvalidArgument, "the header [{PREFIX_HEADER}] is not UTF-8: {error}")
        })?;
        Ok(Self {
            index_prefix: header
                .or(request.find_parameter("index_prefix"))
                .unwrap_or(DEFAULT_PREFIX)
                .to_owned(),
            budget: Some((request.api.environment.get_memory_budget().clone(), request.get_tenant())),
            body_bytes: request.body.len(),
            is_inline,
            ..Self::new(request.get_wall_time())
        })
    }

    pub fn into_plan(self) -> WritePlan {
        self.plan
    }

    /// Fails with `BodyTooLarge` unless the request may have `byte_count` more bytes of documents.
    pub(super) fn check_total_length(&self, byte_count: usize) -> Result<()> {
        if self.plan.converted_bytes + byte_count <= MAX_BODY_BYTES {
            return Ok(());
        }
        Err(format_error!(
            BodyTooLarge,
            "the request's documents exceed the limit of {MAX_BODY_BYTES} bytes; send smaller batches"
        ))
    }

    /// Adds the concatenation of `parts`. Fails only if the whole request must.
    pub(super) fn add_document(&mut self, index_name: &str, parts: &[&[u8]]) -> Result<()> {
        let byte_count = parts.iter().map(|part| part.len()).sum();
        if let Err(error) = check_document_length(byte_count) {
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
        let action = Action { kind: ActionKind::Create, index: Some(index_name.into()), ..Action::default() };
        self.plan.add_action(action, self.buffer.split().freeze())
    }

    /// Counts a line that cannot be stored because of `error`.
    pub(super) fn add_failure(&mut self, error: Error) -> Result<()> {
        self.reserve_memory()?;
        self.plan.add_action(Action { error: Some(Box::new(error)), ..Action::default() }, Bytes::new())
    }

    fn reserve_memory(&mut self) -> Result<()> {
        let byte_count =
            estimate_write_memory(self.body_bytes, self.plan.converted_bytes, self.plan.get_action_count());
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

/// Writes the documents that `convert_body` adds.
pub(super) async fn write_converted_body(
    request: &Request<'_>,
    convert_body: impl Fn(Bytes, &mut Conversion) -> Result<()> + Clone + Send + 'static,
) -> Result<CompletedWrite> {
    let run_conversion = async |job_bytes| {
        let mut conversion = Conversion::from_request(request, job_bytes <= MAX_INLINE_BYTES)?;
        conversion.reserve_memory()?;
        let (body, convert_body) = (request.body.clone(), convert_body.clone());
        let job = move || convert_body(body, &mut conversion).map(|()| conversion);
        request.run_sized_job(job_bytes, job).await
    };
    // Decoding costs up to eight times as much per byte as splitting a bulk.
    let conversion = match run_conversion(request.body.len() * 8).await {
        Err(error) if error.kind == ErrorKind::Preempted => run_conversion(usize::MAX).await,
        result => result,
    };
    conversion?.into_plan().execute(request).await
}

/// For a protocol without a partial success. Fails if any line did, with the error that has the highest status.
pub(super) fn check_all_stored(completed: &CompletedWrite) -> Result<()> {
    if !completed.has_errors() {
        return Ok(());
    }
    let (failure_count, line_count) = (completed.list_errors().count(), completed.get_action_count());
    let error = completed.list_errors().min_by_key(|error| std::cmp::Reverse(get_error_status(error)));
    error.map_or(Ok(()), |error| {
        Err(error.clone().add_context(format_args!("{failure_count} of {line_count} lines were not stored")))
    })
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

/// `name` is lowercased, and any character that an index name or an expression treats specially becomes an underscore.
pub(super) fn format_index_name(prefix: &str, name: &str) -> String {
    let is_special = |character: char| !character.is_alphanumeric() && !matches!(character, '-' | '.');
    // Lowercasing shortens a character to a third at most.
    let name = &name[..name.floor_char_boundary(4 * MAX_INDEX_NAME_BYTES)];
    let prefix = &prefix[..prefix.ceil_char_boundary(MAX_INDEX_NAME_BYTES)];
    let mut name = [prefix, &name.to_lowercase().replace(is_special, "_")].concat();
    name.truncate(name.floor_char_boundary(MAX_INDEX_NAME_BYTES));
    name
}

pub(super) fn write_time_member(json: &mut JsonWriter, key: &str, time: jiff::Timestamp) {
    json.write_key(key).write_raw("\"");
    DateTimePrinter::new().print_timestamp(&time, &mut *json.output).expect("writing to a Vec cannot fail");
    json.write_raw("\"");
}

/// As `String::from_utf8_lossy`, which is several times slower on valid text.
pub(super) fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed)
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
