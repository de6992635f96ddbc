//! Reads the headers of a client's HTTP/2 frames before h2 does, for what h2 neither reports nor handles.
//!
//! Invariant: the output equals the input, except for the type of a WINDOW_UPDATE that h2 would take for an error.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, ReadBuf};

use super::connection_memory::{Charge, ConnectionAccount};

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const READ_BYTES: usize = 16 << 10;
/// h2's own buffers and tables. Only a connection without a tenant is charged for them, as for a part of its request.
const CODEC_BYTES: usize = 24 << 10;
/// h2 decodes the part of a header block that has arrived, and 2 KB of it can be 2,000 fields.
const PARTIAL_BLOCK_BYTES: usize = 256 << 10;

const HEADERS: u8 = 1;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
/// A receiver ignores a frame of an unknown type.
const UNKNOWN_TYPE: u8 = 0xff;
const ACK_FLAG: u8 = 1;
const END_HEADERS_FLAG: u8 = 4;

struct FrameScanner {
    /// The bytes before the next frame header.
    remaining_length: usize,
    highest_stream_id: u32,
    /// Set once the client has acknowledged the only PING, that of the shutdown. h2 ignores the HEADERS of later streams,
    /// but version 0.4.21 answers their WINDOW_UPDATE by closing the connection, which fails every call in progress.
    last_stream_id: Option<u32>,
    has_partial_block: bool,
}

impl Default for FrameScanner {
    fn default() -> Self {
        Self {
            remaining_length: PREFACE_BYTES,
            highest_stream_id: 0,
            last_stream_id: None,
            has_partial_block: false,
        }
    }
}

impl FrameScanner {
    /// Returns the length that is final. The rest is part of a frame header, and must be passed again.
    fn scan_bytes(&mut self, bytes: &mut [u8]) -> usize {
        let mut offset = 0;
        loop {
            let skipped_length = self.remaining_length.min(bytes.len() - offset);
            (offset, self.remaining_length) =
                (offset + skipped_length, self.remaining_length - skipped_length);
            let Some(header) = bytes[offset..].first_chunk_mut::<FRAME_HEADER_BYTES>() else { return offset };
            let (flags, stream_id) = (header[4], (&header[5..]).get_u32() & (u32::MAX >> 1));
            match header[3] {
                HEADERS | PUSH_PROMISE => {
                    self.highest_stream_id = self.highest_stream_id.max(stream_id);
                    self.has_partial_block |= flags & END_HEADERS_FLAG == 0;
                }
                PING if flags & ACK_FLAG != 0 => {
                    self.last_stream_id.get_or_insert(self.highest_stream_id);
                }
                WINDOW_UPDATE if self.last_stream_id.is_some_and(|last_id| stream_id > last_id) => {
                    header[3] = UNKNOWN_TYPE
                }
                _ => {}
            }
            self.remaining_length = FRAME_HEADER_BYTES + (&header[..]).get_uint(3) as usize;
        }
    }
}

pub(super) struct ScannedStream<S> {
    stream: S,
    scanner: FrameScanner,
    buffer: BytesMut,
    scanned_length: usize,
    account: Arc<ConnectionAccount>,
    charge: Charge,
    must_yield: bool,
}

impl<S> ScannedStream<S> {
    pub fn new(stream: S, account: Arc<ConnectionAccount>) -> Self {
        let (scanner, buffer, charge) = (FrameScanner::default(), BytesMut::new(), account.create_charge());
        Self { stream, scanner, buffer, scanned_length: 0, account, charge, must_yield: false }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ScannedStream<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.scanned_length == 0 {
            let is_anonymous = this.account.is_anonymous();
            match this.scanner.has_partial_block {
                true => this.charge.grow_to(PARTIAL_BLOCK_BYTES).map_err(io::Error::other)?,
                false => this.charge.force_resize(if is_anonymous { CODEC_BYTES } else { 0 }),
            }
            // The first call is then authenticated before much else has been read.
            if std::mem::take(&mut this.must_yield) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let mut storage = [MaybeUninit::uninit(); READ_BYTES];
            let mut input = ReadBuf::uninit(&mut storage);
            ready!(Pin::new(&mut this.stream).poll_read(context, &mut input))?;
            if input.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            this.buffer.extend_from_slice(input.filled());
            (this.scanned_length, this.must_yield) =
                (this.scanner.scan_bytes(&mut this.buffer), is_anonymous);
        }
        let length = this.scanned_length.min(output.remaining());
        output.put_slice(&this.buffer[..length]);
        this.buffer.advance(length);
        this.scanned_length -= length;
        if this.buffer.is_empty() {
            this.buffer = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

/// What h2 gets of `wire` if that arrives in reads of `read_length` bytes. For tests and fuzzing.
pub(crate) fn scan_wire(wire: &[u8], read_length: usize) -> Vec<u8> {
    let (mut scanner, mut output, mut scanned_length) = (FrameScanner::default(), Vec::new(), 0);
    for bytes in wire.chunks(read_length) {
        output.extend_from_slice(bytes);
        scanned_length += scanner.scan_bytes(&mut output[scanned_length..]);
    }
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hides_only_the_window_updates_of_streams_that_follow_the_shutdown() {
        let create_wire = |last_type| {
            let frames = [
                (HEADERS, END_HEADERS_FLAG, 1),
                (PING, ACK_FLAG, 0),
                (HEADERS, END_HEADERS_FLAG, 3),
                (WINDOW_UPDATE, 0, 0),
                (WINDOW_UPDATE, 0, 1),
                (last_type, 0, 3),
            ];
            let frames = frames.map(|(kind, flags, id)| [0, 0, 4, kind, flags, 0, 0, 0, id, 8, 8, 8, 8]);
            [&[8; PREFACE_BYTES], frames.as_flattened()].concat()
        };
        for read_length in 1..120 {
            assert_eq!(scan_wire(&create_wire(WINDOW_UPDATE), read_length), create_wire(UNKNOWN_TYPE));
        }
    }
}
