//! Counters of memory in use and of recent write rates.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dunlin_core::{HashMap, MonotonicTime};

/// The sum of its live reservations.
#[derive(Clone, Default)]
pub(crate) struct ByteCounter(Arc<AtomicUsize>);

pub(crate) struct Reservation {
    counter: ByteCounter,
    byte_count: usize,
}

impl ByteCounter {
    pub(crate) fn get_bytes(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn reserve_bytes(&self, byte_count: usize) -> Reservation {
        self.0.fetch_add(byte_count, Ordering::Relaxed);
        Reservation { counter: self.clone(), byte_count }
    }
}

impl Reservation {
    /// Moves up to `byte_count` of its bytes to a new reservation.
    pub(crate) fn split_off(&mut self, byte_count: usize) -> Self {
        let byte_count = byte_count.min(self.byte_count);
        self.byte_count -= byte_count;
        Self { counter: self.counter.clone(), byte_count }
    }

    pub(crate) fn add_bytes(&mut self, byte_count: usize) {
        self.counter.0.fetch_add(byte_count, Ordering::Relaxed);
        self.byte_count += byte_count;
    }

    pub(crate) fn get_bytes(&self) -> usize {
        self.byte_count
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.counter.0.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// An exponentially weighted moving average.
#[derive(Clone, Copy, Default)]
pub(crate) struct WriteRate<const TIME_CONSTANT_SECONDS: u8 = 15> {
    bytes_per_second: f64,
    time: MonotonicTime,
}

impl<const TIME_CONSTANT_SECONDS: u8> WriteRate<TIME_CONSTANT_SECONDS> {
    pub(crate) fn get_bytes_per_second(&self, now: MonotonicTime) -> f64 {
        self.bytes_per_second * (-(now - self.time).as_secs_f64() / f64::from(TIME_CONSTANT_SECONDS)).exp()
    }

    pub(crate) fn add_bytes(&mut self, byte_count: usize, now: MonotonicTime) {
        self.bytes_per_second =
            self.get_bytes_per_second(now) + byte_count as f64 / f64::from(TIME_CONSTANT_SECONDS);
        self.time = now;
    }
}

/// The write rates of a node and of each tenant on it.
#[derive(Default)]
pub(crate) struct WriteRates {
    pub total: WriteRate,
    tenants: HashMap<u64, WriteRate>,
}

impl WriteRates {
    const MAX_TENANT_COUNT: usize = 4_096;

    pub(crate) fn get_tenant_rate(&self, tenant: u64, now: MonotonicTime) -> f64 {
        self.tenants.get(&tenant).map_or(0.0, |rate| rate.get_bytes_per_second(now))
    }

    pub(crate) fn add_bytes(&mut self, tenant: Option<u64>, byte_count: usize, now: MonotonicTime) {
        self.total.add_bytes(byte_count, now);
        let Some(tenant) = tenant else { return };
        if self.tenants.len() >= Self::MAX_TENANT_COUNT {
            // At most half of the tenants exceed twice the mean.
            let min_rate = 2.0 * self.total.get_bytes_per_second(now) / Self::MAX_TENANT_COUNT as f64;
            self.tenants.retain(|_, rate| rate.get_bytes_per_second(now) > min_rate);
        }
        self.tenants.entry(tenant).or_default().add_bytes(byte_count, now);
    }
}
