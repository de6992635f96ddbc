//! The bytes of a write batch. The sender compresses a large batch with zstd, and the owner logs that form unchanged.
//! The log compresses small batches together, so those are compressed alone only when they cross the network.
//! See `journal/log-bytes.md`.

use std::ops::Deref;

use bytes::Bytes;
use dunlin_core::compression::{compress_bytes, decompress_bytes};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const MAX_SMALL_BYTES: usize = 32 << 10;

/// Dereferences to the uncompressed bytes, and is serialized compressed.
#[derive(Clone, Debug)]
pub struct BatchPayload {
    bytes: Bytes,
    compressed: Option<Bytes>,
}

impl BatchPayload {
    pub fn compress(bytes: Vec<u8>) -> dunlin_core::Result<Self> {
        let compressed = (bytes.len() > MAX_SMALL_BYTES).then(|| compress_bytes(&bytes)).transpose()?;
        Ok(Self { compressed: compressed.map(Bytes::from), bytes: bytes.into() })
    }

    /// The result of `compress_bytes`, or `None` for a small batch.
    pub fn get_compressed_bytes(&self) -> Option<&Bytes> {
        self.compressed.as_ref()
    }
}

impl Deref for BatchPayload {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.bytes
    }
}

impl Serialize for BatchPayload {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.compressed {
            Some(frame) => serializer.serialize_bytes(frame),
            None => serializer.serialize_bytes(&compress_bytes(self).map_err(serde::ser::Error::custom)?),
        }
    }
}

impl<'de> Deserialize<'de> for BatchPayload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let frame = Bytes::deserialize(deserializer)?;
        let bytes = decompress_bytes(&frame).map_err(D::Error::custom)?;
        let compressed = (bytes.len() > MAX_SMALL_BYTES).then_some(frame);
        Ok(Self { compressed, bytes: bytes.into() })
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::codec::{decode_message, encode_message};

    use super::*;

    #[test]
    fn compresses_every_batch_and_keeps_only_large_frames() {
        for byte_count in [0, 1, MAX_SMALL_BYTES, MAX_SMALL_BYTES + 1] {
            let payload = BatchPayload::compress(vec![b'x'; byte_count]).unwrap();
            let message = encode_message(&payload).unwrap();
            assert!(message.len() < 64, "{byte_count} bytes were encoded in {}", message.len());
            let decoded: BatchPayload = decode_message(&message).unwrap();
            assert_eq!(*decoded, *payload);
            assert_eq!(decoded.get_compressed_bytes().is_some(), byte_count > MAX_SMALL_BYTES);
        }
    }
}
