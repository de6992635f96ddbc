//! Sends view checks to shard owners in batches. An owner that gets too many requests asks for an interval between
//! them, which makes the batches larger.
//!
//! Invariant: a check is answered by a request that was sent after the check was submitted. Equal checks
//! share an answer only while they wait to be sent.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dunlin_cluster::{Member, Membership};
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{Environment, HashMap, MonotonicTime, NodeId, Result, format_error, get_request_identity};
use dunlin_protocol::{MAX_VIEW_REQUEST_INTERVAL, ShardView, ShardViewRequest, ViewRequest};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;

use crate::SegmentReceiver;

/// An owner answers a batch when its slowest check is ready, so checks are batched by how slow they may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum CheckClass {
    /// The owner may have to build a segment first.
    MayRefresh,
    /// The owner may have to commit first.
    MayCommit,
    /// As `MayRefresh`, but the owner never waits for the store.
    AllowsStale,
}

/// The owner, the class and the tenant. One tenant's builds can be slow enough to fail a whole batch.
type BatchKey = (NodeId, CheckClass, Option<u64>);
pub(crate) type CheckResult = Result<Arc<ShardView>>;
type Batch = HashMap<ShardViewRequest, Vec<oneshot::Sender<CheckResult>>>;

pub(crate) struct CheckBatcher {
    environment: Environment,
    membership: Membership,
    /// A batch exists exactly while a task is about to send it.
    batches: Mutex<HashMap<BatchKey, Batch>>,
    /// The earliest time of the next request to each owner that has asked for pacing.
    send_times: Mutex<HashMap<NodeId, MonotonicTime>>,
    pub owner_request_count: Counter,
    pub segment_receiver: OnceLock<Box<dyn SegmentReceiver>>,
}

impl CheckBatcher {
    pub(crate) fn new(environment: &Environment, membership: &Membership) -> Arc<Self> {
        let help = "Batches of view checks, and read lease requests, sent to shard owners";
        Arc::new(Self {
            owner_request_count: environment.register_metric("view_checks", help, Counter::default()),
            batches: Mutex::default(),
            segment_receiver: OnceLock::new(),
            send_times: Mutex::default(),
            environment: environment.clone(),
            membership: membership.clone(),
        })
    }

    pub(crate) async fn check_view(
        self: &Arc<Self>,
        owner: &Arc<Member>,
        class: CheckClass,
        request: ShardViewRequest,
    ) -> CheckResult {
        let (sender, receiver) = oneshot::channel();
        let key = (owner.id, class, get_request_identity().map(|identity| identity.tenant));
        let start_batch = || {
            self.environment.spawn_task(self.clone().send_batch(owner.clone(), key));
            Batch::default()
        };
        self.batches.lock().entry(key).or_insert_with(start_batch).entry(request).or_default().push(sender);
        receiver.await.unwrap_or_else(|_| Err(format_error!(Unavailable, "the node has stopped")))
    }

    async fn send_batch(self: Arc<Self>, owner: Arc<Member>, key: BatchKey) {
        let send_time = self.send_times.lock().get(&owner.id).copied();
        if let Some(send_time) = send_time {
            self.environment.sleep_until(send_time).await;
        }
        let batch = self.batches.lock().remove(&key);
        let (shards, mut senders): (Vec<_>, Vec<_>) = batch.into_iter().flatten().unzip();
        let request = ViewRequest { shards };
        self.owner_request_count.inc();
        let cancellation = async {
            for sender in senders.iter_mut().flatten() {
                sender.closed().await;
            }
        };
        let response = tokio::select! {
            biased;
            response = self.membership.read_from_indexer(&owner, &request, VIEW_TIMEOUT) => response,
            () = cancellation => return,
        };
        match response.as_ref().map(|response| response.request_interval.min(MAX_VIEW_REQUEST_INTERVAL)) {
            Ok(Duration::ZERO) | Err(_) => self.send_times.lock().remove(&owner.id),
            Ok(interval) => {
                self.send_times.lock().insert(owner.id, self.environment.get_monotonic_time() + interval)
            }
        };
        if let (Ok(response), Some(receiver)) = (&response, self.segment_receiver.get()) {
            receiver.accept_segments(&response.segments);
        }
        let views: Vec<CheckResult> = match response.map(|response| response.views) {
            Ok(views) if views.len() == senders.len() => {
                views.into_iter().map(|view| view.map(Arc::new)).collect()
            }
            Ok(views) => {
                let error = format_error!(Internal, "{} views answer {} checks", views.len(), senders.len());
                vec![Err(error); senders.len()]
            }
            Err(error) => vec![Err(error); senders.len()],
        };
        for (view, senders) in views.into_iter().zip(senders) {
            senders.into_iter().for_each(|sender| drop(sender.send(view.clone())));
        }
    }
}
