//! Tells from the outcomes of uploads whether one stripe, or the whole stream, accepts none. Probes are reads, and
//! cannot show that.
//!
//! Invariant: only errors and timeouts count. An upload that is slow but succeeds is no evidence of a fault.

use std::ops::Range;
use std::time::Duration;

use dunlin_core::MonotonicTime;
use dunlin_store::layout::STRIPE_COUNT;

/// A stripe is failing after this many consecutive failures, if the other one has as many consecutive successes.
const MIN_STREAK_LENGTH: u32 = 4;
/// The stream is failing once failures without a success between them span this long.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UploadOutcome {
    Succeeded,
    /// The store limits a prefix for every node alike, so this is no evidence against the writer.
    Throttled,
    Failed,
}

#[derive(Default)]
pub(crate) struct UploadHealth {
    /// By stripe, the numbers of consecutive outcomes. One of the two is 0.
    success_counts: [u32; STRIPE_COUNT],
    failure_counts: [u32; STRIPE_COUNT],
    /// From the first to the last `Failed` outcome of an unconfirmed slot since the last success.
    failure_period: Option<Range<MonotonicTime>>,
}

impl UploadHealth {
    /// `is_needed` is false if a higher slot has been confirmed, or if the upload started before an outage ended.
    pub fn record_outcome(
        &mut self,
        stripe: usize,
        outcome: UploadOutcome,
        is_needed: bool,
        now: MonotonicTime,
    ) {
        let (success_count, failure_count) =
            (&mut self.success_counts[stripe], &mut self.failure_counts[stripe]);
        if outcome == UploadOutcome::Succeeded {
            (*success_count, *failure_count) = (success_count.saturating_add(1), 0);
            self.failure_period = None;
            return;
        }
        (*success_count, *failure_count) = (0, failure_count.saturating_add(1));
        if outcome == UploadOutcome::Failed && is_needed {
            self.failure_period.get_or_insert(now..now).end = now;
        }
    }

    /// Whether the last upload to some stripe has failed.
    pub fn has_recent_failure(&self) -> bool {
        self.failure_counts.iter().any(|&count| count > 0)
    }

    pub fn is_stripe_failing(&self, stripe: usize) -> bool {
        self.failure_counts[stripe] >= MIN_STREAK_LENGTH
            && self.success_counts.iter().any(|&count| count >= MIN_STREAK_LENGTH)
    }

    pub fn is_stream_failing(&self) -> bool {
        self.failure_counts.iter().all(|&count| count > 0)
            && self
                .failure_period
                .as_ref()
                .is_some_and(|period| period.end - period.start >= MIN_FAILURE_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::UploadOutcome::*;
    use super::*;

    /// Records one outcome every 500 ms, in alternating stripes, repeating `outcomes` for 20 s.
    fn create_health(outcomes: &[UploadOutcome], is_needed: bool) -> UploadHealth {
        let mut health = UploadHealth::default();
        for (index, &outcome) in outcomes.iter().cycle().take(40).enumerate() {
            let now = MonotonicTime(Duration::from_millis(500 * index as u64));
            health.record_outcome(index % STRIPE_COUNT, outcome, is_needed, now);
        }
        health
    }

    fn get_verdicts(health: &UploadHealth) -> [bool; 3] {
        [health.is_stripe_failing(0), health.is_stripe_failing(1), health.is_stream_failing()]
    }

    #[test]
    fn distinguishes_failing_stripe_from_failing_stream() {
        assert_eq!(get_verdicts(&create_health(&[Throttled, Succeeded], true)), [true, false, false]);
        assert_eq!(get_verdicts(&create_health(&[Succeeded, Failed], true)), [false, true, false]);
        assert_eq!(get_verdicts(&create_health(&[Failed], true)), [false, false, true]);
    }

    #[test]
    fn ignores_throttling_scattered_errors_and_superseded_uploads() {
        assert_eq!(get_verdicts(&create_health(&[Throttled], true)), [false; 3]);
        assert_eq!(
            get_verdicts(&create_health(&[Succeeded, Failed, Failed, Failed, Failed], true)),
            [false; 3]
        );
        assert_eq!(get_verdicts(&create_health(&[Failed], false)), [false; 3]);
    }
}
