//! The wire format after the handshake, and the queue that orders outgoing frames.
//!
//! A frame is `length (u32) | call id (u32) | method (u16) | kind (u16) | body`, little-endian. A message of
//! up to [`FRAGMENT_BYTES`] is one frame. A larger one is a series of `Fragment` frames that ends with a frame
//! of its own kind. In a `Fragment`, the method is the number of frames that follow. Invariants: at most one message per
//! direction is partly sent, and a small message waits for at most one fragment.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use dunlin_core::codec::append_limited_message;
use dunlin_core::{MemoryReservation, MonotonicTime, Result, Timestamp, format_error};
use serde::Serialize;
use tokio::sync::OwnedSemaphorePermit;

use super::peer_clock::{EncodedTime, encode_time};

/// Above `limits::MAX_BODY_BYTES`, so that a whole bulk fits with its operation list.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;
pub(super) const FRAGMENT_BYTES: usize = 128 << 10;
pub(super) const HEADER_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// Its body starts with its deadline on the server's monotonic clock, and the identity of the client's request.
    Request,
    Response,
    /// The caller no longer waits. Also discards the call's partly received request.
    Cancel,
    Ping,
    Pong,
    Fragment,
    /// Its body is the wall time at which the following frames were written, as a little-endian `i64`, and the monotonic time.
    Clock,
    /// Answers a request that arrived after its deadline, and was not started. Its body is the server's monotonic time.
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: FrameKind,
    pub call_id: u32,
    pub method: u16,
}

impl Header {
    pub fn new(kind: FrameKind, call_id: u32) -> Self {
        Self { kind, call_id, method: 0 }
    }

    fn encode(self, body_length: usize) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[..4].copy_from_slice(&(body_length as u32).to_le_bytes());
        bytes[4..8].copy_from_slice(&self.call_id.to_le_bytes());
        bytes[8..10].copy_from_slice(&self.method.to_le_bytes());
        bytes[10..].copy_from_slice(&(self.kind as u16).to_le_bytes());
        bytes
    }

    /// Returns the header and the length of the body.
    fn decode(bytes: &[u8; HEADER_BYTES]) -> Result<(Self, usize)> {
        use FrameKind::*;
        let mut bytes = &bytes[..];
        let (length, call_id, method) = (bytes.get_u32_le() as usize, bytes.get_u32_le(), bytes.get_u16_le());
        let kind_number = bytes.get_u16_le();
        match [Request, Response, Cancel, Ping, Pong, Fragment, Clock, Expired].get(usize::from(kind_number))
        {
            Some(&kind) if length <= FRAGMENT_BYTES => Ok((Self { kind, call_id, method }, length)),
            _ => Err(format_error!(Corrupt, "invalid RPC frame of kind {kind_number} and length {length}")),
        }
    }
}

/// An encoded body behind space for its header, so that a small message is queued without a copy.
pub(super) struct Message(Vec<u8>, Option<Box<MessageCharge>>);

type MessageCharge = (MemoryReservation, Option<OwnedSemaphorePermit>);

/// Keeps its charges until the last of its bytes is dropped.
struct ChargedBytes<C> {
    bytes: Vec<u8>,
    _charges: C,
}

impl<C> AsRef<[u8]> for ChargedBytes<C> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Message {
    pub fn encode<T: Serialize>(value: &T) -> Result<Self> {
        Self::encode_with_limit(value, &mut |_| Ok(()))
    }

    /// See [`append_limited_message`].
    pub fn encode_with_limit<T: Serialize>(
        value: &T,
        check_length: &mut dyn FnMut(usize) -> Result<()>,
    ) -> Result<Self> {
        let mut buffer = Vec::with_capacity(256);
        buffer.resize(HEADER_BYTES, 0);
        let check_limit = |length: usize| match length - HEADER_BYTES {
            ..=MAX_MESSAGE_BYTES => Ok(()),
            length => Err(format_error!(
                LimitExceeded,
                "an internal message of at least {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES}"
            )),
        };
        let bytes = append_limited_message(value, buffer, &mut |length| {
            check_limit(length).and_then(|()| check_length(length))
        })?;
        check_limit(bytes.len()).map(|()| Self(bytes, None))
    }

    /// Both are released once the message has been written or discarded.
    pub fn with_memory(self, memory: MemoryReservation, permit: Option<OwnedSemaphorePermit>) -> Self {
        Self(self.0, Some(Box::new((memory, permit))))
    }

    /// The encoded value must start with an `EncodedTime`.
    pub fn set_deadline(&mut self, deadline: MonotonicTime) {
        self.0[HEADER_BYTES..][..size_of::<EncodedTime>()].copy_from_slice(&encode_time(deadline));
    }

    pub fn from_time(time: MonotonicTime) -> Self {
        Self([&[0; HEADER_BYTES][..], &encode_time(time)].concat(), None)
    }

    pub fn create_empty() -> Self {
        Self(vec![0; HEADER_BYTES], None)
    }

    pub fn get_body(&self) -> &[u8] {
        &self.0[HEADER_BYTES..]
    }
}

/// Bytes to write: whole small frames, then at most one fragment.
pub(super) type WriteBatch = bytes::buf::Chain<Bytes, Bytes>;

pub(super) fn prepend_clock_frame(
    batch: &mut WriteBatch,
    wall_time: Timestamp,
    monotonic_time: MonotonicTime,
) {
    let times = [wall_time.to_le_bytes(), encode_time(monotonic_time)];
    let header = Header::new(FrameKind::Clock, 0).encode(size_of_val(&times));
    *batch.first_mut() = [&header[..], times.as_flattened(), batch.first_ref()].concat().into();
}

/// Holds no allocation while it is empty.
#[derive(Default)]
pub(super) struct FrameQueue {
    small_frames: Vec<u8>,
    small_charges: Vec<MessageCharge>,
    /// Each with the part of its body that is still unsent.
    large_messages: VecDeque<(Header, Bytes)>,
    large_byte_count: usize,
}

impl FrameQueue {
    pub fn get_byte_count(&self) -> usize {
        self.small_frames.len() + self.large_byte_count
    }

    pub fn push_message(&mut self, header: Header, Message(mut bytes, charge): Message) {
        let length = bytes.len() - HEADER_BYTES;
        if length > FRAGMENT_BYTES {
            self.large_byte_count += length;
            let mut bytes = Bytes::from_owner(ChargedBytes { bytes, _charges: charge });
            self.large_messages.push_back((header, bytes.split_off(HEADER_BYTES)));
            return;
        }
        self.small_charges.extend(charge.map(|charge| *charge));
        bytes[..HEADER_BYTES].copy_from_slice(&header.encode(length));
        if self.small_frames.is_empty() {
            self.small_frames = bytes;
        } else {
            self.small_frames.extend_from_slice(&bytes);
        }
    }

    /// Drops what is unsent of a large message, and returns whether there was one. A `Cancel` frame must then follow.
    pub fn remove_large_message(&mut self, call_id: u32) -> bool {
        let index = self.large_messages.iter().position(|(header, _)| header.call_id == call_id);
        let message = index.and_then(|index| self.large_messages.remove(index));
        message.map(|(_, body)| self.large_byte_count -= body.len()).is_some()
    }

    pub fn take_batch(&mut self) -> WriteBatch {
        let mut frames = std::mem::take(&mut self.small_frames);
        let mut fragment = Bytes::new();
        if let Some((header, body)) = self.large_messages.front_mut() {
            fragment = body.split_to(body.len().min(FRAGMENT_BYTES));
            self.large_byte_count -= fragment.len();
            let header = match body.len().div_ceil(FRAGMENT_BYTES) {
                0 => *header,
                frame_count => Header { kind: FrameKind::Fragment, method: frame_count as u16, ..*header },
            };
            frames.extend(header.encode(fragment.len()));
            if body.is_empty() {
                self.large_messages.pop_front();
            }
        }
        let frames = match std::mem::take(&mut self.small_charges) {
            charges if charges.is_empty() => Bytes::from(frames),
            charges => Bytes::from_owner(ChargedBytes { bytes: frames, _charges: charges }),
        };
        frames.chain(fragment)
    }
}

/// A received body: borrowed if it arrived within one read.
pub(super) type Body<'a> = std::borrow::Cow<'a, [u8]>;

/// Reassembles messages from a byte stream. Holds no allocation between messages.
#[derive(Default)]
pub(super) struct FrameParser {
    header_bytes: [u8; HEADER_BYTES],
    header_length: usize,
    /// The frame whose body is arriving, and the number of bytes that it still lacks.
    current_frame: Option<(Header, usize)>,
    small_body: Vec<u8>,
    large_body: Option<(u32, Vec<u8>)>,
    is_large_body_discarded: bool,
}

impl FrameParser {
    /// The call id of the large message that is arriving, and the bytes that are allocated for all of it.
    pub fn get_large_message(&self) -> Option<(u32, usize)> {
        self.large_body.as_ref().map(|(call_id, body)| (*call_id, body.capacity()))
    }

    /// That message then ends with an empty body.
    pub fn discard_large_body(&mut self) {
        self.large_body.iter_mut().for_each(|(_, body)| *body = Vec::new());
        self.is_large_body_discarded = true;
    }

    /// Consumes `input` up to the end of the next message, or all of it if no message ends there.
    pub fn parse_message<'a>(&mut self, input: &mut &'a [u8]) -> Result<Option<(Header, Body<'a>)>> {
        loop {
            let (header, missing_length) = match self.current_frame.take() {
                Some(frame) => frame,
                None => {
                    let bytes = take_prefix(input, HEADER_BYTES - self.header_length);
                    self.header_bytes[self.header_length..][..bytes.len()].copy_from_slice(bytes);
                    self.header_length += bytes.len();
                    if self.header_length < HEADER_BYTES {
                        return Ok(None);
                    }
                    self.header_length = 0;
                    Header::decode(&self.header_bytes)?
                }
            };
            let bytes = take_prefix(input, missing_length);
            let is_complete = bytes.len() == missing_length;
            let is_large = self.append_to_large_body(header, bytes)?;
            if !is_large {
                if is_complete && self.small_body.is_empty() {
                    return Ok(Some((header, Body::Borrowed(bytes))));
                }
                self.small_body.reserve_exact(missing_length);
                self.small_body.extend_from_slice(bytes);
            }
            if !is_complete {
                self.current_frame = Some((header, missing_length - bytes.len()));
                return Ok(None);
            }
            if !is_large {
                return Ok(Some((header, Body::Owned(std::mem::take(&mut self.small_body)))));
            }
            if let Some((_, body)) = self.large_body.take_if(|_| header.kind != FrameKind::Fragment) {
                return Ok(Some((header, Body::Owned(body))));
            }
        }
    }

    /// Returns whether the frame belongs to a large message.
    fn append_to_large_body(&mut self, header: Header, bytes: &[u8]) -> Result<bool> {
        let is_continuation = self.large_body.as_ref().is_some_and(|(call_id, _)| *call_id == header.call_id);
        match header.kind {
            FrameKind::Cancel if is_continuation => {
                self.large_body = None;
                return Ok(false);
            }
            FrameKind::Request | FrameKind::Response if is_continuation => {}
            FrameKind::Fragment if is_continuation || self.large_body.is_none() => {}
            FrameKind::Fragment => {
                return Err(format_error!(Corrupt, "fragments of two RPC messages interleave"));
            }
            _ => return Ok(false),
        }
        self.is_large_body_discarded &= is_continuation;
        if self.is_large_body_discarded {
            return Ok(true);
        }
        let capacity = MAX_MESSAGE_BYTES.min((usize::from(header.method) + 1) * FRAGMENT_BYTES);
        let (_, body) = self.large_body.get_or_insert_with(|| (header.call_id, Vec::with_capacity(capacity)));
        if body.len() + bytes.len() > MAX_MESSAGE_BYTES {
            return Err(format_error!(LimitExceeded, "an RPC message exceeds {MAX_MESSAGE_BYTES} bytes"));
        }
        body.extend_from_slice(bytes);
        Ok(true)
    }
}

/// Parses a whole stream that arrives in reads of `read_length` bytes. For tests and fuzzing.
pub fn parse_frames(wire: &[u8], read_length: usize) -> Result<Vec<(Header, Vec<u8>)>> {
    let (mut parser, mut messages) = (FrameParser::default(), Vec::new());
    for mut input in wire.chunks(read_length) {
        while let Some((header, body)) = parser.parse_message(&mut input)? {
            messages.push((header, body.into_owned()));
        }
    }
    Ok(messages)
}

fn take_prefix<'a>(input: &mut &'a [u8], maximum_length: usize) -> &'a [u8] {
    let (prefix, rest) = input.split_at(maximum_length.min(input.len()));
    *input = rest;
    prefix
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_message(length: usize, fill: u8) -> Message {
        Message([vec![0; HEADER_BYTES], vec![fill; length]].concat(), None)
    }

    fn write_batch(queue: &mut FrameQueue, wire: &mut Vec<u8>) {
        bytes::BufMut::put(wire, queue.take_batch());
    }

    #[test]
    fn small_message_overtakes_and_cancel_discards_large_request() {
        let (mut queue, mut wire) = (FrameQueue::default(), Vec::new());
        queue.push_message(Header::new(FrameKind::Request, 1), create_message(3 * FRAGMENT_BYTES, 1));
        queue.push_message(Header::new(FrameKind::Request, 2), create_message(2 * FRAGMENT_BYTES, 2));
        write_batch(&mut queue, &mut wire);
        queue.push_message(Header::new(FrameKind::Request, 3), create_message(5, 3));
        assert!(queue.remove_large_message(1));
        queue.push_message(Header::new(FrameKind::Cancel, 1), Message::create_empty());
        while queue.get_byte_count() > 0 {
            write_batch(&mut queue, &mut wire);
        }
        let messages = parse_frames(&wire, 1_000).unwrap();
        let summary: Vec<_> =
            messages.iter().map(|(header, body)| (header.kind, header.call_id, body.len())).collect();
        let expected = [
            (FrameKind::Request, 3, 5),
            (FrameKind::Cancel, 1, 0),
            (FrameKind::Request, 2, 2 * FRAGMENT_BYTES),
        ];
        assert_eq!(summary, expected);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn delivers_every_message_at_any_read_length(
            lengths in prop::collection::vec(prop_oneof![0..40usize, FRAGMENT_BYTES - 1..FRAGMENT_BYTES + 2, 0..400_000usize], 1..8),
            read_length in prop_oneof![1..30usize, 1..200_000usize],
        ) {
            let (mut queue, mut wire) = (FrameQueue::default(), Vec::new());
            for (index, &length) in lengths.iter().enumerate() {
                queue.push_message(Header::new(FrameKind::Response, index as u32), create_message(length, index as u8));
                write_batch(&mut queue, &mut wire);
            }
            while queue.get_byte_count() > 0 {
                write_batch(&mut queue, &mut wire);
            }
            let mut messages = parse_frames(&wire, read_length).unwrap();
            messages.sort_by_key(|(header, _)| header.call_id);
            prop_assert_eq!(messages.len(), lengths.len());
            for (index, (_, body)) in messages.iter().enumerate() {
                prop_assert!(*body == vec![index as u8; lengths[index]]);
            }
        }

        #[test]
        fn arbitrary_frames_yield_no_more_bytes_than_were_sent(
            frames in prop::collection::vec((0..20u32, 0..3u32, 0..8u32, prop::collection::vec(any::<u8>(), 0..20)), 0..12),
            read_length in 1..40usize,
        ) {
            let mut wire = Vec::new();
            for (length, call_id, kind, body) in frames {
                wire.extend([length, call_id, kind << 16].into_iter().flat_map(u32::to_le_bytes));
                wire.extend(body.into_iter().chain(std::iter::repeat(0)).take(length as usize));
            }
            match parse_frames(&wire, read_length) {
                Ok(messages) => prop_assert!(messages.iter().map(|(_, body)| HEADER_BYTES + body.len()).sum::<usize>() <= wire.len()),
                Err(error) => prop_assert_eq!(error.kind, dunlin_core::ErrorKind::Corrupt),
            }
        }
    }
}
