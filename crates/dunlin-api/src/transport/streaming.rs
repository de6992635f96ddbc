//! Responses that are sent in parts while their handler runs. See `journal/streamed-responses.md`.
//!
//! A handler is suspended after each part until the connection can take another, so a client that does not read holds
//! one part. The first part carries the status and the headers.
//!
//! Invariant: a handler that fails after its first part closes the connection without the final chunk, or in
//! HTTP/1.0 resets it, so a client never takes an incomplete response for a whole one.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use dunlin_core::{Error, MemoryReservation, Result, format_error};
use futures::future::BoxFuture;
use http::{Response, StatusCode};
use hyper::body::{Body, Frame, SizeHint};

use super::compression::{ContentEncoding, StreamEncoder};
use super::filter_path::FilterStream;
use super::indentation::indent_json;
use super::server::Connection;
use super::{Reply, Request};

/// The range of `Request::compute_buffer_limit`.
const MIN_BUFFERED_BYTES: usize = 2 << 20;
const MAX_BUFFERED_BYTES: usize = 32 << 20;
const PARTS_PER_BUFFER_LIMIT: usize = 8;
/// The window and tables of a zstd encoder at level 1. A gzip encoder has less.
const ENCODER_BYTES: usize = 1_400 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(250);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct ResponseBody {
    next_bytes: Bytes,
    /// `None` once it has returned the last part.
    handler: Option<BoxFuture<'static, Result<Response<Bytes>>>>,
    connection: Arc<Connection>,
}

impl ResponseBody {
    /// Runs `handler` until it returns or sends its first part.
    pub async fn start_response(
        handler: BoxFuture<'static, Result<Response<Bytes>>>,
        connection: Arc<Connection>,
    ) -> Result<Response<Self>> {
        let mut body = Self { next_bytes: Bytes::new(), handler: Some(handler), connection };
        let response = std::future::poll_fn(|context| body.poll_part(context)).await?;
        Ok(response.map(|next_bytes| {
            body.next_bytes = next_bytes;
            body
        }))
    }

    fn poll_part(&mut self, context: &mut Context) -> Poll<Result<Response<Bytes>>> {
        match self.handler.as_mut().map(|handler| handler.as_mut().poll(context)) {
            Some(Poll::Ready(result)) => {
                self.handler = None;
                Poll::Ready(result)
            }
            _ => {
                self.connection.pending_part.lock().take().map_or(Poll::Pending, |part| Poll::Ready(Ok(part)))
            }
        }
    }
}

impl Connection {
    /// Returns once the connection can take the next part.
    pub(super) async fn send_part(&self, part: Response<Bytes>) {
        *self.pending_part.lock() = Some(part);
        // `ResponseBody::poll_part` returns the part, and then polls again.
        futures::pending!();
        // A fast reader would otherwise keep this task ready, and the sockets unpolled.
        tokio::task::yield_now().await;
    }
}

impl Drop for ResponseBody {
    /// The handler holds its connection's permit, so the limit of connections bounds these tasks.
    fn drop(&mut self) {
        if let Some(handler) = self.handler.take()
            && self.connection.is_change_running.load(Ordering::Relaxed)
        {
            tokio::spawn(handler);
        }
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>>>> {
        while self.next_bytes.is_empty() {
            if self.handler.is_none() {
                return Poll::Ready(None);
            }
            self.connection.has_incomplete_response.store(true, Ordering::Relaxed);
            let part = ready!(self.poll_part(context))?;
            if part.status() != StatusCode::OK {
                let cause = String::from_utf8_lossy(part.body());
                tracing::warn!(%cause, "a response failed after its headers were sent");
                return Poll::Ready(Some(Err(format_error!(Unavailable, "the response is incomplete"))));
            }
            self.connection.has_incomplete_response.store(self.handler.is_some(), Ordering::Relaxed);
            self.next_bytes = part.into_body();
        }
        Poll::Ready(Some(Ok(Frame::data(std::mem::take(&mut self.next_bytes)))))
    }

    fn is_end_stream(&self) -> bool {
        self.next_bytes.is_empty() && self.handler.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        match self.handler {
            Some(_) => SizeHint::default(),
            None => SizeHint::with_exact(self.next_bytes.len() as u64),
        }
    }
}

/// Applies `filter_path`, `pretty` and compression across the parts of one response.
struct PartFormatter {
    filter: Option<FilterStream>,
    printer: Option<jsonxf::Formatter>,
    encoder: Option<StreamEncoder>,
    _memory: MemoryReservation,
}

impl PartFormatter {
    fn format_part(
        &mut self,
        mut bytes: Vec<u8>,
        is_last: bool,
        memory: &MemoryReservation,
    ) -> std::io::Result<Vec<u8>> {
        if let Some(filter) = &mut self.filter {
            bytes = filter.filter_part(&bytes);
        }
        if let Some(printer) = &mut self.printer {
            match indent_json(printer, &bytes, memory) {
                Some(indented_bytes) => bytes = indented_bytes,
                None => self.printer = None,
            }
            bytes.extend(is_last.then_some(b'\n'));
        }
        if let Some(encoder) = &mut self.encoder {
            bytes = encoder.compress_part(&bytes, is_last)?;
        }
        bytes.shrink_to_fit();
        Ok(bytes)
    }
}

/// Sends a JSON response with status 200, in parts if it outgrows the tenant's buffer limit.
pub(crate) struct ResponseStream<'a> {
    request: &'a Request<'a>,
    /// `None` until the first part is sent.
    formatter: Option<Box<PartFormatter>>,
    /// The first failure since the last part.
    failure_time: Option<Instant>,
}

impl Request<'_> {
    /// The size up to which a response is built whole. It falls as the tenant's requests hold more memory.
    pub fn compute_buffer_limit(&self) -> usize {
        let budget = self.api.environment.get_memory_budget();
        let free_bytes =
            (budget.get_capacity() / 4).saturating_sub(budget.get_tenant_bytes(self.get_tenant()));
        (free_bytes / 2).clamp(MIN_BUFFERED_BYTES, MAX_BUFFERED_BYTES)
    }
}

impl<'a> ResponseStream<'a> {
    pub fn new(request: &'a Request<'a>) -> Self {
        Self { request, formatter: None, failure_time: None }
    }

    pub fn is_started(&self) -> bool {
        self.formatter.is_some()
    }

    pub fn compute_part_limit(&self) -> usize {
        self.request.compute_buffer_limit() / PARTS_PER_BUFFER_LIMIT
    }

    /// The size of the unsent bytes at which they should be sent.
    pub fn compute_flush_limit(&self) -> usize {
        if self.is_started() { self.compute_part_limit() } else { self.request.compute_buffer_limit() }
    }

    /// Returns once the step that failed with `error` should be repeated, or fails with `error`. A started response
    /// cannot be refused, so it waits for a temporary error to pass. The caller holds no memory for that step meanwhile.
    pub async fn wait_for_retry(&mut self, error: Error) -> Result<()> {
        let failure_time = *self.failure_time.get_or_insert_with(Instant::now);
        if !(self.is_started() && error.kind.is_transient() && failure_time.elapsed() < RETRY_TIMEOUT) {
            return Err(error);
        }
        tokio::time::sleep(self.request.api.environment.apply_jitter(RETRY_DELAY)).await;
        Ok(())
    }

    async fn create_part(
        &mut self,
        body: Vec<u8>,
        memory: MemoryReservation,
        is_last: bool,
    ) -> Result<Reply> {
        // The client decides when the next part is read, which may be long after its API key was invalidated.
        while let Err(error) = self.request.check_key_validity().await {
            self.wait_for_retry(error).await?;
        }
        let create_error = |error| format_error!(Internal, "cannot format the response: {error}");
        let (request, encoding) =
            (self.request, ContentEncoding::select_accepted(&self.request.head.headers));
        let mut formatter = match self.formatter.take() {
            Some(formatter) => formatter,
            None => Box::new(PartFormatter {
                _memory: request.reserve_memory(encoding.map_or(0, |_| ENCODER_BYTES))?,
                filter: request.path_filter.clone().map(FilterStream::new),
                printer: request.read_flag("pretty")?.then(jsonxf::Formatter::pretty_printer),
                encoder: encoding.map(StreamEncoder::new).transpose().map_err(create_error)?,
            }),
        };
        let is_copied = formatter.filter.is_some() || formatter.printer.is_some() || encoding.is_some();
        let job_bytes = if is_copied { body.len() * 4 } else { 0 };
        let format = move || {
            let body = formatter.format_part(body, is_last, &memory).map_err(create_error)?;
            Ok((body, memory, formatter))
        };
        let (body, memory, formatter) = request.run_sized_job(job_bytes, format).await?;
        self.formatter = Some(formatter);
        Ok(Reply::from_formatted_part(body, encoding).with_memory(memory))
    }

    /// `body` ends with a bracket, and `memory` covers it. That bracket is not sent but returned: the next part starts
    /// with it, so that a `JsonWriter` knows whether a comma is due.
    pub async fn send_part(&mut self, mut body: Vec<u8>, memory: MemoryReservation) -> Result<Vec<u8>> {
        let (Request { api, connection, session, .. }, bracket) = (self.request, body.pop());
        let mut part = self.create_part(body, memory, false).await?;
        part.session = session.encode_token()?;
        connection.send_part(api.create_response(part, connection)).await;
        self.failure_time = None;
        Ok(Vec::from_iter(bracket))
    }

    /// Returns the handler's reply, which is the whole response if no part was sent.
    pub async fn finish_response(mut self, body: Vec<u8>, memory: MemoryReservation) -> Result<Reply> {
        match self.is_started() {
            true => self.create_part(body, memory, true).await,
            false => Ok(Reply::from_json_bytes(body).with_memory(memory)),
        }
    }
}
