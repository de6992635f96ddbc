//! The body of a request as it arrives, in either version of HTTP.
//!
//! HTTP/1 leaves a body in the socket until it is read. HTTP/2 cannot, since a socket carries many. So its connection
//! moves each call's bytes into a charged buffer as they arrive, and drops the body of a call that exceeds the budget.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use dunlin_core::{Error, Result, format_error};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;

use super::connection_memory::Charge;
use super::read_meter::{ReadMeter, ReadPhase};

/// With more bytes to come, large reads are worth their buffer.
const MIN_LONG_BODY_BYTES: u64 = 16 << 10;
/// A call whose handler has begun to read is admitted, and may buffer this much past the budget.
const MAX_ADMITTED_BYTES: usize = 256 << 10;

pub(super) enum IncomingBody {
    Socket(Incoming, Arc<ReadMeter>),
    Call(Arc<Mutex<CallBuffer>>),
}

pub(super) struct CallBuffer {
    bytes: Vec<u8>,
    charge: Charge,
    /// Of the bytes that have yet to be buffered, if the call has announced its length.
    remaining_length: Option<u64>,
    /// Set after the last byte.
    outcome: Option<Result<()>>,
    /// Set from the handler's first read on.
    waker: Option<Waker>,
}

/// The connection's end of an [`IncomingBody::Call`].
pub(super) struct CallReceiver(Incoming, Weak<Mutex<CallBuffer>>);

fn convert_error(error: hyper::Error) -> Error {
    format_error!(Parsing, "cannot read the request body: {error}")
}

impl CallReceiver {
    pub fn new(incoming: Incoming, charge: Charge) -> (Self, IncomingBody) {
        let remaining_length = incoming.size_hint().exact();
        let buffer = CallBuffer { bytes: Vec::new(), charge, remaining_length, outcome: None, waker: None };
        let buffer = Arc::new(Mutex::new(buffer));
        (Self(incoming, Arc::downgrade(&buffer)), IncomingBody::Call(buffer))
    }

    /// Called after each poll of the connection, since only that adds frames. Returns whether more may follow.
    pub fn receive_frames(&mut self) -> bool {
        let Some(buffer) = self.1.upgrade() else { return false };
        let (mut buffer, mut has_changed) = (buffer.lock(), false);
        while buffer.outcome.is_none()
            && let Poll::Ready(frame) =
                Pin::new(&mut self.0).poll_frame(&mut Context::from_waker(Waker::noop()))
        {
            has_changed = true;
            buffer.outcome = match frame {
                Some(Ok(frame)) => frame.data_ref().and_then(|data| buffer.append_bytes(data).err()).map(Err),
                Some(Err(error)) => Some(Err(convert_error(error))),
                None => Some(Ok(())),
            };
        }
        if let Some(Err(_)) = buffer.outcome {
            buffer.take_bytes();
        }
        buffer.waker.iter().filter(|_| has_changed).for_each(Waker::wake_by_ref);
        buffer.outcome.is_none()
    }
}

impl CallBuffer {
    /// It copies `data`, which would otherwise keep a whole read buffer of the connection.
    fn append_bytes(&mut self, data: &[u8]) -> Result<()> {
        let length = self.bytes.len() + data.len();
        match self.waker.is_some() && length <= MAX_ADMITTED_BYTES {
            true => self.charge.force_resize(length),
            false => self.charge.grow_to(length)?,
        }
        self.bytes.extend_from_slice(data);
        self.remaining_length = self.remaining_length.map(|length| length.saturating_sub(data.len() as u64));
        Ok(())
    }

    fn take_bytes(&mut self) -> Vec<u8> {
        self.charge.force_resize(0);
        std::mem::take(&mut self.bytes)
    }
}

impl Body for IncomingBody {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>>>> {
        match self.get_mut() {
            Self::Socket(incoming, meter) => {
                let frame = ready!(Pin::new(&mut *incoming).poll_frame(context));
                meter.begin_phase(ReadPhase::Body);
                if incoming.size_hint().upper().is_none_or(|length| length > MIN_LONG_BODY_BYTES) {
                    meter.allow_large_reads();
                }
                Poll::Ready(frame.map(|frame| frame.map_err(convert_error)))
            }
            Self::Call(buffer) => {
                let mut buffer = buffer.lock();
                buffer.waker = Some(context.waker().clone());
                if !buffer.bytes.is_empty() {
                    return Poll::Ready(Some(Ok(Frame::data(buffer.take_bytes().into()))));
                }
                buffer.outcome.clone().map_or(Poll::Pending, |outcome| Poll::Ready(outcome.err().map(Err)))
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        match self {
            Self::Socket(incoming, _) => incoming.is_end_stream(),
            Self::Call(buffer) => {
                let buffer = buffer.lock();
                buffer.bytes.is_empty() && buffer.outcome == Some(Ok(()))
            }
        }
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Self::Socket(incoming, _) => incoming.size_hint(),
            Self::Call(buffer) => {
                let buffer = buffer.lock();
                let length =
                    buffer.remaining_length.map(|length| length.saturating_add(buffer.bytes.len() as u64));
                length.map_or_else(SizeHint::default, SizeHint::with_exact)
            }
        }
    }
}
