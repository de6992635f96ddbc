//! The session token: per shard, the highest sequence number that a session has read or written.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::RecordFormat;
use crate::{IndexUuid, Result, SequenceNumber, ShardId, format_error};

/// Starts the error for a token that is ahead of its shard.
pub const FOREIGN_TOKEN_MESSAGE: &str = "the session token is not from this cluster";
const TOKEN_FORMAT: RecordFormat = RecordFormat { name: "session token", magic: *b"DLST", version: 1 };
const INDEX_FORMAT: RecordFormat = RecordFormat { name: "session token", magic: *b"DLSI", version: 1 };
/// Precedes the encoded `index_sequences`, if there are any.
const INDEX_SEPARATOR: char = '~';
const MAX_INDEX_SEQUENCE_COUNT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionToken {
    /// What a view of any index on the shard must include.
    sequences: BTreeMap<ShardId, SequenceNumber>,
    /// Higher sequence numbers at which only one index was read, from a stale view. The key has 16 bits of its UUID.
    index_sequences: BTreeMap<(ShardId, u16), SequenceNumber>,
    /// What a view from the shard's owner must include, but not a cached one. The text of the token omits them.
    owner_sequences: BTreeMap<ShardId, SequenceNumber>,
}

impl SessionToken {
    fn list_index_sequences(&self, shard: ShardId) -> impl Iterator<Item = (u16, SequenceNumber)> {
        self.index_sequences.range((shard, 0)..=(shard, u16::MAX)).map(|(key, sequence)| (key.1, *sequence))
    }

    /// The sequence number that a confirmed view of `shard` must include; 0 if the session has not used the shard.
    pub fn get_sequence(&self, shard: ShardId) -> SequenceNumber {
        let sequences = self.list_index_sequences(shard).map(|(_, sequence)| sequence);
        let sequences = sequences.chain(self.owner_sequences.get(&shard).copied());
        sequences.fold(self.get_common_sequence(shard), SequenceNumber::max)
    }

    /// The sequence number that a stale view of any index on `shard` must include.
    pub fn get_common_sequence(&self, shard: ShardId) -> SequenceNumber {
        self.sequences.get(&shard).copied().unwrap_or_default()
    }

    /// The sequence number that a stale view of `index` on `shard` must include.
    pub fn get_index_sequence(&self, shard: ShardId, index: IndexUuid) -> SequenceNumber {
        let sequence = self.index_sequences.get(&(shard, index.0 as u16)).copied();
        self.get_common_sequence(shard).max(sequence.unwrap_or_default())
    }

    pub fn has_index_sequences(&self) -> bool {
        !self.index_sequences.is_empty()
    }

    pub fn advance_shard(&mut self, shard: ShardId, sequence: SequenceNumber) {
        let entry = self.sequences.entry(shard).or_default();
        if sequence > *entry {
            *entry = sequence;
            self.index_sequences.retain(|key, index_sequence| key.0 != shard || *index_sequence > sequence);
        }
    }

    /// Records a stale view of `index`. Those of the shard's other indexes may be older, and stay usable.
    pub fn advance_index(&mut self, shard: ShardId, index: IndexUuid, sequence: SequenceNumber) {
        self.advance_index_key((shard, index.0 as u16), sequence);
    }

    fn advance_index_key(&mut self, key: (ShardId, u16), sequence: SequenceNumber) {
        if sequence > self.get_common_sequence(key.0) {
            let entry = self.index_sequences.entry(key).or_default();
            *entry = sequence.max(*entry);
            if self.index_sequences.len() > MAX_INDEX_SEQUENCE_COUNT {
                self.shorten_index_sequences();
            }
        }
    }

    /// Advances a shard to the lowest sequence number of its indexes, which still admits every view that the token
    /// lists. Returns false if it lists no index.
    pub fn shorten_index_sequences(&mut self) -> bool {
        let lowest = self.index_sequences.iter().map(|(key, sequence)| (key.0, *sequence)).min();
        lowest.inspect(|&(shard, sequence)| self.advance_shard(shard, sequence)).is_some()
    }

    /// A token that demands as much of the views of owners, and nothing of cached ones.
    pub fn restrict_to_owners(&self) -> Self {
        let shards = self.sequences.keys().chain(self.owner_sequences.keys());
        let shards = shards.chain(self.index_sequences.keys().map(|key| &key.0));
        let owner_sequences = shards.map(|shard| (*shard, self.get_sequence(*shard))).collect();
        Self { owner_sequences, ..Self::default() }
    }

    fn advance_owner_sequence(&mut self, shard: ShardId, sequence: SequenceNumber) {
        if sequence > self.get_common_sequence(shard) {
            let entry = self.owner_sequences.entry(shard).or_default();
            *entry = sequence.max(*entry);
        }
    }

    pub fn select_shard(&self, shard: ShardId) -> Self {
        let mut token = Self::default();
        token.merge_shard(self, shard);
        token
    }

    /// Merges what `other` has of `shard`.
    pub fn merge_shard(&mut self, other: &Self, shard: ShardId) {
        self.advance_shard(shard, other.get_common_sequence(shard));
        for (index_key, sequence) in other.list_index_sequences(shard) {
            self.advance_index_key((shard, index_key), sequence);
        }
        self.advance_owner_sequence(shard, other.owner_sequences.get(&shard).copied().unwrap_or_default());
    }

    pub fn merge_token(&mut self, other: &Self) {
        for (&shard, &sequence) in &other.sequences {
            self.advance_shard(shard, sequence);
        }
        for (&key, &sequence) in &other.index_sequences {
            self.advance_index_key(key, sequence);
        }
        for (&shard, &sequence) in &other.owner_sequences {
            self.advance_owner_sequence(shard, sequence);
        }
    }

    /// Text that is valid in a header and in a cookie.
    pub fn encode(&self) -> Result<String> {
        let mut text = URL_SAFE_NO_PAD.encode(TOKEN_FORMAT.encode_record(&self.sequences)?);
        if self.has_index_sequences() {
            text.push(INDEX_SEPARATOR);
            URL_SAFE_NO_PAD.encode_string(INDEX_FORMAT.encode_record(&self.index_sequences)?, &mut text);
        }
        Ok(text)
    }

    pub fn decode(text: &str) -> Result<Self> {
        let (shard_text, index_text) = text.split_once(INDEX_SEPARATOR).unwrap_or((text, ""));
        let mut token = Self { sequences: decode_part(&TOKEN_FORMAT, shard_text)?, ..Self::default() };
        if !index_text.is_empty() {
            token.merge_token(&Self {
                index_sequences: decode_part(&INDEX_FORMAT, index_text)?,
                ..Self::default()
            });
        }
        Ok(token)
    }
}

fn decode_part<T: DeserializeOwned>(format: &RecordFormat, text: &str) -> Result<T> {
    let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|error| error.to_string());
    bytes
        .and_then(|bytes| format.decode_record(&bytes).map_err(|error| error.message))
        .map_err(|cause| format_error!(InvalidArgument, "invalid session token: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_highest_sequence_through_encoding() {
        let mut token = SessionToken::default();
        token.advance_shard(ShardId(3), SequenceNumber(9));
        token.advance_shard(ShardId(3), SequenceNumber(4));
        let decoded = SessionToken::decode(&token.encode().unwrap()).unwrap();
        assert_eq!(decoded.get_sequence(ShardId(3)), SequenceNumber(9));
        assert_eq!(decoded.get_sequence(ShardId(4)), SequenceNumber(0));
        assert!(SessionToken::decode("not a token").is_err());
    }

    #[test]
    fn stale_view_advances_only_its_index_and_no_sequence_decreases_at_the_limit() {
        let (mut token, shard) = (SessionToken::default(), ShardId(3));
        token.advance_shard(shard, SequenceNumber(5));
        (0..300).for_each(|number| token.advance_index(shard, IndexUuid(number), SequenceNumber(number)));
        let mut token = SessionToken::decode(&token.encode().unwrap()).unwrap();
        assert_eq!(token.index_sequences.len(), MAX_INDEX_SEQUENCE_COUNT);
        for number in 0..300 {
            assert_eq!(token.get_index_sequence(shard, IndexUuid(number)), SequenceNumber(number.max(43)));
        }
        assert_eq!(token.get_sequence(shard), SequenceNumber(299));
        token.advance_shard(shard, SequenceNumber(299));
        assert!(!token.has_index_sequences());
    }
}
