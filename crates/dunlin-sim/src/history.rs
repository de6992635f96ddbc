//! What clients sent and got back, in true time. The checkers see nothing else of the nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Epoch, Error, IndexUuid, Result, SequenceNumber, SessionToken, ShardId};
use dunlin_protocol::{IndexMetadata, WriteEffect};

use crate::executor::ProcessId;

/// Its rows expire during a run.
pub const EXPIRING_INDEX: &str = "expiring";
/// The prefix of the indexes that are deleted and created again.
pub const TEMPORARY_PREFIX: &str = "temporary";

/// An index into [`History::writes`]. Every source holds the number of the write that sent it.
pub type WriteNumber = usize;

#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    pub start: Duration,
    pub end: Duration,
}

/// A document of an index, as the client names it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    Client(usize),
    /// The line that this write created, with a generated id.
    Generated(WriteNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    Index,
    Create,
    Upsert,
    Delete,
}

/// Where a write took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub index: IndexUuid,
    pub shard: ShardId,
    pub sequence: SequenceNumber,
    pub epoch: Epoch,
    pub version: u64,
}

#[derive(Clone, Debug)]
pub enum WriteOutcome {
    /// It may or may not take effect.
    Unknown,
    /// The cluster said that nothing was written.
    Refused,
    Conflict,
    Acknowledged {
        position: Position,
        effect: WriteEffect,
        id: String,
    },
}

/// One item of a bulk.
#[derive(Clone, Debug)]
pub struct Write {
    pub session: usize,
    pub span: Span,
    pub index_name: String,
    pub key: Key,
    pub kind: WriteKind,
    pub source: Bytes,
    pub timestamp_millis: i64,
    pub waits_until_visible: bool,
    /// False if the client gave up or its node ended.
    pub is_answered: bool,
    pub outcome: WriteOutcome,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub id: String,
    pub source: Bytes,
    pub position: Position,
}

#[derive(Clone, Debug)]
pub struct Get {
    pub span: Span,
    pub index_name: String,
    pub key: Key,
    pub index: IndexUuid,
    pub row: Option<Row>,
}

/// Which rows a search asks for. All the versions of a key match, or none.
#[derive(Clone, Copy, Debug)]
pub enum Filter {
    All,
    Group(usize),
    /// Only for indexes without client ids.
    Since {
        millis: i64,
    },
}

/// A search that was answered. On a point in time, `span.start`, `sent_token` and `sequences` are those of its opening.
#[derive(Clone, Debug)]
pub struct Search {
    pub span: Span,
    /// When the view was certainly taken.
    pub view_time: Duration,
    /// `None` if no token was sent.
    pub session: Option<usize>,
    pub sent_token: SessionToken,
    pub expression: String,
    pub filter: Filter,
    pub waits_for_writes: bool,
    pub allows_partial_results: bool,
    pub allows_stale_results: bool,
    pub indexes: Vec<Arc<IndexMetadata>>,
    /// The token of the response.
    pub sequences: SessionToken,
    pub total: Option<u64>,
    pub rows: Vec<Row>,
    /// Includes `stale_parts`.
    pub failed_parts: Vec<(String, ShardId)>,
    pub stale_parts: Vec<StalePart>,
    pub is_timed_out: bool,
}

/// The label of a stale view, or of a stale resolution of names.
#[derive(Clone, Debug)]
pub struct StalePart {
    pub index_name: String,
    pub shard: ShardId,
    pub age: Duration,
    /// False if the part has another failure too.
    pub is_complete: bool,
}

#[derive(Clone, Debug)]
pub struct IndexDeletion {
    pub span: Span,
    pub index: IndexUuid,
    pub is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Bulk {
        waits_until_visible: bool,
    },
    Get,
    Search,
    OpenPointInTime,
    /// With the time at which it was opened, and the temporary index that it includes.
    SearchPointInTime(Duration, Option<IndexUuid>),
    Administration,
}

/// Every request, whatever became of it.
#[derive(Clone, Debug)]
pub struct Request {
    pub kind: RequestKind,
    /// The node that it was sent to.
    pub process: ProcessId,
    pub span: Span,
    /// `None` if the client gave up or its node ended. A partial result counts as an error.
    pub result: Option<Result<(), Error>>,
}

#[derive(Default)]
pub struct History {
    pub requests: Vec<Request>,
    pub writes: Vec<Write>,
    pub gets: Vec<Get>,
    pub searches: Vec<Search>,
    pub index_deletions: Vec<IndexDeletion>,
    /// The temporary indexes that the catalog has listed, each with the start time of that request.
    pub listed_indexes: Vec<(IndexUuid, Duration)>,
}

impl Key {
    pub fn get_group(&self) -> usize {
        let (Self::Client(number) | Self::Generated(number)) = self;
        number % 3
    }

    pub fn format_client_id(&self) -> Option<String> {
        if let Self::Client(number) = self { Some(format!("key-{number}")) } else { None }
    }
}

impl Filter {
    pub fn matches_write(self, write: &Write) -> bool {
        match self {
            Self::All => true,
            Self::Group(group) => write.key.get_group() == group,
            Self::Since { millis } => write.timestamp_millis >= millis,
        }
    }
}

impl Write {
    pub fn get_acknowledged_position(&self) -> Option<Position> {
        if let WriteOutcome::Acknowledged { position, .. } = self.outcome { Some(position) } else { None }
    }
}

/// The same fields in the same order for every write, so an upsert also leaves exactly these bytes.
/// It is long enough for identifier filters and id directories.
pub fn compute_group_id(group: usize) -> usize {
    1_000_000 + group
}

pub fn format_source(number: WriteNumber, key: &Key, timestamp_millis: i64) -> Bytes {
    let group = key.get_group();
    let group_id = compute_group_id(group);
    format!(r#"{{"write":{number},"@timestamp":{timestamp_millis},"group":{group_id},"message":"line {number} of group {group}"}}"#).into()
}

pub fn parse_write_number(source: &[u8]) -> Option<WriteNumber> {
    str::from_utf8(source).ok()?.strip_prefix(r#"{"write":"#)?.split_once(',')?.0.parse().ok()
}
