//! A shard's head: the one object whose compare-and-swap commits and transfers the shard.

use std::time::Duration;

use bytes::Bytes;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{
    Epoch, IndexUuid, NodeId, Result, SequenceNumber, ShardId, StreamId, Timestamp, format_error,
};
use dunlin_log::LogPosition;
use dunlin_protocol::ObjectId;
use dunlin_store::Store;
use dunlin_store::layout::{self, ParsedKey};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::arrival_history::ArrivalHistory;
use super::entry::Change;
use super::redundancy::{add_redundancy, select_record};
use crate::migration::{convert_earlier_table, decode_earlier_head};

/// Raise the version with that of any object that a head can reference, so that earlier releases refuse the shard.
/// Version 6 may name a stream whose prefixes are not adjacent. Version 7 may list first values, and version 8 has their
/// present layout.
pub(crate) const HEAD_FORMAT: RecordFormat =
    RecordFormat { name: "shard head", magic: *b"DLHD", version: layout::BUCKET_FORMAT_VERSION };
pub(crate) const CONCURRENT_READ_COUNT: usize = 64;

/// One ownership whose stream may hold uncommitted operations, from `start` on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StreamReference {
    pub stream: StreamId,
    pub epoch: Epoch,
    pub start: LogPosition,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Head {
    pub shard: ShardId,
    /// Raised by every swap but a retirement's. With `writer`, it makes the content of each attempted swap unique.
    pub swap_count: u64,
    pub writer: NodeId,
    pub epoch: Epoch,
    /// Oldest first. The last is `writer`'s. Empty if the shard has been released.
    pub streams: Vec<StreamReference>,
    /// The manifest includes every operation up to this one.
    pub sequence: SequenceNumber,
    /// The indexes whose segments also include later operations, and up to which.
    pub refreshed_sequences: Vec<(IndexUuid, SequenceNumber)>,
    /// The total time for which the shard has been served, at least. The manifest's waits are measured in it.
    pub served_time: Duration,
    /// In key order.
    pub pages: Vec<ObjectId>,
    /// Those of `pages` that hold only segments and objects, each with the latest timestamp of its segments.
    pub page_end_times: Vec<(ObjectId, Timestamp)>,
    /// They override the pages.
    pub recent_changes: Vec<Change>,
    /// The longest ownership lease of the writers of `streams`.
    #[serde(skip)]
    pub ownership_lease: Duration,
    #[serde(skip)]
    pub arrival_history: ArrivalHistory,
    /// The last epoch with a head before version 4, or 0. Its owners returned the newest of an id's rows.
    #[serde(skip)]
    pub pre_upgrade_epoch: Epoch,
    /// The last epoch with a head before version 7, until the next commit. No index of its log has first values.
    #[serde(skip)]
    pub unsampled_epoch: Option<Epoch>,
}

/// The last member of a head's record, or `None` if the record ends before it.
struct TrailingEpoch(Option<Epoch>);

impl<'de> Deserialize<'de> for TrailingEpoch {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(Epoch::deserialize(deserializer).ok()))
    }
}

impl Head {
    pub(crate) fn encode(&self) -> Result<Bytes> {
        let members = (self, self.ownership_lease, &self.arrival_history, self.pre_upgrade_epoch);
        let record = match self.unsampled_epoch {
            Some(epoch) => HEAD_FORMAT.encode_record(&(members, epoch))?,
            None => HEAD_FORMAT.encode_record(&members)?,
        };
        Ok(add_redundancy(self.shard, record).into())
    }

    /// A shard without a head object is empty and released.
    pub(crate) fn decode(shard: ShardId, bytes: Option<&Bytes>) -> Result<Self> {
        let Some(bytes) = bytes else { return Ok(Self { shard, ..Self::default() }) };
        let (key, (bytes, _)) = (layout::format_head_key(shard), select_record(shard, bytes));
        let mut head = match HEAD_FORMAT.decode_compatible_record(5, bytes) {
            Ok((
                head,
                ownership_lease,
                arrival_history,
                pre_upgrade_epoch,
                TrailingEpoch(unsampled_epoch),
            )) => Self { ownership_lease, arrival_history, pre_upgrade_epoch, unsampled_epoch, ..head },
            Err(error) => decode_earlier_head(bytes).ok_or_else(|| error.add_context(&key))?,
        };
        if matches!(bytes, [_, _, _, _, 0..7, 0, ..]) {
            head.unsampled_epoch = Some(head.epoch);
        }
        if head.shard != shard {
            return Err(format_error!(Corrupt, "{key} holds the head of shard {}", head.shard));
        }
        head.recent_changes
            .iter_mut()
            .filter_map(|(_, value)| value.as_mut())
            .for_each(convert_earlier_table);
        Ok(head)
    }
}

pub(crate) fn has_current_format(shard: ShardId, bytes: &[u8]) -> bool {
    HEAD_FORMAT.decode_record::<Head>(select_record(shard, bytes).0).is_ok()
}

/// Every head that existed before the call, each read after the call started.
pub(crate) async fn read_all_heads(store: &Store) -> Result<Vec<Head>> {
    read_each_head(store).await?.into_iter().collect()
}

/// As [`read_all_heads`], with an error in place of each head that cannot be decoded.
pub(crate) async fn read_each_head(store: &Store) -> Result<Vec<Result<Head>>> {
    let mut reads = Vec::new();
    for object in store.list_objects(layout::HEADS_PREFIX, None).await? {
        if let Some(ParsedKey::Head { shard }) = layout::parse_key(&object.key) {
            reads.push(async move {
                Ok(Head::decode(
                    shard,
                    store.get_object(&object.key).await?.map(|stored| stored.bytes).as_ref(),
                ))
            });
        }
    }
    stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_keeps_the_epoch_whose_log_has_no_first_values() {
        let head = Head { epoch: Epoch(3), ..Head::default() };
        let members = (&head, head.ownership_lease, &head.arrival_history, head.pre_upgrade_epoch);
        let version_6 = RecordFormat { version: 6, ..HEAD_FORMAT }.encode_record(&members).unwrap();
        let decode = |bytes: Bytes| Head::decode(head.shard, Some(&bytes)).unwrap();
        let claim = Head { epoch: Epoch(4), ..decode(version_6.into()) };
        assert_eq!(decode(claim.encode().unwrap()).unsampled_epoch, Some(Epoch(3)));
        assert_eq!(decode(head.encode().unwrap()).unsampled_epoch, None);
    }

    #[test]
    fn decodes_the_ownership_lease_of_every_version() {
        let head = Head { swap_count: 7, ownership_lease: Duration::from_secs(5), ..Head::default() };
        let version_1 = RecordFormat { version: 1, ..HEAD_FORMAT }.encode_record(&head).unwrap();
        let version_2 = RecordFormat { version: 2, ..HEAD_FORMAT };
        let version_2 = version_2.encode_record(&(&head, head.ownership_lease)).unwrap();
        for (bytes, expected_seconds) in
            [(version_1.into(), 1), (version_2.into(), 5), (head.encode().unwrap(), 5)]
        {
            let decoded = Head::decode(head.shard, Some(&bytes)).unwrap();
            assert_eq!((decoded.swap_count, decoded.ownership_lease.as_secs()), (7, expected_seconds));
        }
    }
}
