//! What a node says about itself and the cluster: readiness, health and the autoscaling signal.

use std::sync::atomic::Ordering;
use std::time::Duration;

use dunlin_cluster::{Membership, Role, TierScaling};
use dunlin_core::{Result, ShardId, format_error};
use http::StatusCode;
use serde_json::json;

use crate::transport::{Reply, Request};

pub(crate) async fn serve_readiness(request: &Request<'_>) -> Result<Reply> {
    if !request.api.is_ready.load(Ordering::Relaxed) {
        return Err(format_error!(Unavailable, "the node is starting or draining"));
    }
    if request.api.membership.is_slow() {
        return Err(format_error!(
            Unavailable,
            "the node is ejected, since it is much slower than the others"
        ));
    }
    if request.api.membership.is_partitioned() {
        return Err(format_error!(
            Unavailable,
            "the node's links to other nodes or the store fail, or another process has taken its address"
        ));
    }
    Ok(Reply::from_json(json!({"ready": true})))
}

pub(crate) async fn serve_autoscaling(request: &Request<'_>) -> Result<Reply> {
    let describe_tier = |tier: TierScaling| {
        json!({
            "current": tier.current_count,
            "desired": tier.desired_count,
            "cpu_utilization": (f64::from(tier.cpu_utilization) * 1_000.0).round() / 1_000.0,
            "reasons": tier.reasons,
        })
    };
    let signal = request.api.membership.get_autoscaling().await?;
    Ok(Reply::from_json(
        json!({"searchers": describe_tier(signal.searchers), "indexers": describe_tier(signal.indexers)}),
    ))
}

const DEFAULT_HEALTH_TIMEOUT: Duration = Duration::from_secs(30);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Derived from membership alone, so it costs no request.
pub(crate) struct Health {
    pub node_count: usize,
    pub indexer_count: usize,
    pub active_shard_count: usize,
    pub inactive_shard_count: usize,
    has_searcher: bool,
    has_leader_contact: bool,
    are_deletes_rejected: bool,
}

impl Health {
    pub fn new(membership: &Membership) -> Self {
        let state = membership.get_state();
        let shards = (0..state.get_shard_count() as u16).map(ShardId);
        let assigned_shard_count = shards.filter(|&shard| state.get_shard_owner(shard).is_some()).count();
        let active_shard_count = assigned_shard_count.min(membership.get_active_shard_count());
        Self {
            node_count: state.members.len(),
            indexer_count: state.list_members(Role::Indexer).count(),
            active_shard_count,
            inactive_shard_count: state.get_shard_count() - active_shard_count,
            has_searcher: state.list_members(Role::Searcher).any(|member| member.is_ready()),
            has_leader_contact: membership.has_leader_contact(),
            are_deletes_rejected: state.list_members(Role::Indexer).any(|member| member.are_deletes_rejected),
        }
    }

    /// Yellow means that the last known status was green, but no leader that can write to the store confirms it,
    /// or that the store rejects deletes.
    pub fn get_status(&self) -> &'static str {
        let is_serving = self.has_searcher && self.active_shard_count > 0 && self.inactive_shard_count == 0;
        match (is_serving, self.has_leader_contact && !self.are_deletes_rejected) {
            (true, true) => "green",
            (true, false) => "yellow",
            (false, _) => "red",
        }
    }
}

/// Reads a condition such as `3`, `>=3` or `ge(3)`.
fn parse_node_condition(text: &str) -> Result<std::ops::RangeInclusive<usize>> {
    let (operator, rest) =
        text.split_at(text.find(|character: char| character.is_ascii_digit()).unwrap_or(0));
    match (
        operator.trim_end_matches('('),
        rest.trim_end_matches(')').parse::<u32>().map(|count| count as usize),
    ) {
        ("", Ok(count)) => Ok(count..=count),
        (">=" | "ge", Ok(count)) => Ok(count..=usize::MAX),
        (">" | "gt", Ok(count)) => Ok(count + 1..=usize::MAX),
        ("<=" | "le", Ok(count)) => Ok(0..=count),
        ("<" | "lt", Ok(count)) => Ok(0..=count.saturating_sub(1)),
        _ => Err(format_error!(InvalidArgument, "[wait_for_nodes] has the invalid value [{text}]")),
    }
}

/// Indexes share shards, so the health of any index is the cluster's.
pub(crate) async fn serve_health(request: &Request<'_>) -> Result<Reply> {
    let node_counts = parse_node_condition(request.find_parameter("wait_for_nodes").unwrap_or(">=0"))?;
    let accepted_statuses: &[&str] = match request.find_parameter("wait_for_status") {
        None | Some("red") => &["green", "yellow", "red"],
        Some("yellow") => &["green", "yellow"],
        Some(_) => &["green"],
    };
    let membership = &request.api.membership;
    let mut health = Health::new(membership);
    let wait = async {
        while !(node_counts.contains(&health.node_count) && accepted_statuses.contains(&health.get_status()))
        {
            request.api.environment.sleep(HEALTH_POLL_INTERVAL).await;
            health = Health::new(membership);
        }
    };
    let timeout =
        request.read_duration("timeout")?.unwrap_or(DEFAULT_HEALTH_TIMEOUT).min(DEFAULT_HEALTH_TIMEOUT * 10);
    let has_timed_out = request.api.environment.run_with_timeout(timeout, wait).await.is_none();
    let shard_count = (health.active_shard_count + health.inactive_shard_count).max(1);
    let response = json!({
        "cluster_name": "dunlin",
        "status": health.get_status(),
        "timed_out": has_timed_out,
        "number_of_nodes": health.node_count,
        "number_of_data_nodes": health.indexer_count,
        "active_primary_shards": health.active_shard_count,
        "active_shards": health.active_shard_count,
        "relocating_shards": 0,
        "initializing_shards": 0,
        "unassigned_shards": health.inactive_shard_count,
        "delayed_unassigned_shards": 0,
        "number_of_pending_tasks": 0,
        "number_of_in_flight_fetch": 0,
        "task_max_waiting_in_queue_millis": 0,
        "active_shards_percent_as_number": 100.0 * health.active_shard_count as f64 / shard_count as f64,
    });
    Ok(Reply::from_json(response).with_status(if has_timed_out {
        StatusCode::REQUEST_TIMEOUT
    } else {
        StatusCode::OK
    }))
}
