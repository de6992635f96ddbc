//! Calls to a shard's owner that follow the shard through failovers and moves.
//!
//! Invariant: an error that means "nothing was written" is returned only if that holds for every attempt.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Error, ErrorKind, MonotonicTime, NodeId, Result, ShardId, format_error};
use dunlin_protocol::Rpc;

use crate::{Member, Membership};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);

impl Membership {
    /// Calls the owner of `shard` as in `run_at_shard_owner`. `request` must be idempotent.
    pub async fn call_shard_owner<R: Rpc>(
        &self,
        shard: ShardId,
        request: &R,
        deadline: MonotonicTime,
    ) -> Result<R::Response> {
        let attempt = |owner: Arc<Member>| async move {
            let timeout = deadline - self.get_environment().get_monotonic_time();
            self.get_rpc_client().call(&owner.rpc_address, request, timeout).await
        };
        self.run_at_shard_owner(shard, deadline, attempt).await
    }

    /// Runs `attempt` with the assigned owner of `shard`. Repeats it after `NotOwner`, `Unavailable` and
    /// `OutcomeUnknown`, and drops and repeats it when the assignment changes. At `deadline` it fails with
    /// `OutcomeUnknown` if any attempt may have taken effect, and otherwise with `Unavailable`.
    pub async fn run_at_shard_owner<T, F: Future<Output = Result<T>>>(
        &self,
        shard: ShardId,
        deadline: MonotonicTime,
        attempt: impl FnMut(Arc<Member>) -> F,
    ) -> Result<T> {
        let expiry = async { self.get_environment().sleep_until(deadline).await };
        self.run_at_shard_owner_until(shard, expiry, attempt).await
    }

    /// As `run_at_shard_owner`, with the completion of `expiry` as the deadline.
    pub async fn run_at_shard_owner_until<T, F: Future<Output = Result<T>>>(
        &self,
        shard: ShardId,
        expiry: impl Future<Output = ()>,
        mut attempt: impl FnMut(Arc<Member>) -> F,
    ) -> Result<T> {
        let environment = self.get_environment();
        let mut is_undecided = false;
        let mut is_attempt_running = false;
        let mut last_error = None;
        let attempts = async {
            loop {
                let owner = self
                    .wait_until(|state| state.get_shard_owner(shard).is_some())
                    .await
                    .get_shard_owner(shard)
                    .cloned();
                let Some(owner) = owner else { continue };
                let attempts_at_owner = async {
                    let mut retry_delay = FIRST_RETRY_DELAY;
                    loop {
                        is_attempt_running = true;
                        let result = attempt(owner.clone()).await;
                        is_attempt_running = false;
                        let Err(error) = result else { return result };
                        match error.kind {
                            ErrorKind::NotOwner | ErrorKind::Unavailable => {}
                            ErrorKind::OutcomeUnknown => is_undecided = true,
                            ErrorKind::Overloaded if is_undecided => {
                                return Err(Error::new(ErrorKind::OutcomeUnknown, error.message));
                            }
                            _ => return Err(error),
                        }
                        last_error = Some(error);
                        environment.sleep(environment.apply_jitter(retry_delay)).await;
                        retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                    }
                };
                tokio::select! {
                    biased;
                    result = attempts_at_owner => return result,
                    () = self.wait_for_owner_change(shard, owner.id) => is_undecided |= std::mem::take(&mut is_attempt_running),
                }
            }
        };
        tokio::select! {
            biased;
            result = attempts => return result,
            () = expiry => {}
        }
        let cause = match last_error {
            _ if is_attempt_running => "its owner did not answer before the timeout".to_owned(),
            Some(error) => error.message,
            None => "it has no owner".to_owned(),
        };
        let mut error = format_error!(Unavailable, "shard {shard} is unavailable: {cause}");
        if is_undecided || is_attempt_running {
            error.kind = ErrorKind::OutcomeUnknown;
        }
        Err(error)
    }

    /// Returns once `shard` is not assigned to `owner`.
    pub async fn wait_for_owner_change(&self, shard: ShardId, owner: NodeId) {
        self.wait_until(|state| state.get_shard_owner(shard).is_none_or(|member| member.id != owner)).await;
    }
}
