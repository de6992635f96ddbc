//! The fast path of a planned move: the old owner sends its final head to the successor, whose claim then
//! replaces both the release and the claim with one swap.
//!
//! Invariant: an offer is made only when the old owner has stopped serving for good and could swap that head in
//! itself. It still does so a moment later, on the same ETag, so exactly one of the two swaps takes effect, and
//! both hold its final commit.

use std::time::Duration;

use bytes::Bytes;
use dunlin_cluster::Member;
use dunlin_core::{ShardId, Timestamp};
use dunlin_protocol::{ObjectId, declare_rpc};
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// How long an owner holds a request that it cannot answer yet.
pub(crate) const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
/// No release is expected of a slow owner once its last shard is reassigned, but after a planned move its offer is ready.
const READY_OFFER_TIMEOUT: Duration = Duration::from_millis(400);

/// Does not ask for a release: an owner releases a shard only by its own view of the assignment.
#[derive(Serialize, Deserialize)]
pub(crate) struct HandoverRequest {
    pub shard: ShardId,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HandoverOffer {
    /// The ETag of the head in the store.
    pub etag: String,
    /// An encoded head that names no stream. All that it references is in the store.
    pub head: Bytes,
    /// Any of its pages.
    pub pages: Vec<(ObjectId, Bytes)>,
    /// An upper bound on the store's time, which saves a new node a request before its first write.
    pub max_store_time: Timestamp,
}

declare_rpc!(130, HandoverRequest => Option<HandoverOffer>);

/// `None` if `owner` makes no offer in time, or is no longer expected to release `shard`.
pub(crate) async fn request_offer(
    node: &Node,
    owner: &Member,
    shard: ShardId,
    is_planned: bool,
) -> Option<HandoverOffer> {
    let (membership, request) = (&node.membership, HandoverRequest { shard });
    let cancellation = async {
        membership.wait_until(|cluster| !cluster.is_release_expected(owner.id)).await;
        if is_planned {
            node.environment.sleep(READY_OFFER_TIMEOUT).await;
        }
    };
    tokio::select! {
        biased;
        () = cancellation => None,
        offer = membership.get_rpc_client().call(&owner.rpc_address, &request, OFFER_TIMEOUT * 2) => offer.ok()?,
    }
}
