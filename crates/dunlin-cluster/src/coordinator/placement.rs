//! Which indexer owns a shard.
//!
//! A move makes a shard's requests wait for a commit and a claim, so balancing is reluctant: it starts only for
//! an indexer that is nearly empty or short of CPU, and every move strictly narrows a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dunlin_core::limits::MAX_SHARD_COUNT;
use dunlin_core::{MonotonicTime, NodeId, ShardId};

use super::CoordinatorConfig;
use super::health::EjectionCause;
use crate::{Member, ShardLoad, Zone};

/// The share of a new one-second sample in a smoothed rate.
const SMOOTHING_FACTOR: f64 = 0.1;
/// A shard weighs its write rate plus the larger of this rate and half the mean, so idle shards spread too.
const MIN_BASE_BYTES_PER_SECOND: f64 = 250_000.0;
/// An indexer below this fraction of both the mean weight and the mean shard count is given shards.
const UNDERLOADED_RATIO: f64 = 0.6;
/// An indexer above this multiple of the mean weight gives shards away, if it is also busy.
const OVERLOADED_RATIO: f64 = 1.2;
/// Of CPU utilization, or of queue pressure.
pub(super) const BUSY_UTILIZATION: f32 = 0.75;
/// The number of consecutive samples for which an indexer must be busy and overloaded.
const BUSY_SAMPLE_COUNT: u32 = 20;
/// Moves wait until every shard is being served, but no longer than this after the last change.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);
/// When most shards need an owner and indexers are missing, they are assigned once no further indexer has arrived
/// for this long, and at the latest after the timeout. Otherwise the first to arrive would get all of them.
const ARRIVAL_PERIOD: Duration = Duration::from_millis(1_500);
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Balancing proceeds in steps that move one shard in this many, so that few requests wait at any time.
const SHARDS_PER_MOVE: usize = 32;
/// A bulk for many indexes waits for any moving shard, so fewer and larger steps delay fewer bulks.
const MIN_MOVES_PER_STEP: usize = 16;
const STEP_INTERVAL: Duration = Duration::from_millis(1_900);
/// The pause after balancing, unless an indexer has no shard at all.
const REBALANCE_INTERVAL: Duration = Duration::from_secs(30);
/// A shard above this multiple of the mean shard's weight may be what makes its owner slow. If its next owner is
/// also ejected within the interval, the shard stays there, where admission throttles its heaviest index.
const HEAVY_SHARD_RATIO: f64 = 4.0;
const HEAVY_SHED_INTERVAL: Duration = Duration::from_secs(600);
/// For this long, balancing prefers the shards of a lost or ejected indexer, of which their new owners have cached least.
const DISPLACEMENT_RETENTION: Duration = Duration::from_secs(600);

pub(super) fn compute_shard_count(indexer_count: usize, config: &CoordinatorConfig) -> u16 {
    indexer_count.saturating_mul(config.shards_per_indexer).clamp(1, MAX_SHARD_COUNT) as u16
}

pub(super) struct IndexerLoad<'a> {
    pub member: &'a Member,
    pub cpu_utilization: f32,
    pub queue_pressure: f32,
    /// Set while it is ejected and still an outlier.
    pub ejection_cause: Option<EjectionCause>,
    pub is_recent_outlier: bool,
    pub was_ejected: bool,
    /// The shards that it serves.
    pub shards: &'a [ShardLoad],
}

impl IndexerLoad<'_> {
    fn can_take_shards(&self) -> bool {
        self.member.can_take_work()
    }

    fn can_keep_shards(&self) -> bool {
        self.member.is_ready() && self.member.is_live()
    }

    pub fn is_stalling(&self) -> bool {
        self.ejection_cause == Some(EjectionCause::Stall)
    }

    pub fn serves_shard(&self, shard_index: usize) -> bool {
        self.shards.iter().any(|load| usize::from(load.shard.0) == shard_index)
    }
}

#[derive(Default)]
pub(super) struct ShardPlacer {
    /// Smoothed bytes per second, by shard number.
    write_rates: Vec<f64>,
    /// By shard number, the next owners of the suspected indexers' shards.
    successors: BTreeMap<usize, NodeId>,
    /// The indexers that could take shards in the last tick.
    eligible_indexers: Vec<NodeId>,
    /// The first and the last of the latest series of arrivals.
    arrival_times: Option<(MonotonicTime, MonotonicTime)>,
    busy_sample_count: u32,
    /// By shard number, when a heavy shard left an ejected indexer.
    heavy_shed_times: BTreeMap<usize, MonotonicTime>,
    /// By shard number, when a shard left a lost or ejected indexer.
    displacement_times: BTreeMap<usize, MonotonicTime>,
    change_time: MonotonicTime,
    rebalance_time: Option<MonotonicTime>,
    /// Set from the first step until no move narrows a gap.
    goal: Option<BalancingGoal>,
}

/// One indexer that is empty or busy must not cause moves between the others.
enum BalancingGoal {
    /// Move shards to these underloaded indexers.
    Fill(BTreeSet<NodeId>),
    /// Move shards from the indexers above `OVERLOADED_RATIO`.
    Offload,
}

fn list_zones<'a>(indexers: &[IndexerLoad<'a>]) -> BTreeMap<NodeId, &'a Zone> {
    indexers.iter().map(|indexer| (indexer.member.id, &indexer.member.zone)).collect()
}

/// The total weight of each indexer that can take shards.
struct Totals(BTreeMap<NodeId, f64>);

impl Totals {
    fn new(owners: &[Option<NodeId>], indexers: &[IndexerLoad], weights: &[f64]) -> Self {
        let eligible = indexers.iter().filter(|indexer| indexer.can_take_shards());
        let mut totals = Self(eligible.map(|indexer| (indexer.member.id, 0.0)).collect());
        owners.iter().zip(weights).for_each(|(owner, weight)| totals.add_weight(*owner, *weight));
        totals
    }

    fn add_weight(&mut self, owner: Option<NodeId>, weight: f64) {
        if let Some(total) = owner.and_then(|owner| self.0.get_mut(&owner)) {
            *total += weight;
        }
    }

    fn find_lightest(&self) -> Option<NodeId> {
        self.0.iter().min_by(|left, right| left.1.total_cmp(right.1)).map(|(id, _)| *id)
    }

    fn list_ascending(&self) -> Vec<(NodeId, f64)> {
        let mut totals: Vec<_> = self.0.iter().map(|(id, total)| (*id, *total)).collect();
        totals.sort_by(|left, right| left.1.total_cmp(&right.1));
        totals
    }
}

impl ShardPlacer {
    fn compute_weights(&self, shard_count: usize) -> Vec<f64> {
        let base =
            MIN_BASE_BYTES_PER_SECOND.max(self.write_rates.iter().sum::<f64>() / (2 * shard_count) as f64);
        (0..shard_count).map(|index| base + self.write_rates.get(index).unwrap_or(&0.0)).collect()
    }

    pub fn sample_load(&mut self, owners: &[Option<NodeId>], indexers: &[IndexerLoad]) {
        self.write_rates.resize(owners.len(), 0.0);
        for load in indexers.iter().flat_map(|indexer| indexer.shards) {
            if let Some(rate) = self.write_rates.get_mut(usize::from(load.shard.0)) {
                *rate += SMOOTHING_FACTOR * (load.bytes_per_second as f64 - *rate);
            }
        }
    }

    /// Assigns the shards whose owner is gone, draining or isolated.
    pub fn assign_orphaned_shards(
        &mut self,
        owners: &mut [Option<NodeId>],
        indexers: &[IndexerLoad],
        config: &CoordinatorConfig,
        now: MonotonicTime,
    ) {
        let mut new_owners = self.choose_new_owners(owners, indexers);
        if self.track_arrivals(indexers, now)
            && usize::from(compute_shard_count(self.eligible_indexers.len(), config)) < owners.len()
        {
            let are_most_orphaned = 2 * new_owners.len() > owners.len();
            // After an election without a state, a missing indexer may be serving an unassigned shard.
            new_owners.retain(|&(index, _)| {
                !are_most_orphaned && owners[index].is_some()
                    || indexers.iter().any(|indexer| indexer.serves_shard(index))
            });
        }
        for (index, owner) in new_owners {
            let remaining_owner =
                owners[index].filter(|owner| indexers.iter().any(|indexer| indexer.member.id == *owner));
            self.displacement_times.extend(owners[index].map(|_| (index, now)));
            owners[index] = owner.or(remaining_owner);
            self.change_time = now;
        }
    }

    /// The indexers `ids` of an adopted state do not count as arrivals.
    pub fn adopt_indexers(&mut self, ids: Vec<NodeId>) {
        self.eligible_indexers = ids;
    }

    /// Returns whether more indexers are probably about to arrive.
    fn track_arrivals(&mut self, indexers: &[IndexerLoad], now: MonotonicTime) -> bool {
        let eligible = indexers.iter().filter(|indexer| indexer.can_take_shards());
        let ids: Vec<_> = eligible.map(|indexer| indexer.member.id).collect();
        self.arrival_times.take_if(|(_, last_time)| now - *last_time >= ARRIVAL_PERIOD);
        if ids.iter().any(|id| !self.eligible_indexers.contains(id)) {
            self.arrival_times.get_or_insert((now, now)).1 = now;
        }
        self.eligible_indexers = ids;
        self.arrival_times.is_some_and(|(first_time, _)| now - first_time < ARRIVAL_TIMEOUT)
    }

    /// Decides where the shards of the owners that are not in `unsuspected_indexers` would go. Returns whether
    /// that has changed.
    pub fn plan_successors(
        &mut self,
        owners: &[Option<NodeId>],
        unsuspected_indexers: &[IndexerLoad],
    ) -> bool {
        let new_owners = self.choose_new_owners(owners, unsuspected_indexers);
        let successors = new_owners.into_iter().filter_map(|(index, owner)| Some((index, owner?))).collect();
        std::mem::replace(&mut self.successors, successors) != self.successors
    }

    pub fn list_expected_shards(&self, successor: NodeId) -> Vec<ShardId> {
        let entries = self.successors.iter().filter(|(_, id)| **id == successor);
        entries.map(|(index, _)| ShardId(*index as u16)).collect()
    }

    /// For each shard whose owner is not an eligible one of `indexers`, heaviest first, the lightest indexer.
    fn choose_new_owners(
        &self,
        owners: &[Option<NodeId>],
        indexers: &[IndexerLoad],
    ) -> Vec<(usize, Option<NodeId>)> {
        let weights = self.compute_weights(owners.len());
        let mut totals = Totals::new(owners, indexers, &weights);
        // A shard goes to an indexer that already serves it or prepares to, and is counted before the others are spread.
        let find_preferred_owner = |index| {
            let server =
                indexers.iter().find(|indexer| indexer.can_take_shards() && indexer.serves_shard(index));
            let successor = self.successors.get(&index).copied().filter(|id| totals.0.contains_key(id));
            server.map(|indexer| indexer.member.id).or(successor)
        };
        let can_keep_shards = |owner| {
            totals.0.contains_key(&owner)
                || indexers.iter().any(|indexer| indexer.member.id == owner && indexer.can_keep_shards())
        };
        let mut orphans: Vec<_> = (0..owners.len())
            .filter(|&index| !owners[index].is_some_and(can_keep_shards))
            .map(|index| (index, find_preferred_owner(index)))
            .collect();
        orphans.sort_by_key(|&(index, owner)| (owner.is_none(), std::cmp::Reverse(weights[index] as u64)));
        let zones = list_zones(indexers);
        let max_total = OVERLOADED_RATIO * weights.iter().sum::<f64>() / totals.0.len() as f64;
        for (index, owner) in &mut orphans {
            // The shard of a draining indexer stays in its zone, unless that would overload its next owner.
            let is_draining = |indexer: &&IndexerLoad| {
                Some(indexer.member.id) == owners[*index] && indexer.member.is_live()
            };
            let neighbor = indexers.iter().find(is_draining).and_then(|source| {
                let neighbors = totals.0.iter().filter(|(id, _)| *zones[id] == source.member.zone);
                let (id, total) = neighbors.min_by(|left, right| left.1.total_cmp(right.1))?;
                (total + weights[*index] <= max_total).then_some(*id)
            });
            *owner = owner.or(neighbor).or(totals.find_lightest());
            totals.add_weight(*owner, weights[*index]);
        }
        orphans
    }

    /// Called once per sample while the ejected `outlier` stays slow. If it is stalling, it sheds all shards at once.
    /// Otherwise it sheds one per step, and its heaviest last.
    pub fn shed_shards(
        &mut self,
        owners: &mut [Option<NodeId>],
        indexers: &[IndexerLoad],
        outlier: &IndexerLoad,
        now: MonotonicTime,
    ) {
        let weights = self.compute_weights(owners.len());
        let mut totals = Totals::new(owners, indexers, &weights);
        // An outlier may be ejected a moment later, and the shard would then move twice.
        for indexer in indexers.iter().filter(|indexer| indexer.is_recent_outlier) {
            totals.0.remove(&indexer.member.id);
        }
        let heavy_weight = HEAVY_SHARD_RATIO * weights.iter().sum::<f64>() / weights.len() as f64;
        self.heavy_shed_times.retain(|_, time| now - *time < HEAVY_SHED_INTERVAL);
        let mut shards: Vec<_> = (0..owners.len())
            .filter(|index| {
                owners[*index] == Some(outlier.member.id) && !self.heavy_shed_times.contains_key(index)
            })
            .collect();
        shards.sort_by(|left, right| weights[*right].total_cmp(&weights[*left]));
        if !outlier.is_stalling() {
            let is_due = now - self.change_time >= STEP_INTERVAL;
            shards = shards.get(1).or(shards.first()).filter(|_| is_due).into_iter().copied().collect();
        }
        for index in shards {
            let Some(target) = totals.find_lightest() else { return };
            totals.add_weight(Some(target), weights[index]);
            (owners[index], self.change_time) = (Some(target), now);
            self.displacement_times.insert(index, now);
            self.heavy_shed_times.extend((weights[index] > heavy_weight).then_some((index, now)));
        }
    }

    /// Called once per sample.
    pub fn rebalance_shards(
        &mut self,
        owners: &mut [Option<NodeId>],
        indexers: &[IndexerLoad],
        now: MonotonicTime,
    ) {
        let weights = self.compute_weights(owners.len());
        let mut totals = Totals::new(owners, indexers, &weights);
        let Some(lightest_total) = totals.0.values().copied().reduce(f64::min) else { return };
        let mean = totals.0.values().sum::<f64>() / totals.0.len() as f64;
        let is_busy = indexers.iter().any(|indexer| {
            indexer.cpu_utilization.max(indexer.queue_pressure) > BUSY_UTILIZATION
                && totals.0.get(&indexer.member.id).is_some_and(|total| *total > OVERLOADED_RATIO * mean)
        });
        self.busy_sample_count = if is_busy { self.busy_sample_count + 1 } else { 0 };
        let is_settled = owners.iter().enumerate().all(|(index, owner)| {
            indexers.iter().any(|indexer| Some(indexer.member.id) == *owner && indexer.serves_shard(index))
        });
        let is_due =
            lightest_total == 0.0 || self.rebalance_time.is_none_or(|time| now - time >= REBALANCE_INTERVAL);
        let is_underloaded = |(id, total): (&NodeId, &f64)| {
            let shard_count = owners.iter().filter(|owner| **owner == Some(*id)).count();
            *total < UNDERLOADED_RATIO * mean
                && ((shard_count * totals.0.len()) as f64) < UNDERLOADED_RATIO * owners.len() as f64
        };
        if is_due && totals.0.iter().any(is_underloaded) {
            let ids = totals.0.iter().filter(|&entry| is_underloaded(entry)).map(|(id, _)| *id);
            match &mut self.goal {
                Some(BalancingGoal::Fill(targets)) => targets.extend(ids),
                goal => *goal = Some(BalancingGoal::Fill(ids.collect())),
            }
        } else if is_due && self.busy_sample_count >= BUSY_SAMPLE_COUNT {
            self.goal.get_or_insert(BalancingGoal::Offload);
        }
        let step_interval = if is_settled { STEP_INTERVAL } else { SETTLE_TIMEOUT };
        let Some(goal) = self.goal.as_ref().filter(|_| now - self.change_time >= step_interval) else {
            return;
        };
        self.displacement_times.retain(|_, time| now - *time < DISPLACEMENT_RETENTION);
        // A shard that stays in its zone keeps its searchers.
        let zones = list_zones(indexers);
        let get_zone = |id: NodeId| zones.get(&id);
        for _ in 0..owners.len().div_ceil(SHARDS_PER_MOVE).max(MIN_MOVES_PER_STEP) {
            let is_displaced = |index, _| self.displacement_times.contains_key(&index);
            let is_within_zone = |index: usize, target| owners[index].and_then(get_zone) == get_zone(target);
            let Some((index, target)) = find_move(owners, &weights, &totals, mean, goal, is_displaced)
                .or_else(|| find_move(owners, &weights, &totals, mean, goal, is_within_zone))
                .or_else(|| find_move(owners, &weights, &totals, mean, goal, |_, _| true))
            else {
                self.goal = None;
                return;
            };
            totals.add_weight(owners[index], -weights[index]);
            totals.add_weight(Some(target), weights[index]);
            owners[index] = Some(target);
            self.displacement_times.remove(&index);
            (self.change_time, self.rebalance_time, self.busy_sample_count) = (now, Some(now), 0);
            // An indexer that was ejected may become slow again, so it gets one shard per step.
            if indexers.iter().any(|indexer| indexer.member.id == target && indexer.was_ejected) {
                return;
            }
        }
    }
}

/// A move that narrows the gap between the lightest target of `goal` and the heaviest source that has one. It takes the
/// shard that brings either closest to `mean`, since a source that falls far below it would need a move itself.
fn find_move(
    owners: &[Option<NodeId>],
    weights: &[f64],
    totals: &Totals,
    mean: f64,
    goal: &BalancingGoal,
    is_candidate: impl Fn(usize, NodeId) -> bool,
) -> Option<(usize, NodeId)> {
    let totals = totals.list_ascending();
    let (&(target, target_total), source_ratio) = match goal {
        BalancingGoal::Fill(targets) => (totals.iter().find(|(id, _)| targets.contains(id))?, 1.0),
        BalancingGoal::Offload => (totals.first()?, OVERLOADED_RATIO),
    };
    totals.iter().rev().filter(|(_, total)| *total > source_ratio * mean).find_map(
        |&(source, source_total)| {
            let gap = source_total - target_total;
            let ideal_weight = (source_total - mean).min(mean - target_total);
            let compute_error = |index: usize| (weights[index] - ideal_weight).abs();
            // The catalog stays, since every node that resolves a name would wait for it.
            (1..owners.len())
                .filter(|&index| {
                    // A gap of many shards cannot be narrowed by a tenth in one move.
                    owners[index] == Some(source)
                        && is_candidate(index, target)
                        && gap > 0.15 * mean
                        && (gap - 2.0 * weights[index]).abs() < gap - 0.1 * gap.min(weights[index])
                })
                .min_by(|&left, &right| compute_error(left).total_cmp(&compute_error(right)))
                .map(|index| (index, target))
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a restart of the whole cluster, the first indexer to join is assigned every shard.
    #[test]
    fn spreads_shards_from_one_indexer_over_many() {
        let (mut owners, weights) = (vec![Some(NodeId(0)); 480], vec![1.0; 480]);
        let mut totals = Totals((0..60).map(|id| (NodeId(id), if id == 0 { 480.0 } else { 0.0 })).collect());
        let goal = BalancingGoal::Fill((1..60).map(NodeId).collect());
        while let Some((index, target)) = find_move(&owners, &weights, &totals, 8.0, &goal, |_, _| true) {
            totals.add_weight(owners[index].replace(target), -1.0);
            totals.add_weight(Some(target), 1.0);
        }
        assert!(totals.0.values().all(|&total| total == 8.0), "{:?}", totals.0);
    }

    #[test]
    fn moves_shards_only_to_underloaded_or_from_overloaded_indexers() {
        let owners: Vec<_> = (0..24).map(|index| Some(NodeId(index / 8))).collect();
        let weights: Vec<_> = (0..24).map(|index| [1.15, 1.0, 0.85][index / 8]).collect();
        let totals = Totals([(NodeId(0), 9.2), (NodeId(1), 8.0), (NodeId(2), 6.8)].into());
        let find_fill = |id| {
            find_move(&owners, &weights, &totals, 8.0, &BalancingGoal::Fill([NodeId(id)].into()), |_, _| true)
        };
        assert_eq!((find_fill(2), find_fill(1)), (Some((1, NodeId(2))), None));
        assert_eq!(find_move(&owners, &weights, &totals, 8.0, &BalancingGoal::Offload, |_, _| true), None);
    }
}
