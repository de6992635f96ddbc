//! Bounds a node's searches in progress while its cores are overloaded. See `journal/quick-refusals.md`.
//!
//! Searches wait in the runtime's queue and in sockets too, where they look as if they waited for a view or for bytes. So
//! the limit counts all of them, and follows the measured wait for a core: it rises again if the cores have too little work.
//!
//! Invariant: the limit has its initial value until a search is refused.

use std::time::Duration;

use dunlin_core::MonotonicTime;

use crate::overload::MIN_GROWTH_DURATION;
use crate::{ByPriority, OverloadDetector, SearchPriority};

pub(super) const INITIAL_LIMIT_PER_CORE: usize = 256;
/// The limit falls while the waits in the runtime's queue and for a slot, as fractions of these, add up to over 1. A refusal
/// waits only for the former, and then takes under 250 ms.
const TARGET_RUNTIME_DELAY: Duration = Duration::from_millis(50);
const TARGET_SLOT_DELAY: Duration = Duration::from_millis(200);
/// The limit doubles in this time without any delay, and halves in it at twice the target.
const DOUBLING_TIME: Duration = Duration::from_millis(250);
/// The least limit, as a power of 2 times its initial value.
const MIN_EXPONENT: f64 = -3.0;
/// A tenant's searches of one priority, up to this fraction of the limit, yield to none of its others. So no priority starves.
const RESERVED_SHARE_DIVISOR: usize = 64;
/// An excess of searches below this share of its peak is shrinking, as the backlog of a failover does.
const MIN_PEAK_SHARE: f64 = 0.875;

#[derive(Default)]
pub(super) struct ConcurrencyLimit {
    pub overload: OverloadDetector,
    exponent: f64,
    update_time: MonotonicTime,
    /// Since when congested cores have had more searches than the initial limit, and the highest `usage` since then.
    excess: Option<(MonotonicTime, f64)>,
}

impl ConcurrencyLimit {
    /// `usage` is the searches in progress as a multiple of the initial limit.
    pub fn record_delay(
        &mut self,
        [slot_delay, runtime_delay]: [Duration; 2],
        usage: f64,
        now: MonotonicTime,
    ) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let slope = (1.0
            - slot_delay.div_duration_f64(TARGET_SLOT_DELAY)
            - runtime_delay.div_duration_f64(TARGET_RUNTIME_DELAY))
        .max(-1.0);
        // While searches from before exceed the limit, their delay says nothing about it.
        let min_exponent = usage.log2().min(self.exponent).max(MIN_EXPONENT);
        // A limit far above the usage would take long to fall again.
        let max_exponent = (2.0 * usage).max(1.0).log2();
        self.exponent = match self.overload.is_overloaded(now) {
            true => (self.exponent + slope * elapsed.div_duration_f64(DOUBLING_TIME))
                .max(min_exponent)
                .min(max_exponent),
            false => 0.0,
        };
    }

    /// Whether searches have exceeded the initial limit for long, without a decline. A client's bounded pool of connections
    /// stops the growth of an overload.
    pub fn detect_lasting_excess(&mut self, usage: f64, is_congested: bool, now: MonotonicTime) -> bool {
        let (start_time, peak) = self.excess.unwrap_or((now, usage));
        self.excess = (is_congested && usage >= 1.0).then_some((start_time, peak.max(usage)));
        self.excess.is_some() && now - start_time >= MIN_GROWTH_DURATION && usage >= peak * MIN_PEAK_SHARE
    }

    /// For a search of `priority` whose tenant has `tenant_counts` in progress, the limit on all searches of the node. Each
    /// tenant leaves room for smaller ones, and each priority for more urgent ones: a tenant that is alone gets an eighth of
    /// the whole limit times `SearchPriority::get_limit_factor`.
    pub fn compute_limit(
        &self,
        core_count: usize,
        priority: SearchPriority,
        tenant_counts: ByPriority<usize>,
    ) -> usize {
        let limit = ((INITIAL_LIMIT_PER_CORE * core_count) as f64 * self.exponent.exp2()) as usize;
        let (urgent_count, factor) = (tenant_counts.sum_through(priority), priority.get_limit_factor());
        let is_reserved = tenant_counts[priority] < limit.div_ceil(RESERVED_SHARE_DIVISOR);
        let headroom = if is_reserved { 0 } else { urgent_count * (8 - factor) / factor };
        // The tenant's less urgent searches do not count.
        (limit + tenant_counts.sum_all() - urgent_count).saturating_sub(headroom)
    }
}
