//! Names the client's request for which the current task or job works, so that no function has to pass it on.
//!
//! Invariant: pool jobs and calls to other nodes inherit it. A spawned task does not, since it may serve other requests.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};

use crate::MemoryReservation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestIdentity {
    /// Varints of hashes would be longer.
    #[serde(with = "postcard::fixint::le")]
    pub tenant: u64,
    /// Random, and the same on every node.
    #[serde(with = "postcard::fixint::le")]
    pub request_id: u64,
}

struct RequestScope {
    identity: Option<RequestIdentity>,
    retained_memory: RefCell<Vec<MemoryReservation>>,
}

tokio::task_local! {
    static SCOPE: RequestScope;
}

pub fn get_request_identity() -> Option<RequestIdentity> {
    SCOPE.try_with(|scope| scope.identity).ok().flatten()
}

/// Keeps `memory` until the future of the innermost [`run_with_identity`] is dropped.
pub fn retain_memory(memory: MemoryReservation) {
    let _ = SCOPE.try_with(|scope| scope.retained_memory.borrow_mut().push(memory));
}

pub fn run_with_identity<F: Future>(
    identity: Option<RequestIdentity>,
    future: F,
) -> impl Future<Output = F::Output> {
    SCOPE.scope(RequestScope { identity, retained_memory: RefCell::default() }, future)
}

/// For one of the steps of a long request. What `future` retains is released when it ends.
pub fn run_in_own_scope<F: Future>(future: F) -> impl Future<Output = F::Output> {
    run_with_identity(get_request_identity(), future)
}

pub fn call_with_identity<T>(identity: Option<RequestIdentity>, function: impl FnOnce() -> T) -> T {
    SCOPE.sync_scope(RequestScope { identity, retained_memory: RefCell::default() }, function)
}
