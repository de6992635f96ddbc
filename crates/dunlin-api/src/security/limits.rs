//! What one API key may consume. Rates are counted on each node, so they need no coordination.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dunlin_catalog::IndexQuota;
use dunlin_core::{Result, format_error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Principal;
use crate::transport::Request;
use crate::transport::body::KeyBodyBudget;
use crate::transport::overload::RefusalPacer;

/// A write over the rate is delayed this long at most, and otherwise refused.
const MAX_WRITE_DELAY: Duration = Duration::from_secs(1);
/// A key's larger bodies, other than writes, are received and parsed at the next two rates.
const MAX_UNMETERED_BODY_BYTES: usize = 256 << 10;
const QUERY_BYTES_PER_SECOND: u64 = 32 << 20;
/// A JSON tree takes about 10 ms per MB to build.
const PARSED_BYTES_PER_SECOND: u64 = 8 << 20;
const SHARING_DURATION: Duration = Duration::from_secs(30);

/// Fields are stored by position, and are named as in the API.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct KeyLimits {
    pub max_indexes: u32,
    /// Scrolls and points in time.
    pub max_open_scrolls: u32,
    /// Searches and gets, on each node. 0 is unlimited.
    pub searches_per_second: u64,
    /// Uncompressed request bytes, on each node. 0 is unlimited.
    pub write_bytes_per_second: u64,
    /// The same, while another key writes through the node too. Tenants share each indexer's log, whose latency
    /// rises long before it is full. See `journal/tenant-isolation.md`.
    pub shared_write_bytes_per_second: u64,
    /// This and the next two are quotas, for the whole cluster. 0 is unlimited.
    pub max_lines_per_day: u64,
    pub max_bytes_per_day: u64,
    /// Of the indexes that the key can write.
    pub max_stored_bytes: u64,
}

impl KeyLimits {
    pub(super) const ADMINISTRATOR: Self = Self {
        max_indexes: u32::MAX,
        max_open_scrolls: 500,
        searches_per_second: 0,
        write_bytes_per_second: 0,
        shared_write_bytes_per_second: 0,
        max_lines_per_day: 0,
        max_bytes_per_day: 0,
        max_stored_bytes: 0,
    };
}

impl Default for KeyLimits {
    fn default() -> Self {
        Self {
            max_indexes: 50_000,
            max_open_scrolls: 100,
            searches_per_second: 10_000,
            write_bytes_per_second: 256 << 20,
            shared_write_bytes_per_second: 12 << 20,
            ..Self::ADMINISTRATOR
        }
    }
}

/// It outlives reloads of its key, unless the limits change: work charged at a lower rate would still delay the key.
#[derive(Default)]
pub(super) struct KeyUsage {
    searches: RateLimiter,
    write_bytes: RateLimiter,
    query_bytes: RateLimiter<400>,
    parsed_bytes: RateLimiter<400>,
    body_budget: KeyBodyBudget,
    refusal_pacer: RefusalPacer,
    /// Each streamed search with a point in time of its own holds a clone.
    stream_token: Arc<()>,
}

/// The time at which the admitted work is paid for. An idle key may use `BURST_MILLISECONDS` of its rate at once.
#[derive(Default)]
struct RateLimiter<const BURST_MILLISECONDS: u64 = 2_000>(Mutex<Option<Instant>>);

impl<const BURST_MILLISECONDS: u64> RateLimiter<BURST_MILLISECONDS> {
    fn is_exceeded(&self, now: Instant) -> bool {
        self.0.lock().is_some_and(|paid_time| paid_time > now + Duration::from_millis(BURST_MILLISECONDS))
    }

    /// Returns the delay after which the work may start, or `None`, charging nothing, if that is over `max_delay`.
    /// The cost is charged afterward, so work above the burst size is admitted too.
    fn reserve(&self, cost: u64, rate: u64, max_delay: Duration, now: Instant) -> Option<Duration> {
        if rate == 0 {
            return Some(Duration::ZERO);
        }
        let mut paid_time = self.0.lock();
        let start_time = paid_time.map_or(now, |time| time.max(now));
        let delay = (start_time - now).saturating_sub(Duration::from_millis(BURST_MILLISECONDS));
        (delay <= max_delay).then(|| {
            *paid_time = Some(start_time + Duration::from_secs_f64(cost as f64 / rate as f64));
            delay
        })
    }
}

/// The two API keys that wrote through this node last, newest first, with their times.
#[derive(Default)]
pub(crate) struct RecentWriters(Mutex<[Option<(String, Instant)>; 2]>);

impl RecentWriters {
    /// Returns whether another key has written within `SHARING_DURATION`.
    fn record_write(&self, key_id: &str, now: Instant) -> bool {
        let [newest, previous] = &mut *self.0.lock();
        match newest {
            Some((newest_id, time)) if newest_id == key_id => *time = now,
            _ => *previous = newest.replace((key_id.to_owned(), now)),
        }
        previous.as_ref().is_some_and(|(_, time)| now - *time < SHARING_DURATION)
    }
}

impl Principal {
    /// `max_indexes`, which counts the indexes that the key can write. `None` without an API key.
    pub fn create_index_quota(&self) -> Option<Arc<IndexQuota>> {
        self.quota.as_ref().map(|quota| {
            Arc::new(IndexQuota {
                key_name: self.name.clone(),
                expression: quota.expression.clone(),
                max_index_count: self.limits.max_indexes,
                is_cluster_admin: self.is_cluster_admin(),
            })
        })
    }

    /// Searchers hold a limited number of points in time for all keys. Keep the result as long as the point in time.
    pub fn admit_streamed_search(&self) -> Result<Arc<()>> {
        let (token, limit) = (self.usage.stream_token.clone(), self.limits.max_open_scrolls.max(1) as usize);
        if Arc::strong_count(&token) - 1 > limit {
            return Err(format_error!(
                Overloaded,
                "[{}] has its [max_open_scrolls] of {limit} streamed searches on this node; read or close some",
                self.name
            ));
        }
        Ok(token)
    }

    /// Delays or refuses a body that is no write, before it is read. `length` is `None` for a chunked one, which
    /// only waits for earlier bodies: call this again once its length is known.
    pub async fn admit_query_body(&self, length: Option<u64>) -> Result<()> {
        if self.key_id.is_none() || length.is_some_and(|length| length <= MAX_UNMETERED_BODY_BYTES as u64) {
            return Ok(());
        }
        let (name, rate) = (&self.name, QUERY_BYTES_PER_SECOND);
        match self.usage.query_bytes.reserve(length.unwrap_or(0), rate, MAX_WRITE_DELAY, Instant::now()) {
            Some(Duration::ZERO) => Ok(()),
            Some(delay) if length.is_some() => {
                Box::pin(tokio::time::sleep(delay)).await;
                Ok(())
            }
            _ => Err(format_error!(
                Overloaded,
                "API key [{name}] exceeds {rate} bytes per second of large request bodies"
            )),
        }
    }

    /// Whether its writes are being delayed or refused by its own limit.
    pub fn is_write_rate_exceeded(&self) -> bool {
        self.usage.write_bytes.is_exceeded(Instant::now())
    }

    pub fn get_refusal_pacer(&self) -> &RefusalPacer {
        &self.usage.refusal_pacer
    }

    pub fn get_body_budget(&self) -> Option<&KeyBodyBudget> {
        self.key_id.as_ref().map(|_| &self.usage.body_budget)
    }
}

impl Request<'_> {
    pub fn admit_search(&self) -> Result<()> {
        let Principal { limits, usage, name, .. } = self.principal;
        let rate = limits.searches_per_second;
        let create_error =
            || format_error!(Overloaded, "API key [{name}] exceeds its [searches_per_second] of {rate}");
        usage.searches.reserve(1, rate, Duration::ZERO, Instant::now()).map(drop).ok_or_else(create_error)
    }

    /// For a body that is parsed on the I/O thread.
    pub fn admit_inline_parsing(&self) -> Result<()> {
        let (Principal { key_id, usage, name, .. }, rate) = (self.principal, PARSED_BYTES_PER_SECOND);
        if key_id.is_none() || self.body.len() <= MAX_UNMETERED_BODY_BYTES {
            return Ok(());
        }
        let delay = usage.parsed_bytes.reserve(self.body.len() as u64, rate, Duration::ZERO, Instant::now());
        delay.map(drop).ok_or_else(|| {
            format_error!(
                Overloaded,
                "API key [{name}] exceeds {rate} bytes per second of large bodies on such endpoints"
            )
        })
    }

    /// The lowest limit that applies now, and its name.
    fn find_write_rate(&self) -> Option<(u64, &'static str)> {
        let Principal { key_id, limits, .. } = self.principal;
        let is_shared =
            key_id.as_ref().is_some_and(|id| self.api.recent_writers.record_write(id, Instant::now()));
        let shared_rate = if is_shared { limits.shared_write_bytes_per_second } else { 0 };
        let rates = [
            (limits.write_bytes_per_second, "write_bytes_per_second"),
            (shared_rate, "shared_write_bytes_per_second"),
        ];
        rates.into_iter().filter(|&(rate, _)| rate > 0).min()
    }

    /// For work that is done already. It delays the key's later writes.
    pub fn charge_write_bytes(&self, byte_count: u64) {
        if let Some((rate, _)) = self.find_write_rate() {
            self.principal.usage.write_bytes.reserve(byte_count, rate, Duration::MAX, Instant::now());
        }
    }

    pub async fn admit_write(&self, byte_count: usize) -> Result<()> {
        let Principal { usage, name, .. } = self.principal;
        let Some((rate, limit_name)) = self.find_write_rate() else {
            return Ok(());
        };
        match usage.write_bytes.reserve(byte_count as u64, rate, MAX_WRITE_DELAY, Instant::now()) {
            Some(Duration::ZERO) => Ok(()),
            Some(delay) => {
                self.api.environment.sleep(delay).await;
                Ok(())
            }
            None => Err(format_error!(Overloaded, "API key [{name}] exceeds its [{limit_name}] of {rate}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_is_shared_only_while_another_key_writes() {
        let (writers, start_time) = (RecentWriters::default(), Instant::now());
        let is_shared = [("a", 0), ("a", 1), ("b", 2), ("a", 3), ("a", 31), ("a", 32), ("b", 70)]
            .map(|(key_id, seconds)| writers.record_write(key_id, start_time + Duration::from_secs(seconds)));
        assert_eq!(is_shared, [false, false, true, true, true, false, false]);
    }

    #[test]
    fn admits_a_burst_and_then_the_rate() {
        let (limiter, start_time) = (<RateLimiter>::default(), Instant::now());
        let count_admitted =
            |now| (0..100).filter(|_| limiter.reserve(1, 4, Duration::ZERO, now).is_some()).count();
        assert_eq!(count_admitted(start_time), 9);
        assert_eq!(count_admitted(start_time + Duration::from_secs(1)), 4);
        assert_eq!(count_admitted(start_time + Duration::from_secs(60)), 9);
        let delay = limiter.reserve(1, 4, Duration::from_secs(1), start_time + Duration::from_secs(60));
        assert_eq!(delay, Some(Duration::from_millis(250)));
    }
}
