//! The compression of chunks and rows between nodes.

use dunlin_core::codec::{append_message, decode_message, measure_message};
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

#[derive(Serialize, Deserialize)]
enum Encoding<'a, T> {
    /// With its length. It is part of the message, so its bytes are copied once on each side.
    Plain(u64, T),
    Zstd(#[serde(serialize_with = "serialize_frame")] &'a [u8]),
}

/// serde's default writes a slice byte by byte.
fn serialize_frame<S: Serializer>(frame: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(frame)
}

impl<T: Serialize> Serialize for Compressed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let length = measure_message(&self.value).map_err(serde::ser::Error::custom)?;
        if !COMPRESSED_LENGTHS.contains(&length) {
            return Encoding::Plain(length as u64, &self.value).serialize(serializer);
        }
        let frame = append_message(&self.value, Vec::with_capacity(length))
            .and_then(|bytes| compress_bytes(&bytes))
            .map_err(serde::ser::Error::custom)?;
        Encoding::<()>::Zstd(&frame).serialize(serializer)
    }
}

impl<'de, T: serde::de::DeserializeOwned> Deserialize<'de> for Compressed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Encoding::deserialize(deserializer)? {
            Encoding::Plain(received_bytes, value) => Ok(Self { value, received_bytes }),
            Encoding::Zstd(frame) => {
                let value = decompress_bytes(frame).and_then(|bytes| decode_message(&bytes));
                Ok(Self { value: value.map_err(D::Error::custom)?, received_bytes: frame.len() as u64 })
            }
        }
    }
}
