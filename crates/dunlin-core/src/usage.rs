//! What indexes and API keys have consumed on this node. `dunlin-usage` collects and stores it.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{HashMap, IndexUuid, Timestamp, convert_to_milliseconds};

/// Days since 1970 in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day(pub i64);

impl Day {
    pub fn from_timestamp(timestamp: Timestamp) -> Self {
        Self(convert_to_milliseconds(timestamp).div_euclid(86_400_000))
    }
}

/// Fields are stored by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageCounters {
    pub line_count: u64,
    pub ingested_bytes: u64,
    pub search_count: u64,
    /// Nanoseconds, since one search may be divided among 40,000 indexes. 64 bits hold only 584 core-years.
    pub search_cpu_nanos: u128,
    /// Write requests that a quota refused.
    pub refusal_count: u64,
}

impl AddAssign for UsageCounters {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.line_count += other.line_count;
        self.ingested_bytes += other.ingested_bytes;
        self.search_count += other.search_count;
        self.search_cpu_nanos += other.search_cpu_nanos;
        self.refusal_count += other.refusal_count;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DailyUsage {
    pub indexes: HashMap<IndexUuid, UsageCounters>,
    /// By API key id.
    pub keys: HashMap<String, UsageCounters>,
}

impl DailyUsage {
    pub fn add_to_index(&mut self, index: IndexUuid, counters: UsageCounters) {
        *self.indexes.entry(index).or_default() += counters;
    }

    /// A request without an API key counts only for its indexes.
    pub fn add_to_key(&mut self, key_id: Option<&str>, counters: UsageCounters) {
        let Some(key_id) = key_id.filter(|_| counters != UsageCounters::default()) else { return };
        match self.keys.get_mut(key_id) {
            Some(sum) => *sum += counters,
            None => drop(self.keys.insert(key_id.to_owned(), counters)),
        }
    }

    /// Divides `cpu_time` equally among `indexes`.
    pub fn record_search(
        &mut self,
        key_id: Option<&str>,
        indexes: impl ExactSizeIterator<Item = IndexUuid>,
        cpu_time: Duration,
    ) {
        let mut counters =
            UsageCounters { search_count: 1, search_cpu_nanos: cpu_time.as_nanos(), ..Default::default() };
        self.add_to_key(key_id, counters);
        counters.search_cpu_nanos /= indexes.len().max(1) as u128;
        indexes.for_each(|index| self.add_to_index(index, counters));
    }
}

/// Increments by the day on which they occurred, so that a late one does not count against a later day's quota.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UsageDelta(pub BTreeMap<Day, DailyUsage>);

impl UsageDelta {
    pub fn count_entries(&self) -> usize {
        self.0.values().map(|usage| usage.indexes.len() + usage.keys.len()).sum()
    }

    pub fn get_key_counters(&self, day: Day, key_id: &str) -> UsageCounters {
        self.0.get(&day).and_then(|usage| usage.keys.get(key_id)).copied().unwrap_or_default()
    }

    pub fn merge_delta(&mut self, other: &Self) {
        for (&day, usage) in &other.0 {
            let sum = self.0.entry(day).or_default();
            sum.indexes.reserve(usage.indexes.len().saturating_sub(sum.indexes.len()));
            usage.indexes.iter().for_each(|(&index, &counters)| sum.add_to_index(index, counters));
            usage.keys.iter().for_each(|(key_id, &counters)| sum.add_to_key(Some(key_id), counters));
        }
    }
}
