//! The published load of each member, and the autoscaling signals.

use std::sync::Arc;

use dunlin_core::MonotonicTime;

use super::Leader;
use crate::coordinator::autoscaling::NodeSample;
use crate::coordinator::health::MemberObservations;
use crate::{Autoscaling, Demand, Role};

const MIN_LOAD_CHANGE_PERCENT: u8 = 15;
/// Bounds the size of a delta when the load of thousands of members changes at once.
const MAX_LOAD_CHANGES_PER_SAMPLE: usize = 128;

impl Leader {
    /// Searchers, then indexers.
    pub fn get_desired_counts(&self) -> (u32, u32) {
        (self.searcher_scaler.get_scaling().desired_count, self.indexer_scaler.get_scaling().desired_count)
    }

    pub fn get_autoscaling(&self) -> Autoscaling {
        Autoscaling {
            searchers: self.searcher_scaler.get_scaling().clone(),
            indexers: self.indexer_scaler.get_scaling().clone(),
        }
    }

    pub(super) fn sample_load(&mut self, now: MonotonicTime) {
        let is_outage = !self.is_record_fresh() || self.observations.is_store_failure_shared(Role::Indexer);
        for (role, scaler) in
            [(Role::Searcher, &mut self.searcher_scaler), (Role::Indexer, &mut self.indexer_scaler)]
        {
            let rows = self.observations.list_role(role);
            let samples = rows.map(|MemberObservations { member, cpu_utilization, load, .. }| NodeSample {
                status: member.status,
                cpu_utilization: *cpu_utilization,
                // More nodes do not help while the store is down.
                queue_pressure: if load.is_store_unreachable { 0.0 } else { load.queue_pressure },
                refused_fraction: if load.is_store_unreachable { 0.0 } else { load.refused_fraction },
            });
            if is_outage {
                scaler.hold_count(now);
            }
            let loads = self.observations.members.values().map(|row| &row.load);
            let demand_ratio = match role {
                _ if is_outage => 1.0,
                Role::Searcher => Demand::compute_ratio(loads.map(|load| load.search_demand)),
                _ if loads.clone().any(|load| load.is_store_throttling) => 1.0,
                _ => Demand::compute_ratio(loads.map(|load| load.write_demand)),
            };
            scaler.add_sample(samples, demand_ratio, now);
        }
        let counts = self.searcher_scaler.get_settled_count().zip(self.indexer_scaler.get_settled_count());
        self.has_unpublished_changes |= std::mem::replace(&mut self.state.desired_counts, counts) != counts;
        let mut changes: Vec<_> = (self.observations.members.iter())
            .filter_map(|(id, row)| {
                let load_percent = (100.0 * row.cpu_utilization) as u8;
                let change = self.state.get_member(*id)?.load_percent.abs_diff(load_percent);
                (change >= MIN_LOAD_CHANGE_PERCENT).then_some((change, *id, load_percent))
            })
            .collect();
        changes.sort_unstable();
        for (_, id, load_percent) in changes.into_iter().rev().take(MAX_LOAD_CHANGES_PER_SAMPLE) {
            self.state
                .members
                .entry(id)
                .and_modify(|member| Arc::make_mut(member).load_percent = load_percent);
            self.has_unpublished_changes = true;
        }
    }
}
