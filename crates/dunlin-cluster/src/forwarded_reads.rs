//! Sends a read to an indexer through another searcher while this node's own link to that indexer has failed.
//!
//! Invariants: the direct call is always made too, so a failed link is still reported to the leader. A forwarded call is
//! never forwarded again, and is sent after the caller's request began, as a direct one is. No copy starts after the caller's
//! deadline.

use std::marker::PhantomData;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::codec::{decode_message, encode_message};
use dunlin_core::{ErrorKind, MonotonicTime, NodeId, Result, ShardId, format_error};
use dunlin_protocol::{MessagePolicy, Rpc};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use crate::{Member, Membership, Role, RpcServer};

/// How often a waiting call checks its link, and the delay of each further forwarder.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const FORWARDER_COUNT: usize = 2;

#[derive(Serialize, Deserialize)]
struct ForwardedRead<R> {
    target: NodeId,
    /// An encoded `R`.
    body: Bytes,
    timeout: Duration,
    request_type: PhantomData<R>,
}

impl<R: Rpc> Rpc for ForwardedRead<R> {
    const METHOD: u16 = R::METHOD + 1_000;
    const NAME: &str = "ForwardedRead";
    const MAX_INLINE_RESPONSE_BYTES: usize = R::MAX_INLINE_RESPONSE_BYTES;
    const IS_CHANGE: bool = R::IS_CHANGE;
    const MESSAGE_POLICY: MessagePolicy = R::MESSAGE_POLICY;
    type Response = R::Response;
}

fn may_be_link_failure<T>(result: &Result<T>) -> bool {
    result
        .as_ref()
        .is_err_and(|error| matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown))
}

impl Membership {
    /// Every searcher calls it for each `R` that is passed to [`Self::read_from_indexer`].
    pub fn register_forwarding_handler<R: Rpc>(&self, server: &RpcServer) {
        let find_member = self.create_member_lookup();
        let environment = self.get_environment().clone();
        server.register_handler_with_deadline(
            move |ForwardedRead::<R> { target, body, timeout, .. }, deadline| {
                let (member, environment) = (find_member(target), environment.clone());
                async move {
                    let (client, member) =
                        member.ok_or_else(|| format_error!(Unavailable, "node {target} is not a member"))?;
                    let request = decode_message::<R>(&body)?;
                    let start_timeout = deadline - environment.get_monotonic_time();
                    client
                        .call_with_start_timeout(&member.rpc_address, &request, start_timeout, timeout)
                        .await
                }
            },
        );
    }

    /// As `RpcClient::call`. `request` may be served more than once, and an error does not say whether it was.
    pub async fn read_from_indexer<R: Rpc>(
        &self,
        indexer: &Member,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        let (client, environment) = (self.get_rpc_client(), self.get_environment());
        let deadline = environment.get_monotonic_time() + timeout;
        let has_link_failed = || self.is_indexer_unreachable(indexer.id);
        let is_unanswered = |result: &Result<_>| may_be_link_failure(result) && has_link_failed();
        let mut direct = pin!(client.call(&indexer.rpc_address, request, timeout));
        let direct_result = loop {
            match environment.run_with_timeout(CHECK_INTERVAL, &mut direct).await {
                Some(result) if !is_unanswered(&result) => return result,
                None if !has_link_failed() => {}
                result => break result,
            }
        };
        let mut forwarded = Box::pin(async {
            environment.run_until(deadline, self.forward_read(indexer, request, deadline)).await.flatten()
        });
        let direct_result = match direct_result {
            Some(result) => result,
            None => tokio::select! {
                biased;
                result = &mut direct => result,
                result = &mut forwarded => return match result {
                    Some(result) => result,
                    None => direct.await,
                },
            },
        };
        if is_unanswered(&direct_result) { forwarded.await.unwrap_or(direct_result) } else { direct_result }
    }

    /// As [`Self::call_shard_owner`], with the attempts of [`Self::read_from_indexer`].
    pub async fn read_from_shard_owner<R: Rpc>(
        &self,
        shard: ShardId,
        request: &R,
        deadline: MonotonicTime,
    ) -> Result<R::Response> {
        let attempt = |owner: Arc<Member>| async move {
            let timeout = deadline - self.get_environment().get_monotonic_time();
            self.read_from_indexer(&owner, request, timeout).await
        };
        self.run_at_shard_owner(shard, deadline, attempt).await
    }

    /// Up to `count` other healthy searchers, chosen at random.
    pub fn select_other_searchers(&self, count: usize) -> Vec<Arc<Member>> {
        let state = self.get_state();
        let searchers = state.list_members(Role::Searcher);
        let mut searchers: Vec<_> =
            searchers.filter(|member| member.can_take_work() && member.id != self.get_node_id()).collect();
        let select_searcher = || {
            let index =
                (self.get_environment().generate_random_u64() as usize).checked_rem(searchers.len())?;
            Some(searchers.swap_remove(index).clone())
        };
        std::iter::from_fn(select_searcher).take(count).collect()
    }

    /// Returns `None` if no forwarder got an answer from `indexer`.
    async fn forward_read<R: Rpc>(
        &self,
        indexer: &Member,
        request: &R,
        deadline: MonotonicTime,
    ) -> Option<Result<R::Response>> {
        let get_timeout = || deadline - self.get_environment().get_monotonic_time();
        let (client, body) = (self.get_rpc_client(), encode_message(request).ok()?.into());
        let request = &ForwardedRead::<R> {
            target: indexer.id,
            body,
            timeout: get_timeout(),
            request_type: PhantomData,
        };
        let call_forwarder = |forwarder: Arc<Member>| async move {
            client.call(&forwarder.rpc_address, request, get_timeout()).await
        };
        let mut forwarders = self.select_other_searchers(FORWARDER_COUNT).into_iter();
        let mut calls = FuturesUnordered::new();
        loop {
            calls.extend(forwarders.next().map(call_forwarder));
            match self.get_environment().run_with_timeout(CHECK_INTERVAL, calls.next()).await {
                Some(Some(result)) if !may_be_link_failure(&result) => return Some(result),
                Some(None) => return None,
                Some(Some(_)) | None => {}
            }
        }
    }
}
