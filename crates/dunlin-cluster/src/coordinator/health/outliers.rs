//! Ejects the members that are much slower than their tier's median. `journal/outlier-ejection.md` has the measurements.
//!
//! Invariant: nobody is ejected while the others lack the CPU for its load, or, except for a stalled indexer, while the
//! median is slow or the network congested.

use std::time::Duration;

use dunlin_core::MonotonicTime;

use super::{Decision, Health, MemberObservations, Observations, compute_backoff};
use crate::{QuarantineCause, Role};

/// A higher event loop lag is caused by a member's load or its machine.
pub(super) const MAX_IDLE_LAG_SECONDS: f32 = 0.025;
/// Up to this CPU utilization, a member's own work cannot explain its event loop lag, even counting the kernel's share.
const IDLE_UTILIZATION: f32 = 0.3;
/// An indexer also counts as idle at its tier's median utilization, up to this.
const MAX_IDLE_UTILIZATION: f32 = 0.45;
/// The highest mean CPU utilization that an ejection may leave to the other members.
const MAX_REMAINING_UTILIZATION: f32 = 0.9;
/// A member is confirmed as an outlier if it was one in the last sample, and in this many of the last 8.
const CONFIRMATION_SAMPLE_COUNT: u32 = 5;
/// An indexer is also confirmed after this many consecutive stalls, since its shards have no other server and their
/// requests must outlast both the detection and the takeover.
const STALL_CONFIRMATION_SAMPLE_COUNT: u32 = 3;
/// An ejected member is ready for clients again after this long, whatever its backoff: that moves no data, and a node
/// that is not ready blocks rolling updates.
const READINESS_DELAY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EjectionCause {
    /// It is denied the CPU, so its machine is the cause.
    Stall,
    /// Its work queues. The cause may also be its load or the store.
    Backlog,
}

struct Signal {
    name: &'static str,
    cause: EjectionCause,
    /// `None` if the member has no measurement.
    get_value: fn(&MemberObservations) -> Option<f32>,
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
        cause: EjectionCause::Stall,
        get_value: |row| Some(row.delays.event_loop_lag.as_secs_f32()),
        slow_value: MAX_IDLE_LAG_SECONDS,
        median_ratio: 5.0,
    },
    Signal {
        name: "event loop lag in seconds",
        cause: EjectionCause::Backlog,
        get_value: |row| Some(row.delays.event_loop_lag.as_secs_f32()),
        slow_value: 0.1,
        median_ratio: 5.0,
    },
    Signal {
        name: "round trip time in seconds",
        cause: EjectionCause::Backlog,
        get_value: |row| Some(row.delays.round_trip_time.as_secs_f32()),
        slow_value: 0.075,
        median_ratio: 5.0,
    },
    Signal {
        name: "log upload duration in seconds",
        cause: EjectionCause::Backlog,
        get_value: |row| Some(row.load.log_upload_duration?.as_secs_f32()),
        slow_value: 0.4,
        median_ratio: 2.5,
    },
    Signal {
        name: REFUSAL_SIGNAL_NAME,
        cause: EjectionCause::Backlog,
        get_value: |row| Some(row.load.refused_fraction),
        slow_value: 0.05,
        median_ratio: 5.0,
    },
];

/// A machine that loses its CPU in slices of milliseconds passes no limit of `SIGNALS`, but sets the tier's tail latency.
/// This signal applies to an indexer's smoothed value, once that was an outlier in `PERSISTENT_SAMPLE_COUNT` of 32 samples.
const PERSISTENT_SIGNAL: Signal = Signal {
    name: "persistent timer lag in seconds",
    cause: EjectionCause::Backlog,
    get_value: |row| Some(row.delays.timer_lag.as_secs_f32().min(0.02)),
    slow_value: 0.004,
    median_ratio: 3.0,
};
/// Most episodes of stolen CPU end sooner, and their moves would cost more than their lag.
const PERSISTENT_SAMPLE_COUNT: u32 = 18;
/// Above this multiple of the median CPU utilization, an indexer's own load may cause its timer lag.
const MAX_NORMAL_LOAD_RATIO: f32 = 1.3;
const TIMER_LAG_SMOOTHING_FACTOR: f32 = 0.5;

/// A signal whose value is an outlier, with that value and the tier's median.
type Outlier = (&'static Signal, f32, f32);

#[derive(Default)]
pub struct OutlierHistory {
    /// One bit per sample, the last one lowest, for the samples with a cause.
    outlier_bits: u8,
    /// For the samples in which an indexer's cause was a stall.
    stall_bits: u8,
    /// For the samples whose only outlying signal was the refused fraction.
    refusal_bits: u8,
    /// For `PERSISTENT_SIGNAL`, and its smoothed value.
    persistent_bits: u32,
    timer_lag_seconds: f32,
    /// Of the last sample. An outlier in a slow tier is no cause.
    outlier: Option<Outlier>,
    cause: Option<EjectionCause>,
    /// Whether an ejection is among the member's counted failures.
    pub was_ejected: bool,
    /// The last outlying sample.
    outlier_time: MonotonicTime,
}

impl OutlierHistory {
    pub(super) fn new(now: MonotonicTime) -> Self {
        Self { outlier_time: now, ..Self::default() }
    }

    pub fn get_confirmed_cause(&self) -> Option<EjectionCause> {
        self.cause.filter(|_| {
            self.outlier_bits.count_ones() >= CONFIRMATION_SAMPLE_COUNT
                || self.stall_bits.trailing_ones() >= STALL_CONFIRMATION_SAMPLE_COUNT
        })
    }

    /// Whether the member was an outlier in one of the last two samples, confirmed or not, also by its timer lag.
    pub fn is_recent_outlier(&self) -> bool {
        (self.outlier_bits | self.persistent_bits as u8) & 0b11 != 0
    }

    pub fn describe_last_sample(&self) -> Option<String> {
        self.outlier
            .map(|(signal, value, median)| format!("{} is {value}, with a median of {median}", signal.name))
    }

    /// Adds the `value` of `PERSISTENT_SIGNAL`, and returns that signal if it applies.
    fn add_timer_lag(&mut self, value: f32, median: f32, has_normal_load: bool) -> Option<Outlier> {
        let (signal, smoothed_value) = (&PERSISTENT_SIGNAL, &mut self.timer_lag_seconds);
        *smoothed_value += TIMER_LAG_SMOOTHING_FACTOR * (value - *smoothed_value);
        let is_outlier =
            has_normal_load && *smoothed_value > signal.slow_value.max(signal.median_ratio * median);
        self.persistent_bits = self.persistent_bits << 1 | u32::from(is_outlier);
        (is_outlier && self.persistent_bits.count_ones() >= PERSISTENT_SAMPLE_COUNT).then_some((
            signal,
            *smoothed_value,
            median,
        ))
    }
}

impl Observations {
    /// Compares the last heartbeat of each working member of `role` with their medians.
    pub(super) fn sample_outliers(&mut self, role: Role) {
        let now = self.get_tick_time();
        let is_congested = role == Role::Indexer && self.is_network_congested();
        let mut rows: Vec<_> = self.members.values_mut().filter(|row| row.member.role == role).collect();
        rows.iter_mut().for_each(|row| (row.outliers.outlier, row.outliers.cause) = (None, None));
        rows.retain(|row| {
            row.member.is_ready() && (row.is_ejected() || row.health.get_quarantine_cause().is_none())
        });
        let medians = SIGNALS
            .each_ref()
            .map(|signal| compute_median(rows.iter().filter_map(|row| (signal.get_value)(row))));
        let is_tier_slow =
            is_congested || SIGNALS.iter().zip(medians).any(|(signal, median)| median > signal.slow_value);
        let median_utilization = compute_median(rows.iter().map(|row| row.cpu_utilization));
        let median_timer_lag = compute_median(rows.iter().map(|row| row.outliers.timer_lag_seconds));
        let max_idle_utilization =
            if role == Role::Indexer { MAX_IDLE_UTILIZATION } else { IDLE_UTILIZATION };
        for row in rows {
            let is_idle =
                row.cpu_utilization <= median_utilization.clamp(IDLE_UTILIZATION, max_idle_utilization);
            let outlier = (SIGNALS.iter().zip(medians))
                .filter_map(|(signal, median)| Some((signal, (signal.get_value)(row)?, median)))
                // A searcher's backlog follows from its queries and fills. Moving them would only add fills.
                .filter(
                    |(signal, ..)| {
                        if signal.cause == EjectionCause::Stall { is_idle } else { role == Role::Indexer }
                    },
                )
                .find(|(signal, value, median)| *value > signal.slow_value.max(signal.median_ratio * median));
            let has_normal_load =
                row.cpu_utilization <= IDLE_UTILIZATION.max(MAX_NORMAL_LOAD_RATIO * median_utilization);
            let timer_lag_seconds = (PERSISTENT_SIGNAL.get_value)(row).unwrap_or_default();
            let (is_ejected, history) = (row.is_ejected(), &mut row.outliers);
            history.was_ejected = is_ejected || history.was_ejected && row.failure_count > 0;
            let is_refusal = outlier.is_some_and(|(signal, ..)| signal.name == REFUSAL_SIGNAL_NAME);
            history.refusal_bits = history.refusal_bits << 1 | u8::from(is_refusal);
            let persistent_outlier =
                history.add_timer_lag(timer_lag_seconds, median_timer_lag, has_normal_load);
            history.outlier = outlier
                .filter(|_| {
                    !is_refusal || is_ejected || history.refusal_bits.count_ones() >= REFUSAL_SAMPLE_COUNT
                })
                .or(persistent_outlier.filter(|_| role == Role::Indexer));
            let cause = history.outlier.map(|(signal, ..)| signal.cause);
            // A backlog in the tier cannot explain a stall, and one stalled indexer can cause that backlog.
            let is_stalled_indexer = role == Role::Indexer && cause == Some(EjectionCause::Stall);
            history.cause = cause.filter(|_| !is_tier_slow || is_stalled_indexer);
            history.outlier_bits = history.outlier_bits << 1 | u8::from(history.cause.is_some());
            history.stall_bits = history.stall_bits << 1 | u8::from(is_stalled_indexer);
            if cause.is_some() {
                history.outlier_time = now;
            }
        }
    }
}

pub(super) fn decide_ejections(observations: &Observations, role: Role, decision: &mut Decision) {
    let now = observations.get_tick_time();
    let budget = decision.compute_budget(observations, role, QuarantineCause::Slow);
    let mut rows: Vec<_> = observations.list_role(role).filter(|row| decision.is_available(row)).collect();
    rows.sort_by_key(|row| !row.is_ejected());
    let total_utilization: f32 = rows.iter().map(|row| row.cpu_utilization).sum();
    let mut ejected_count = 0;
    for row in &rows {
        let (is_confirmed, outlier_time) =
            (row.outliers.get_confirmed_cause().is_some(), row.outliers.outlier_time);
        let until = outlier_time
            + compute_backoff(QuarantineCause::Slow, row.count_failures_with(QuarantineCause::Slow));
        let has_capacity =
            total_utilization < (rows.len() - ejected_count - 1) as f32 * MAX_REMAINING_UTILIZATION;
        let is_ejected = if row.is_ejected() { now < until } else { is_confirmed && has_capacity };
        if is_ejected && ejected_count < budget {
            let is_slow = is_confirmed
                || row.has_quarantine(QuarantineCause::Slow) && now - outlier_time < READINESS_DELAY;
            let cause = if is_slow { QuarantineCause::Slow } else { QuarantineCause::Recovering };
            decision.set_health(row, Health::Quarantined { cause, until });
            ejected_count += 1;
        }
    }
}

/// The lower median, so that the faster of two members is the reference.
fn compute_median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values: Vec<_> = values.collect();
    let Some(last_index) = values.len().checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(last_index / 2, f32::total_cmp).1
}
