//! A search in progress on its root, as the task list and the slow log see it.

use std::io::Write;
use std::sync::Arc;

use dunlin_core::HashMap;
use dunlin_protocol::IndexMetadata;
use dunlin_query::{SearchProfile, SearchRequest};
use dunlin_scheduler::{Phase, Ticket};
use futures::future::AbortHandle;
use parking_lot::Mutex;

const MAX_QUERY_TEXT_BYTES: usize = 1_000;

pub(crate) struct SearchTask {
    pub ticket: Ticket,
    pub tenant: Option<String>,
    pub opaque_id: Option<String>,
    pub indexes: Vec<Arc<IndexMetadata>>,
    pub request: Arc<SearchRequest>,
    pub number: u64,
    pub abort_handle: AbortHandle,
}

pub(crate) type SearchTasks = Mutex<HashMap<u64, Arc<SearchTask>>>;

impl SearchTask {
    pub(crate) fn create_profile(&self) -> SearchProfile {
        let phases = [
            ("view", Phase::View),
            ("queue", Phase::Queue),
            ("load", Phase::Load),
            ("cpu", Phase::Cpu),
            ("leaves", Phase::Leaves),
            ("leaf_cpu", Phase::LeafCpu),
            ("fetch", Phase::Fetch),
        ];
        SearchProfile {
            phase_times: phases
                .map(|(name, phase)| (name.to_owned(), self.ticket.get_phase_time(phase)))
                .into(),
            read_counts: *self.ticket.limits.read_counts.lock(),
        }
    }

    pub(crate) fn format_query(&self) -> String {
        let mut cursor = std::io::Cursor::new([0; MAX_QUERY_TEXT_BYTES]);
        let suffix = if write!(cursor, "{}", self.request.query).is_ok() { "" } else { "..." };
        String::from_utf8_lossy(&cursor.get_ref()[..cursor.position() as usize]).into_owned() + suffix
    }
}
