//! What the leader itself has observed of one member: the arrivals of its heartbeats, and the results of probes.
//!
//! A heartbeat follows the response to the last, so queues lengthen its gaps. Pings are sent at a fixed rate, so their
//! responses stop only if the member does.

use std::ops::Range;
use std::time::Duration;

use dunlin_core::MonotonicTime;

use super::clock::ObservedTime;
use crate::Role;

/// An indexer's timeout is this multiple of the longest recent gap between heartbeats.
pub const GAP_FACTOR: u32 = 3;
/// Bounds every timeout. A longer gap is a pause or a partition, which says nothing about load.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(10);
const GAP_HALF_LIFE: Duration = Duration::from_secs(8);
/// A member counts as late for this long after an overdue heartbeat. It is steady once it has been on time, with spare
/// CPU, for as long.
const LATENESS_WINDOW: Duration = Duration::from_secs(1);
/// The earlier gaps of a steady indexer count as at most this, which keeps its failover within 4 s.
const MAX_STEADY_GAP: Duration = Duration::from_millis(400);
pub const MAX_STEADY_TIMEOUT: Duration = MAX_STEADY_GAP.saturating_mul(GAP_FACTOR);
/// On a link with slower pings, a burst can hold up every response for longer than `MAX_STEADY_TIMEOUT`.
const MAX_PING_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct HeartbeatHistory {
    /// The arrival of the last heartbeat, or else the time at which the member became known.
    pub arrival_time: MonotonicTime,
    /// The time from which silence counts.
    pub observed_time: ObservedTime,
    pub has_heartbeat: bool,
    /// From the start of the first overdue gap to the end of the last, of those within `LATENESS_WINDOW` of each other.
    late_period: Option<Range<ObservedTime>>,
    /// Decayed until `arrival_time`.
    pub longest_gap: Duration,
    /// The sum of the consecutive gaps that ended on time and with spare CPU.
    on_time_duration: Duration,
    /// Since `arrival_time`: whether the leader has tried to connect to the member, and whether that failed at once.
    pub is_probed: bool,
    pub has_refused_connection: bool,
    /// The leader's last handshake with the member during a silence.
    pub handshake_time: Option<ObservedTime>,
    /// Of a failed indexer: whether its own load or a takeover may have caused its silence.
    pub was_removed_under_load: bool,
    is_pinged: bool,
    /// `None` unless `is_pinged`, and the last ping took at most `MAX_PING_DURATION`.
    ping_response_time: Option<MonotonicTime>,
}

impl HeartbeatHistory {
    /// Lets silence count from `observed_time`, and keeps only the lengths of earlier gaps.
    pub fn restart_silence(&mut self, observed_time: ObservedTime) {
        (self.observed_time, self.late_period) = (observed_time, None);
        (self.is_probed, self.has_refused_connection, self.ping_response_time) = (false, false, None);
    }

    pub fn record_late_period(&mut self, period: Option<Range<ObservedTime>>) {
        self.late_period = period;
    }

    pub fn record_heartbeat(
        &mut self,
        role: Role,
        is_busy: bool,
        now: MonotonicTime,
        observed_time: ObservedTime,
    ) {
        (self.observed_time, self.is_probed, self.has_refused_connection) = (observed_time, false, false);
        let gap = now - std::mem::replace(&mut self.arrival_time, now);
        if !std::mem::replace(&mut self.has_heartbeat, true) {
            return;
        }
        let decayed_gap = self.longest_gap.mul_f64(0.5_f64.powf(gap.div_duration_f64(GAP_HALF_LIFE)));
        self.longest_gap = if gap <= MAX_TIMEOUT { decayed_gap.max(gap) } else { decayed_gap };
        // Queues grow gradually, so one late heartbeat of a steady member with spare CPU is an interruption.
        let is_interruption = self.is_steady() && !is_busy;
        self.on_time_duration = if !is_busy && gap <= role.get_overdue_gap() {
            self.on_time_duration + gap
        } else if is_interruption {
            // One heartbeat on time makes it steady again, and a second long gap counts in full.
            LATENESS_WINDOW - role.get_hold_time()
        } else {
            Duration::ZERO
        };
        if self.is_steady() || is_interruption && gap > role.get_silence_timeout() {
            self.longest_gap = self.longest_gap.min(MAX_STEADY_GAP);
        }
    }

    pub fn is_steady(&self) -> bool {
        self.on_time_duration >= LATENESS_WINDOW
    }

    /// The last period of overdue heartbeats, which includes a pending one.
    pub fn find_late_period(&self, role: Role, now: ObservedTime) -> Option<Range<ObservedTime>> {
        if now - self.observed_time <= role.get_overdue_gap() {
            return self.late_period.clone();
        }
        let earlier_period =
            self.late_period.as_ref().filter(|period| self.observed_time - period.end < LATENESS_WINDOW);
        Some(earlier_period.map_or(self.observed_time, |period| period.start)..now)
    }

    pub fn is_late(&self, role: Role, now: ObservedTime) -> bool {
        self.find_late_period(role, now).is_some_and(|period| now - period.end < LATENESS_WINDOW)
    }

    pub fn set_pinged(&mut self, is_pinged: bool) {
        self.is_pinged = is_pinged;
        self.ping_response_time.take_if(|_| !is_pinged);
    }

    pub fn record_ping_response(&mut self, duration: Duration, now: MonotonicTime) {
        self.ping_response_time = (self.is_pinged && duration <= MAX_PING_DURATION).then_some(now);
    }

    /// The time since the last heartbeat or response. It is zero unless pings were answered until that heartbeat.
    pub fn measure_pause(&self, now: MonotonicTime) -> Duration {
        let response_time =
            self.ping_response_time.filter(|time| self.arrival_time - *time < MAX_STEADY_TIMEOUT);
        response_time.map_or(Duration::ZERO, |time| now - time.max(self.arrival_time))
    }
}
