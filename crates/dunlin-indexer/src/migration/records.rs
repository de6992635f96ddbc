//! Decodes the versions of records whose layout differs from the current one.

use std::time::Duration;

use dunlin_core::codec::RecordFormat;
use serde::de::DeserializeOwned;

use crate::format::checkpoint::{CHECKPOINT_FORMAT, Checkpoint};
use crate::format::head::{HEAD_FORMAT, Head};

const VERSION_1_OWNERSHIP_LEASE: Duration = Duration::from_secs(1);

fn decode_versions<T: DeserializeOwned>(
    format: RecordFormat,
    [oldest, version]: [u16; 2],
    bytes: &[u8],
) -> Option<T> {
    RecordFormat { version, ..format }.decode_compatible_record(oldest, bytes).ok()
}

/// Version 1 lacks `ownership_lease`, which version 2 appends. Version 4 appends `arrival_history`, and version 5
/// `pre_upgrade_epoch`.
pub(crate) fn decode_earlier_head(bytes: &[u8]) -> Option<Head> {
    if let Some((head, ownership_lease, arrival_history)) = decode_versions(HEAD_FORMAT, [4, 4], bytes) {
        return Some(Head { ownership_lease, arrival_history, ..head });
    }
    let (head, ownership_lease): (Head, _) = decode_versions(HEAD_FORMAT, [2, 3], bytes)
        .or_else(|| Some((decode_versions(HEAD_FORMAT, [1, 1], bytes)?, VERSION_1_OWNERSHIP_LEASE)))?;
    Some(Head { ownership_lease, pre_upgrade_epoch: head.epoch, ..head })
}

/// Version 1 lacks `record_arrivals`.
pub(crate) fn decode_earlier_checkpoint(bytes: &[u8]) -> Option<Checkpoint> {
    decode_versions(CHECKPOINT_FORMAT, [1, 1], bytes)
}
