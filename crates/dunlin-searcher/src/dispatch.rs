//! Chooses the searcher that runs each unit of a [`Placement`], from what this node knows of its peers.
//!
//! The root searches its own unit, and any other that it serves. Each remaining unit goes to one of its replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_cluster::{Member, UnitKey};
use dunlin_core::TimeRange;
use dunlin_protocol::IndexMetadata;

use crate::config::RECENT_SPAN;
use crate::node::SearcherNode;
use crate::peers::Hedging;
use crate::placement::Placement;
use crate::topology::{Ranking, ReplicaPreference};
use crate::units::PlacementRules;

/// Tasks that run on one node.
pub(crate) struct TaskGroup {
    /// The node to ask first, then the ones to fall back on. This node is among them.
    pub candidates: Vec<Arc<Member>>,
    pub hedging: Hedging,
    /// Ascending.
    pub task_indexes: Vec<usize>,
}

impl SearcherNode {
    /// Returns a placement that has no task yet.
    pub(crate) fn create_placement<'a>(
        &'a self,
        root_unit: Option<UnitKey>,
        indexes: &'a [Arc<IndexMetadata>],
        time_range: TimeRange,
    ) -> Placement<'a> {
        let topology = self.peers.topology.get_topology();
        let rules = PlacementRules {
            config: &self.config,
            core_count: self.environment.get_core_count() as u64,
            cache_bytes: self.reads.loader.cache.get_memory_capacity(),
            searcher_count: topology.searchers.len() as u64,
            recent_start: self.environment.get_wall_time().saturating_sub(RECENT_SPAN),
        };
        Placement::new(rules, topology, root_unit, indexes, time_range)
    }

    pub(crate) fn create_preference(&self, search_hash: Option<u64>) -> ReplicaPreference {
        let random = self.environment.generate_random_u64();
        ReplicaPreference {
            local_node: Some(self.local_member.id),
            prefers_local_zone: search_hash.is_none(),
            search_hash: search_hash.unwrap_or(random),
            random,
        }
    }

    /// Returns a group for `unit` that has no task yet.
    pub(crate) fn create_group(
        &self,
        placement: &Placement<'_>,
        unit: UnitKey,
        preference: &ReplicaPreference,
    ) -> TaskGroup {
        let Ranking { members, warm_count } = placement.topology.rank_searchers(unit, preference);
        let mut candidates =
            self.peers.order_candidates(members, warm_count, self.scheduler.get_queue_delay());
        if !candidates.iter().any(|member| self.peers.is_local(member)) {
            candidates.push(self.local_member.clone());
        }
        let hedging = match warm_count {
            0 => Hedging::Never,
            2.. if placement.is_recent => Hedging::IfLate,
            _ => Hedging::NotEvenIfRefused,
        };
        TaskGroup { candidates, hedging, task_indexes: Vec::new() }
    }

    /// Returns the tasks that this node runs with no fallback, and the others. Equal values of `search_hash` choose
    /// the same replicas. If the root `caches_results` of its calls, a unit with several replicas has a call of its own, since
    /// their choice varies.
    pub(crate) fn group_tasks(
        &self,
        placement: &Placement<'_>,
        search_hash: Option<u64>,
        caches_results: bool,
    ) -> (Vec<usize>, Vec<TaskGroup>) {
        let (mut local_tasks, mut units) = (Vec::new(), BTreeMap::<UnitKey, Vec<usize>>::new());
        for (task_index, task) in placement.tasks.iter().enumerate() {
            match task.placement.unit {
                unit if Some(unit) == placement.root_unit => local_tasks.push(task_index),
                unit => units.entry(unit).or_default().push(task_index),
            }
        }
        if units.is_empty() {
            return (local_tasks, Vec::new());
        }
        let preference = self.create_preference(search_hash);
        let mut groups_by_node = BTreeMap::new();
        for (unit, task_indexes) in units {
            let TaskGroup { candidates, hedging, .. } = self.create_group(placement, unit, &preference);
            if self.peers.is_local(&candidates[0]) {
                self.load_meter.record_arrival(unit, None);
                local_tasks.extend(task_indexes);
            } else {
                // A hedge must find the bytes of all the group's units.
                let hedge_key = (hedging == Hedging::IfLate)
                    .then(|| (candidates.get(1).map(|member| member.id), caches_results.then_some(unit)));
                let group = groups_by_node.entry((candidates[0].id, hedge_key));
                let group = group.or_insert(TaskGroup { candidates, hedging, task_indexes: Vec::new() });
                group.task_indexes.extend(task_indexes);
            }
        }
        local_tasks.sort_unstable();
        groups_by_node.values_mut().for_each(|group| group.task_indexes.sort_unstable());
        (local_tasks, groups_by_node.into_values().collect())
    }
}
