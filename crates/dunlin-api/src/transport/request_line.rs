//! Percent-encodes `"`, `<` and `>` in a connection's first request line.
//!
//! curl sends `?q=status:>=500` as it was typed. Elasticsearch accepts that, and hyper answers with an empty 400.
//! Later request lines cannot be found without parsing the bodies between them, but clients that reuse a connection
//! encode their URLs.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};

const ESCAPE_BYTES: usize = 3;

pub(super) struct EscapingStream<S> {
    stream: S,
    is_in_first_line: bool,
}

impl<S> EscapingStream<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, is_in_first_line: true }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for EscapingStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.is_in_first_line &= output.remaining() >= ESCAPE_BYTES;
        if !self.is_in_first_line {
            return Pin::new(&mut self.stream).poll_read(context, output);
        }
        let mut storage = [0; 2048];
        let capacity = storage.len().min(output.remaining() / ESCAPE_BYTES);
        let mut input = ReadBuf::new(&mut storage[..capacity]);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut input))?;
        let line_length = memchr::memchr(b'\n', input.filled());
        let (line, rest) = input.filled().split_at(line_length.unwrap_or(input.filled().len()));
        for byte in line {
            output.put_slice(match byte {
                b'"' => b"%22",
                b'<' => b"%3C",
                b'>' => b"%3E",
                _ => std::slice::from_ref(byte),
            });
        }
        output.put_slice(rest);
        self.is_in_first_line = line_length.is_none();
        Poll::Ready(Ok(()))
    }
}
