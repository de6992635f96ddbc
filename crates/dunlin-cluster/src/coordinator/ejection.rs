//! Ejects the members that are much slower than their tier's median. `journal/outlier-ejection.md` has the measurements.
//!
//! Invariants: at most a tenth of a tier, or one member, is ejected, and never its last ready member. Nobody is
//! ejected while the others lack the CPU for its load, or, except for a stalled indexer, while the median is slow.
//! An ejection and the count of relapses
//! are part of the published state, so they outlive an election.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};

use crate::delay_meter::NodeDelays;
use crate::{LoadReport, Member, Role};

/// Up to this CPU utilization, a member's own work cannot explain its event loop lag, even counting the kernel's share.
const IDLE_UTILIZATION: f32 = 0.3;
/// An indexer also counts as idle at its tier's median utilization, up to this.
const MAX_IDLE_UTILIZATION: f32 = 0.45;
const MEMBERS_PER_EJECTION: usize = 10;
/// The highest mean CPU utilization that an ejection may leave to the other members.
const MAX_REMAINING_UTILIZATION: f32 = 0.9;
/// A member is confirmed as an outlier if it was one in the last sample, and in this many of the last 8.
const CONFIRMATION_SAMPLE_COUNT: u32 = 5;
/// An indexer is also confirmed after this many consecutive stalls, since its shards have no other server and their
/// requests must outlast both the detection and the takeover.
const STALL_CONFIRMATION_SAMPLE_COUNT: u32 = 3;
/// An ejected member returns once it has been normal for this long. Each relapse doubles it.
const FIRST_RETURN_DELAY: Duration = Duration::from_secs(30);
/// It is ready for clients again after this long, however often it has relapsed: that moves no data, and a node that
/// is not ready blocks rolling updates.
const READINESS_DELAY: Duration = Duration::from_secs(20);
const MAX_DOUBLING_COUNT: u8 = 6;
/// After each such period without an outlying sample, one relapse is forgotten.
const RELAPSE_RETENTION: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Symptom {
    /// It is denied the CPU, so its machine is the cause.
    Stall,
    /// Its work queues. The cause may also be its load or the store.
    Backlog,
}

struct Signal {
    name: &'static str,
    symptom: Symptom,
    /// `None` if the member has no measurement.
    get_value: fn(&HealthSample) -> Option<f32>,
    /// A value above this is slow. It is also an outlier if it is above `median_ratio` times the median.
    slow_value: f32,
    median_ratio: f32,
}

const REFUSAL_SIGNAL_NAME: &str = "refused fraction";
/// Refusals make an outlier only if they occurred in this many of the last 8 samples. A healthy owner refuses a hot index
/// for about 5 s until the index has more shards, and shedding its other shards would not shorten that.
const REFUSAL_SAMPLE_COUNT: u32 = 4;

const SIGNALS: [Signal; 5] = [
    Signal {
        name: "event loop lag in seconds, with idle CPU",
        symptom: Symptom::Stall,
        get_value: |sample| Some(sample.delays.event_loop_lag.as_secs_f32()),
        slow_value: 0.025,
        median_ratio: 5.0,
    },
    Signal {
        name: "event loop lag in seconds",
        symptom: Symptom::Backlog,
        get_value: |sample| Some(sample.delays.event_loop_lag.as_secs_f32()),
        slow_value: 0.1,
        median_ratio: 5.0,
    },
    Signal {
        name: "round trip time in seconds",
        symptom: Symptom::Backlog,
        get_value: |sample| Some(sample.delays.round_trip_time.as_secs_f32()),
        slow_value: 0.075,
        median_ratio: 5.0,
    },
    Signal {
        name: "log upload duration in seconds",
        symptom: Symptom::Backlog,
        get_value: |sample| Some(sample.load.log_upload_duration?.as_secs_f32()),
        slow_value: 0.4,
        median_ratio: 2.5,
    },
    Signal {
        name: REFUSAL_SIGNAL_NAME,
        symptom: Symptom::Backlog,
        get_value: |sample| Some(sample.load.refused_fraction),
        slow_value: 0.05,
        median_ratio: 5.0,
    },
];

/// A machine that loses its CPU in slices of milliseconds passes no limit of `SIGNALS`, but sets the tier's tail latency.
/// This signal applies to an indexer's smoothed value, once that was an outlier in `PERSISTENT_SAMPLE_COUNT` of 16 samples.
const PERSISTENT_SIGNAL: Signal = Signal {
    name: "persistent timer lag in seconds",
    symptom: Symptom::Backlog,
    get_value: |sample| Some(sample.delays.timer_lag.as_secs_f32().min(0.02)),
    slow_value: 0.004,
    median_ratio: 3.0,
};
const PERSISTENT_SAMPLE_COUNT: u32 = 10;
/// Above this multiple of the median CPU utilization, an indexer's own load may cause its timer lag.
const MAX_NORMAL_LOAD_RATIO: f32 = 1.3;
const TIMER_LAG_SMOOTHING_FACTOR: f32 = 0.5;

/// A ready member's last heartbeat.
pub(super) struct HealthSample<'a> {
    /// Its entry in the next state.
    pub member: &'a mut Arc<Member>,
    pub cpu_utilization: f32,
    pub delays: NodeDelays,
    pub load: &'a LoadReport,
}

struct HealthRecord {
    /// One bit per sample, the last one lowest.
    outlier_bits: u8,
    /// The same for the samples in which an indexer's symptom was a stall.
    stall_bits: u8,
    /// The same for the samples whose only outlying signal was the refused fraction.
    refusal_bits: u8,
    /// The same for `PERSISTENT_SIGNAL`, and its smoothed value.
    persistent_bits: u16,
    timer_lag_seconds: f32,
    /// Of the last sample.
    symptom: Option<Symptom>,
    /// The last outlying sample, or the last change of `ejection_count`.
    reset_time: MonotonicTime,
}

impl HealthRecord {
    /// Returns `PERSISTENT_SIGNAL` with its value and `median`, if it applies.
    fn add_timer_lag(
        &mut self,
        sample: &HealthSample,
        median: f32,
        median_utilization: f32,
    ) -> Option<(&'static Signal, f32, f32)> {
        let (signal, value) = (&PERSISTENT_SIGNAL, &mut self.timer_lag_seconds);
        *value += TIMER_LAG_SMOOTHING_FACTOR * ((signal.get_value)(sample)? - *value);
        let is_outlier = *value > signal.slow_value.max(signal.median_ratio * median)
            && sample.cpu_utilization <= IDLE_UTILIZATION.max(MAX_NORMAL_LOAD_RATIO * median_utilization);
        self.persistent_bits = self.persistent_bits << 1 | u16::from(is_outlier);
        (is_outlier && self.persistent_bits.count_ones() >= PERSISTENT_SAMPLE_COUNT)
            .then_some((signal, *value, median))
    }
}

/// Judges one tier.
#[derive(Default)]
pub(super) struct OutlierDetector {
    records: BTreeMap<NodeId, HealthRecord>,
}

impl OutlierDetector {
    /// `None` unless the member is a confirmed outlier.
    pub fn get_symptom(&self, id: NodeId) -> Option<Symptom> {
        let record = self.records.get(&id)?;
        record.symptom.filter(|_| {
            record.outlier_bits.count_ones() >= CONFIRMATION_SAMPLE_COUNT
                || record.stall_bits.trailing_ones() >= STALL_CONFIRMATION_SAMPLE_COUNT
        })
    }

    /// Whether the member was an outlier in one of the last two samples, confirmed or not.
    pub fn is_recent_outlier(&self, id: NodeId) -> bool {
        self.records.get(&id).is_some_and(|record| record.outlier_bits & 0b11 != 0)
    }

    /// Called once a second with the tier's ready members. Returns whether it changed any of them.
    pub fn update_ejections(&mut self, samples: &mut [HealthSample], now: MonotonicTime) -> bool {
        let medians =
            SIGNALS.each_ref().map(|signal| compute_median(samples.iter().filter_map(signal.get_value)));
        let is_tier_slow = SIGNALS.iter().zip(medians).any(|(signal, median)| median > signal.slow_value);
        let median_utilization = compute_median(samples.iter().map(|sample| sample.cpu_utilization));
        let median_timer_lag = compute_median(self.records.values().map(|record| record.timer_lag_seconds));
        let member_count = samples.len();
        let max_ejected_count =
            (member_count / MEMBERS_PER_EJECTION).max(1).min(member_count.saturating_sub(1));
        let mut ejected_count = samples.iter().filter(|sample| sample.member.is_ejected).count();
        let total_utilization: f32 = samples.iter().map(|sample| sample.cpu_utilization).sum();
        let (mut old_records, mut has_changes) = (std::mem::take(&mut self.records), false);
        for sample in samples {
            let Member { id, role, mut is_ejected, mut ejection_count, .. } = **sample.member;
            let max_idle_utilization =
                if role == Role::Indexer { MAX_IDLE_UTILIZATION } else { IDLE_UTILIZATION };
            let is_idle =
                sample.cpu_utilization <= median_utilization.clamp(IDLE_UTILIZATION, max_idle_utilization);
            let mut slow_signals = (SIGNALS.iter().zip(medians))
                .filter_map(|(signal, median)| Some((signal, (signal.get_value)(sample)?, median)))
                .filter(|(signal, value, _)| {
                    *value > signal.slow_value && (is_idle || signal.symptom != Symptom::Stall)
                })
                // A searcher's backlog follows from its queries and fills. Moving them would only add fills.
                .filter(|(signal, ..)| role == Role::Indexer || signal.symptom == Symptom::Stall);
            let cause = slow_signals.find(|(signal, value, median)| *value > signal.median_ratio * median);
            let mut record = old_records.remove(&id).unwrap_or(HealthRecord {
                outlier_bits: 0,
                stall_bits: 0,
                refusal_bits: 0,
                persistent_bits: 0,
                timer_lag_seconds: 0.0,
                symptom: None,
                reset_time: now,
            });
            let is_refusal = cause.is_some_and(|(signal, ..)| signal.name == REFUSAL_SIGNAL_NAME);
            record.refusal_bits = record.refusal_bits << 1 | u8::from(is_refusal);
            let cause = cause.filter(|_| {
                !is_refusal || is_ejected || record.refusal_bits.count_ones() >= REFUSAL_SAMPLE_COUNT
            });
            let persistent_cause = record
                .add_timer_lag(sample, median_timer_lag, median_utilization)
                .filter(|_| role == Role::Indexer);
            let cause = cause.or(persistent_cause);
            // A backlog in the tier cannot explain a stall, and one stalled indexer can cause that backlog.
            record.symptom = (cause.map(|(signal, ..)| signal.symptom))
                .filter(|&symptom| !is_tier_slow || (role, symptom) == (Role::Indexer, Symptom::Stall));
            record.outlier_bits = record.outlier_bits << 1 | u8::from(record.symptom.is_some());
            let is_stalled_indexer = role == Role::Indexer && record.symptom == Some(Symptom::Stall);
            record.stall_bits = record.stall_bits << 1 | u8::from(is_stalled_indexer);
            if cause.is_some() {
                record.reset_time = now;
            } else if !is_ejected && now - record.reset_time >= RELAPSE_RETENTION {
                (ejection_count, record.reset_time) = (ejection_count.saturating_sub(1), now);
            }
            let has_recovered = now - record.reset_time >= compute_return_delay(ejection_count);
            let was_slow = sample.member.is_slow && now - record.reset_time < READINESS_DELAY;
            self.records.insert(id, record);
            let address = &sample.member.rpc_address;
            if is_ejected && (has_recovered || ejected_count > max_ejected_count) {
                tracing::info!(%id, %address, has_recovered, "an ejected member returns");
                (is_ejected, ejected_count) = (false, ejected_count - 1);
            } else if let Some((signal, value, median)) = cause
                && !is_ejected
                && self.get_symptom(id).is_some()
                && ejected_count < max_ejected_count
                && total_utilization < (member_count - ejected_count - 1) as f32 * MAX_REMAINING_UTILIZATION
            {
                tracing::warn!(%id, %address, signal = signal.name, value, median, "ejected a slow member");
                (is_ejected, ejected_count) = (true, ejected_count + 1);
                ejection_count = ejection_count.saturating_add(1).min(MAX_DOUBLING_COUNT + 1);
            }
            let is_slow = is_ejected && (was_slow || self.get_symptom(id).is_some());
            let old = &**sample.member;
            if (is_ejected, is_slow, ejection_count) != (old.is_ejected, old.is_slow, old.ejection_count) {
                *sample.member = Arc::new(Member { is_ejected, is_slow, ejection_count, ..old.clone() });
                has_changes = true;
            }
        }
        has_changes
    }
}

/// The lower median, so that the faster of two members is the reference.
fn compute_median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values: Vec<_> = values.collect();
    let Some(last_index) = values.len().checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(last_index / 2, f32::total_cmp).1
}

fn compute_return_delay(ejection_count: u8) -> Duration {
    FIRST_RETURN_DELAY * (1 << ejection_count.saturating_sub(1).min(MAX_DOUBLING_COUNT))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Address;

    struct Tier {
        detector: OutlierDetector,
        members: Vec<Arc<Member>>,
        cpu_utilization: f32,
        now: MonotonicTime,
    }

    impl Tier {
        fn new(role: Role, member_count: u64, cpu_utilization: f32) -> Self {
            let members =
                (0..member_count).map(|id| Arc::new(Member::new(NodeId(id), role, Address::new("node"))));
            Self {
                detector: Default::default(),
                members: members.collect(),
                cpu_utilization,
                now: Default::default(),
            }
        }

        /// Returns the number of ejected members after the first `slow_count` have lagged for `sample_count` seconds.
        fn run_samples(&mut self, sample_count: usize, slow_count: u64) -> usize {
            let load = LoadReport::default();
            for _ in 0..sample_count {
                self.now = self.now + Duration::from_secs(1);
                let samples = self.members.iter_mut().map(|member| {
                    let event_loop_lag =
                        Duration::from_millis(if member.id.0 < slow_count { 150 } else { 1 });
                    let delays = NodeDelays { event_loop_lag, ..NodeDelays::default() };
                    HealthSample { member, cpu_utilization: self.cpu_utilization, delays, load: &load }
                });
                self.detector.update_ejections(&mut samples.collect::<Vec<_>>(), self.now);
            }
            self.members.iter().filter(|member| member.is_ejected).count()
        }
    }

    #[test]
    fn ejects_after_five_samples_and_doubles_return_delay_after_relapse() {
        let mut tier = Tier::new(Role::Indexer, 6, 0.5);
        for return_delay in [30, 60, 120] {
            assert_eq!([tier.run_samples(4, 1), tier.run_samples(1, 1), tier.run_samples(500, 1)], [0, 1, 1]);
            assert_eq!([tier.run_samples(return_delay - 1, 0), tier.run_samples(1, 0)], [1, 0]);
        }
        tier.run_samples(5, 1);
        assert!(tier.run_samples(19, 0) == 1 && tier.members[0].is_slow);
        assert!(tier.run_samples(1, 0) == 1 && !tier.members[0].is_slow);
        tier.run_samples(2_400, 0);
        assert_eq!(tier.members[0].ejection_count, 0);
    }

    #[test]
    fn ejects_for_refusals_alone_only_after_eight_samples() {
        let mut tier = Tier::new(Role::Indexer, 6, 0.5);
        let loads =
            [0.5, 0.0].map(|refused_fraction| LoadReport { refused_fraction, ..LoadReport::default() });
        for sample_count in 1..=8 {
            let samples = tier.members.iter_mut().map(|member| {
                let load = &loads[usize::from(member.id.0 > 0)];
                HealthSample { member, cpu_utilization: 0.5, delays: NodeDelays::default(), load }
            });
            tier.detector.update_ejections(&mut samples.collect::<Vec<_>>(), tier.now);
            assert_eq!(tier.members[0].is_ejected, sample_count == 8);
        }
    }

    #[test]
    fn ejects_only_an_indexer_after_three_consecutive_stalls() {
        let mut tier = Tier::new(Role::Indexer, 6, 0.2);
        assert_eq!([tier.run_samples(1, 1), tier.run_samples(1, 0), tier.run_samples(2, 1)], [0, 0, 0]);
        assert_eq!(tier.run_samples(1, 1), 1);
        assert_eq!(Tier::new(Role::Searcher, 6, 0.2).run_samples(4, 1), 0);
    }

    #[test]
    fn ejects_at_most_a_tenth_and_nobody_from_slow_or_full_tier() {
        assert_eq!(Tier::new(Role::Indexer, 60, 0.5).run_samples(60, 20), 6);
        assert_eq!(Tier::new(Role::Indexer, 60, 0.5).run_samples(60, 31), 0);
        assert_eq!(Tier::new(Role::Indexer, 6, 0.8).run_samples(60, 1), 0);
        assert_eq!(Tier::new(Role::Indexer, 60, 0.8).run_samples(60, 1), 1);
        assert_eq!(Tier::new(Role::Searcher, 60, 0.4).run_samples(60, 1), 0);
        assert_eq!(Tier::new(Role::Searcher, 60, 0.2).run_samples(60, 1), 1);
    }

    #[test]
    fn last_ready_member_returns_although_it_is_slow() {
        let mut tier = Tier::new(Role::Indexer, 2, 0.2);
        assert_eq!(tier.run_samples(5, 1), 1);
        tier.members.pop();
        assert_eq!(tier.run_samples(1, 1), 0);
    }
}
