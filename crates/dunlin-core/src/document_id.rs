//! Document ids. A generated id locates its row, so it needs no id index.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::limits::MAX_SHARD_COUNT;
use crate::{Epoch, IndexUuid, SequenceNumber, ShardId, Timestamp};

/// The id under which a row is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DocumentId {
    /// Sent by the client. This includes a generated id that the client sends back to replace its document.
    Client(String),
    Generated(GeneratedId),
}

impl DocumentId {
    pub fn encode(&self, index: IndexUuid) -> String {
        match self {
            Self::Client(id) => id.clone(),
            Self::Generated(id) => id.encode(index).iter().copied().map(char::from).collect(),
        }
    }
}

/// Its text is the URL-safe base64 of `shard (2) | epoch (4) | sequence (6) | timestamp (8) | checksum (4)`,
/// big-endian. The checksum is seeded with the index UUID, so in any other index the text is a client id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GeneratedId {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub sequence: SequenceNumber,
    pub timestamp: Timestamp,
}

impl GeneratedId {
    pub const TEXT_LENGTH: usize = 32;

    /// The id as ASCII characters that need no escaping in JSON or a URL.
    pub fn encode(&self, index: IndexUuid) -> [u8; Self::TEXT_LENGTH] {
        let mut bytes = [0; 24];
        bytes[..2].copy_from_slice(&self.shard.0.to_be_bytes());
        bytes[2..6].copy_from_slice(&self.epoch.0.to_be_bytes());
        bytes[6..12].copy_from_slice(&self.sequence.0.to_be_bytes()[2..]);
        bytes[12..20].copy_from_slice(&self.timestamp.to_be_bytes());
        let checksum = compute_checksum(&bytes[..20], index);
        bytes[20..].copy_from_slice(&checksum);
        let mut text = [0; Self::TEXT_LENGTH];
        URL_SAFE_NO_PAD.encode_slice(bytes, &mut text).expect("24 bytes encode to 32 characters");
        text
    }

    /// Returns `None` unless `text` was generated for `index`.
    pub fn decode(text: &str, index: IndexUuid) -> Option<Self> {
        let mut bytes = [0; 24];
        if text.len() != Self::TEXT_LENGTH
            || URL_SAFE_NO_PAD.decode_slice(text, &mut bytes).is_err()
            || bytes[20..] != compute_checksum(&bytes[..20], index)
        {
            return None;
        }
        let read_integer = |bytes: &[u8]| bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
        // One in 2^32 client ids passes the checksum. Only those that start with `A` or `B` name a possible shard.
        let shard = read_integer(&bytes[..2]) as u16;
        (usize::from(shard) < MAX_SHARD_COUNT).then(|| Self {
            shard: ShardId(shard),
            epoch: Epoch(read_integer(&bytes[2..6]) as u32),
            sequence: SequenceNumber(read_integer(&bytes[6..12])),
            timestamp: read_integer(&bytes[12..20]) as Timestamp,
        })
    }
}

fn compute_checksum(bytes: &[u8], index: IndexUuid) -> [u8; 4] {
    (xxh3_64_with_seed(bytes, index.0) as u32).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_only_in_its_own_index() {
        let id = GeneratedId {
            shard: ShardId(479),
            epoch: Epoch(7),
            sequence: SequenceNumber(1 << 41),
            timestamp: -5,
        };
        let text = DocumentId::Generated(id).encode(IndexUuid(1));
        assert_eq!(GeneratedId::decode(&text, IndexUuid(1)), Some(id));
        assert_eq!(GeneratedId::decode(&text, IndexUuid(2)), None);
        assert_eq!(GeneratedId::decode("order-17", IndexUuid(1)), None);
    }

    fn decode_with_valid_checksum(prefix: &str) -> Option<GeneratedId> {
        let mut bytes = URL_SAFE_NO_PAD.decode(format!("{prefix:0<32}")).unwrap();
        let checksum = compute_checksum(&bytes[..20], IndexUuid(1));
        bytes[20..].copy_from_slice(&checksum);
        GeneratedId::decode(&URL_SAFE_NO_PAD.encode(bytes), IndexUuid(1))
    }

    #[test]
    fn hexadecimal_id_with_a_valid_checksum_is_a_client_id() {
        for digit in "0123456789abcdefCDEF".chars() {
            assert_eq!(decode_with_valid_checksum(&digit.to_string()), None, "{digit}");
        }
    }

    /// Expected failure: a client id that starts with `A` or `B` names a possible shard.
    #[test]
    #[should_panic(expected = "a client id was taken for a generated one")]
    fn upper_case_id_with_a_valid_checksum_is_a_client_id() {
        assert!(decode_with_valid_checksum("A1").is_none(), "a client id was taken for a generated one");
    }
}
