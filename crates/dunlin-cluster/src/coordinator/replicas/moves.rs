//! The transfers that nothing urgent requires: moves from overloaded searchers, and optional replicas.
//!
//! Invariants: a searcher above its limit sheds only to searchers that joined later, unless it is saturated. So noise never
//! moves a replica back, or among the searchers of one scale-out. No target ends near the pressure of its source. A move for CPU repays the cost of its bytes. A searcher sends and receives
//! these bytes at a bounded rate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};

use super::capacity::{Capacity, Demand, RELIEVED_PRESSURE, Resource};
use super::zones::choose_zone;
use super::{MAX_COPIED_BYTES_PER_BUSY_CORE, PLAN_INTERVAL, Unit};
use crate::ReplicaState::{Draining, Serving};
use crate::ZoneId;

/// Of working sets. The source sends about half of a home's, which takes 40% of a core.
const TRANSFERRED_BYTES_PER_CORE_SECOND: f32 = 90e6;
/// What a move costs besides its bytes, in bytes: cold results, views and footers.
const MOVE_OVERHEAD_BYTES: f32 = 1e6;

#[derive(Default)]
pub(super) struct MovePlanner {
    /// Each has exceeded its limit, and has not fallen to `RELIEVED_PRESSURE` since. The value says the same of its saturation.
    shedding_searchers: BTreeMap<(NodeId, Resource), bool>,
    /// When the transfers that each searcher has started are over, at the permitted rate.
    transfer_end_times: BTreeMap<NodeId, MonotonicTime>,
}

impl MovePlanner {
    /// `units` descend by load, and `capacity` includes all of them.
    pub fn plan_moves(&mut self, units: &mut [Unit<'_>], capacity: &mut Capacity, now: MonotonicTime) {
        self.transfer_end_times.retain(|_, end_time| *end_time > now);
        self.shedding_searchers.retain(|&(node, resource), is_saturated| {
            *is_saturated &= capacity.compute_saturation(node, resource) > RELIEVED_PRESSURE;
            capacity.compute_sustained_pressure(node, resource) > RELIEVED_PRESSURE
        });
        // A searcher whose saturated unit is being copied waits for that relief.
        let copied_units = units.iter().filter(|unit| unit.history.is_saturated && unit.is_in_transition());
        let relieved_nodes: BTreeSet<_> =
            copied_units.flat_map(|unit| &unit.replicas).map(|replica| replica.node).collect();
        for node in capacity.list_searchers().filter(|node| !relieved_nodes.contains(node)) {
            for resource in [Resource::Cpu, Resource::Memory] {
                let is_saturated = capacity.compute_saturation(node, resource) > 1.0;
                if capacity.compute_sustained_pressure(node, resource) > 1.0
                    && (is_saturated || capacity.has_newer_searcher(node))
                {
                    *self.shedding_searchers.entry((node, resource)).or_default() |= is_saturated;
                }
            }
        }
        // The relief for each copied byte, the source, the resource and the index of the unit.
        let mut candidates = Vec::new();
        for (unit_index, unit) in units.iter().enumerate().filter(|(_, unit)| !unit.is_in_transition()) {
            let demand = unit.history.compute_demand(unit.count_replicas(Serving));
            let copied_bytes = demand.searched_bytes + MOVE_OVERHEAD_BYTES;
            for node in unit.list_active_nodes() {
                for (&(_, resource), _) in
                    self.shedding_searchers.range((node, Resource::Cpu)..=(node, Resource::Memory))
                {
                    let relief = match resource {
                        Resource::Cpu => demand.sustained_cores * MAX_COPIED_BYTES_PER_BUSY_CORE,
                        Resource::Memory => {
                            2.0 * capacity.compute_freed_bytes(
                                node,
                                demand,
                                unit.find_oldest_searcher(capacity) == Some(node),
                            )
                        }
                    };
                    if relief >= copied_bytes {
                        candidates.push((relief / copied_bytes, node, resource, unit_index));
                    }
                }
            }
        }
        candidates.sort_by(|first, second| second.0.total_cmp(&first.0));
        for (_, source, resource, unit_index) in candidates {
            let (unit, pressure) =
                (&mut units[unit_index], capacity.compute_sustained_pressure(source, resource));
            if pressure > RELIEVED_PRESSURE && self.may_transfer(source, now) && !unit.is_in_transition() {
                let placement =
                    (unit.history.compute_demand(unit.count_replicas(Serving)), capacity.get_zone(source));
                let was_saturated = self.shedding_searchers[&(source, resource)]
                    && capacity.compute_saturation(source, resource) > RELIEVED_PRESSURE;
                unit.update_replicas(capacity, |unit, capacity| {
                    let is_eligible = |node| was_saturated || capacity.has_joined_later(node, source);
                    if self.start_transfer(unit, (source, pressure), placement, is_eligible, capacity, now) {
                        unit.set_state(source, Draining);
                        unit.log_new_replica(match (resource, was_saturated) {
                            (Resource::Cpu, true) => "saturated CPU",
                            (Resource::Memory, true) => "full cache",
                            (_, false) => "scale-out",
                        });
                    }
                });
            }
        }
        for unit in
            units.iter_mut().filter(|unit| !unit.is_in_transition() && unit.count_replicas(Serving) == 1)
        {
            let source = unit.list_active_nodes().find(|node| self.may_transfer(*node, now));
            if let Some(source) = source.filter(|_| unit.merits_optional_replica(1.0, capacity)) {
                unit.update_replicas(capacity, |unit, capacity| {
                    let placement = (unit.history.compute_demand(2), choose_zone(unit, capacity));
                    if !unit.has_full_searcher(capacity)
                        && self.start_transfer(
                            unit,
                            (source, RELIEVED_PRESSURE),
                            placement,
                            |_| true,
                            capacity,
                            now,
                        )
                    {
                        unit.log_new_replica("hedges");
                    }
                });
            }
        }
    }

    fn may_transfer(&self, node: NodeId, now: MonotonicTime) -> bool {
        self.transfer_end_times.get(&node).is_none_or(|end_time| *end_time < now + PLAN_INTERVAL)
    }

    /// Starts to load `unit` from `source` on a searcher that ends well below `source_pressure`. Returns whether it did.
    /// `capacity` excludes `unit`.
    fn start_transfer(
        &mut self,
        unit: &mut Unit<'_>,
        (source, source_pressure): (NodeId, f32),
        (demand, zone): (Demand, Option<ZoneId>),
        is_eligible: impl Fn(NodeId) -> bool,
        capacity: &Capacity,
        now: MonotonicTime,
    ) -> bool {
        let limited_demand = (demand, Some(RELIEVED_PRESSURE * source_pressure));
        let target = capacity.choose_searcher(&unit.replicas, limited_demand, zone, |node| {
            is_eligible(node) && self.may_transfer(node, now)
        });
        let Some(target) = target else { return false };
        unit.start_loading(target);
        let bytes_per_second = TRANSFERRED_BYTES_PER_CORE_SECOND * capacity.get_mean_core_count();
        let duration = Duration::from_secs_f32((demand.bytes + MOVE_OVERHEAD_BYTES) / bytes_per_second);
        for node in [source, target] {
            let end_time = self.transfer_end_times.entry(node).or_insert(now);
            *end_time = *end_time + duration;
        }
        true
    }
}
