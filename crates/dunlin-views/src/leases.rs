//! The read leases that this node holds, and the demand that decides which it renews.
//!
//! A lease promises that a shard's visible sequence number stays the same, so any recent view at that number
//! may be searched without a check.
//!
//! Invariants: a lease runs from when its request was sent, and has ended if either clock says so. After an
//! invalidation no older lease is used, even one whose grant arrives later.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, IndexUuid, MonotonicTime, ShardId, Timestamp};
use dunlin_protocol::LeaseGeneration;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The time constant of a shard's check rate. A view is renewed while it had two searches within this time.
const DEMAND_PERIOD: Duration = Duration::from_secs(3);
/// Further views of one shard are not renewed.
const MAX_VIEW_COUNT: usize = 256;

/// The shard, the index and the start of the view's time range.
pub(crate) type ViewKey = (ShardId, IndexUuid, Timestamp);

#[derive(Clone, Copy)]
pub(crate) struct ReadLease {
    pub generation: LeaseGeneration,
    pub end_time: MonotonicTime,
    pub end_wall_time: Timestamp,
}

#[derive(Default)]
struct ShardEntry {
    lease: Option<ReadLease>,
    minimum_generation: LeaseGeneration,
    /// The requests per second that a lease saves, as of `search_time`.
    check_rate: f64,
    search_time: MonotonicTime,
    /// The last two searches of each view, the later one first.
    view_searches: BTreeMap<ViewKey, [Option<MonotonicTime>; 2]>,
    /// Set exactly while a task renews the lease. An invalidation wakes that task.
    renewal_signal: Option<Arc<Notify>>,
}

impl ShardEntry {
    fn get_check_rate(&self, now: MonotonicTime) -> f64 {
        self.check_rate * (-(now - self.search_time).div_duration_f64(DEMAND_PERIOD)).exp()
    }
}

fn is_recent(search_time: Option<MonotonicTime>, now: MonotonicTime) -> bool {
    search_time.is_some_and(|time| now - time < DEMAND_PERIOD)
}

/// No entry is removed, since it holds `minimum_generation`. There are at most `MAX_SHARD_COUNT`.
pub(crate) struct LeaseTable {
    shards: Mutex<HashMap<ShardId, ShardEntry>>,
    min_check_rate: f64,
}

impl LeaseTable {
    pub(crate) fn new(min_check_rate: f64) -> Self {
        Self { shards: Mutex::default(), min_check_rate }
    }

    /// `request_share` is the fraction of a request that a check of `keys` costs. Returns a signal if the
    /// caller must start the shard's renewal task.
    pub(crate) fn record_search(
        &self,
        shard: ShardId,
        keys: &[ViewKey],
        request_share: f64,
        now: MonotonicTime,
    ) -> Option<Arc<Notify>> {
        let mut shards = self.shards.lock();
        let entry = shards.entry(shard).or_default();
        if now.0.as_secs() != entry.search_time.0.as_secs() {
            entry.view_searches.retain(|_, times| is_recent(times[0], now));
        }
        entry.check_rate = entry.get_check_rate(now);
        entry.search_time = now;
        let mut is_repeated = true;
        for key in keys {
            if entry.view_searches.len() >= MAX_VIEW_COUNT && !entry.view_searches.contains_key(key) {
                return None;
            }
            let times = entry.view_searches.entry(*key).or_default();
            is_repeated &= is_recent(times[1], now);
            *times = [Some(now), times[0]];
        }
        // A lease saves nothing for a search of a view that is not renewed.
        if is_repeated {
            entry.check_rate += request_share / DEMAND_PERIOD.as_secs_f64();
        }
        (entry.renewal_signal.is_none() && is_repeated && entry.check_rate >= self.min_check_rate)
            .then(|| entry.renewal_signal.insert(Arc::default()).clone())
    }

    /// If the result is empty, the shard's renewal task must end.
    pub(crate) fn select_renewed_views(&self, shard: ShardId, now: MonotonicTime) -> Vec<ViewKey> {
        let mut shards = self.shards.lock();
        let entry = shards.entry(shard).or_default();
        let has_demand = entry.get_check_rate(now) >= self.min_check_rate * 0.75;
        let views = entry.view_searches.iter().filter(|(_, times)| has_demand && is_recent(times[1], now));
        let keys: Vec<_> = views.map(|(key, _)| *key).collect();
        if keys.is_empty() {
            entry.renewal_signal = None;
        }
        keys
    }

    pub(crate) fn get_valid_generation(
        &self,
        shard: ShardId,
        now: MonotonicTime,
        wall_time: Timestamp,
    ) -> Option<LeaseGeneration> {
        let shards = self.shards.lock();
        let entry = shards.get(&shard)?;
        let lease = entry.lease.filter(|lease| now < lease.end_time && wall_time < lease.end_wall_time)?;
        (lease.generation >= entry.minimum_generation).then_some(lease.generation)
    }

    pub(crate) fn insert_lease(&self, shard: ShardId, lease: ReadLease) {
        self.shards.lock().entry(shard).or_default().lease = Some(lease);
    }

    pub(crate) fn invalidate_leases(&self, shard: ShardId, minimum_generation: LeaseGeneration) {
        let mut shards = self.shards.lock();
        let entry = shards.entry(shard).or_default();
        entry.minimum_generation = entry.minimum_generation.max(minimum_generation);
        entry.renewal_signal.iter().for_each(|signal| signal.notify_waiters());
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::{Epoch, SequenceNumber};

    use super::*;

    const SHARD: ShardId = ShardId(1);

    fn create_time(milliseconds: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_millis(milliseconds))
    }

    #[test]
    fn lease_ends_by_either_clock_and_by_an_earlier_invalidation() {
        let (table, generation) = (LeaseTable::new(1.0), (Epoch(1), SequenceNumber(5)));
        let lease = ReadLease { generation, end_time: create_time(100), end_wall_time: 100 };
        table.insert_lease(SHARD, lease);
        assert_eq!(table.get_valid_generation(SHARD, create_time(99), 99), Some(generation));
        assert_eq!(table.get_valid_generation(SHARD, create_time(100), 99), None);
        assert_eq!(table.get_valid_generation(SHARD, create_time(99), 100), None);
        table.invalidate_leases(SHARD, (Epoch(1), SequenceNumber(6)));
        table.invalidate_leases(SHARD, generation);
        table.insert_lease(SHARD, lease);
        assert_eq!(table.get_valid_generation(SHARD, create_time(99), 99), None);
    }

    #[test]
    fn renews_only_views_that_are_searched_repeatedly() {
        let (table, hot_key) = (LeaseTable::new(1.0), (SHARD, IndexUuid(0), 0));
        let mut task_count = 0;
        for number in 1..=50_u16 {
            let now = create_time(u64::from(number) * 100);
            assert!(table.record_search(SHARD, &[(SHARD, IndexUuid(number.into()), 0)], 1.0, now).is_none());
            task_count += table.record_search(SHARD, &[hot_key], 1.0, now).iter().count();
        }
        assert_eq!(task_count, 1);
        assert_eq!(table.select_renewed_views(SHARD, create_time(5_000)), [hot_key]);
        assert_eq!(table.select_renewed_views(SHARD, create_time(9_000)), []);
    }
}
