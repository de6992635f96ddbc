//! Parks searches while a shard gives no view, as during a failover.
//!
//! One probe per shard and node asks the owner meanwhile, however many searches wait.
//!
//! Invariant: a shard is in `outages` exactly while its probe runs.

use std::sync::{Arc, Weak};
use std::time::Duration;

use dunlin_cluster::Membership;
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{
    Environment, Error, ErrorKind, HashMap, MonotonicTime, SequenceNumber, ShardId, format_error,
};
use dunlin_protocol::{ShardViewRequest, ViewRequirement};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;

use crate::checks::{CheckBatcher, CheckClass, CheckResult};

/// How long a search waits for a shard that has already given no view for `VIEW_TIMEOUT`.
const LONG_OUTAGE_TIMEOUT: Duration = Duration::from_millis(200);
/// An outage is forgotten when no search has needed the shard for this long.
const OUTAGE_RETENTION: Duration = Duration::from_secs(120);
/// Between the attempts of a search whose checks fail although the probe's succeed.
const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone)]
struct Outage {
    start_time: MonotonicTime,
    last_use_time: MonotonicTime,
    cause: Error,
    /// Completes when the probe ends.
    end: Shared<oneshot::Receiver<()>>,
}

pub(crate) struct ShardChecker {
    environment: Environment,
    membership: Membership,
    pub batcher: Arc<CheckBatcher>,
    outages: Mutex<HashMap<ShardId, Outage>>,
}

impl ShardChecker {
    pub(crate) fn new(environment: &Environment, membership: &Membership) -> Arc<Self> {
        Arc::new(Self {
            batcher: CheckBatcher::new(environment, membership),
            environment: environment.clone(),
            membership: membership.clone(),
            outages: Mutex::default(),
        })
    }

    /// Gets a view from the shard's owner, waiting for one for at most `timeout` and `VIEW_TIMEOUT`.
    pub(crate) async fn check_shard(
        self: &Arc<Self>,
        class: CheckClass,
        check: &ShardViewRequest,
        timeout: Duration,
    ) -> CheckResult {
        let (shard, environment) = (check.shard, &self.environment);
        let arrival_time = environment.get_monotonic_time();
        let deadline = arrival_time + timeout.min(VIEW_TIMEOUT);
        let create_error = |since: MonotonicTime, cause: &Error| {
            let milliseconds = (environment.get_monotonic_time() - since).as_millis();
            format_error!(Unavailable, "no confirmed view for {milliseconds} ms: {cause}")
        };
        let mut attempt_count = 0;
        loop {
            let outage = self.outages.lock().get_mut(&shard).map(|outage| {
                outage.last_use_time = outage.last_use_time.max(arrival_time);
                outage.clone()
            });
            // An owner that confirms no view may still give a stale one.
            let is_parked = class != CheckClass::AllowsStale || attempt_count > 0;
            if is_parked && let Some(Outage { start_time, cause, end, .. }) = outage {
                let is_long = arrival_time - start_time >= VIEW_TIMEOUT;
                let deadline =
                    if is_long { deadline.min(arrival_time + LONG_OUTAGE_TIMEOUT) } else { deadline };
                if environment.run_until(deadline, end).await.is_none() {
                    return Err(create_error(start_time, &cause));
                }
            }
            let attempt_time = environment.get_monotonic_time();
            let cause = match environment
                .run_until(deadline, std::pin::pin!(self.check_with_owner(class, check)))
                .await
            {
                Some(Err(error))
                    if matches!(
                        error.kind,
                        ErrorKind::NotOwner | ErrorKind::Unavailable | ErrorKind::OutcomeUnknown
                    ) =>
                {
                    error
                }
                Some(result) => return result,
                None => format_error!(Unavailable, "its owner did not answer before the timeout"),
            };
            let is_expired = environment.get_monotonic_time() >= deadline;
            // Neither a short timeout of one search nor a slow commit says anything about other views of the shard.
            if !is_expired || timeout >= VIEW_TIMEOUT && check.requirement != ViewRequirement::Committed {
                // A slow owner may have answered other checks while this one was pending.
                let start_time = if is_expired { attempt_time } else { environment.get_monotonic_time() };
                self.begin_outage(shard, start_time, &cause);
            }
            if is_expired {
                return Err(create_error(arrival_time, &cause));
            }
            if attempt_count > 0 {
                environment.sleep(RETRY_DELAY * attempt_count).await;
            }
            attempt_count += 1;
        }
    }

    /// For how long `shard` is known to have given no confirmed view.
    pub(crate) fn get_outage_duration(&self, shard: ShardId) -> Duration {
        let now = self.environment.get_monotonic_time();
        self.outages.lock().get(&shard).map_or(Duration::ZERO, |outage| now - outage.start_time)
    }

    /// Makes one attempt, which ends when the shard is assigned to another node.
    pub(crate) async fn check_with_owner(&self, class: CheckClass, check: &ShardViewRequest) -> CheckResult {
        let (shard, membership) = (check.shard, &self.membership);
        let owner = membership.get_state().get_shard_owner(shard).cloned();
        let owner = owner.ok_or_else(|| format_error!(Unavailable, "shard {shard} has no owner"))?;
        tokio::select! {
            biased;
            result = self.batcher.check_view(&owner, class, check.clone()) => result,
            () = membership.wait_for_owner_change(shard, owner.id) => Err(format_error!(NotOwner, "shard {shard} is changing owners")),
        }
    }

    pub(crate) fn begin_outage(self: &Arc<Self>, shard: ShardId, start_time: MonotonicTime, cause: &Error) {
        let environment = &self.environment;
        self.outages.lock().entry(shard).or_insert_with(|| {
            let (sender, receiver) = oneshot::channel();
            environment.spawn_task(probe_until_recovered(Arc::downgrade(self), shard).map(|()| drop(sender)));
            Outage {
                start_time,
                last_use_time: environment.get_monotonic_time(),
                cause: cause.clone(),
                end: receiver.shared(),
            }
        });
    }
}

async fn probe_until_recovered(checker: Weak<ShardChecker>, shard: ShardId) {
    let check = &ShardViewRequest {
        shard,
        minimum_sequence: SequenceNumber(0),
        requirement: ViewRequirement::Recent,
        indexes: Vec::new(),
    };
    while let Some(checker) = checker.upgrade() {
        let ShardChecker { environment, membership, .. } = &*checker;
        let (batcher, deadline) = (&checker.batcher, environment.get_monotonic_time() + VIEW_TIMEOUT);
        let attempt =
            |owner| async move { batcher.check_view(&owner, CheckClass::MayRefresh, check.clone()).await };
        let result = membership.run_at_shard_owner(shard, deadline, attempt).await;
        let now = environment.get_monotonic_time();
        let mut outages = checker.outages.lock();
        match (result, outages.get_mut(&shard)) {
            // Any answer before the deadline ends the outage: the searches then get their own.
            (Err(error), Some(outage))
                if now >= deadline && now - outage.last_use_time < OUTAGE_RETENTION =>
            {
                outage.cause = error
            }
            _ => return drop(outages.remove(&shard)),
        }
    }
}
