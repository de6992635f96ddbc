//! Deletes the catalog records of scrolls and points in time that their clients never closed.

use std::collections::HashSet;
use std::time::Duration;

use dunlin_cluster::Membership;
use dunlin_core::{Result, ShardId};
use dunlin_node::NodeClients;
use dunlin_searcher::PointInTimeStatus;

use super::contexts::{NAMESPACE_PREFIX, SearchContext, delete_records, list_records};

const SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// Sweeps while this node owns the catalog. Never returns.
pub(crate) async fn run_context_sweeps(membership: Membership, clients: NodeClients) {
    let mut unreachable_ids = HashSet::new();
    loop {
        tokio::time::sleep(SWEEP_INTERVAL).await;
        let previous_ids = std::mem::take(&mut unreachable_ids);
        let owner = membership.get_state().get_shard_owner(ShardId::CATALOG).map(|owner| owner.id);
        if owner == Some(membership.get_node_id())
            && let Err(error) = sweep_records(&clients, &previous_ids, &mut unreachable_ids).await
        {
            tracing::warn!(%error, "cannot delete the records of expired scrolls and points in time");
        }
    }
}

/// An unreachable context is deleted only if it is in `previous_ids`, since a paused holder rejoins with its snapshots.
/// The loss must also be confirmed, since the holders may have rejoined and left again between the two sweeps.
async fn sweep_records(
    clients: &NodeClients,
    previous_ids: &HashSet<String>,
    unreachable_ids: &mut HashSet<String>,
) -> Result<()> {
    for namespace in clients.catalog.list_resource_namespaces(NAMESPACE_PREFIX).await? {
        let mut expired_ids = Vec::new();
        for (SearchContext { point_in_time_id: id, .. }, status) in list_records(clients, &namespace).await? {
            match status {
                PointInTimeStatus::Open => {}
                PointInTimeStatus::Unreachable
                    if !previous_ids.contains(&id)
                        || !clients.search.confirm_point_in_time_loss(&id).await? =>
                {
                    unreachable_ids.insert(id);
                }
                _ => expired_ids.push(id),
            }
        }
        delete_records(clients, &namespace, &expired_ids).await?;
    }
    Ok(())
}
