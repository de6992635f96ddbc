//! Chooses the zones of replicas. See `journal/zones.md`.
//!
//! Each zone with a serving replica receives a copy of the unit's fresh segments. So the first replicas are in the origin
//! zone, where those are built. Standbys and all further replicas spread over the zones.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{NodeId, ShardId};

use super::capacity::Capacity;
use super::{UnitHistory, count_replicas, list_active_nodes};
use crate::ReplicaState::{Draining, Loading, Serving, Standby};
use crate::{AssignmentTable, Member, Replica, ReplicaState, ZoneId};

/// One replica and the target of its hedges.
pub(super) const MAX_ORIGIN_COUNT: usize = 2;
/// A shard's small indexes are cold after it changes zones, so one shard in this many does in each plan.
const SHARDS_PER_ZONE_CHANGE: usize = 32;

/// Returns the new `AssignmentTable::shard_zones`. A shard leaves a zone without searchers even if not `may_rebalance`.
pub(super) fn list_shard_zones(
    table: &AssignmentTable,
    members: &BTreeMap<NodeId, Arc<Member>>,
    shard_owners: &[Option<NodeId>],
    capacity: &Capacity,
    may_rebalance: bool,
) -> Arc<[Option<ZoneId>]> {
    if capacity.zones.len() <= 1 {
        return Arc::default();
    }
    let mut change_count =
        if may_rebalance { shard_owners.len().div_ceil(SHARDS_PER_ZONE_CHANGE) } else { 0 };
    let has_searchers = |zone: &ZoneId| capacity.zones.contains(zone);
    let select_zone = |(number, owner): (u16, &Option<NodeId>)| {
        let owner_zone = owner.and_then(|owner| members.get(&owner)?.zone.compute_id()).filter(has_searchers);
        match (table.get_shard_zone(ShardId(number)).filter(has_searchers), owner_zone) {
            (Some(old), Some(new)) if old != new && change_count > 0 => {
                change_count -= 1;
                Some(new)
            }
            (old, new) => old.or(new),
        }
    };
    (0..).zip(shard_owners).map(select_zone).collect()
}

/// The origin zone, if it should have another active replica. A large unit takes long to load after the loss of a zone,
/// so it has two there only if it has a standby elsewhere.
fn find_underused_origin(replicas: &[Replica], history: &UnitHistory, capacity: &Capacity) -> Option<ZoneId> {
    let origin = history.origin_zone.filter(|zone| capacity.zones.contains(zone))?;
    let is_in_origin = |node: &NodeId| capacity.get_zone(*node) == Some(origin);
    let has_remote_standby =
        replicas.iter().any(|replica| replica.state == Standby && !is_in_origin(&replica.node));
    let max_count = if history.is_large && !has_remote_standby { 1 } else { MAX_ORIGIN_COUNT };
    (list_active_nodes(replicas).filter(is_in_origin).count() < max_count).then_some(origin)
}

/// The preferred zone of a replica that is added to `replicas` in `state`.
pub(super) fn choose_zone(
    replicas: &[Replica],
    state: ReplicaState,
    history: &UnitHistory,
    capacity: &Capacity,
) -> Option<ZoneId> {
    if state != Standby
        && let Some(origin) = find_underused_origin(replicas, history, capacity)
    {
        return Some(origin);
    }
    let list_zones = || replicas.iter().filter_map(|replica| capacity.get_zone(replica.node));
    // Each unit breaks ties differently. A slot's first replica has no preference.
    let seed = replicas.iter().find(|replica| capacity.is_available(replica.node))?.node.0;
    let compute_rank = |zone: &ZoneId| {
        (list_zones().filter(|other| other == zone).count(), seed.wrapping_mul(2 * u64::from(zone.0) + 1))
    };
    capacity.zones.iter().copied().min_by_key(compute_rank)
}

/// Starts to move one replica into the origin zone, if a searcher there has capacity. Returns whether it did. A busier
/// unit keeps its replicas spread. `capacity` excludes this unit.
pub(super) fn move_replica_to_origin(
    replicas: &mut Vec<Replica>,
    history: &UnitHistory,
    capacity: &Capacity,
) -> bool {
    let Some(origin) = find_underused_origin(replicas, history, capacity) else { return false };
    let is_remote =
        |replica: &Replica| replica.state == Serving && capacity.get_zone(replica.node) != Some(origin);
    let serving_count = count_replicas(replicas, Serving);
    let Some(source_index) = replicas.iter().rposition(is_remote) else { return false };
    if serving_count > MAX_ORIGIN_COUNT
        || replicas.iter().any(|replica| matches!(replica.state, Loading | Draining))
    {
        return false;
    }
    let (source, demand) = (replicas[source_index].node, history.compute_demand(serving_count));
    let is_suitable = |node: &NodeId| {
        capacity.get_zone(*node) == Some(origin) && capacity.has_capacity(source, *node, demand)
    };
    // A standby lacks only the small segments.
    if let Some(index) =
        replicas.iter().position(|replica| replica.state == Standby && is_suitable(&replica.node))
    {
        replicas[index].state = Loading;
    } else if let Some(node) =
        capacity.choose_searcher(replicas, &[], demand, Some(origin)).filter(is_suitable)
    {
        replicas.push(Replica { node, state: Loading });
    } else {
        return false;
    }
    replicas[source_index].state = Draining;
    true
}
