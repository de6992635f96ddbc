//! Names the client's request for which the current task or job works, so that no function has to pass it on.
//!
//! Invariant: pool jobs and calls to other nodes inherit it. A spawned task does not, since it may serve other requests.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestIdentity {
    /// Varints of hashes would be longer.
    #[serde(with = "postcard::fixint::le")]
    pub tenant: u64,
    /// Random, and the same on every node.
    #[serde(with = "postcard::fixint::le")]
    pub request_id: u64,
}

tokio::task_local! {
    static IDENTITY: Option<RequestIdentity>;
}

pub fn get_request_identity() -> Option<RequestIdentity> {
    IDENTITY.try_get().ok().flatten()
}

pub fn run_with_identity<F: Future>(
    identity: Option<RequestIdentity>,
    future: F,
) -> impl Future<Output = F::Output> {
    IDENTITY.scope(identity, future)
}

pub fn call_with_identity<T>(identity: Option<RequestIdentity>, function: impl FnOnce() -> T) -> T {
    IDENTITY.sync_scope(identity, function)
}
