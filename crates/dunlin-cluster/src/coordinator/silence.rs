//! Decides when a silent indexer has failed.
//!
//! A false verdict is costly: successors replay its log and warm its segments, which can make them miss their
//! own heartbeats. So the timeout is 1 s only while heartbeats are punctual. It grows with recent delays, and
//! after a failover. `journal/overload.md` has the collapse that this prevents.
//!
//! A heartbeat follows the response to the last, so queues lengthen its gaps. Pings are sent at a fixed rate, so their
//! responses stop only if the indexer does. They shorten a raised timeout while most other indexers are steady.
//!
//! Invariant: a pause or a partition of an otherwise punctual indexer with spare CPU leaves its timeout at 1.2 s or less.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};

use crate::Role;

/// The timeout is this multiple of the longest recent gap between heartbeats.
const GAP_FACTOR: u32 = 3;
pub(super) const MAX_TIMEOUT: Duration = Duration::from_secs(12);
/// A longer gap is a pause or a partition, which says nothing about load.
const MAX_COUNTED_GAP: Duration = Duration::from_secs(10);
/// An indexer is steady once it has had spare CPU, and no longer gap than `PUNCTUAL_GAP`, for `STEADY_DURATION`.
const PUNCTUAL_GAP: Duration = Duration::from_millis(300);
const STEADY_DURATION: Duration = Duration::from_secs(1);
/// The earlier gaps of a steady indexer count as at most this, which keeps its failover within 4 s.
const MAX_STEADY_GAP: Duration = Duration::from_millis(400);
const GAP_HALF_LIFE: Duration = Duration::from_secs(8);
/// For this long after a failure, indexers that outlived it get `TAKEOVER_TIMEOUT`.
const TAKEOVER_PERIOD: Duration = Duration::from_secs(8);
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// An indexer is suspected after this fraction of its timeout, which is above any recent gap.
const SUSPICION_FRACTION: f64 = 0.42;
const PING_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PING_DURATION: Duration = Duration::from_millis(100);
/// An indexer whose last ping took at most `MAX_PING_DURATION` has paused once neither a response nor a heartbeat has
/// arrived for this long.
const PAUSE_TIMEOUT: Duration = MAX_STEADY_GAP.saturating_mul(GAP_FACTOR);
/// Pings shorten no timeout for this long after a pause that ended within the raised one. The load of a shard may
/// stall each of its owners.
const PING_SUSPENSION_DURATION: Duration = Duration::from_secs(300);
const RECORD_RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct GapRecord {
    heartbeat_time: MonotonicTime,
    /// The longest gap, decayed until `heartbeat_time`.
    longest_gap: Duration,
    /// The sum of the consecutive punctual gaps that ended with spare CPU.
    punctual_duration: Duration,
    /// Since `heartbeat_time`: whether the leader has tried to connect to it, and whether that failed at once.
    is_probed: bool,
    has_refused_connection: bool,
    is_pinged: bool,
    /// `None` unless `is_pinged`, and the last ping took at most `MAX_PING_DURATION`.
    ping_response_time: Option<MonotonicTime>,
}

impl GapRecord {
    fn is_steady(&self) -> bool {
        self.punctual_duration >= STEADY_DURATION
    }

    /// The time since the last heartbeat or response. It is zero unless pings were answered until that heartbeat.
    fn measure_pause(&self, now: MonotonicTime) -> Duration {
        let response_time =
            self.ping_response_time.filter(|time| self.heartbeat_time - *time < PAUSE_TIMEOUT);
        response_time.map_or(Duration::ZERO, |time| now - time.max(self.heartbeat_time))
    }
}

/// Records outlive membership, so an indexer that was removed and returns shows how wrong the verdict was.
#[derive(Default)]
pub(super) struct IndexerSilence {
    records: BTreeMap<NodeId, GapRecord>,
    failure_time: MonotonicTime,
    ping_time: MonotonicTime,
    ping_suspension_deadline: MonotonicTime,
}

impl IndexerSilence {
    pub fn record_heartbeat(&mut self, id: NodeId, is_busy: bool, now: MonotonicTime) {
        self.detect_short_pause(id, now);
        let Some(record) = self.records.get_mut(&id) else {
            self.records.retain(|_, record| now - record.heartbeat_time < RECORD_RETENTION);
            self.records.insert(id, GapRecord { heartbeat_time: now, ..Default::default() });
            return;
        };
        (record.is_probed, record.has_refused_connection) = (false, false);
        let gap = now - std::mem::replace(&mut record.heartbeat_time, now);
        let decayed_gap = record.longest_gap.mul_f64(0.5_f64.powf(gap.div_duration_f64(GAP_HALF_LIFE)));
        record.longest_gap = if gap <= MAX_COUNTED_GAP { decayed_gap.max(gap) } else { decayed_gap };
        // Queues grow gradually, so a steady indexer that exceeds its whole timeout at once was paused or cut off.
        let is_interruption = record.is_steady() && gap > Role::Indexer.get_silence_timeout();
        record.punctual_duration = match is_busy {
            false if gap <= PUNCTUAL_GAP => record.punctual_duration + gap,
            // One punctual heartbeat makes it steady again, and a second long gap counts in full.
            false if is_interruption => STEADY_DURATION - Role::Indexer.get_hold_time(),
            _ => Duration::ZERO,
        };
        if record.is_steady() || is_interruption && !is_busy {
            record.longest_gap = record.longest_gap.min(MAX_STEADY_GAP);
        }
    }

    /// Returns the indexers that are due for a ping.
    pub fn start_pings(&mut self, now: MonotonicTime) -> Vec<NodeId> {
        if now - self.ping_time < PING_INTERVAL {
            return Vec::new();
        }
        self.ping_time = now;
        let is_enabled = self.is_pause_detection_enabled(now);
        for record in self.records.values_mut() {
            record.is_pinged = is_enabled && !record.is_steady();
            record.ping_response_time.take_if(|_| !record.is_pinged);
        }
        self.records.iter().filter(|(_, record)| record.is_pinged).map(|(id, _)| *id).collect()
    }

    pub fn record_ping_response(&mut self, id: NodeId, send_time: MonotonicTime, now: MonotonicTime) {
        // On a saturated link, a burst can hold up every response for longer than `PAUSE_TIMEOUT`.
        let is_prompt = now - send_time <= MAX_PING_DURATION;
        self.detect_short_pause(id, now);
        self.records
            .entry(id)
            .and_modify(|record| record.ping_response_time = (record.is_pinged && is_prompt).then_some(now));
    }

    fn detect_short_pause(&mut self, id: NodeId, now: MonotonicTime) {
        if let Some(record) = self.records.get(&id)
            && record.measure_pause(now) > PAUSE_TIMEOUT
            && now - record.heartbeat_time <= self.compute_timeout(id, record.heartbeat_time, now)
        {
            self.ping_suspension_deadline = now + PING_SUSPENSION_DURATION;
        }
    }

    /// Whether most peers of an indexer that is not steady are steady, so that a false failover cannot cascade.
    fn is_pause_detection_enabled(&self, now: MonotonicTime) -> bool {
        let is_punctual =
            |record: &&GapRecord| record.is_steady() && now - record.heartbeat_time <= MAX_STEADY_GAP;
        let steady_count = self.list_live_records(now).filter(is_punctual).count();
        now >= self.ping_suspension_deadline && 2 * steady_count >= self.list_live_records(now).count().max(1)
    }

    fn list_live_records(&self, now: MonotonicTime) -> impl Iterator<Item = &GapRecord> {
        self.records.values().filter(move |record| now - record.heartbeat_time < MAX_COUNTED_GAP)
    }

    pub fn record_failure(&mut self, now: MonotonicTime) {
        self.failure_time = now;
    }

    /// Returns true once for each silence of `id`.
    pub fn start_probe(&mut self, id: NodeId) -> bool {
        self.records.get_mut(&id).is_some_and(|record| !std::mem::replace(&mut record.is_probed, true))
    }

    pub fn record_refused_connection(&mut self, id: NodeId) {
        self.records.entry(id).and_modify(|record| record.has_refused_connection = record.is_probed);
    }

    /// The kernel accepts connections for a process that is merely slow.
    pub fn list_exited_indexers(&self) -> impl Iterator<Item = NodeId> {
        self.records.iter().filter(|(_, record)| record.has_refused_connection).map(|(id, _)| *id)
    }

    pub fn has_failed(&self, id: NodeId, heartbeat_time: MonotonicTime, now: MonotonicTime) -> bool {
        self.exceeds_timeout_fraction(id, heartbeat_time, now, 1.0)
    }

    /// Whether its successors should start to read what a takeover would need.
    pub fn is_suspected(&self, id: NodeId, heartbeat_time: MonotonicTime, now: MonotonicTime) -> bool {
        self.exceeds_timeout_fraction(id, heartbeat_time, now, SUSPICION_FRACTION)
    }

    fn exceeds_timeout_fraction(
        &self,
        id: NodeId,
        heartbeat_time: MonotonicTime,
        now: MonotonicTime,
        fraction: f64,
    ) -> bool {
        let exceeds_fraction = |timeout: Duration| now - heartbeat_time > timeout.mul_f64(fraction);
        let is_paused = |record: &GapRecord| {
            record.measure_pause(now)
                > self.get_min_timeout(heartbeat_time).max(PAUSE_TIMEOUT).mul_f64(fraction)
        };
        exceeds_fraction(Role::Indexer.get_silence_timeout())
            && (exceeds_fraction(self.compute_timeout(id, heartbeat_time, now))
                || self.records.get(&id).is_some_and(is_paused))
    }

    fn get_min_timeout(&self, heartbeat_time: MonotonicTime) -> Duration {
        let is_taking_over =
            heartbeat_time > self.failure_time && heartbeat_time < self.failure_time + TAKEOVER_PERIOD;
        if is_taking_over { TAKEOVER_TIMEOUT } else { Role::Indexer.get_silence_timeout() }
    }

    fn compute_timeout(&self, id: NodeId, heartbeat_time: MonotonicTime, now: MonotonicTime) -> Duration {
        // One slow indexer raises only its own timeout. Two suggest a cause that all of them share.
        let mut gaps: Vec<Duration> = self.list_live_records(now).map(|record| record.longest_gap).collect();
        gaps.sort_unstable();
        let shared_gap = gaps.iter().nth_back(1).copied().unwrap_or_default();
        let own_gap = self.records.get(&id).map_or(Duration::ZERO, |record| record.longest_gap);
        (GAP_FACTOR * own_gap.max(shared_gap)).clamp(self.get_min_timeout(heartbeat_time), MAX_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(milliseconds: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_secs(1_000) + Duration::from_millis(milliseconds))
    }

    /// Each indexer's heartbeats arrive at its interval until 6 s.
    fn simulate_heartbeats(intervals: [usize; 3]) -> IndexerSilence {
        let mut silence = IndexerSilence::default();
        for (id, interval) in (0..).zip(intervals) {
            (0..=6_000)
                .step_by(interval)
                .for_each(|time| silence.record_heartbeat(NodeId(id), false, create_time(time)));
        }
        silence
    }

    fn has_failed_after(silence: &IndexerSilence, id: u64, milliseconds: u64) -> bool {
        silence.has_failed(NodeId(id), create_time(6_000), create_time(6_000 + milliseconds))
    }

    #[test]
    fn timeout_follows_own_delays_and_delays_shared_by_two() {
        let one_slow = simulate_heartbeats([200, 200, 750]);
        assert!(!has_failed_after(&one_slow, 0, 950) && has_failed_after(&one_slow, 0, 1_050));
        assert!(!has_failed_after(&one_slow, 2, 2_000) && has_failed_after(&one_slow, 2, 2_500));
        assert!(!has_failed_after(&simulate_heartbeats([200, 750, 750]), 0, 2_000));
    }

    #[test]
    fn interruption_raises_the_timeout_only_of_a_busy_or_repeatedly_late_indexer() {
        for (is_busy, heartbeat_times, expects_failure) in [
            (false, &[12_000][..], true),
            (false, &[8_000, 8_200, 12_000], true),
            (false, &[7_500, 9_000, 11_000, 11_200, 11_400, 11_600, 11_800, 12_000], true),
            (false, &[9_000, 12_000], false),
            (true, &[11_000, 11_200, 11_400, 11_600, 11_800, 12_000], false),
        ] {
            let mut silence = simulate_heartbeats([200; 3]);
            heartbeat_times
                .iter()
                .for_each(|&time| silence.record_heartbeat(NodeId(0), is_busy, create_time(time)));
            let has_failed = silence.has_failed(NodeId(0), create_time(12_000), create_time(13_250));
            assert_eq!(has_failed, expects_failure, "{heartbeat_times:?}");
        }
    }

    /// Returns the first time in `milliseconds` at which indexer 0 has failed. Its heartbeats arrive every 3 s, and a
    /// ping is answered if `is_answered` holds for its time. Indexers 1 and 2 are steady.
    fn find_failure_time(
        silence: &mut IndexerSilence,
        milliseconds: std::ops::Range<u64>,
        is_answered: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        milliseconds.step_by(200).find(|&time| {
            let now = create_time(time);
            let first_id = u64::from(time % 3_000 != 0);
            (first_id..3).for_each(|id| silence.record_heartbeat(NodeId(id), id == 0, now));
            for id in silence.start_pings(now).into_iter().filter(|_| is_answered(time)) {
                silence.record_ping_response(id, now, now);
            }
            time >= 3_000 && silence.has_failed(NodeId(0), create_time(time - time % 3_000), now)
        })
    }

    #[test]
    fn pings_tell_a_pause_from_a_queue_and_are_suspended_after_a_short_pause() {
        assert_eq!(find_failure_time(&mut IndexerSilence::default(), 0..60_000, |_| false), None);
        let silence = &mut IndexerSilence::default();
        assert_eq!(find_failure_time(silence, 0..60_000, |_| true), None);
        let is_running = |time| time % 3_000 == 0;
        assert_eq!(find_failure_time(silence, 60_000..63_000, is_running), Some(61_400));
        silence.record_ping_response(NodeId(0), create_time(60_200), create_time(61_500));
        assert_eq!(find_failure_time(silence, 61_600..400_000, is_running), Some(364_400));
    }

    #[test]
    fn failover_raises_the_timeout_only_for_indexers_that_outlived_it() {
        let mut silence = simulate_heartbeats([200; 3]);
        silence.record_failure(create_time(5_000));
        assert!(!has_failed_after(&silence, 0, 1_950) && has_failed_after(&silence, 0, 2_050));
        silence.record_failure(create_time(6_900));
        assert!(has_failed_after(&silence, 0, 1_050));
    }
}
