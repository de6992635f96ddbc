//! The async searches that this node holds, and the calls with which any node reads them.
//!
//! Invariants: a search runs only while it has an entry. An entry ends at its expiration time, and is charged to its
//! tenant until then.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use dunlin_cluster::RpcServer;
use dunlin_core::{
    Environment, Error, MemoryBudget, MemoryReservation, Result, SessionToken, TaskGuard, Timestamp,
    format_error,
};
use dunlin_protocol::declare_rpc;
use dunlin_searcher::{ProgressReport, SearchProgress};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};

use super::deletion_check::DeletionCheck;
use crate::security::Permissions;
use crate::transport::Request;

const MAX_RUNNING_COUNT_PER_TENANT: usize = 16;
/// Entries may hold this share of the node's memory budget.
const BUDGET_DIVISOR: usize = 4;
/// What an entry is charged besides its response. It bounds their number.
const ENTRY_BYTES: usize = 16 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SearchState {
    pub start_time: Timestamp,
    pub expiration_time: Timestamp,
    /// `None` while it runs.
    pub completion_time: Option<Timestamp>,
    pub has_typed_keys: bool,
    pub progress: Option<SearchProgress>,
    pub shard_count: u32,
    pub failed_shard_count: u32,
    /// Whether `response` is final and lacks nothing.
    pub is_complete: bool,
    /// The JSON of the latest result.
    pub response: Option<Bytes>,
    pub error: Option<Error>,
    /// What the final result has read.
    pub session: SessionToken,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PollRequest {
    pub search_number: u64,
    pub keep_alive: Option<Duration>,
    /// For the search to end.
    pub timeout: Duration,
    /// Those of the caller, who then gets the response. `None` asks only for the status.
    pub permissions: Option<Permissions>,
}

declare_rpc!(500, PollRequest => SearchState, policy = Refusable);

#[derive(Serialize, Deserialize)]
pub(super) struct DeletionRequest {
    pub search_number: u64,
}

declare_rpc!(501, DeletionRequest => ());

struct Entry {
    tenant: u64,
    permissions: Permissions,
    state: watch::Sender<SearchState>,
    deletion_check: Arc<OnceLock<DeletionCheck>>,
    report_sender: mpsc::Sender<ProgressReport>,
    _task: TaskGuard,
}

/// Lets a running search update its entry.
pub(super) struct SearchHandle {
    pub search_number: u64,
    pub state: watch::Sender<SearchState>,
    /// Set before `state` has the final response.
    pub deletion_check: Arc<OnceLock<DeletionCheck>>,
    /// In the registry's budget and in the node's.
    reservations: [MemoryReservation; 2],
}

impl SearchHandle {
    /// Reserves the memory for a response of `byte_count` bytes.
    pub fn reserve_response(&self, byte_count: usize) -> Result<()> {
        let result = self.reservations.iter().try_for_each(|memory| memory.grow_to(ENTRY_BYTES + byte_count));
        result.map_err(|error| error.add_context("cannot store an async search; delete finished ones"))
    }
}

pub(crate) struct AsyncSearches {
    environment: Environment,
    budget: Arc<MemoryBudget>,
    entries: Mutex<HashMap<u64, Entry>>,
}

pub(super) fn create_missing_error() -> Error {
    format_error!(NotFound, "the async search has expired, was deleted or was lost with its node")
}

fn add_duration(time: Timestamp, duration: Duration) -> Timestamp {
    time.saturating_add(duration.as_nanos() as Timestamp)
}

impl AsyncSearches {
    pub fn start(environment: &Environment, server: &RpcServer) -> Arc<Self> {
        let budget = MemoryBudget::new(environment.get_memory_budget().get_capacity() / BUDGET_DIVISOR);
        let searches = Arc::new(Self { environment: environment.clone(), budget, entries: Mutex::default() });
        let [polled, deleted, reported] = [(); 3].map(|()| searches.clone());
        server.register_handler(move |call: PollRequest| {
            let searches = polled.clone();
            async move { searches.poll_and_check_search(call).await }
        });
        server.register_handler(move |call: DeletionRequest| {
            std::future::ready(deleted.remove_search(call.search_number).ok_or_else(create_missing_error))
        });
        server.register_handler(move |report: ProgressReport| {
            if let Some(entry) = reported.entries.lock().get(&report.search_number) {
                // The next report replaces one that arrives while the last is being written.
                let _ = entry.report_sender.try_send(report);
            }
            std::future::ready(Ok(()))
        });
        searches
    }

    /// Runs the future of `run_search` until it ends, expires or is removed, and returns the number of its entry.
    /// It does not expire until the sender of `submission_end` is dropped.
    pub(super) fn start_search<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        request: &Request<'_>,
        keep_alive: Duration,
        submission_end: oneshot::Receiver<()>,
        run_search: impl FnOnce(Arc<SearchHandle>, mpsc::Receiver<ProgressReport>) -> F,
    ) -> Result<u64> {
        let (tenant, start_time) = (request.get_tenant(), request.get_wall_time());
        let state = watch::Sender::new(SearchState {
            start_time,
            expiration_time: add_duration(start_time, keep_alive),
            has_typed_keys: request.read_flag("typed_keys")?,
            ..SearchState::default()
        });
        let search_number = self.environment.generate_random_u64();
        let reservations = [self.budget.create_reservation(tenant), request.reserve_memory(0)?];
        let deletion_check = Arc::<OnceLock<_>>::default();
        let handle = Arc::new(SearchHandle {
            search_number,
            state: state.clone(),
            deletion_check: deletion_check.clone(),
            reservations,
        });
        handle.reserve_response(0)?;
        let mut entries = self.entries.lock();
        let is_running =
            |entry: &&Entry| entry.tenant == tenant && entry.state.borrow().completion_time.is_none();
        if entries.values().filter(is_running).count() >= MAX_RUNNING_COUNT_PER_TENANT {
            return Err(format_error!(
                Overloaded,
                "[{}] has the limit of {MAX_RUNNING_COUNT_PER_TENANT} running async searches on this node",
                request.principal.name
            ));
        }
        let (report_sender, report_receiver) = mpsc::channel(1);
        // Boxed, so that its memory is freed when it ends.
        let (searches, search) = (self.clone(), Box::pin(run_search(handle.clone(), report_receiver)));
        let _task = self.environment.spawn_guarded_task(async move {
            let wait_for_expiration = async {
                let _ = submission_end.await;
                searches.wait_for_expiration(handle.state.subscribe()).await;
            };
            tokio::select! {
                biased;
                () = wait_for_expiration => {}
                () = async { search.await; std::future::pending().await } => {}
            }
            searches.remove_search(search_number);
        });
        let permissions = request.principal.permissions.clone();
        entries.insert(
            search_number,
            Entry { tenant, permissions, state, deletion_check, report_sender, _task },
        );
        Ok(search_number)
    }

    async fn wait_for_expiration(&self, mut state: watch::Receiver<SearchState>) {
        loop {
            let remaining_nanos =
                state.borrow_and_update().expiration_time - self.environment.get_wall_time();
            let Ok(remaining_nanos @ 1..) = u64::try_from(remaining_nanos) else { return };
            self.environment.run_with_timeout(Duration::from_nanos(remaining_nanos), state.changed()).await;
        }
    }

    /// Cancels the search if it is running.
    pub(super) fn remove_search(&self, search_number: u64) -> Option<()> {
        let entry = self.entries.lock().remove(&search_number);
        entry.map(drop)
    }

    /// Removes a search that had completed before `call`, and fails, if one of its indexes or hits has been deleted.
    async fn poll_and_check_search(&self, call: PollRequest) -> Result<SearchState> {
        let search_number = call.search_number;
        let check = self.entries.lock().get(&search_number).map(|entry| entry.deletion_check.clone());
        let check = check.filter(|check| call.permissions.is_some() && check.get().is_some());
        let state = self.poll_search(call).await?;
        if let Some(check) = check.as_deref().and_then(OnceLock::get)
            && check.detect_deletion(&self.environment).await
        {
            self.remove_search(search_number);
            return Err(format_error!(
                NotFound,
                "an index or a hit of the async search has been deleted or replaced; submit it again"
            ));
        }
        Ok(state)
    }

    pub(super) async fn poll_search(&self, call: PollRequest) -> Result<SearchState> {
        let mut receiver = {
            let entries = self.entries.lock();
            let entry = entries.get(&call.search_number).ok_or_else(create_missing_error)?;
            if call.permissions.as_ref().is_some_and(|permissions| *permissions != entry.permissions) {
                return Err(format_error!(
                    Forbidden,
                    "the API key's privileges have changed since it submitted the search"
                ));
            }
            if let Some(keep_alive) = call.keep_alive {
                let expiration_time = add_duration(self.environment.get_wall_time(), keep_alive);
                entry.state.send_modify(|state| state.expiration_time = expiration_time);
            }
            entry.state.subscribe()
        };
        let wait_for_completion =
            async { receiver.wait_for(|state| state.completion_time.is_some()).await.map(drop) };
        if let Some(Err(_)) = self.environment.run_with_timeout(call.timeout, wait_for_completion).await {
            return Err(create_missing_error());
        }
        let mut state = receiver.borrow().clone();
        state.response.take_if(|_| call.permissions.is_none());
        Ok(state)
    }
}
