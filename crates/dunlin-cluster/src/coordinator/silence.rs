//! Decides when a silent indexer has failed.
//!
//! A false verdict is costly: successors replay its log and warm its segments, which can make them miss their
//! own heartbeats. So the timeout is 1 s only while heartbeats are punctual. It grows with recent delays, and
//! after a failover. `journal/overload.md` has the collapse that this prevents.
//!
//! Invariant: a pause or a partition of an otherwise punctual indexer with spare CPU leaves its timeout at 1.2 s or less.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};

use crate::Role;

/// The timeout is this multiple of the longest recent gap between heartbeats.
const GAP_FACTOR: u32 = 3;
const MAX_TIMEOUT: Duration = Duration::from_secs(12);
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
}

/// Records outlive membership, so an indexer that was removed and returns shows how wrong the verdict was.
#[derive(Default)]
pub(super) struct IndexerSilence {
    records: BTreeMap<NodeId, GapRecord>,
    failure_time: MonotonicTime,
}

impl IndexerSilence {
    pub fn record_heartbeat(&mut self, id: NodeId, is_busy: bool, now: MonotonicTime) {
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
        let is_interruption =
            record.punctual_duration >= STEADY_DURATION && gap > Role::Indexer.get_silence_timeout();
        record.punctual_duration = match is_busy {
            false if gap <= PUNCTUAL_GAP => record.punctual_duration + gap,
            // One punctual heartbeat makes it steady again, and a second long gap counts in full.
            false if is_interruption => STEADY_DURATION - Role::Indexer.get_hold_time(),
            _ => Duration::ZERO,
        };
        if record.punctual_duration >= STEADY_DURATION || is_interruption && !is_busy {
            record.longest_gap = record.longest_gap.min(MAX_STEADY_GAP);
        }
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
        now - heartbeat_time > self.compute_timeout(id, heartbeat_time, now)
    }

    /// Whether its successors should start to read what a takeover would need.
    pub fn is_suspected(&self, id: NodeId, heartbeat_time: MonotonicTime, now: MonotonicTime) -> bool {
        let exceeds_fraction = |timeout: Duration| now - heartbeat_time > timeout.mul_f64(SUSPICION_FRACTION);
        exceeds_fraction(Role::Indexer.get_silence_timeout())
            && exceeds_fraction(self.compute_timeout(id, heartbeat_time, now))
    }

    fn compute_timeout(&self, id: NodeId, heartbeat_time: MonotonicTime, now: MonotonicTime) -> Duration {
        // One slow indexer raises only its own timeout. Two suggest a cause that all of them share.
        let live_records =
            self.records.values().filter(|record| now - record.heartbeat_time < MAX_COUNTED_GAP);
        let mut gaps: Vec<Duration> = live_records.map(|record| record.longest_gap).collect();
        gaps.sort_unstable();
        let shared_gap = gaps.iter().nth_back(1).copied().unwrap_or_default();
        let own_gap = self.records.get(&id).map_or(Duration::ZERO, |record| record.longest_gap);
        let is_taking_over =
            heartbeat_time > self.failure_time && heartbeat_time < self.failure_time + TAKEOVER_PERIOD;
        let min_timeout = if is_taking_over { TAKEOVER_TIMEOUT } else { Role::Indexer.get_silence_timeout() };
        (GAP_FACTOR * own_gap.max(shared_gap)).clamp(min_timeout, MAX_TIMEOUT)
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

    #[test]
    fn failover_raises_the_timeout_only_for_indexers_that_outlived_it() {
        let mut silence = simulate_heartbeats([200; 3]);
        silence.record_failure(create_time(5_000));
        assert!(!has_failed_after(&silence, 0, 1_950) && has_failed_after(&silence, 0, 2_050));
        silence.record_failure(create_time(6_900));
        assert!(has_failed_after(&silence, 0, 1_050));
    }
}
