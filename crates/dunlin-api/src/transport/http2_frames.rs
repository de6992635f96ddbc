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
use super::hpack_fields::FieldCounter;

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const READ_BYTES: usize = 16 << 10;
/// h2's own buffers and tables. Only a connection without a tenant is charged for them, as for a part of its request.
const CODEC_BYTES: usize = 24 << 10;
/// h2 keeps the decoded and the undecoded part of an unfinished header block.
const PARTIAL_BLOCK_BYTES: usize = 192 << 10;
/// A field can be one byte, and takes h2 100 ns and 80 bytes. With more in a block, the connection is closed.
const MAX_DECODED_FIELD_COUNT: usize = 256;
/// h2 refuses a longer frame.
const MAX_PAYLOAD_BYTES: usize = 16 << 10;

const HEADERS: u8 = 1;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
/// A receiver ignores a frame of an unknown type.
const UNKNOWN_TYPE: u8 = 0xff;
const ACK_FLAG: u8 = 1;
const END_HEADERS_FLAG: u8 = 4;
const PADDED_FLAG: u8 = 8;
const PRIORITY_FLAG: u8 = 0x20;

struct FrameScanner {
    /// The bytes before the next frame header.
    remaining_length: usize,
    highest_stream_id: u32,
    /// Set once the client has acknowledged the only PING, that of the shutdown. h2 ignores the HEADERS of later streams,
    /// but version 0.4.21 answers their WINDOW_UPDATE by closing the connection, which fails every call in progress.
    last_stream_id: Option<u32>,
    has_partial_block: bool,
    fields: FieldCounter,
}

impl Default for FrameScanner {
    fn default() -> Self {
        Self {
            remaining_length: PREFACE_BYTES,
            highest_stream_id: 0,
            last_stream_id: None,
            has_partial_block: false,
            fields: FieldCounter::default(),
        }
    }
}

impl FrameScanner {
    /// Returns the length that is final. The rest is part of a frame header or of a header block, and must be passed again.
    fn scan_bytes(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let mut offset = 0;
        loop {
            let skipped_length = self.remaining_length.min(bytes.len() - offset);
            (offset, self.remaining_length) =
                (offset + skipped_length, self.remaining_length - skipped_length);
            let Some((header, rest)) = bytes[offset..].split_first_chunk_mut::<FRAME_HEADER_BYTES>() else {
                return Ok(offset);
            };
            let (length, flags) = ((&header[..]).get_uint(3) as usize, header[4]);
            let stream_id = (&header[5..]).get_u32() & (u32::MAX >> 1);
            match header[3] {
                kind @ (HEADERS | PUSH_PROMISE | CONTINUATION) if length <= MAX_PAYLOAD_BYTES => {
                    let Some(payload) = rest.get(..length) else { return Ok(offset) };
                    self.highest_stream_id = self.highest_stream_id.max(stream_id);
                    self.has_partial_block |= flags & END_HEADERS_FLAG == 0;
                    self.count_fields(kind, flags, payload)?;
                }
                PING if flags & ACK_FLAG != 0 => {
                    self.last_stream_id.get_or_insert(self.highest_stream_id);
                }
                WINDOW_UPDATE if self.last_stream_id.is_some_and(|last_id| stream_id > last_id) => {
                    header[3] = UNKNOWN_TYPE
                }
                _ => {}
            }
            self.remaining_length = FRAME_HEADER_BYTES + length;
        }
    }

    fn count_fields(&mut self, kind: u8, flags: u8, mut payload: &[u8]) -> io::Result<()> {
        if kind != CONTINUATION {
            let padding_length = if flags & PADDED_FLAG != 0 { payload.try_get_u8()? } else { 0 };
            let prefix_length = match kind {
                PUSH_PROMISE => 4,
                _ if flags & PRIORITY_FLAG != 0 => 5,
                _ => 0,
            };
            let block_end = payload.len().saturating_sub(padding_length.into());
            (payload, self.fields) =
                (payload.get(prefix_length..block_end).unwrap_or_default(), FieldCounter::default());
        }
        self.fields.count_fields(payload);
        match self.fields.field_count {
            ..=MAX_DECODED_FIELD_COUNT => Ok(()),
            _ => Err(io::Error::other("a header block has too many fields")),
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
                (this.scanner.scan_bytes(&mut this.buffer)?, is_anonymous);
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
pub(crate) fn scan_wire(wire: &[u8], read_length: usize) -> Option<Vec<u8>> {
    let (mut scanner, mut output, mut scanned_length) = (FrameScanner::default(), Vec::new(), 0);
    for bytes in wire.chunks(read_length) {
        output.extend_from_slice(bytes);
        scanned_length += scanner.scan_bytes(&mut output[scanned_length..]).ok()?;
    }
    Some(output)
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
            assert_eq!(scan_wire(&create_wire(WINDOW_UPDATE), read_length), Some(create_wire(UNKNOWN_TYPE)));
        }
    }

    #[test]
    fn refuses_a_block_with_too_many_fields() {
        let is_accepted = |last_count: u8| {
            let first_frame =
                [&[0, 0, 255, HEADERS, PADDED_FLAG | PRIORITY_FLAG, 0, 0, 0, 1, 49][..], &[0x82; 254]];
            let last_frame = [
                &[0, 0, last_count, CONTINUATION, END_HEADERS_FLAG, 0, 0, 0, 1][..],
                &vec![0x82; last_count.into()],
            ];
            let block = [first_frame.concat(), last_frame.concat()].concat();
            scan_wire(&[&[0; PREFACE_BYTES][..], &block, &block].concat(), 7).is_some()
        };
        assert_eq!([56, 57].map(is_accepted), [true, false]);
    }
}
