//! A read buffer below TLS, which otherwise reads 4 KiB per system call.
//!
//! Invariant: unlike `BufReader`, an idle stream holds no buffer.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const READ_AHEAD_BYTES: usize = 64 << 10;

/// Returns at most `capacity` bytes, and none at the end of `stream`. The allocator returns the block that was freed
/// last, while an array on the stack would cost a cache miss for the probe of each of its pages.
pub(super) fn poll_read_bytes(
    stream: &mut (impl AsyncRead + Unpin),
    capacity: usize,
    context: &mut Context,
) -> Poll<io::Result<Vec<u8>>> {
    let mut buffer = Vec::with_capacity(capacity);
    ready!(pin!(stream.read_buf(&mut buffer)).poll(context))?;
    Poll::Ready(Ok(buffer))
}

pub struct ReadAheadStream<S> {
    stream: S,
    buffer: Vec<u8>,
    /// The bytes of `buffer` before it have been returned.
    offset: usize,
}

impl<S> ReadAheadStream<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, buffer: Vec::new(), offset: 0 }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAheadStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { stream, buffer, offset } = &mut *self;
        if buffer.is_empty() {
            *buffer = ready!(poll_read_bytes(stream, READ_AHEAD_BYTES, context))?;
        }
        let length = output.remaining().min(buffer.len() - *offset);
        output.put_slice(&buffer[*offset..][..length]);
        *offset += length;
        if *offset == buffer.len() {
            (*buffer, *offset) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAheadStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
