//! The bytes of a write batch. Its sender compresses them, and the owner logs that form unchanged.

use std::ops::Deref;

use bytes::Bytes;
use dunlin_core::compression::{compress_bytes, decompress_bytes};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Dereferences to the uncompressed bytes, and is serialized compressed.
#[derive(Clone, Debug)]
pub struct BatchPayload {
    bytes: Bytes,
    compressed: Bytes,
}

impl BatchPayload {
    pub fn compress(bytes: Vec<u8>) -> dunlin_core::Result<Self> {
        Ok(Self { compressed: compress_bytes(&bytes)?.into(), bytes: bytes.into() })
    }

    pub fn get_compressed_bytes(&self) -> &Bytes {
        &self.compressed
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
        self.compressed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BatchPayload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let compressed = Bytes::deserialize(deserializer)?;
        Ok(Self { bytes: decompress_bytes(&compressed).map_err(D::Error::custom)?.into(), compressed })
    }
}
