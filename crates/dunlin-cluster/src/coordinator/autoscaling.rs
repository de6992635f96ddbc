//! The desired size of a tier: quick to grow, slow to shrink.
//!
//! Every second gives a recommendation, and the desired count is the highest one within the scale-in delay.
//! Invariant: only load raises the signal. Growth derives from the nodes that exist, so it does not compound while
//! new nodes are starting, and the extra nodes of a rolling update are not kept.

use std::collections::VecDeque;
use std::time::Duration;

use dunlin_core::MonotonicTime;

use crate::{MemberStatus, Role, TierScaling};

/// Leaves room for bursts and for the loss of a node.
const TARGET_UTILIZATION: f32 = 0.6;
/// Between these two, the tier keeps its size.
const SCALE_OUT_UTILIZATION: f32 = 0.7;
const SCALE_IN_UTILIZATION: f32 = 0.45;
/// The mean fraction of refused requests above which the tier is saturated.
const SATURATED_REFUSED_FRACTION: f32 = 0.01;
/// Above this, a tier is saturated even if its queues are in sockets and in its clients.
const SATURATED_UTILIZATION: f32 = 0.85;
/// A saturated tier is grown by a factor in this range.
const SATURATED_GROWTH: (f32, f32) = (1.25, 8.0);
/// The least for indexers that delay or refuse writes. Shippers then buffer lines, which hides part of the demand.
const MIN_BACKPRESSURE_GROWTH: f32 = 2.0;
/// One node can then fail without an outage.
const MIN_NODE_COUNT: u32 = 2;
/// Growth needs this many consecutive samples, so that one spike starts no nodes.
const CONFIRMATION_SAMPLE_COUNT: usize = 3;
/// A leader that inherits no signal adopts the current count during this many samples, while members join.
const ADOPTION_SAMPLE_COUNT: usize = 10;
/// The same after a full stop, when a node may first need a machine or its image.
const RESTART_SAMPLE_COUNT: usize = 120;

#[derive(Clone, Copy)]
pub(super) struct NodeSample {
    pub status: MemberStatus,
    pub cpu_utilization: f32,
    pub queue_pressure: f32,
    pub refused_fraction: f32,
}

pub(super) struct TierScaler {
    role: Role,
    scale_in_delay: Duration,
    recent_counts: VecDeque<u32>,
    sample_count: usize,
    /// The cluster has run before, and neither has a signal been inherited nor a node drained.
    is_restarting: bool,
    /// The recommendations within the delay that no later one has reached, so highest and oldest first.
    peaks: VecDeque<(MonotonicTime, u32)>,
    scaling: TierScaling,
}

impl TierScaler {
    pub fn new(role: Role, scale_in_delay: Duration, is_new_cluster: bool) -> Self {
        Self {
            role,
            scale_in_delay,
            recent_counts: VecDeque::new(),
            sample_count: 0,
            is_restarting: !is_new_cluster,
            peaks: VecDeque::new(),
            scaling: TierScaling::default(),
        }
    }

    /// Continues from the previous leader's signal.
    pub fn inherit_count(&mut self, desired_count: u32, now: MonotonicTime) {
        (self.sample_count, self.peaks) = (ADOPTION_SAMPLE_COUNT, [(now, desired_count)].into());
        (self.scaling.desired_count, self.is_restarting) = (desired_count, false);
        self.recent_counts.clear();
    }

    /// The desired count, unless it still follows the current one.
    pub fn get_settled_count(&self) -> Option<u32> {
        (self.sample_count >= ADOPTION_SAMPLE_COUNT).then_some(self.scaling.desired_count)
    }

    pub fn get_scaling(&self) -> &TierScaling {
        &self.scaling
    }

    /// Keeps the signal at least at its value for the scale-in delay after `now`. During an outage requests fail
    /// cheaply, so the load says nothing about the demand.
    pub fn hold_count(&mut self, now: MonotonicTime) {
        if self.get_settled_count().is_some() {
            self.peaks = [(now, self.scaling.desired_count)].into();
        }
    }

    /// `demand_ratio` is the work that was lately offered to the tier, over the work that it completed.
    pub fn add_sample(
        &mut self,
        nodes: impl Iterator<Item = NodeSample>,
        demand_ratio: f32,
        now: MonotonicTime,
    ) {
        let nodes: Vec<_> = nodes.collect();
        let current_count = nodes.iter().filter(|node| node.status != MemberStatus::Draining).count() as u32;
        self.sample_count += 1;
        self.is_restarting &=
            self.sample_count <= RESTART_SAMPLE_COUNT && current_count as usize == nodes.len();
        let is_adopting = self.sample_count <= ADOPTION_SAMPLE_COUNT || self.is_restarting;
        let base_count =
            if is_adopting { current_count } else { current_count.min(self.scaling.desired_count) };
        let (count, cpu_utilization, reason) = recommend_count(self.role, &nodes, demand_ratio, base_count);
        if self.recent_counts.len() == CONFIRMATION_SAMPLE_COUNT {
            self.recent_counts.pop_front();
        }
        self.recent_counts.push_back(count);
        let is_confirmable = self.recent_counts.len() == CONFIRMATION_SAMPLE_COUNT;
        let confirmed_count =
            self.recent_counts.iter().copied().min().filter(|_| is_confirmable).unwrap_or(0);
        let kept_count = if is_adopting { current_count } else { count.min(base_count) };
        let peak = confirmed_count.max(kept_count).max(MIN_NODE_COUNT);
        self.peaks.retain(|&(time, count)| count > peak && now - time < self.scale_in_delay);
        self.peaks.push_back((now, peak));
        let desired_count = self.peaks.front().map_or(peak, |&(_, count)| count);
        let mut reasons = vec![reason];
        if desired_count == MIN_NODE_COUNT && count < MIN_NODE_COUNT {
            reasons.push(format!("a tier needs at least {MIN_NODE_COUNT} nodes"));
        } else if desired_count > count {
            reasons
                .push(format!("{desired_count} nodes were needed within the last {:?}", self.scale_in_delay));
        } else if desired_count < count {
            reasons.push(format!("growth waits for {CONFIRMATION_SAMPLE_COUNT} consecutive samples"));
        }
        self.scaling = TierScaling { current_count, desired_count, cpu_utilization, reasons };
    }
}

/// Returns the count that this sample calls for, the mean CPU utilization and the reason. `base_count` is the
/// current count without the nodes that the signal did not ask for.
fn recommend_count(
    role: Role,
    nodes: &[NodeSample],
    demand_ratio: f32,
    base_count: u32,
) -> (u32, f32, String) {
    let ready_count = nodes.iter().filter(|node| node.status == MemberStatus::Ready).count().max(1) as f32;
    // The load of draining nodes counts, since the ready ones will inherit it.
    let compute_mean = |get_value: fn(&NodeSample) -> f32| {
        nodes.iter().filter(|node| node.status != MemberStatus::Joining).map(get_value).sum::<f32>()
            / ready_count
    };
    let utilization = compute_mean(|node| node.cpu_utilization).abs();
    // Capped, so that one node with a long queue does not stand for the tier.
    let queue_pressure = compute_mean(|node| node.queue_pressure.min(2.0));
    let refused_fraction = compute_mean(|node| node.refused_fraction);
    let cpu_count = (ready_count * utilization / TARGET_UTILIZATION).ceil() as u32;
    let min_count = (ready_count * utilization / SCALE_OUT_UTILIZATION).ceil() as u32;
    let cpu_reason = format!(
        "CPU utilization is {:.0}%, against a target of {:.0}%",
        100.0 * utilization,
        100.0 * TARGET_UTILIZATION
    );
    let has_backpressure = queue_pressure >= 1.0 || refused_fraction > SATURATED_REFUSED_FRACTION;
    let is_saturated = has_backpressure || utilization > SATURATED_UTILIZATION;
    // Queues on idle nodes are waiting for the store or for one hot shard, which more nodes would not help.
    let (count, reason) = if is_saturated && utilization >= SCALE_IN_UTILIZATION {
        let growth = utilization / TARGET_UTILIZATION * demand_ratio;
        let min_growth = if has_backpressure && role == Role::Indexer {
            MIN_BACKPRESSURE_GROWTH
        } else {
            SATURATED_GROWTH.0
        };
        let count = (ready_count * growth.clamp(min_growth, SATURATED_GROWTH.1)).ceil() as u32;
        let unanswered_percent = 100.0 * (1.0 - 1.0 / demand_ratio);
        (
            count,
            format!(
                "{cpu_reason}; queues are at {queue_pressure:.1} times their limit and {unanswered_percent:.0}% of the offered work is refused or unanswered"
            ),
        )
    } else if utilization > SCALE_OUT_UTILIZATION {
        (cpu_count, cpu_reason)
    } else if utilization < SCALE_IN_UTILIZATION && !is_saturated {
        // At most half of the nodes, and their caches, go in one step.
        (cpu_count.clamp(base_count.div_ceil(2), base_count).max(min_count), cpu_reason)
    } else {
        (base_count.max(min_count), cpu_reason)
    };
    (count, utilization.min(1.0), reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Fixture(TierScaler, MonotonicTime);

    impl Fixture {
        fn new() -> Self {
            Self(TierScaler::new(Role::Searcher, Duration::from_secs(120), true), MonotonicTime::default())
        }

        /// Returns the desired count after `sample_count` seconds of this load.
        fn run_load(
            &mut self,
            sample_count: u32,
            node_count: usize,
            cpu_utilization: f32,
            refused_fraction: f32,
        ) -> u32 {
            let node = NodeSample {
                status: MemberStatus::Ready,
                cpu_utilization,
                queue_pressure: 0.0,
                refused_fraction,
            };
            for _ in 0..sample_count {
                self.1 = self.1 + Duration::from_secs(1);
                self.0.add_sample(
                    std::iter::repeat_n(node, node_count),
                    1.0 / (1.0 - refused_fraction),
                    self.1,
                );
            }
            self.0.get_scaling().desired_count
        }
    }

    #[test]
    fn extra_nodes_of_rolling_update_do_not_raise_the_signal() {
        for total_utilization in [0.0, 4.0, 5.2, 5.5] {
            let mut fixture = Fixture::new();
            for node_count in [8, 10, 12, 8] {
                assert_eq!(fixture.run_load(20, node_count, total_utilization / node_count as f32, 0.0), 8);
            }
        }
    }

    #[test]
    fn nodes_that_start_late_after_a_full_stop_are_kept() {
        for (inherited_count, expected_count) in [(None, 6), (Some(2), 2)] {
            let mut fixture = Fixture::new();
            fixture.0 = TierScaler::new(Role::Searcher, Duration::from_secs(120), false);
            inherited_count.into_iter().for_each(|count| fixture.0.inherit_count(count, fixture.1));
            fixture.run_load(15, 1, 0.0, 0.0);
            assert_eq!(fixture.run_load(120, 6, 0.0, 0.0), expected_count);
            assert!(fixture.run_load(120, 6, 0.0, 0.0) <= 3);
        }
    }

    /// 7.5 times a load of 60% is 4.5 times the capacity.
    #[test]
    fn overload_without_refusals_asks_for_whole_increase_at_once() {
        let Fixture(mut scaler, now) = Fixture::new();
        let node = NodeSample {
            status: MemberStatus::Ready,
            cpu_utilization: 1.0,
            queue_pressure: 20.0,
            refused_fraction: 0.0,
        };
        (0..3).for_each(|_| scaler.add_sample(std::iter::repeat_n(node, 200), 4.5, now));
        assert!(scaler.get_scaling().desired_count.abs_diff(1_500) <= 1, "{:?}", scaler.get_scaling());
    }

    #[test]
    fn ignores_spike_and_grows_without_compounding() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.run_load(10, 200, 0.55, 0.0), 200);
        assert_eq!(fixture.run_load(2, 200, 0.875, 0.0), 200);
        assert_eq!(fixture.run_load(1, 200, 0.875, 0.0), 292);
        assert_eq!(fixture.run_load(3, 200, 1.0, 0.75), 1_334);
        assert_eq!(fixture.run_load(60, 200, 1.0, 0.75), 1_334);
    }

    #[test]
    fn few_refusals_double_indexers_but_not_searchers() {
        for (role, expected_count) in [(Role::Indexer, 20), (Role::Searcher, 14)] {
            let mut fixture = Fixture::new();
            fixture.0.role = role;
            assert_eq!(fixture.run_load(20, 10, 0.8, 0.02), expected_count);
        }
    }

    #[test]
    fn halves_at_most_once_per_delay() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.run_load(10, 1_500, 0.5, 0.0), 1_500);
        assert_eq!(fixture.run_load(119, 1_500, 0.05, 0.0), 1_500);
        assert_eq!(fixture.run_load(1, 1_500, 0.05, 0.0), 750);
        assert_eq!(fixture.run_load(119, 750, 0.1, 0.0), 750);
        assert_eq!(fixture.run_load(1, 750, 0.1, 0.0), 375);
    }

    #[test]
    fn refusals_on_idle_nodes_change_nothing_and_minimum_holds() {
        assert_eq!(Fixture::new().run_load(500, 10, 0.1, 0.9), 10);
        assert_eq!(Fixture::new().run_load(500, 2, 0.0, 0.0), 2);
        assert_eq!(Fixture::new().run_load(1, 0, 0.0, 0.0), 2);
    }
}
