//! Chooses the zones of replicas. See `journal/zones.md`.
//!
//! Each zone with a serving replica receives a copy of the unit's fresh segments. So the first replicas are in the origin
//! zone, where those are built. All further replicas spread over the zones. A large shard unit has a standby in each
//! remaining zone, so it is warm wherever it must serve after the loss of a zone.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{NodeId, ShardId};

use super::Unit;
use super::capacity::Capacity;
use crate::ReplicaState::{Draining, Serving, Standby};
use crate::{AssignmentTable, Member, Replica, ZoneId};

/// One replica and the target of its hedges.
pub(super) const MAX_ORIGIN_COUNT: usize = 2;
/// A shard's small indexes are cold after it changes zones, so one shard in this many does in each plan.
const SHARDS_PER_ZONE_CHANGE: usize = 32;
/// A smaller shard unit reloads within the failover of its owner.
const MIN_LARGE_UNIT_BYTES_PER_CORE: f32 = 12e6;
const MIN_LARGE_UNIT_RATE: f32 = 3.0;
/// A large unit keeps its standbys down to this share of those limits.
const RETAINED_STANDBY_FACTOR: f32 = 0.4;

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

/// The origin zone, if it should have another active replica.
fn find_underused_origin(unit: &Unit<'_>, capacity: &Capacity) -> Option<ZoneId> {
    let origin = unit.history.origin_zone.filter(|zone| capacity.zones.contains(zone))?;
    let is_in_origin = |node: &NodeId| capacity.get_zone(*node) == Some(origin);
    (unit.list_active_nodes().filter(is_in_origin).count() < MAX_ORIGIN_COUNT).then_some(origin)
}

/// The preferred zone of a replica that is added to `unit`.
pub(super) fn choose_zone(unit: &Unit<'_>, capacity: &Capacity) -> Option<ZoneId> {
    find_underused_origin(unit, capacity).or_else(|| {
        let list_zones = || unit.list_active_nodes().filter_map(|node| capacity.get_zone(node));
        // Each unit breaks ties differently. A slot's first replica has no preference.
        let seed = unit.list_active_nodes().next()?.0;
        let compute_rank = |zone: &ZoneId| {
            (list_zones().filter(|other| other == zone).count(), seed.wrapping_mul(2 * u64::from(zone.0) + 1))
        };
        capacity.zones.iter().copied().min_by_key(compute_rank)
    })
}

/// Starts to move one replica into the origin zone, if a searcher there has capacity. Returns whether it did. A busier
/// unit keeps its replicas spread. `capacity` excludes this unit.
pub(super) fn move_replica_to_origin(unit: &mut Unit<'_>, capacity: &Capacity) -> bool {
    let Some(origin) = find_underused_origin(unit, capacity) else { return false };
    let is_in_origin = |node| capacity.get_zone(node) == Some(origin);
    let serving_count = unit.count_replicas(Serving);
    let source = unit.list_active_nodes().filter(|node| !is_in_origin(*node)).last();
    let Some(source) = source.filter(|_| serving_count <= MAX_ORIGIN_COUNT && !unit.is_in_transition())
    else {
        return false;
    };
    let demand = unit.history.compute_demand(serving_count);
    let max_pressure = capacity.compute_max_target_pressure(source, demand);
    let target = (unit.list_standbys())
        .find(|node| is_in_origin(*node) && capacity.compute_pressure(*node, demand) <= max_pressure)
        .or_else(|| {
            capacity.choose_searcher(&unit.replicas, (demand, Some(max_pressure)), Some(origin), is_in_origin)
        });
    let Some(target) = target else { return false };
    unit.set_state(source, Draining);
    unit.start_loading(target);
    true
}

fn is_large_unit(unit: &Unit<'_>, limit_factor: f32, capacity: &Capacity) -> bool {
    unit.key.is_shard_unit()
        && capacity.zones.len() > 1
        && unit.history.sustained_rate >= limit_factor * MIN_LARGE_UNIT_RATE
        && unit.history.load.searched_bytes as f32
            >= limit_factor * MIN_LARGE_UNIT_BYTES_PER_CORE * capacity.get_mean_core_count()
}

/// The replicas that remain standbys because their zones have no active one. `capacity` excludes this unit.
pub(super) fn list_zone_standbys(unit: &Unit<'_>, capacity: &Capacity) -> Vec<NodeId> {
    if !is_large_unit(unit, RETAINED_STANDBY_FACTOR, capacity) {
        return Vec::new();
    }
    let demand = unit.history.compute_demand(1);
    let find_standby = |zone: &ZoneId| {
        let is_in_zone = |node: &NodeId| capacity.get_zone(*node) == Some(*zone);
        let mut nodes = unit.replicas.iter().map(|replica| replica.node);
        let node = nodes.find(|node| is_in_zone(node) && !capacity.is_full(*node, demand));
        node.filter(|_| !unit.list_active_nodes().any(|node| is_in_zone(&node)))
    };
    capacity.zones.iter().filter_map(find_standby).collect()
}

/// Adds a standby in one zone that has no replica of a large unit, if a searcher there has room. Returns whether it did.
/// `capacity` excludes this unit.
pub(super) fn add_zone_standby(unit: &mut Unit<'_>, capacity: &Capacity) -> bool {
    if !is_large_unit(unit, 1.0, capacity) || unit.is_in_transition() {
        return false;
    }
    let demand = unit.history.compute_demand(1);
    let choose_standby = |zone: &ZoneId| {
        let is_in_zone = |node| capacity.get_zone(node) == Some(*zone);
        if unit.replicas.iter().any(|replica| is_in_zone(replica.node)) {
            return None;
        }
        let limited_demand = (demand.compute_standby_demand(), None);
        capacity.choose_searcher(&unit.replicas, limited_demand, Some(*zone), |node| {
            is_in_zone(node) && capacity.has_spare_memory(node, demand)
        })
    };
    let Some(node) = capacity.zones.iter().find_map(choose_standby) else { return false };
    unit.replicas.push(Replica { node, state: Standby });
    true
}
