//! Bounds the similar searches that may load bytes, once they time out. See `journal/quick-refusals.md`.
//!
//! The searches in progress are then at most those answered in the last `TARGET_DURATION`, so by Little's law each takes
//! about that long. While they take less, the limit grows.
//!
//! Invariant: searches that are all answered are never refused, however long they take.

use std::time::Duration;

use dunlin_core::MonotonicTime;
use parking_lot::Mutex;

use crate::OverloadDetector;

const TARGET_DURATION: Duration = Duration::from_secs(3);
/// A search that ends without an answer after this long has timed out. It exceeds the wait for a failover.
const MIN_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit applies from this share of timeouts among the recent searches, which three in a row reach.
const MAX_TIMEOUT_SHARE: f64 = 0.25;
const SMOOTHING: f64 = 1.0 / 8.0;

#[derive(Default)]
struct State {
    search_count: usize,
    /// Decays with the time constant `TARGET_DURATION`.
    answer_count: f64,
    update_time: MonotonicTime,
    timeout_share: f64,
    overload: OverloadDetector,
}

impl State {
    fn decay_answer_count(&mut self, now: MonotonicTime) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        self.answer_count *= (-elapsed.div_duration_f64(TARGET_DURATION)).exp();
    }
}

#[derive(Default)]
pub struct TimeoutLimit(Mutex<State>);

impl TimeoutLimit {
    /// Admits at least `min_count` searches at a time. Returns false at the limit, and otherwise [`Self::remove_search`] must follow.
    pub fn add_search(&self, min_count: usize, now: MonotonicTime) -> bool {
        let state = &mut *self.0.lock();
        state.decay_answer_count(now);
        let (search_count, limit) = (state.search_count, min_count + state.answer_count as usize);
        state.overload.record_capacity(8 * search_count < limit, now);
        if state.overload.is_overloaded(now) && search_count >= limit {
            state.overload.record_refusal(now);
            return false;
        }
        state.search_count += 1;
        true
    }

    /// `duration` omits waits that fewer searches would not shorten.
    pub fn remove_search(&self, is_answered: bool, duration: Duration, now: MonotonicTime) {
        let state = &mut *self.0.lock();
        state.search_count -= 1;
        if is_answered {
            state.decay_answer_count(now);
            state.answer_count += 1.0;
            state.timeout_share *= 1.0 - SMOOTHING;
        } else if duration >= MIN_TIMEOUT {
            state.timeout_share += (1.0 - state.timeout_share) * SMOOTHING;
            if state.timeout_share > MAX_TIMEOUT_SHARE {
                state.overload.record_refusal(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, PartialEq)]
    enum Outcome {
        Answered,
        Refused,
        TimedOut,
    }

    /// In each step of 10 ms, the searches in progress share a link that completes 0.2 of them. They arrive at the rate that
    /// `get_interval` returns for the step. Returns the outcomes with their steps.
    fn share_link(timeout_steps: u32, get_interval: fn(u32) -> u32) -> Vec<(u32, Outcome)> {
        let (limit, mut running, mut outcomes) =
            (TimeoutLimit::default(), Vec::<(u32, f64)>::new(), Vec::new());
        let step_duration = Duration::from_millis(10);
        for step in 0..10_000 {
            let now = MonotonicTime(step_duration * step);
            if step % get_interval(step) == 0 {
                match limit.add_search(2, now) {
                    true => running.push((step, 0.0)),
                    false => outcomes.push((step, Outcome::Refused)),
                }
            }
            let share = 0.2 / running.len() as f64;
            running.retain_mut(|(start_step, progress)| {
                *progress += share;
                let (is_answered, age) = (*progress >= 1.0, step - *start_step);
                let has_ended = is_answered || age >= timeout_steps;
                if has_ended {
                    limit.remove_search(is_answered, step_duration * age, now);
                    outcomes.push((step, if is_answered { Outcome::Answered } else { Outcome::TimedOut }));
                }
                !has_ended
            });
        }
        outcomes
    }

    #[test]
    fn overloaded_link_keeps_its_goodput_and_recovers() {
        let outcomes = share_link(1_000, |step| if step < 8_000 { 1 } else { 10 });
        let count_outcomes = |steps: std::ops::Range<u32>, expected| {
            outcomes.iter().filter(|(step, outcome)| steps.contains(step) && *outcome == expected).count()
        };
        assert_eq!(count_outcomes(2_500..10_000, Outcome::TimedOut), 0);
        assert!(count_outcomes(3_000..8_000, Outcome::Answered) >= 800);
        assert_eq!(count_outcomes(8_500..10_000, Outcome::Refused), 0);
    }

    #[test]
    fn slow_searches_whose_clients_wait_are_not_refused() {
        assert!(share_link(u32::MAX, |_| 2).iter().all(|(_, outcome)| *outcome == Outcome::Answered));
    }
}
