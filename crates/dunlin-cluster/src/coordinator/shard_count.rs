//! Decides when the cluster gets more shards. None is ever removed, so the extra indexers of a rolling update must
//! not count.

use std::time::Duration;

use dunlin_core::MonotonicTime;

/// A higher indexer count must last this long, with no indexer draining.
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(300);
/// A new cluster, or one that has more than doubled, gets shards at once until no indexer has arrived for this long.
/// Its first indexes would otherwise share a few shards for good.
const ARRIVAL_PERIOD: Duration = Duration::from_secs(15);

pub(super) struct ShardCountPolicy {
    desired_count: u16,
    arrival_deadline: MonotonicTime,
    /// Since when more shards have been called for, and the lowest such count.
    pending_growth: Option<(MonotonicTime, u16)>,
}

impl ShardCountPolicy {
    pub fn new(shard_count: u16) -> Self {
        Self { desired_count: shard_count, arrival_deadline: MonotonicTime::default(), pending_growth: None }
    }

    pub fn get_desired_count(&self) -> u16 {
        self.desired_count
    }

    /// Called while no shard has an owner, as in a new cluster.
    pub fn expect_arrivals(&mut self, now: MonotonicTime) {
        self.arrival_deadline = now + ARRIVAL_PERIOD;
    }

    /// `shard_count` is what the ready indexers call for.
    pub fn add_sample(&mut self, shard_count: u16, has_draining_indexer: bool, now: MonotonicTime) {
        if has_draining_indexer {
            self.arrival_deadline = now;
        }
        if has_draining_indexer || shard_count <= self.desired_count {
            self.pending_growth = None;
        } else if now < self.arrival_deadline || shard_count > self.desired_count.saturating_mul(2) {
            (self.desired_count, self.pending_growth) = (shard_count, None);
            self.expect_arrivals(now);
        } else {
            let (start_time, lowest_count) = self.pending_growth.get_or_insert((now, shard_count));
            *lowest_count = shard_count.min(*lowest_count);
            if now - *start_time >= CONFIRMATION_PERIOD {
                (self.desired_count, self.pending_growth) = (*lowest_count, None);
            }
        }
    }
}
