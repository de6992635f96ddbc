//! The transfers that nothing urgent requires: moves from overloaded searchers, and optional replicas.
//!
//! Invariants: a searcher above its limit sheds only to searchers that joined later, unless it is saturated. So noise never
//! moves a replica back, or among the searchers of one scale-out. No target ends near the pressure of its source. A move for CPU
//! repays the cost of its bytes. A searcher has a bounded number of these bytes in transfer, so their rate follows its link and its CPU.

use std::collections::{BTreeMap, BTreeSet};

use dunlin_core::{HashMap, NodeId};

use super::capacity::{Capacity, Demand, RELIEVED_PRESSURE, Resource};
use super::zones::choose_zone;
use super::{MAX_COPIED_BYTES_PER_BUSY_CORE, Unit};
use crate::ReplicaState::{Draining, Loading, Serving};
use crate::ZoneId;

/// A searcher with this many bytes of working sets in transfer starts no further one. That is about four homes, each with 2 MB in
/// flight, so a search waits behind at most 8 MB on the source's link.
const MAX_TRANSFER_BYTES: f32 = 400e6;
/// What a move costs besides its bytes, in bytes: cold results, views and footers.
const MOVE_OVERHEAD_BYTES: f32 = 1e6;

#[derive(Default)]
pub(super) struct MovePlanner {
    /// Each has exceeded its limit, and has not fallen to `RELIEVED_PRESSURE` since. The value says the same of its saturation.
    shedding_searchers: BTreeMap<(NodeId, Resource), bool>,
    /// The working sets that each searcher is sending or loading, as of the current plan.
    transfer_bytes: HashMap<NodeId, f32>,
}

impl MovePlanner {
    /// `units` descend by load, and `capacity` includes all of them.
    pub fn plan_moves(&mut self, units: &mut [Unit<'_>], capacity: &mut Capacity) {
        self.transfer_bytes.clear();
        for unit in units.iter().filter(|unit| unit.count_replicas(Loading) > 0) {
            let source = unit.replicas.iter().find(|replica| replica.state.is_serving());
            let targets = unit.replicas.iter().filter(|replica| replica.state == Loading);
            targets.chain(source).for_each(|replica| self.record_transfer(replica.node, unit));
        }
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
            let cpu_relief = demand.sustained_cores * MAX_COPIED_BYTES_PER_BUSY_CORE;
            for node in unit.list_active_nodes() {
                for (&(_, resource), _) in
                    self.shedding_searchers.range((node, Resource::Cpu)..=(node, Resource::Memory))
                {
                    let relief = match resource {
                        Resource::Cpu => cpu_relief,
                        Resource::Memory => {
                            2.0 * capacity.compute_freed_bytes(
                                node,
                                demand,
                                unit.find_oldest_searcher(capacity) == Some(node),
                            )
                        }
                    };
                    if relief >= copied_bytes {
                        // With a disk for its standbys, a searcher frees any replica's whole working set. So the busiest goes first.
                        let ranked_relief = if capacity.has_disk(node) { cpu_relief } else { relief };
                        candidates.push((ranked_relief / copied_bytes, node, resource, unit_index));
                    }
                }
            }
        }
        candidates.sort_by(|first, second| second.0.total_cmp(&first.0));
        for (_, source, resource, unit_index) in candidates {
            let (unit, pressure) =
                (&mut units[unit_index], capacity.compute_sustained_pressure(source, resource));
            if pressure > RELIEVED_PRESSURE && self.may_transfer(source) && !unit.is_in_transition() {
                let placement =
                    (unit.history.compute_demand(unit.count_replicas(Serving)), capacity.get_zone(source));
                let was_saturated = self.shedding_searchers[&(source, resource)]
                    && capacity.compute_saturation(source, resource) > RELIEVED_PRESSURE;
                unit.update_replicas(capacity, |unit, capacity| {
                    let is_eligible = |node| was_saturated || capacity.has_joined_later(node, source);
                    if self.start_transfer(unit, (source, pressure), placement, is_eligible, capacity) {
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
            let source = unit.list_active_nodes().find(|node| self.may_transfer(*node));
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
                        )
                    {
                        unit.log_new_replica("hedges");
                    }
                });
            }
        }
    }

    fn may_transfer(&self, node: NodeId) -> bool {
        self.transfer_bytes.get(&node).is_none_or(|byte_count| *byte_count < MAX_TRANSFER_BYTES)
    }

    fn record_transfer(&mut self, node: NodeId, unit: &Unit<'_>) {
        *self.transfer_bytes.entry(node).or_default() +=
            unit.history.load.working_set_bytes as f32 + MOVE_OVERHEAD_BYTES;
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
    ) -> bool {
        let limited_demand = (demand, Some(RELIEVED_PRESSURE * source_pressure));
        let target = capacity.choose_searcher(&unit.replicas, limited_demand, zone, |node| {
            is_eligible(node) && self.may_transfer(node)
        });
        let Some(target) = target else { return false };
        unit.start_loading(target);
        self.record_transfer(source, unit);
        self.record_transfer(target, unit);
        true
    }
}
