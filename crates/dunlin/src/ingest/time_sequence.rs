//! Assigns each record a time by which a sort keeps the input order of lines with equal times or none.

use std::collections::HashMap;
use std::time::Duration;

use jiff::Timestamp;

/// Keeps the nanoseconds that order equal times below a millisecond.
const MAX_TIE_NANOSECONDS: u64 = 999_999;
/// At least this many distinct recent times have a tie count.
const GENERATION_TIME_COUNT: usize = 16_384;

#[derive(Default)]
pub struct TimeSequence {
    /// The last time that a line stated.
    pub last_time: Option<Timestamp>,
    /// The pauses of a pipe since `last_time`. A line without a time is that much later.
    pub total_idle_time: Duration,
    /// The number of records with each recent time, in the current and the previous generation.
    tie_counts: [HashMap<Timestamp, u64>; 2],
    last_read_time: Timestamp,
    /// The records that got the current time, since neither they nor an earlier one stated a time.
    pub undated_count: u64,
    /// The JSON records that got an earlier record's time, since their own could not be read.
    pub unread_count: u64,
    /// Lines whose `@timestamp` ties, and could not take the nanoseconds.
    pub unordered_count: u64,
    /// Lines for which no nanosecond of their millisecond was left.
    pub excess_tie_count: u64,
}

impl TimeSequence {
    /// `own_time`, or else the previous record's, plus a nanosecond for each recent record with the same time.
    pub fn assign_time(&mut self, own_time: Option<Timestamp>) -> Timestamp {
        if own_time.is_some() {
            (self.last_time, self.total_idle_time) = (own_time, Duration::ZERO);
        }
        let Some(time) = self.last_time else {
            self.undated_count += 1;
            return self.assign_read_time();
        };
        let [current_counts, previous_counts] = &mut self.tie_counts;
        if current_counts.len() >= GENERATION_TIME_COUNT {
            std::mem::swap(current_counts, previous_counts);
            current_counts.clear();
        }
        let count =
            current_counts.entry(time).or_insert_with(|| previous_counts.get(&time).copied().unwrap_or(0));
        let tie_offset = Duration::from_nanos(MAX_TIE_NANOSECONDS.min(*count));
        self.excess_tie_count += u64::from(*count > MAX_TIE_NANOSECONDS);
        *count += 1;
        time.checked_add(self.total_idle_time + tie_offset).unwrap_or(time)
    }

    /// The current time, strictly increasing, which the arrival times of concurrent bulks would not be.
    pub fn assign_read_time(&mut self) -> Timestamp {
        self.last_read_time = Timestamp::now().max(self.last_read_time + Duration::from_nanos(1));
        self.last_read_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Expected failure: see `journal/bugs/ingest-reorders-over-a-million-ties.md`.
    #[test]
    #[should_panic(expected = "line 1000001 has the time of its predecessor")]
    fn assigns_increasing_times_to_over_a_million_lines_without_a_time() {
        let mut sequence = TimeSequence::default();
        let mut previous_time = sequence.assign_time(Some(Timestamp::UNIX_EPOCH));
        for line_number in 2..=1_000_001 {
            let time = sequence.assign_time(None);
            assert!(time > previous_time, "line {line_number} has the time of its predecessor");
            previous_time = time;
        }
    }
}
