//! The id of a point in time, and the snapshot that its holders keep.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{HashMap, MonotonicTime, NodeId, Result, TaskGuard, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{Query, SearchRequest};
use dunlin_views::Snapshot;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::filters::add_filter;
use crate::scroll_state::ScrollState;

const ID_FORMAT: RecordFormat = RecordFormat { name: "point in time id", magic: *b"DLPT", version: 1 };

#[derive(Serialize, Deserialize)]
pub(crate) struct PointInTimeId {
    pub number: u64,
    pub holders: Vec<NodeId>,
}

impl PointInTimeId {
    pub(crate) fn encode(&self) -> Result<String> {
        Ok(URL_SAFE_NO_PAD.encode(ID_FORMAT.encode_record(self)?))
    }

    pub(crate) fn decode(text: &str) -> Result<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|error| error.to_string());
        bytes
            .and_then(|bytes| ID_FORMAT.decode_record(&bytes).map_err(|error| error.message))
            .map_err(|cause| format_error!(InvalidArgument, "invalid point in time id: {cause}"))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PinnedSnapshot {
    pub indexes: Vec<Arc<IndexMetadata>>,
    pub snapshot: Snapshot,
    pub filter: Option<Query>,
    pub tenant: Option<String>,
    pub is_request_scoped: bool,
}

impl PinnedSnapshot {
    pub(crate) fn apply_filter(&self, request: &SearchRequest) -> SearchRequest {
        add_filter(request.clone(), self.filter.clone())
    }

    pub(crate) fn count_segments(&self) -> usize {
        self.snapshot.parts.iter().map(|part| part.segments.len()).sum()
    }
}

pub(crate) struct HeldPointInTime {
    pub pinned: Arc<PinnedSnapshot>,
    /// The other searchers that may have a copy, each with a time until which it is known to keep it.
    pub other_holders: BTreeMap<NodeId, MonotonicTime>,
    pub expiry_time: MonotonicTime,
    /// The requests that this holder is running on it. It expires only if there are none.
    pub request_count: usize,
    pub scroll_state: ScrollState,
    /// The number of writes to `scroll_state`, and how many of them another holder has confirmed.
    pub write_count: u64,
    pub copied_write_count: u64,
    pub _renewal: TaskGuard,
}

impl HeldPointInTime {
    pub(crate) fn record_holder(&mut self, holder: NodeId, expiry_time: MonotonicTime) {
        let known_time = self.other_holders.entry(holder).or_default();
        *known_time = expiry_time.max(*known_time);
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EndCause {
    /// A holder with a later expiry time may store the copy again.
    Expired,
    Closed,
}

pub(crate) type PointsInTime = Arc<Mutex<HashMap<u64, HeldPointInTime>>>;
