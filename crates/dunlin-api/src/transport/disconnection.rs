//! Distinguishes a client that has disconnected from one that has closed only its sending side.
//!
//! Both send a FIN, but only the first answers data with a reset. Every response starts with `RESPONSE_PREFIX`, so
//! those bytes are sent early, one at a time, as probes.
//!
//! Invariant: probes are sent only between responses, and are removed from the start of the next one.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use dunlin_core::{Result, format_error};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Sleep;

const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";
/// It triples after each probe, to 728 ms in all. Behind a TCP proxy, only the fourth probe fails.
const FIRST_PROBE_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct ProbedStream<S>(Mutex<ProbeState<S>>);

struct ProbeState<S> {
    stream: S,
    /// Read while checking for the end of the input.
    peeked_byte: Option<u8>,
    has_unflushed_output: bool,
    /// The bytes of the next response that were sent as probes.
    probe_count: usize,
    probe_timer: Option<Pin<Box<Sleep>>>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> ProbedStream<S> {
    pub fn new(stream: S) -> Self {
        Self(Mutex::new(ProbeState {
            stream,
            peeked_byte: None,
            has_unflushed_output: false,
            probe_count: 0,
            probe_timer: None,
        }))
    }

    /// Drops `handler` if the client disconnects. It is not polled during probes, so an abandoned write does not start.
    pub async fn run_while_connected<T>(&self, handler: impl Future<Output = Result<T>>) -> Result<T> {
        let mut handler = pin!(handler);
        std::future::poll_fn(|context| {
            ready!(self.0.lock().poll_connection(context))
                .map_err(|error| format_error!(Unavailable, "the client has disconnected: {error}"))?;
            handler.as_mut().poll(context)
        })
        .await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> ProbeState<S> {
    /// Pending while probes are being sent.
    fn poll_connection(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        // The write of unflushed output detects a disconnection itself.
        if self.peeked_byte.is_some() || self.has_unflushed_output {
            return Poll::Ready(Ok(()));
        }
        if self.probe_count == 0 {
            let mut storage = [0];
            let mut input = ReadBuf::new(&mut storage);
            let is_pending = Pin::new(&mut self.stream).poll_read(context, &mut input)?.is_pending();
            (self.peeked_byte, self.probe_timer) = (input.filled().first().copied(), None);
            if is_pending || self.peeked_byte.is_some() {
                return Poll::Ready(Ok(()));
            }
        }
        while let Some(&byte) = RESPONSE_PREFIX.get(self.probe_count) {
            if let Some(timer) = &mut self.probe_timer {
                ready!(timer.as_mut().poll(context));
            }
            let interval = FIRST_PROBE_INTERVAL * 3_u32.pow(self.probe_count as u32);
            match ready!(Pin::new(&mut self.stream).poll_write(context, &[byte]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                _ => self.probe_count += 1,
            }
            self.probe_timer = Some(Box::pin(tokio::time::sleep(interval)));
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for &ProbedStream<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        let peeked_byte = state.peeked_byte.take_if(|_| output.remaining() > 0);
        output.put_slice(peeked_byte.as_slice());
        match Pin::new(&mut state.stream).poll_read(context, output) {
            Poll::Pending if peeked_byte.is_some() => Poll::Ready(Ok(())),
            result => result,
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for &ProbedStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.0.lock();
        state.has_unflushed_output = true;
        if state.probe_count == 0 {
            return Pin::new(&mut state.stream).poll_write_vectored(context, slices);
        }
        let skipped_count = state.probe_count.min(slices.iter().map(|slice| slice.len()).sum());
        state.probe_count -= skipped_count;
        Poll::Ready(Ok(skipped_count))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let mut state = self.0.lock();
        ready!(Pin::new(&mut state.stream).poll_flush(context))?;
        state.has_unflushed_output = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(context)
    }
}
