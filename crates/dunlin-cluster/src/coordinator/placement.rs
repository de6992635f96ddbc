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
/// Per sample.
const PEAK_DECAY_FACTOR: f32 = 0.9;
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
/// Replaces it while only planned moves are unfinished. Their owners still serve, and may be unable to commit for long.
const PLANNED_MOVE_TIMEOUT: Duration = Duration::from_secs(8);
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

/// Of the mean weight. A standby is replaced once a failure would leave it this far above another indexer.
const MAX_STANDBY_GAP: f64 = 0.15;
/// The same for the failure itself, at which the standby's copies are worth more.
const MAX_SUCCESSOR_GAP: f64 = 0.5;

pub(super) fn compute_shard_count(indexer_count: usize, config: &CoordinatorConfig) -> u16 {
    indexer_count.saturating_mul(config.shards_per_indexer).clamp(1, MAX_SHARD_COUNT) as u16
}

pub(super) struct IndexerLoad<'a> {
    pub member: &'a Member,
    pub cpu_utilization: f32,
    pub queue_pressure: f32,
    pub is_refusing: bool,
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
    /// Whether a sample has had any shard.
    has_rates: bool,
    /// By shard number, the next owners of the suspected indexers' shards.
    successors: BTreeMap<usize, NodeId>,
    /// See [`crate::ClusterState::shard_standbys`].
    pub standbys: BTreeMap<ShardId, NodeId>,
    /// The indexers that could take shards in the last tick.
    eligible_indexers: Vec<NodeId>,
    /// The first and the last of the latest series of arrivals.
    arrival_times: Option<(MonotonicTime, MonotonicTime)>,
    busy_sample_count: u32,
    /// The highest recent CPU utilization of each indexer. One that waits for the store uses little for a moment.
    peak_utilizations: BTreeMap<NodeId, f32>,
    /// The last assignment of a failed owner's shard.
    failover_time: Option<MonotonicTime>,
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

    /// How far `id` is above the lightest indexer.
    fn measure_gap(&self, id: NodeId) -> Option<f64> {
        Some(self.0.get(&id)? - self.0.values().copied().reduce(f64::min)?)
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
                // A new leader's first decisions need the full rates.
                let factor = if self.has_rates { SMOOTHING_FACTOR } else { 1.0 };
                *rate += factor * (load.bytes_per_second as f64 - *rate);
            }
        }
        let decay_peak = |indexer: &IndexerLoad| {
            let peak =
                self.peak_utilizations.get(&indexer.member.id).map_or(0.0, |peak| peak * PEAK_DECAY_FACTOR);
            (indexer.member.id, peak.max(indexer.cpu_utilization))
        };
        self.peak_utilizations = indexers.iter().map(decay_peak).collect();
        self.has_rates |= indexers.iter().any(|indexer| !indexer.shards.is_empty());
    }

    /// Called once per sample. Spreads the standbys of each failure domain's shards over the other indexers, so that the
    /// domain's failure leaves those evenly loaded. A domain is a zone if the others can replace it, and otherwise an indexer.
    pub fn plan_standbys(&mut self, owners: &[Option<NodeId>], indexers: &[IndexerLoad]) {
        let (weights, zones) = (self.compute_weights(owners.len()), list_zones(indexers));
        let mut own_totals = Totals::new(owners, indexers, &weights);
        let indexer_count = own_totals.0.len();
        let mean = weights.iter().sum::<f64>() / indexer_count.max(1) as f64;
        // A light indexer would otherwise become the standby of a shard of every domain.
        own_totals.0.values_mut().for_each(|total| *total = total.max(mean));
        let find_domain = |id: NodeId| {
            let zone = *zones.get(&id)?;
            let zone_count = own_totals.0.keys().filter(|id| zones[id] == zone).count();
            Some((zone, (zone_count.max(1) > indexer_count - zone_count).then_some(id)))
        };
        let domains: BTreeMap<_, _> = zones.keys().filter_map(|&id| Some((id, find_domain(id)?))).collect();
        let mut shard_counts = BTreeMap::<NodeId, usize>::new();
        self.standbys.values().for_each(|id| *shard_counts.entry(*id).or_default() += 1);
        let mut shards = Vec::from_iter(0..owners.len());
        shards.sort_by_key(|&index| std::cmp::Reverse(weights[index] as u64));
        let mut totals_by_domain = BTreeMap::new();
        for index in shards {
            let Some(&domain) = owners[index].and_then(|owner| domains.get(&owner)) else { continue };
            let totals = totals_by_domain.entry(domain).or_insert_with(|| {
                let others = own_totals.0.iter().filter(|(id, _)| domains[id] != domain);
                Totals(others.map(|(id, total)| (*id, *total)).collect())
            });
            let shard = ShardId(index as u16);
            // Neither a standby's ejection nor unfinished balancing is worth new copies.
            let is_kept = |id: &NodeId| match totals.measure_gap(*id) {
                Some(gap) => gap <= MAX_STANDBY_GAP * mean || self.goal.is_some(),
                None => indexers.iter().any(|indexer| {
                    indexer.member.id == *id && indexer.can_keep_shards() && domains[id] != domain
                }),
            };
            if !self.standbys.get(&shard).is_some_and(is_kept) {
                let min_total = totals.0.values().copied().fold(f64::MAX, f64::min);
                let candidates =
                    totals.0.iter().filter(|(_, total)| **total - min_total <= MAX_STANDBY_GAP / 2.0 * mean);
                let Some((&id, _)) = candidates.min_by_key(|(id, _)| shard_counts.get(id).copied()) else {
                    continue;
                };
                *shard_counts.entry(id).or_default() += 1;
                if let Some(previous_id) = self.standbys.insert(shard, id) {
                    shard_counts.entry(previous_id).and_modify(|count| *count -= 1);
                }
            }
            totals.add_weight(self.standbys.get(&shard).copied(), weights[index]);
        }
    }

    /// The standby of shard `index`, unless it is no candidate of `totals`, or much heavier than another.
    fn find_standby(&self, index: usize, totals: &Totals) -> Option<NodeId> {
        let mean = totals.0.values().sum::<f64>() / totals.0.len() as f64;
        let standby = *self.standbys.get(&ShardId(index as u16))?;
        (totals.measure_gap(standby)? <= MAX_SUCCESSOR_GAP * mean).then_some(standby)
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
            if owners[index].is_some() && remaining_owner.is_none() {
                self.failover_time = Some(now);
            }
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

    /// For each shard whose owner is not an eligible one of `indexers`, heaviest first, its standby or the lightest indexer.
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
            *owner = owner.or(neighbor).or(self.find_standby(*index, &totals)).or(totals.find_lightest());
            totals.add_weight(*owner, weights[*index]);
        }
        orphans
    }

    /// Called once per sample while the ejected `outlier` stays slow. If it is stalling, it sheds all shards at once.
    /// Otherwise it sheds one per step, its heaviest last, and only to an indexer that has the capacity for it.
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
        // CPU per weight, as the whole tier spends it. An idle indexer has no such figure of its own.
        let cpu_per_weight = indexers.iter().map(|indexer| f64::from(indexer.cpu_utilization)).sum::<f64>()
            / weights.iter().sum::<f64>();
        let is_overloaded =
            |indexer: &IndexerLoad| indexer.is_refusing || indexer.queue_pressure > BUSY_UTILIZATION;
        let has_capacity = |id: NodeId, total: f64| {
            indexers.iter().find(|indexer| indexer.member.id == id).is_some_and(|indexer| {
                let served_weight: f64 =
                    indexer.shards.iter().filter_map(|load| weights.get(usize::from(load.shard.0))).sum();
                let peak =
                    self.peak_utilizations.get(&id).map_or(0.0, |peak| *peak).max(indexer.cpu_utilization);
                let utilization = f64::from(peak) + (total - served_weight) * cpu_per_weight;
                !is_overloaded(indexer) && utilization <= f64::from(BUSY_UTILIZATION)
            })
        };
        let heavy_weight = HEAVY_SHARD_RATIO * weights.iter().sum::<f64>() / weights.len() as f64;
        self.heavy_shed_times.retain(|_, time| now - *time < HEAVY_SHED_INTERVAL);
        let mut shards: Vec<_> = (0..owners.len())
            .filter(|index| {
                owners[*index] == Some(outlier.member.id) && !self.heavy_shed_times.contains_key(index)
            })
            .collect();
        shards.sort_by(|left, right| weights[*right].total_cmp(&weights[*left]));
        if !outlier.is_stalling() {
            // A successor's backlog ends by itself.
            let is_due = now - self.change_time >= STEP_INTERVAL
                && self.failover_time.is_none_or(|time| now - time >= SETTLE_TIMEOUT);
            shards = shards.get(1).or(shards.first()).filter(|_| is_due).into_iter().copied().collect();
        }
        for index in shards {
            let target = if outlier.is_stalling() {
                self.find_standby(index, &totals).or(totals.find_lightest())
            } else {
                let mut candidates = totals.list_ascending().into_iter();
                candidates.find(|(id, total)| has_capacity(*id, total + weights[index])).map(|(id, _)| id)
            };
            let Some(target) = target else { return };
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
        // An ejected indexer takes no shard, but gives some if it has more than its share.
        let mean_of_all = weights.iter().sum::<f64>() / indexers.len() as f64;
        for indexer in
            indexers.iter().filter(|indexer| indexer.can_keep_shards() && !indexer.can_take_shards())
        {
            let own_weights =
                owners.iter().zip(&weights).filter(|(owner, _)| **owner == Some(indexer.member.id));
            let total: f64 = own_weights.map(|(_, weight)| weight).sum();
            totals.0.extend((total > OVERLOADED_RATIO * mean_of_all).then_some((indexer.member.id, total)));
        }
        let mean = totals.0.values().sum::<f64>() / totals.0.len() as f64;
        let is_busy = indexers.iter().any(|indexer| {
            indexer.cpu_utilization.max(indexer.queue_pressure) > BUSY_UTILIZATION
                && totals.0.get(&indexer.member.id).is_some_and(|total| *total > OVERLOADED_RATIO * mean)
        });
        self.busy_sample_count = if is_busy { self.busy_sample_count + 1 } else { 0 };
        let is_settled = owners.iter().enumerate().all(|(index, owner)| {
            indexers.iter().any(|indexer| Some(indexer.member.id) == *owner && indexer.serves_shard(index))
        });
        let are_all_served =
            (0..owners.len()).all(|index| indexers.iter().any(|indexer| indexer.serves_shard(index)));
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
        let step_interval = match (is_settled, are_all_served) {
            (true, _) => STEP_INTERVAL,
            (false, true) => PLANNED_MOVE_TIMEOUT,
            (false, false) => SETTLE_TIMEOUT,
        };
        let Some(goal) = self.goal.as_ref().filter(|_| now - self.change_time >= step_interval) else {
            return;
        };
        self.displacement_times.retain(|_, time| now - *time < DISPLACEMENT_RETENTION);
        // A shard that stays in its zone keeps its searchers.
        let zones = list_zones(indexers);
        let get_zone = |id: NodeId| zones.get(&id);
        let mut has_paused_target = false;
        for _ in 0..owners.len().div_ceil(SHARDS_PER_MOVE).max(MIN_MOVES_PER_STEP) {
            let is_displaced = |index, _| self.displacement_times.contains_key(&index);
            let is_within_zone = |index: usize, target| owners[index].and_then(get_zone) == get_zone(target);
            let Some((index, target)) = find_move(owners, &weights, &totals, mean, goal, is_displaced)
                .or_else(|| find_move(owners, &weights, &totals, mean, goal, is_within_zone))
                .or_else(|| find_move(owners, &weights, &totals, mean, goal, |_, _| true))
            else {
                self.goal.take_if(|_| !has_paused_target);
                return;
            };
            totals.add_weight(owners[index], -weights[index]);
            totals.add_weight(Some(target), weights[index]);
            owners[index] = Some(target);
            self.displacement_times.remove(&index);
            (self.change_time, self.rebalance_time, self.busy_sample_count) = (now, Some(now), 0);
            // An indexer that was ejected may become slow again, so it gets one shard per step.
            if indexers.iter().any(|indexer| indexer.member.id == target && indexer.was_ejected) {
                totals.0.remove(&target);
                has_paused_target = true;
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
        BalancingGoal::Fill(targets) => {
            (totals.iter().find(|(id, total)| targets.contains(id) && *total < mean)?, 1.0)
        }
        BalancingGoal::Offload => (totals.first().filter(|(_, total)| *total < mean)?, OVERLOADED_RATIO),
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

    /// Indexer `id` is in zone `id % zone_count`, and owns the shards whose remainder by `indexer_count` is `id`.
    struct Tier {
        members: Vec<Member>,
        loads: Vec<Vec<ShardLoad>>,
        owners: Vec<Option<NodeId>>,
    }

    impl Tier {
        fn new(indexer_count: u64, zone_count: u64, get_rate: fn(u64) -> u64) -> Self {
            let create_member = |id: u64| Member {
                zone: Zone::new(&(id % zone_count).to_string()),
                ..Member::new(NodeId(id), crate::Role::Indexer, crate::Address::new(format!("node-{id}")))
            };
            let create_load =
                |shard| ShardLoad { shard: ShardId(shard as u16), bytes_per_second: get_rate(shard) };
            let list_loads = |id| (0..8).map(|row| create_load(row * indexer_count + id)).collect();
            Self {
                members: (0..indexer_count).map(create_member).collect(),
                loads: (0..indexer_count).map(list_loads).collect(),
                owners: (0..8 * indexer_count).map(|shard| Some(NodeId(shard % indexer_count))).collect(),
            }
        }

        fn list_indexers(&self, cpu_utilization: f32) -> Vec<IndexerLoad<'_>> {
            let members = self.members.iter().zip(&self.loads);
            Vec::from_iter(members.map(|(member, shards)| IndexerLoad {
                member,
                cpu_utilization,
                queue_pressure: 0.0,
                is_refusing: false,
                ejection_cause: None,
                is_recent_outlier: false,
                was_ejected: false,
                shards,
            }))
        }
    }

    #[test]
    fn new_leader_gives_the_shards_of_a_failed_domain_to_their_standbys_and_spreads_their_load() {
        let get_rate = |shard| 1_000_000 + shard * 7_919 % 13 * 200_000;
        for (indexer_count, zone_count) in [(6, 3), (6, 1), (60, 3), (60, 1)] {
            let (tier, mut placer) = (Tier::new(indexer_count, zone_count, get_rate), ShardPlacer::default());
            let mut indexers = tier.list_indexers(0.5);
            placer.sample_load(&tier.owners, &indexers);
            placer.plan_standbys(&tier.owners, &indexers);
            let standbys = placer.standbys.clone();
            placer.plan_standbys(&tier.owners, &indexers);
            assert_eq!(placer.standbys, standbys);
            assert!(
                (0..indexer_count)
                    .all(|id| standbys.values().filter(|standby| standby.0 == id).count() <= 16)
            );

            let domain_count = if zone_count > 1 { zone_count } else { indexer_count };
            indexers.retain(|indexer| indexer.member.id.0 % domain_count != 0);
            let (mut owners, weights) = (tier.owners.clone(), placer.compute_weights(tier.owners.len()));
            let next_placer = ShardPlacer { standbys: standbys.clone(), ..ShardPlacer::default() };
            for (index, owner) in next_placer.choose_new_owners(&tier.owners, &indexers) {
                assert_eq!(owner, Some(standbys[&ShardId(index as u16)]));
                owners[index] = owner;
            }
            let totals = Totals::new(&owners, &indexers, &weights);
            let max_total = OVERLOADED_RATIO * weights.iter().sum::<f64>() / indexers.len() as f64;
            assert!(totals.0.values().all(|total| *total < max_total), "{:?}", totals.0);
        }
    }

    #[test]
    fn backlogged_indexer_sheds_only_to_indexers_with_capacity() {
        for (cpu_utilization, is_refusing, are_others_refusing, expected_count) in
            [(0.5, false, false, 1), (0.7, false, false, 0), (0.7, true, false, 0), (0.5, true, true, 0)]
        {
            let (mut tier, mut placer) = (Tier::new(6, 3, |_| 1_000_000), ShardPlacer::default());
            tier.members[0].quarantine = Some(crate::QuarantineCause::Slow);
            let (mut owners, mut indexers) = (tier.owners.clone(), tier.list_indexers(cpu_utilization));
            indexers.iter_mut().for_each(|indexer| indexer.is_refusing = are_others_refusing);
            (indexers[0].is_refusing, indexers[0].ejection_cause) =
                (is_refusing, Some(EjectionCause::Backlog));
            placer.shed_shards(&mut owners, &indexers, &indexers[0], MonotonicTime(STEP_INTERVAL));
            assert_eq!(
                owners.iter().zip(&tier.owners).filter(|(new, old)| new != old).count(),
                expected_count
            );
        }
    }

    #[test]
    fn successor_sheds_nothing_during_its_first_30_seconds() {
        let (mut tier, mut placer) = (Tier::new(6, 3, |_| 1_000_000), ShardPlacer::default());
        tier.members[1].quarantine = Some(crate::QuarantineCause::Slow);
        let (mut owners, mut indexers) = (tier.owners.clone(), tier.list_indexers(0.3));
        placer.adopt_indexers(indexers.iter().map(|indexer| indexer.member.id).collect());
        indexers.remove(0);
        indexers[0].ejection_cause = Some(EjectionCause::Backlog);
        placer.assign_orphaned_shards(
            &mut owners,
            &indexers,
            &CoordinatorConfig::default(),
            MonotonicTime::default(),
        );
        for (seconds, expected_count) in [(6, 8), (30, 7)] {
            placer.shed_shards(
                &mut owners,
                &indexers,
                &indexers[0],
                MonotonicTime(Duration::from_secs(seconds)),
            );
            assert_eq!(owners.iter().filter(|owner| **owner == Some(NodeId(1))).count(), expected_count);
        }
    }

    /// Indexers 4 and 5 are empty, and 0, which is ejected, has their shards. 4 was ejected before.
    #[test]
    fn returned_indexers_are_filled_from_an_ejected_one_and_beside_unfinished_moves() {
        let (mut tier, mut placer) = (Tier::new(6, 3, |_| 1_000_000), ShardPlacer::default());
        tier.members[0].quarantine = Some(crate::QuarantineCause::Slow);
        let moved_loads = [std::mem::take(&mut tier.loads[4]), std::mem::take(&mut tier.loads[5])].concat();
        moved_loads.iter().for_each(|load| tier.owners[usize::from(load.shard.0)] = Some(NodeId(0)));
        tier.loads[0].extend(moved_loads);
        let (mut owners, mut indexers) = (tier.owners.clone(), tier.list_indexers(0.7));
        indexers[4].was_ejected = true;
        for (seconds, expected_counts) in [(100, [15, 8, 8, 8, 1, 8]), (108, [14, 8, 8, 8, 2, 8])] {
            placer.rebalance_shards(&mut owners, &indexers, MonotonicTime(Duration::from_secs(seconds)));
            let count_shards = |id| owners.iter().filter(|owner| **owner == Some(NodeId(id))).count();
            let counts = [0, 1, 2, 3, 4, 5].map(count_shards);
            assert_eq!(counts, expected_counts);
        }
    }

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
