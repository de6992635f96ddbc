//! The id of a point in time, and the snapshot that its holders keep.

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
    pub holders: Vec<NodeId>,
    pub expiry_time: MonotonicTime,
    pub scroll_state: ScrollState,
    pub _renewal: TaskGuard,
}

pub(crate) type PointsInTime = Mutex<HashMap<u64, HeldPointInTime>>;
