//! The bytes of a write batch. The sender compresses a large batch with zstd, and the owner logs that form unchanged.
//! The log compresses small batches together, so those travel as LZ4, which has no fixed cost.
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

#[derive(Serialize, Deserialize)]
enum EncodedPayload {
    Zstd(Bytes),
    Lz4 { length: usize, block: Bytes },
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
        let encoded = match &self.compressed {
            Some(frame) => EncodedPayload::Zstd(frame.clone()),
            None => EncodedPayload::Lz4 { length: self.len(), block: lz4_flex::compress(self).into() },
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BatchPayload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, compressed) = match EncodedPayload::deserialize(deserializer)? {
            EncodedPayload::Zstd(frame) => (decompress_bytes(&frame).map_err(D::Error::custom)?, Some(frame)),
            EncodedPayload::Lz4 { length, block } => {
                (lz4_flex::decompress(&block, length.min(MAX_SMALL_BYTES)).map_err(D::Error::custom)?, None)
            }
        };
        Ok(Self { compressed, bytes: bytes.into() })
    }
}
