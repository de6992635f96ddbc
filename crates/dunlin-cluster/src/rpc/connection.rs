//! The I/O loop that both ends of a connection run.
//!
//! One task reads and writes. Other tasks only append to the [`Outbox`], so frames queued while the task is
//! not running share one system call. Invariant: an idle connection holds no buffer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::Buf;
use dunlin_core::{Environment, Error, Timestamp};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

use super::ByteStream;
use super::frame::{
    Body, FrameKind, FrameParser, FrameQueue, Header, Message, WriteBatch, prepend_clock_frame,
};
use super::peer_clock::{PeerClock, decode_time};
use super::read_ahead::poll_read_bytes;

/// Past this many queued bytes, a client refuses calls and a server stops reading.
pub(super) const MAX_QUEUED_BYTES: usize = 256 << 20;
/// Of another size class than the buffer below TLS, since the allocator caches only one block of each.
const READ_BUFFER_BYTES: usize = 56 << 10;
/// A write starts with a `Clock` frame once the wall clock has moved this far since the last one.
const CLOCK_FRAME_INTERVAL_NANOS: u64 = 250_000_000;
/// Reads and writes before the task yields to others.
const MAX_ROUNDS_PER_POLL: usize = 16;

#[derive(Default)]
pub(super) struct Outbox {
    pub frames: FrameQueue,
    /// Set while the I/O task waits for frames.
    waker: Option<Waker>,
    /// Makes the I/O task yield once before it writes. The runtime runs a newly woken task next, so each of many
    /// runnable senders would otherwise get a system call and a packet of its own.
    expects_more_frames: bool,
}

impl Outbox {
    /// Lets the tasks that are runnable now add their frames to the write of the next message.
    pub fn defer_next_write(&mut self) {
        self.expects_more_frames |= self.waker.is_some();
    }

    pub fn send_message(&mut self, header: Header, message: Message) {
        self.frames.push_message(header, message);
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

/// The state of one end that its I/O task shares with other tasks.
#[derive(Default)]
pub(super) struct ConnectionState<T> {
    pub outbox: Outbox,
    /// Set by every read, and cleared by whoever watches for silence.
    pub has_received: bool,
    pub peer_clock: PeerClock,
    pub calls: T,
}

/// Runs until the stream fails or ends, and returns the cause. With `limits_reading`, reading pauses while
/// the outbox is full. Only one end may do so, or both could wait for each other. A large message for whose call id and
/// size `admit_large_message` returns false is delivered with an empty body.
pub(super) async fn run_connection<T>(
    environment: &Environment,
    mut stream: Box<dyn ByteStream>,
    state: &Mutex<ConnectionState<T>>,
    limits_reading: bool,
    mut admit_large_message: impl FnMut(u32, usize) -> bool,
    mut handle_message: impl FnMut(Header, Body<'_>),
) -> io::Error {
    let mut parser = FrameParser::default();
    let mut batch = FrameQueue::default().take_batch();
    let mut sent_wall_time: Timestamp = 0;
    let mut add_clock_frame = |batch: &mut WriteBatch| {
        let wall_time = environment.get_wall_time();
        if wall_time.abs_diff(sent_wall_time) >= CLOCK_FRAME_INTERVAL_NANOS {
            sent_wall_time = wall_time;
            prepend_clock_frame(batch, wall_time, environment.get_monotonic_time());
        }
    };
    let result = std::future::poll_fn(|context| -> Poll<io::Result<std::convert::Infallible>> {
        for _ in 0..MAX_ROUNDS_PER_POLL {
            let can_read = {
                let outbox = &mut state.lock().outbox;
                outbox.waker = None;
                if std::mem::take(&mut outbox.expects_more_frames) {
                    break;
                }
                !limits_reading || outbox.frames.get_byte_count() < MAX_QUEUED_BYTES
            };
            let mut has_read = false;
            if can_read && let Poll::Ready(buffer) = poll_read_bytes(&mut stream, READ_BUFFER_BYTES, context)?
            {
                has_read = true;
                let mut input = &buffer[..];
                if input.is_empty() {
                    return Poll::Ready(Err(io::Error::new(
                        io::ErrorKind::UnexpectedEof,
                        "closed by the peer",
                    )));
                }
                state.lock().has_received = true;
                while let Some((header, body)) = parser.parse_message(&mut input).map_err(convert_error)? {
                    if let (FrameKind::Clock | FrameKind::Expired, Some(bytes)) =
                        (header.kind, body.last_chunk())
                    {
                        state.lock().peer_clock = PeerClock {
                            peer_time: decode_time(*bytes),
                            arrival_time: environment.get_monotonic_time(),
                        };
                    }
                    match (header.kind, body.first_chunk()) {
                        (FrameKind::Clock, Some(bytes)) => {
                            environment.record_peer_time(Timestamp::from_le_bytes(*bytes))
                        }
                        _ => handle_message(header, body),
                    }
                }
                if parser
                    .get_large_message()
                    .is_some_and(|(call_id, length)| !admit_large_message(call_id, length))
                {
                    parser.discard_large_body();
                }
            }
            let has_written =
                poll_write_batch(&mut stream, state, &mut batch, &mut add_clock_frame, context)?.is_ready();
            if !has_read && !has_written {
                return Poll::Pending;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    });
    let Err(error) = result.await;
    error
}

fn convert_error(error: Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

/// Ready once some bytes were written; pending while the stream is full or nothing is queued.
fn poll_write_batch<T>(
    stream: &mut Box<dyn ByteStream>,
    state: &Mutex<ConnectionState<T>>,
    batch: &mut WriteBatch,
    add_clock_frame: impl FnOnce(&mut WriteBatch),
    context: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    if !batch.has_remaining() {
        let mut state = state.lock();
        *batch = state.outbox.frames.take_batch();
        if !batch.has_remaining() {
            state.outbox.waker = Some(context.waker().clone());
            drop(state);
            ready!(Pin::new(stream).poll_flush(context))?;
            return Poll::Pending;
        }
        drop(state);
        add_clock_frame(batch);
    }
    let mut slices = [IoSlice::new(&[]); 2];
    let written_length = ready!(match batch.chunks_vectored(&mut slices) {
        1 => Pin::new(stream).poll_write(context, &slices[0]),
        _ => Pin::new(stream).poll_write_vectored(context, &slices),
    })?;
    if written_length == 0 {
        return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
    }
    batch.advance(written_length);
    Poll::Ready(Ok(()))
}
