//! When a shard's rows arrived, by sequence number. Segments store no arrival time for a row.
//!
//! Invariant: the bound for a row is never before its arrival. With correct clocks it is later by at most a second and
//! `1 / ERROR_DIVISOR` of the row's age, except for the rows that precede the history.

use dunlin_core::{SequenceNumber, Timestamp};
use serde::{Deserialize, Serialize};

const SECOND: i64 = 1_000_000_000;
const ERROR_DIVISOR: u64 = 20;
/// Only a clock that keeps jumping reaches it.
const MAX_RANGE_COUNT: usize = 1_024;

/// The rows after the preceding range's, up to `last_sequence`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ArrivalRange {
    last_sequence: SequenceNumber,
    /// No row arrived after this Unix time.
    end_seconds: i64,
}

/// Ascending by sequence number. It is empty in a head of an earlier release.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ArrivalHistory(Vec<ArrivalRange>);

impl ArrivalRange {
    fn new(last_sequence: SequenceNumber, time: Timestamp) -> Self {
        Self { last_sequence, end_seconds: time.div_euclid(SECOND) + 1 }
    }
}

impl ArrivalHistory {
    /// Dates all rows up to `sequence` by `now`, unless the history has begun.
    pub(crate) fn start_history(&mut self, sequence: SequenceNumber, now: Timestamp) {
        if self.0.is_empty() {
            self.0.push(ArrivalRange::new(sequence, now));
        }
    }

    /// Forgets the rows after `sequence`, which a replay adds again.
    pub(crate) fn truncate_after(&mut self, sequence: SequenceNumber) {
        self.0.truncate(self.0.partition_point(|range| range.last_sequence < sequence) + 1);
        if let Some(range) = self.0.last_mut() {
            range.last_sequence = range.last_sequence.min(sequence);
        }
    }

    /// Must be called for every record with rows, in order. It has no effect before [`Self::start_history`].
    pub(crate) fn record_arrival(&mut self, last_sequence: SequenceNumber, time: Timestamp) {
        let newest = ArrivalRange::new(last_sequence, time);
        match self.0.last_mut() {
            None => {}
            Some(last) if last.end_seconds == newest.end_seconds => *last = newest,
            Some(_) => {
                self.0.push(newest);
                self.merge_old_ranges(newest.end_seconds);
            }
        }
    }

    fn merge_old_ranges(&mut self, now_seconds: i64) {
        let mut index = 1;
        while let Some(&[previous, current, next]) = self.0.get(index - 1..index + 2) {
            let end_seconds = current.end_seconds.max(next.end_seconds);
            let start_seconds = previous.end_seconds.min(current.end_seconds).min(next.end_seconds);
            if end_seconds.abs_diff(start_seconds) <= end_seconds.abs_diff(now_seconds) / ERROR_DIVISOR
                || self.0.len() > MAX_RANGE_COUNT
            {
                self.0.remove(index);
                self.0[index].end_seconds = end_seconds;
            } else {
                index += 1;
            }
        }
    }

    pub(crate) fn get_latest_arrival(&self, sequence: SequenceNumber) -> Timestamp {
        let range = self.0.get(self.0.partition_point(|range| range.last_sequence < sequence));
        range.map_or(Timestamp::MAX, |range| range.end_seconds.saturating_mul(SECOND))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_every_arrival_in_bounded_space() {
        for has_jumping_clock in [false, true] {
            let (mut history, mut random) = (ArrivalHistory::default(), fastrand::Rng::with_seed(1));
            let (mut arrival_times, mut now) = (Vec::new(), 0);
            history.start_history(SequenceNumber(0), now);
            for sequence in (1..=100_000).map(SequenceNumber) {
                now += random.i64(0..1_000 * SECOND) >> random.u32(..16);
                now = if has_jumping_clock { random.i64(0..1 << 60) } else { now };
                history.record_arrival(sequence, now);
                arrival_times.push((sequence, now));
            }
            assert!(history.0.len() <= if has_jumping_clock { MAX_RANGE_COUNT } else { 400 });
            for (sequence, time) in arrival_times {
                let error = history.get_latest_arrival(sequence) - time;
                assert!(error >= 0 && (has_jumping_clock || error <= SECOND + (now - time) / 20));
            }
            history.truncate_after(SequenceNumber(500));
            assert_eq!(history.get_latest_arrival(SequenceNumber(501)), Timestamp::MAX);
        }
    }
}
