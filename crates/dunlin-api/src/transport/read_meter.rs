//! Charges an HTTP/1 connection for its read buffers, which grow with long handshakes, long headers and large reads.
//! hyper's never shrinks.
//!
//! Invariant: a read is small unless the connection has been charged for large ones.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::sync::OwnedSemaphorePermit;

use super::connection_memory::{Charge, FREE_BYTES};

/// hyper doubles its buffer after a read that fills it. It starts with 8 KiB.
const SMALL_READ_BYTES: usize = (8 << 10) - 1;
const LARGE_READ_BYTES: usize = (64 << 10) - 1;
/// hyper reads ahead of the frame that a handler has taken.
const UNCONSUMED_READ_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadPhase {
    Handshake,
    Head,
    Body,
}

struct MeterState {
    /// For the largest buffer so far.
    charge: Charge,
    max_read_bytes: usize,
    large_read_permit: Option<OwnedSemaphorePermit>,
    /// Read since the phase began.
    unconsumed_bytes: usize,
    phase: ReadPhase,
}

pub(super) struct ReadMeter(Mutex<MeterState>);

impl ReadMeter {
    pub fn new(charge: Charge) -> Self {
        let max_read_bytes = SMALL_READ_BYTES;
        Self(Mutex::new(MeterState {
            charge,
            max_read_bytes,
            large_read_permit: None,
            unconsumed_bytes: 0,
            phase: ReadPhase::Handshake,
        }))
    }

    /// The phase of a body begins again with each of its frames.
    pub fn begin_phase(&self, phase: ReadPhase) {
        let mut state = self.0.lock();
        (state.unconsumed_bytes, state.phase) = (0, phase);
    }

    /// HTTP/2 leaves nothing in a read buffer.
    pub fn end_metering(&self) {
        self.0.lock().max_read_bytes = usize::MAX;
    }

    /// Has no effect unless the connection's budget has memory to spare.
    pub fn allow_large_reads(&self) {
        let mut state = self.0.lock();
        if state.large_read_permit.is_none()
            && let Some(permit) = state.charge.acquire_spare_bytes(2 * LARGE_READ_BYTES)
        {
            (state.max_read_bytes, state.large_read_permit) = (LARGE_READ_BYTES, Some(permit));
        }
    }
}

pub(super) struct MeteredStream<S> {
    pub stream: S,
    pub meter: Arc<ReadMeter>,
    /// The bytes below TLS count only in its handshake. Later they are counted above it.
    pub is_encrypted: bool,
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let max_length = self.meter.0.lock().max_read_bytes as u64;
        let start_length = output.filled().len();
        ready!(Pin::new(&mut (&mut self.stream).take(max_length)).poll_read(context, output))?;
        let state = &mut *self.meter.0.lock();
        if self.is_encrypted && state.phase != ReadPhase::Handshake {
            return Poll::Ready(Ok(()));
        }
        state.unconsumed_bytes += output.filled().len() - start_length;
        let free_bytes = if state.phase == ReadPhase::Body {
            UNCONSUMED_READ_COUNT * state.max_read_bytes
        } else {
            FREE_BYTES
        };
        if state.unconsumed_bytes > free_bytes {
            // A buffer that doubles has up to twice its content.
            state.charge.grow_to(2 * state.unconsumed_bytes).map_err(io::Error::other)?;
        }
        Poll::Ready(Ok(()))
    }
}
