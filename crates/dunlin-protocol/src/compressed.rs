//! The compression of chunks and rows between nodes.

use bytes::Bytes;
use dunlin_core::codec::{decode_message, encode_message};
use dunlin_core::compression::{compress_bytes, decompress_bytes};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A smaller value fits in one packet. A larger one is a full batch of a search that waits for several, and compressing
/// takes longer than sending the saved bytes.
const COMPRESSED_LENGTHS: std::ops::Range<usize> = 1 << 10..1 << 20;

/// A value that is serialized with zstd, if its size is in `COMPRESSED_LENGTHS`. See `journal/fill-bytes.md`.
#[derive(Debug)]
pub struct Compressed<T> {
    pub value: T,
    /// The size of the form that it was deserialized from, and 0 on its sender.
    pub received_bytes: u64,
}

impl<T> From<T> for Compressed<T> {
    fn from(value: T) -> Self {
        Self { value, received_bytes: 0 }
    }
}

impl<T: Serialize> Serialize for Compressed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = encode_message(&self.value).map_err(serde::ser::Error::custom)?;
        let is_compressed = COMPRESSED_LENGTHS.contains(&bytes.len());
        if is_compressed {
            bytes = compress_bytes(&bytes).map_err(serde::ser::Error::custom)?;
        }
        (is_compressed, Bytes::from(bytes)).serialize(serializer)
    }
}

impl<'de, T: serde::de::DeserializeOwned> Deserialize<'de> for Compressed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (is_compressed, bytes) = <(bool, &[u8])>::deserialize(deserializer)?;
        let value = match is_compressed {
            true => decompress_bytes(bytes).and_then(|bytes| decode_message(&bytes)),
            false => decode_message(bytes),
        };
        Ok(Self { value: value.map_err(D::Error::custom)?, received_bytes: bytes.len() as u64 })
    }
}
