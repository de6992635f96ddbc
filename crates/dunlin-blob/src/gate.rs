//! Rate limits and injected faults, which decide whether and when a request takes effect.
//!
//! Invariant: a request that the gate refuses has no effect.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_store::layout::get_rate_prefix;
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::BlobServerConfig;
use crate::statistics::{RequestKind, Statistics};

/// Prefixes past this many, in order of first use, share one limit.
const MAX_PREFIX_COUNT: usize = 16;
/// The name of that shared limit, which no prefix can have.
const SHARED_PREFIX: &str = "/other";
/// Uploads take turns in pieces of this size while their bandwidth is limited.
const PACED_PIECE_BYTES: usize = 16 << 10;
/// Unused bandwidth is kept for this long, so that late timers do not lower the rate.
const PACING_BURST: Duration = Duration::from_millis(10);

/// A request extension: when the request takes effect.
#[derive(Clone, Copy)]
pub(crate) struct EffectTime(pub(crate) Instant);

#[derive(Default)]
pub(crate) struct Faults {
    pub(crate) has_outage: bool,
    pub(crate) stall_end: Option<Instant>,
    /// The delay in milliseconds of each slow prefix.
    pub(crate) slow_prefixes: BTreeMap<String, u32>,
    /// Over all uploads. 0 is no limit.
    pub(crate) upload_bytes_per_second: u64,
    /// Requests a second over all prefixes. 0 is no limit.
    pub(crate) shared_read_limit: u32,
    /// The same for writes, among which each key of a batch delete counts.
    pub(crate) shared_write_limit: u32,
}

/// Holds at most one second of requests.
struct TokenBucket {
    rate: f64,
    token_count: f64,
    refill_time: Instant,
}

impl TokenBucket {
    fn new(rate: u32) -> Self {
        Self { rate: rate.into(), token_count: rate.into(), refill_time: Instant::now() }
    }

    /// One token admits a request of any `count`. Later requests are refused until the deficit is refilled.
    fn take_tokens(&mut self, count: usize) -> bool {
        let now = Instant::now();
        self.token_count =
            (self.token_count + (now - self.refill_time).as_secs_f64() * self.rate).min(self.rate);
        self.refill_time = now;
        let has_token = self.token_count >= 1.0;
        if has_token {
            self.token_count -= count as f64;
        }
        has_token
    }
}

struct PrefixLimits {
    name: String,
    reads: Option<TokenBucket>,
    writes: Option<TokenBucket>,
}

pub(crate) struct Gate {
    read_limit: Option<u32>,
    write_limit: Option<u32>,
    prefixes: Mutex<Vec<PrefixLimits>>,
    /// For reads and for writes.
    shared_buckets: [Mutex<TokenBucket>; 2],
    /// When the upload bytes that have been paced so far will have been transferred.
    upload_end_time: Mutex<Instant>,
    pub(crate) faults: watch::Sender<Faults>,
    statistics: Arc<Statistics>,
}

pub(crate) async fn sleep_until(deadline: Instant) {
    // A timer that has already expired would still wait for the next millisecond.
    if deadline > Instant::now() {
        tokio::time::sleep_until(deadline).await;
    }
}

impl Gate {
    pub(crate) fn new(config: &BlobServerConfig, statistics: Arc<Statistics>) -> Self {
        let (read_limit, write_limit) = (config.get_read_limit(), config.get_write_limit());
        Self {
            read_limit,
            write_limit,
            prefixes: Mutex::default(),
            shared_buckets: [0, 0].map(|rate| Mutex::new(TokenBucket::new(rate))),
            upload_end_time: Mutex::new(Instant::now()),
            faults: watch::Sender::default(),
            statistics,
        }
    }

    fn take_token(&self, kind: RequestKind, prefix: &str) -> bool {
        let mut prefixes = self.prefixes.lock();
        let index = prefixes
            .iter()
            .position(|limits| limits.name == prefix)
            .unwrap_or(prefixes.len().min(MAX_PREFIX_COUNT));
        if index == prefixes.len() {
            prefixes.push(PrefixLimits {
                name: if index < MAX_PREFIX_COUNT { prefix } else { SHARED_PREFIX }.to_owned(),
                reads: self.read_limit.map(TokenBucket::new),
                writes: self.write_limit.map(TokenBucket::new),
            });
        }
        let limits = &mut prefixes[index];
        let bucket = if kind.is_write() { &mut limits.writes } else { &mut limits.reads };
        let is_admitted = bucket.as_mut().is_none_or(|bucket| bucket.take_tokens(1));
        self.statistics.record_prefix_request(&limits.name, kind, is_admitted);
        is_admitted
    }

    fn take_shared_tokens(&self, kind: RequestKind, key_count: usize) -> bool {
        let faults = self.faults.borrow();
        let limit = if kind.is_write() { faults.shared_write_limit } else { faults.shared_read_limit };
        let mut bucket = self.shared_buckets[usize::from(kind.is_write())].lock();
        if bucket.rate != f64::from(limit) {
            *bucket = TokenBucket::new(limit);
        }
        limit == 0 || bucket.take_tokens(key_count)
    }

    /// Counts a request against the limit of each prefix of `keys`, and returns when it may take effect.
    pub(crate) async fn admit_request(
        &self,
        kind: RequestKind,
        keys: &[String],
        effect_time: Option<EffectTime>,
    ) -> S3Result<()> {
        let prefixes: BTreeSet<_> = keys.iter().map(|key| get_rate_prefix(key)).collect();
        let had_outage = self.faults.borrow().has_outage;
        let take_tokens = || {
            self.take_shared_tokens(kind, keys.len())
                && prefixes.iter().all(|prefix| self.take_token(kind, prefix))
        };
        let is_throttled = !had_outage && !take_tokens();
        self.statistics.record_request(kind, is_throttled);
        if is_throttled {
            return Err(s3_error!(SlowDown, "the prefix is over its request rate"));
        }
        let arrival_time = Instant::now();
        self.wait_for_fault(|faults| {
            let delay_ms = prefixes.iter().filter_map(|prefix| faults.slow_prefixes.get(*prefix)).max()?;
            Some(arrival_time + Duration::from_millis((*delay_ms).into()))
        })
        .await;
        if let Some(EffectTime(time)) = effect_time {
            sleep_until(time).await;
        }
        self.wait_for_stall().await;
        if had_outage || self.faults.borrow().has_outage {
            return Err(s3_error!(ServiceUnavailable, "the store has an injected outage"));
        }
        Ok(())
    }

    /// Returns when `byte_count` more bytes of an upload fit within `upload_bytes_per_second`.
    pub(crate) async fn pace_upload(&self, mut byte_count: usize) {
        let get_rate = || self.faults.borrow().upload_bytes_per_second;
        while byte_count > 0
            && let rate @ 1.. = get_rate()
        {
            let piece_bytes = byte_count.min(PACED_PIECE_BYTES);
            byte_count -= piece_bytes;
            let end_time = {
                let mut end_time = self.upload_end_time.lock();
                let idle_time = end_time.elapsed().saturating_sub(PACING_BURST);
                *end_time += idle_time + Duration::from_secs_f64(piece_bytes as f64 / rate as f64);
                *end_time
            };
            sleep_until(end_time).await;
        }
    }

    /// Waits until the time that `get_end_time` returns, and calls it again whenever the faults change.
    async fn wait_for_fault(&self, get_end_time: impl Fn(&Faults) -> Option<Instant>) {
        let mut changes = self.faults.subscribe();
        let get_pending_time = || get_end_time(&self.faults.borrow()).filter(|time| *time > Instant::now());
        while let Some(end_time) = get_pending_time() {
            let _ = tokio::time::timeout_at(end_time, changes.changed()).await;
        }
    }

    pub(crate) async fn wait_for_stall(&self) {
        self.wait_for_fault(|faults| faults.stall_end).await;
    }

    pub(crate) fn get_remaining_stall(&self) -> Duration {
        self.faults
            .borrow()
            .stall_end
            .map_or(Duration::ZERO, |end| end.saturating_duration_since(Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Profile;

    fn create_gate() -> Gate {
        let config = BlobServerConfig {
            listen: ([127, 0, 0, 1], 0).into(),
            data_directory: Default::default(),
            profile: Profile::Cloud,
            read_limit: None,
            write_limit: None,
            cluster_secret: None,
        };
        Gate::new(&config, Arc::default())
    }

    async fn measure_ms(task: impl Future) -> u128 {
        let start_time = Instant::now();
        task.await;
        start_time.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_prefix_delays_only_its_keys_until_the_fault_ends() {
        let gate = create_gate();
        let put_key =
            async |key: &str| gate.admit_request(RequestKind::Put, &[key.into()], None).await.unwrap();
        gate.faults.send_modify(|faults| faults.slow_prefixes = [("data-1".into(), 20_000)].into());
        assert_eq!(measure_ms(put_key("data-1/a")).await, 20_000);
        assert_eq!(measure_ms(put_key("data-10/a")).await, 0);
        let end_fault = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            gate.faults.send_modify(|faults| faults.slow_prefixes.clear());
        };
        assert_eq!(tokio::join!(measure_ms(put_key("data-1/a")), end_fault).0, 1_000);
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_share_the_limited_bandwidth_evenly() {
        let gate = create_gate();
        assert_eq!(measure_ms(gate.pace_upload(9_000_000)).await, 0);
        gate.faults.send_modify(|faults| faults.upload_bytes_per_second = 1_000_000);
        let (large_ms, small_ms) =
            tokio::join!(measure_ms(gate.pace_upload(9_000_000)), measure_ms(gate.pace_upload(1_000_000)));
        assert!(large_ms.abs_diff(10_000) < 50 && small_ms.abs_diff(2_000) < 50, "{large_ms}, {small_ms}");
    }

    #[tokio::test(start_paused = true)]
    async fn shared_limit_spans_prefixes_and_counts_each_deleted_key() {
        let gate = create_gate();
        gate.faults.send_modify(|faults| faults.shared_write_limit = 100);
        gate.admit_request(RequestKind::Delete, &vec!["data-1/a".into(); 250], None).await.unwrap();
        for is_admission_expected in [false, false, true] {
            let keys = ["log-0/a".into()];
            assert!(gate.admit_request(RequestKind::Get, &keys, None).await.is_ok());
            assert_eq!(
                gate.admit_request(RequestKind::Put, &keys, None).await.is_ok(),
                is_admission_expected
            );
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn cloud_limits_apply_per_prefix_and_are_shared_past_the_sixteenth() {
        let gate = create_gate();
        let count_admitted =
            |kind, index: usize| (0..6000).filter(|_| gate.take_token(kind, &format!("p{index}"))).count();
        for index in 0..=16 {
            assert_eq!(
                (count_admitted(RequestKind::Put, index), count_admitted(RequestKind::Get, index)),
                (3500, 5500)
            );
        }
        assert_eq!(count_admitted(RequestKind::Delete, 17), 0);
        tokio::time::advance(Duration::from_millis(500)).await;
        assert_eq!((count_admitted(RequestKind::List, 18), count_admitted(RequestKind::Head, 16)), (2750, 0));
    }
}
