//! The number of shards, their owners, and how many of them are being served.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId, ShardId};

use crate::coordinator::CoordinatorConfig;
use crate::coordinator::health::Observations;
use crate::coordinator::moves::{HANDOVER_TIMEOUT, PlannedMoves};
use crate::coordinator::placement::{IndexerLoad, ShardPlacer, compute_shard_count};
use crate::coordinator::shard_count::ShardCountPolicy;
use crate::messages::ASSIGNMENT_LIFETIME;
use crate::{ClusterState, Member, MemberStatus, Role};

/// An indexer that returns after its removal may be flapping, so no shard is moved to it for this long,
/// unless most indexers have none.
const REJOIN_DELAY: Duration = Duration::from_secs(15);
/// The shards of an older load report do not count as active.
const LOAD_REPORT_LIFETIME: Duration = Duration::from_secs(3);

pub(super) struct ShardAssigner {
    placer: ShardPlacer,
    planned_moves: PlannedMoves,
    count_policy: ShardCountPolicy,
    /// The shard count of the leader record.
    pub persisted_count: u16,
    /// At the start of the term, or `inherited_added_shard` once that is confirmed.
    initial_count: u16,
    /// The previous term's [`ClusterState::first_added_shard`], and its indexers that have not yet reported their epochs.
    inherited_added_shard: Option<(ShardId, BTreeSet<NodeId>)>,
    /// `None` until every shard is active or `ASSIGNMENT_LIFETIME` has passed since `election_time`.
    pub active_shard_count: Option<usize>,
    /// Until when each shard that was added to a fully active cluster counts as active without a report.
    added_shard_deadlines: BTreeMap<ShardId, MonotonicTime>,
    election_time: MonotonicTime,
    /// No shard is moved for balance before this time.
    rejoin_deadline: MonotonicTime,
}

fn list_indexers<'a>(
    members: &'a BTreeMap<NodeId, Arc<Member>>,
    observations: &'a Observations,
) -> Vec<IndexerLoad<'a>> {
    (observations.list_role(Role::Indexer))
        .filter_map(|row| {
            let member = members.get(&row.member.id)?;
            Some(IndexerLoad {
                member,
                cpu_utilization: row.cpu_utilization,
                queue_pressure: row.load.queue_pressure,
                is_refusing: row.load.refused_fraction > 0.0,
                ejection_cause: row.outliers.get_confirmed_cause().filter(|_| member.is_ejected()),
                is_recent_outlier: row.outliers.is_recent_outlier(),
                was_ejected: row.outliers.was_ejected,
                shards: &row.load.shards,
            })
        })
        .collect()
}

impl ShardAssigner {
    pub fn new(shard_count: u16, now: MonotonicTime) -> Self {
        Self {
            placer: ShardPlacer::default(),
            planned_moves: PlannedMoves::default(),
            count_policy: ShardCountPolicy::new(shard_count),
            persisted_count: shard_count,
            initial_count: shard_count,
            inherited_added_shard: None,
            active_shard_count: None,
            added_shard_deadlines: BTreeMap::new(),
            election_time: now,
            rejoin_deadline: now,
        }
    }

    pub fn adopt_state(&mut self, state: &mut ClusterState, is_of_previous_term: bool) {
        let indexer_ids: BTreeSet<_> = state.list_members(Role::Indexer).map(|member| member.id).collect();
        self.placer.adopt_indexers(indexer_ids.iter().copied().collect());
        self.placer.standbys.clone_from(&state.shard_standbys);
        self.inherited_added_shard = (state.first_added_shard.take())
            .filter(|_| is_of_previous_term && !indexer_ids.is_empty())
            .map(|shard| (shard, indexer_ids));
    }

    pub fn record_epoch_report(&mut self, id: NodeId) {
        if let Some((_, indexer_ids)) = &mut self.inherited_added_shard {
            indexer_ids.remove(&id);
        }
    }

    pub fn record_rejoin(&mut self, now: MonotonicTime) {
        self.rejoin_deadline = now + REJOIN_DELAY;
    }

    pub fn get_desired_count(&self) -> u16 {
        self.count_policy.get_desired_count()
    }

    pub fn needs_shards(&self) -> bool {
        self.get_desired_count() > self.persisted_count
    }

    pub fn list_expected_shards(&self, id: NodeId, now: MonotonicTime) -> Vec<ShardId> {
        let mut shards = self.placer.list_expected_shards(id);
        shards.extend(self.planned_moves.list_arriving_shards(id, now));
        shards
    }

    pub fn list_departing_shards(&self, id: NodeId) -> Vec<ShardId> {
        self.planned_moves.list_departing_shards(id)
    }

    /// Returns whether the planned moves have changed.
    pub fn update_owners(
        &mut self,
        state: &mut ClusterState,
        observations: &Observations,
        config: &CoordinatorConfig,
    ) -> bool {
        self.update_shard_count(state, observations, config);
        let has_new_moves = observations.is_record_fresh() && self.place_shards(state, observations, config);
        self.count_active_shards(state, observations);
        has_new_moves
    }

    fn update_shard_count(
        &mut self,
        state: &ClusterState,
        observations: &Observations,
        config: &CoordinatorConfig,
    ) {
        let now = observations.get_tick_time();
        if state.shard_owners.iter().all(Option::is_none) {
            self.count_policy.expect_arrivals(now);
        }
        // Dead indexers may still be listed beside their replacements.
        let count_indexers = |status| {
            (observations.list_role(Role::Indexer))
                .filter(|row| {
                    row.member.status == status
                        && row.heartbeats.has_heartbeat
                        && !observations.has_timed_out(row)
                })
                .count()
        };
        let shard_count = compute_shard_count(count_indexers(MemberStatus::Ready), config);
        self.count_policy.add_sample(shard_count, count_indexers(MemberStatus::Draining) > 0, now);
    }

    fn place_shards(
        &mut self,
        state: &mut ClusterState,
        observations: &Observations,
        config: &CoordinatorConfig,
    ) -> bool {
        let now = observations.get_tick_time();
        if let Some((shard, _)) =
            self.inherited_added_shard.take_if(|(_, indexer_ids)| indexer_ids.is_empty())
        {
            self.initial_count = shard.0;
        }
        state.first_added_shard = Some(ShardId(self.initial_count));
        let owners = &mut state.shard_owners;
        if !owners.is_empty() && self.active_shard_count == Some(owners.len()) {
            let added_shards = (owners.len() as u16..self.persisted_count).map(ShardId);
            self.added_shard_deadlines.extend(added_shards.map(|shard| (shard, now + HANDOVER_TIMEOUT)));
        }
        owners.resize(owners.len().max(usize::from(self.persisted_count)), None);
        let indexers = list_indexers(&state.members, observations);
        let targets = &mut self.planned_moves.list_targets(owners);
        self.placer.assign_orphaned_shards(targets, &indexers, config, now);
        if observations.has_new_sample {
            self.placer.sample_load(owners, &indexers);
            for outlier in indexers.iter().filter(|indexer| indexer.ejection_cause.is_some()) {
                self.placer.shed_shards(targets, &indexers, outlier, now);
            }
            // New shards will go to the indexer for which they are being added.
            let idle_count = indexers.iter().filter(|indexer| indexer.shards.is_empty()).count();
            if !self.needs_shards() && (now >= self.rejoin_deadline || 2 * idle_count > indexers.len()) {
                self.placer.rebalance_shards(targets, &indexers, now);
            }
            self.placer.plan_standbys(owners, &indexers);
            state.shard_standbys.clone_from(&self.placer.standbys);
        }
        self.planned_moves.assign_targets(owners, targets, &indexers, now)
    }

    fn count_active_shards(&mut self, state: &ClusterState, observations: &Observations) {
        let now = observations.get_tick_time();
        let mut shards: BTreeSet<_> =
            self.planned_moves.list_released_shards(now).map(|(shard, _)| shard).collect();
        for row in observations.list_role(Role::Indexer) {
            // A silent indexer stays a member during a store outage.
            if (!row.load.is_store_unreachable || row.load.is_store_slow)
                && observations.measure_heartbeat_age(row) < LOAD_REPORT_LIFETIME
                && !observations.link_failures.unreachable_owners.contains(&row.member.id)
            {
                let served_shards = row.load.shards.iter().map(|load| load.shard);
                shards.extend(served_shards.filter(|shard| !row.load.loading_shards.contains(shard)));
            }
        }
        self.added_shard_deadlines.retain(|shard, deadline| now < *deadline && !shards.contains(shard));
        shards.extend(self.added_shard_deadlines.keys());
        if shards.len() >= state.get_shard_count()
            || now - self.election_time >= ASSIGNMENT_LIFETIME
            || self.active_shard_count.is_some()
        {
            self.active_shard_count = Some(shards.len());
        }
    }

    /// Plans the next owners of the shards of `expected_failures`. Returns whether the plan has changed.
    pub fn plan_successors(
        &mut self,
        state: &ClusterState,
        observations: &Observations,
        expected_failures: &[NodeId],
    ) -> bool {
        let mut successors = if expected_failures.is_empty() {
            Vec::new()
        } else {
            list_indexers(&state.members, observations)
        };
        successors.retain(|indexer| !expected_failures.contains(&indexer.member.id));
        self.placer.plan_successors(&state.shard_owners, &successors)
    }
}
