//! A stored row, as a segment reader returns it and as nodes send it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{DocumentId, Epoch, SequenceNumber, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowMetadata {
    pub timestamp: Timestamp,
    pub sequence: SequenceNumber,
    pub epoch: Epoch,
    pub version: u64,
    pub id: DocumentId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchedRow {
    pub metadata: RowMetadata,
    pub source: Bytes,
}

impl From<RowMetadata> for FetchedRow {
    /// Leaves `source` empty.
    fn from(metadata: RowMetadata) -> Self {
        Self { metadata, source: Bytes::new() }
    }
}
