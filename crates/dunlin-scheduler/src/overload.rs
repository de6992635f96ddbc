//! When a queue is overloaded, and which of a tenant's searches are then refused first. See `journal/overload-priorities.md`.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use dunlin_core::MonotonicTime;
use serde::{Deserialize, Serialize};

/// A burst, the backlog of a failover and a fixed number of clients all stop lengthening a queue sooner.
pub(crate) const MIN_GROWTH_DURATION: Duration = Duration::from_millis(2_500);
/// A queue has stopped growing once it has reached no new maximum for this long.
const MAX_GROWTH_GAP: Duration = Duration::from_millis(400);
/// Refusals shorten the queue, so an overload lasts until there has been none for this long.
const COOL_DOWN: Duration = Duration::from_secs(3);
/// It also ends once this share of the recent time had spare capacity. Periodic bursts would otherwise extend it for ever.
const MAX_SPARE_SHARE: f64 = 0.8;
const SPARE_SHARE_TIME_CONSTANT: Duration = Duration::from_millis(1_500);
/// Below this wait, the order of arrival gives the lowest tail latency.
const MIN_PRIORITIZED_WAIT: Duration = Duration::from_millis(200);
/// One grant in this many goes to the oldest search, so that no priority starves.
const OLDEST_GRANT_PERIOD: u32 = 8;

/// The most urgent first. It has an effect only while queues are long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SearchPriority {
    /// It returns hits, and has not been answered lately.
    FirstHits,
    /// It returns no hits, and has not been answered lately.
    FirstAggregation,
    /// It has been answered lately, at no more than the typical cost, as most alerts are.
    CheapRepeat,
    #[default]
    CostlyRepeat,
}

impl SearchPriority {
    pub const ALL: [Self; 4] =
        [Self::FirstHits, Self::FirstAggregation, Self::CheapRepeat, Self::CostlyRepeat];

    /// A multiple of the limit on a queue. A search counts only those that are at least as urgent against it.
    pub fn get_limit_factor(self) -> usize {
        [4, 3, 2, 1][self as usize]
    }
}

/// Decides whether a queue serves its most urgent search or its oldest one next.
#[derive(Default)]
pub struct PriorityOrder {
    grant_count: u32,
}

impl PriorityOrder {
    /// Call it once per grant, with the time for which the oldest search has waited.
    pub fn is_prioritized(&mut self, max_wait: Duration) -> bool {
        self.grant_count = (self.grant_count + 1) % OLDEST_GRANT_PERIOD;
        max_wait >= MIN_PRIORITIZED_WAIT && self.grant_count > 0
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct ByPriority<T>([T; 4]);

impl<T: Copy + std::iter::Sum> ByPriority<T> {
    /// Over `priority` and the more urgent ones.
    pub fn sum_through(&self, priority: SearchPriority) -> T {
        self.0[..=priority as usize].iter().copied().sum()
    }

    pub fn sum_all(&self) -> T {
        self.0.iter().copied().sum()
    }
}

impl<T> Index<SearchPriority> for ByPriority<T> {
    type Output = T;

    fn index(&self, priority: SearchPriority) -> &T {
        &self.0[priority as usize]
    }
}

impl<T> IndexMut<SearchPriority> for ByPriority<T> {
    fn index_mut(&mut self, priority: SearchPriority) -> &mut T {
        &mut self.0[priority as usize]
    }
}

/// Detects that more work arrives at a queue than is served: it keeps growing while its servers are busy.
#[derive(Default)]
pub struct OverloadDetector {
    /// The greatest length since the servers became busy, and when it was reached.
    peak: (usize, MonotonicTime),
    growth_start_time: MonotonicTime,
    end_time: MonotonicTime,
    /// See `MAX_SPARE_SHARE`. It starts at 0 in each overload.
    spare_share: f64,
    sample_time: MonotonicTime,
}

impl OverloadDetector {
    /// Records the queue's `length` at an arrival, and returns whether it has now grown for `MIN_GROWTH_DURATION`.
    pub fn record_arrival(&mut self, length: usize, is_busy: bool, now: MonotonicTime) -> bool {
        if is_busy && length <= self.peak.0 {
            return false;
        }
        if !is_busy || now - self.peak.1 > MAX_GROWTH_GAP {
            self.growth_start_time = now;
        }
        self.peak = (length, now);
        now - self.growth_start_time >= MIN_GROWTH_DURATION
    }

    /// Call it at each arrival, which stands for the time since the previous one.
    pub fn record_capacity(&mut self, has_spare_capacity: bool, now: MonotonicTime) {
        let elapsed = now - std::mem::replace(&mut self.sample_time, now);
        let weight = 1.0 - (-elapsed.div_duration_f64(SPARE_SHARE_TIME_CONSTANT)).exp();
        self.spare_share += (f64::from(has_spare_capacity) - self.spare_share) * weight;
        if self.spare_share > MAX_SPARE_SHARE {
            self.end_time = self.end_time.min(now);
        }
    }

    pub fn record_refusal(&mut self, now: MonotonicTime) {
        if !self.is_overloaded(now) {
            (self.spare_share, self.sample_time) = (0.0, now);
        }
        self.end_time = now + COOL_DOWN;
    }

    pub fn is_overloaded(&self, now: MonotonicTime) -> bool {
        now < self.end_time
    }
}
