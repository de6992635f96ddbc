//! The leader record: the object through which coordinators elect a leader, and nodes find it.

use std::fmt;

use bytes::Bytes;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{NodeId, Result};
use dunlin_store::layout::COORDINATOR_KEY;
use serde::{Deserialize, Serialize};

use crate::{Address, Role};

/// The layout is that of version 3.
const LEADER_RECORD_FORMAT: RecordFormat = RecordFormat {
    name: "leader record",
    magic: *b"DLCO",
    version: dunlin_store::layout::BUCKET_FORMAT_VERSION,
};
/// A node that misses more elections cannot confirm its lineage, and restarts.
const MAX_EARLIER_TERM_COUNT: usize = 128;
pub(crate) const MAX_LOST_WORKER_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaderLocation {
    /// Raised by every election. The first is 1.
    pub term: u64,
    pub address: Address,
}

/// One write of the record. In one history of the bucket, a later write has a greater version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RecordVersion {
    pub term: u64,
    pub counter: u64,
    pub leader: NodeId,
}

impl fmt::Display for RecordVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "write {} by coordinator {} in term {}", self.counter, self.leader, self.term)
    }
}

/// An indexer or a searcher.
pub(crate) type Worker = (Role, Address);

/// A coordinator's score: the workers that it is connected to. One more indexer ranks above any number of searchers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Connectivity {
    pub indexer_count: u32,
    pub searcher_count: u32,
}

impl Connectivity {
    pub fn count_roles(roles: impl Iterator<Item = Role>) -> Self {
        roles.fold(Self::default(), |counts, role| Self {
            indexer_count: counts.indexer_count + u32::from(role == Role::Indexer),
            searcher_count: counts.searcher_count + u32::from(role == Role::Searcher),
        })
    }
}

/// How much of the cluster a leader reaches. It is in the record, since a standby may reach only the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeaderConnectivity {
    /// Of the workers whose heartbeats arrive.
    pub score: Connectivity,
    /// Up to `MAX_LOST_WORKER_COUNT` of those that have fallen silent without leaving, indexers first.
    pub lost_workers: Vec<Worker>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeaderRecord {
    pub location: LeaderLocation,
    pub leader: NodeId,
    /// Raised by every write, so that the ETag changes.
    pub counter: u64,
    /// No shard is assigned before it is counted here.
    pub shard_count: u16,
    pub is_resigned: bool,
    /// The last write of each earlier term, newest first.
    pub earlier_terms: Vec<RecordVersion>,
    /// `None` while members reconnect after the election.
    pub connectivity: Option<LeaderConnectivity>,
}

impl LeaderRecord {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        LEADER_RECORD_FORMAT
            .decode_compatible_record(3, bytes)
            .or_else(|error| Self::decode_version_2(bytes).map_err(|_| error))
            .or_else(|error| Self::decode_version_1(bytes).map_err(|_| error.add_context(COORDINATOR_KEY)))
    }

    /// Version 2 lacks `connectivity`.
    fn decode_version_2(bytes: &[u8]) -> Result<Self> {
        let (location, leader, counter, shard_count, is_resigned, earlier_terms) =
            RecordFormat { version: 2, ..LEADER_RECORD_FORMAT }.decode_record(bytes)?;
        Ok(Self { location, leader, counter, shard_count, is_resigned, earlier_terms, connectivity: None })
    }

    /// Version 1 also lacks `earlier_terms` and the node id of the address.
    fn decode_version_1(bytes: &[u8]) -> Result<Self> {
        let (term, address, leader, counter, shard_count, is_resigned): (_, String, _, _, _, _) =
            RecordFormat { version: 1, ..LEADER_RECORD_FORMAT }.decode_record(bytes)?;
        let location = LeaderLocation { term, address: Address::new(address).with_node_id(Some(leader)) };
        Ok(Self {
            location,
            leader,
            counter,
            shard_count,
            is_resigned,
            earlier_terms: Vec::new(),
            connectivity: None,
        })
    }

    pub fn encode(&self) -> Result<Vec<Bytes>> {
        Ok(vec![LEADER_RECORD_FORMAT.encode_record(self)?.into()])
    }

    /// The successor of the stored record `bytes` that descends from no record. It has the same format version, so the
    /// release that wrote `bytes` still reads it. `None` if `bytes` are damaged, or have a version before 3.
    pub fn encode_restart(bytes: &[u8]) -> Result<Option<Vec<Bytes>>> {
        for version in 3..=LEADER_RECORD_FORMAT.version {
            let format = RecordFormat { version, ..LEADER_RECORD_FORMAT };
            if let Ok(record) = format.decode_record::<Self>(bytes) {
                return Ok(Some(vec![format.encode_record(&record.restart_history())?.into()]));
            }
        }
        Ok(None)
    }

    /// A resigned successor that descends from no record.
    pub fn restart_history(mut self) -> Self {
        (self.location.term, self.counter) = (self.location.term + 1, self.counter + 1);
        Self { is_resigned: true, earlier_terms: Vec::new(), ..self }
    }

    /// Whether every node that knows `version`, or an earlier write, diverges when it reads this record.
    pub fn has_restarted_since(&self, version: RecordVersion) -> bool {
        // A full list may have dropped the term of `version`.
        !self.descends_from(version) && self.earlier_terms.len() < MAX_EARLIER_TERM_COUNT
    }

    pub fn get_version(&self) -> RecordVersion {
        RecordVersion { term: self.location.term, counter: self.counter, leader: self.leader }
    }

    /// The `earlier_terms` of the record that claims the next term.
    pub fn list_terms(&self) -> Vec<RecordVersion> {
        let terms = std::iter::once(self.get_version()).chain(self.earlier_terms.iter().copied());
        terms.take(MAX_EARLIER_TERM_COUNT).collect()
    }

    /// Whether this record is the write `ancestor`, or was derived from it by further writes.
    pub fn descends_from(&self, ancestor: RecordVersion) -> bool {
        std::iter::once(&self.get_version()).chain(&self.earlier_terms).any(|last| {
            (last.term, last.leader) == (ancestor.term, ancestor.leader) && last.counter >= ancestor.counter
        })
    }
}
