//! Backpressure: a write is delayed, and then refused, before anything of it is logged.
//!
//! Pressure is the fraction in use of a shard's scarcest budget. Invariants: a new write passes below a threshold of
//! at most 1, which is lower for heavy indexes and tenants. A batch of an admitted write passes below `HARD_PRESSURE`,
//! so a write that has begun finishes. The bytes of delayed writes are bounded, and the excess is refused at once.

use std::time::Duration;

use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{Result, format_error};
use dunlin_protocol::{BatchSummary, Headroom, WriteBatch};
use tokio::sync::Mutex;

use crate::accounting::Reservation;
use crate::node::create_not_owner_error;
use crate::shard::Shard;
use crate::state::tombstones::estimate_tombstone_bytes;

/// The memory of a buffered operation, apart from its id and source.
pub(crate) const OPERATION_BYTES: usize = 96;
/// The same for a buffered record's writes to one index.
pub(crate) const INDEX_WRITES_BYTES: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// If no probe has succeeded for this long, however slowly, a logged write would most likely end with an unknown outcome.
pub(crate) const STORE_OUTAGE_THRESHOLD: Duration = Duration::from_secs(2);
/// Below this pressure, routers send batches without asking first.
const AMPLE_HEADROOM_PRESSURE: f64 = 0.5;
/// The threshold of an index with all of the node's writes.
const HEAVIEST_WRITER_PRESSURE: f64 = 0.7;
const HARD_PRESSURE: f64 = 1.25;
/// A router's check foresees neither new columns nor other routers' batches. A batch that takes more memory than this
/// waits until all of it fits below `HEAVIEST_WRITER_PRESSURE`, even if it is admitted, so that light writers still pass.
pub(crate) const MAX_UNCHECKED_BYTES: usize = 16 << 20;
/// The same for the stored documents that one record rewrites. A request may log such a record on each shard in turn.
pub(crate) const MAX_UNCHECKED_REWRITE_BYTES: usize = 4 << 20;
/// A batch of any size passes below this pressure.
const MIN_THRESHOLD: f64 = 0.35;
/// The most that one batch's columns add, so that it delays the next such batch but no light index.
const MAX_COLUMN_PRESSURE: f64 = 0.35;
/// The log's budget is what it has recently confirmed, which bounds the wait for it at any bandwidth. It is at least
/// this fraction of `max_unconfirmed_bytes`.
const MIN_LOG_BUDGET_DIVISOR: usize = 16;
/// Lowers the budget of a congested log, whose recently confirmed bytes may date from a higher bandwidth.
const CONGESTED_LOG_BUDGET_DIVISOR: usize = 2;
/// Estimates the log bytes of a batch that has not arrived.
const COMPRESSION_RATIO: usize = 5;
/// How long a batch that passed after a delay counts as if it had arrived. Otherwise all delayed ones would pass at once.
const EXPECTED_BATCH_PERIOD: Duration = Duration::from_millis(50);
/// The time that a delayed write must have left, in mean upload durations. It waits for the running upload and then for
/// its own, and each may exceed the mean.
const RESERVED_UPLOAD_COUNT: u32 = 3;
/// A write with a shorter delay passes at any upload duration.
const MIN_DELAY_LIMIT: Duration = Duration::from_secs(1);
const QUEUE_COUNT: usize = 16;

/// A shard's delayed writes, in one first-in, first-out queue for each range of thresholds. Only the first of a queue
/// polls the pressure, so the cost of waiting does not grow with the number of waiters.
#[derive(Default)]
pub(crate) struct AdmissionQueues([Mutex<()>; QUEUE_COUNT]);

impl AdmissionQueues {
    fn get_queue(&self, threshold: f64) -> &Mutex<()> {
        &self.0[((threshold / HARD_PRESSURE * QUEUE_COUNT as f64) as usize).min(QUEUE_COUNT - 1)]
    }
}

/// From `HEAVIEST_WRITER_PRESSURE` to 1, by the shares of the node's recent writes that the batch's indexes and its
/// tenant have. On a shard that cannot commit, it is lower by the additional pressure of the batch's overdue bytes, which
/// would otherwise carry a heavy writer past the threshold of a light one.
fn compute_threshold(shard: &Shard, batch: &BatchSummary) -> f64 {
    let (node, now) = (&shard.node, shard.node.get_time());
    let overdue_weight = if shard.get_overdue_bytes() > 0 { 4.0 } else { 0.0 };
    let (mut rate_sum, mut operation_count) = (0.0, 0.0_f64);
    let state = shard.state.lock();
    for (uuid, count) in &batch.operation_counts {
        let rate = state.indexes.get(uuid).map_or(0.0, |index| index.write_rate.get_bytes_per_second(now));
        rate_sum += rate * f64::from(*count);
        operation_count += f64::from(*count);
    }
    let index_rate = rate_sum / operation_count.max(1.0);
    let rates = node.write_rates.lock();
    let tenant_rate = batch.tenant.map_or(index_rate, |tenant| rates.get_tenant_rate(tenant, now));
    // The square root separates a writer with a few percent of the writes from a nearly idle one.
    let compute_weight = |rate: f64| (rate / rates.total.get_bytes_per_second(now).max(1.0)).min(1.0).sqrt();
    let threshold = 1.0
        - (1.0 - HEAVIEST_WRITER_PRESSURE) * (compute_weight(index_rate) + compute_weight(tenant_rate)) / 2.0;
    let byte_count =
        (batch.byte_count as f64 + operation_count * OPERATION_BYTES as f64).min(MAX_UNCHECKED_BYTES as f64);
    (threshold - overdue_weight * byte_count / node.config.max_uncommitted_bytes as f64).max(MIN_THRESHOLD)
}

/// For a batch that takes `byte_count` of memory, which exceeds `MAX_UNCHECKED_BYTES`.
fn compute_large_batch_threshold(shard: &Shard, byte_count: usize) -> f64 {
    let (weight, min_threshold) =
        if shard.get_overdue_bytes() > 0 { (5.0, 0.0) } else { (1.0, MIN_THRESHOLD) };
    let budget = shard.node.config.max_uncommitted_bytes as f64;
    (HEAVIEST_WRITER_PRESSURE - weight * byte_count as f64 / budget).max(min_threshold)
}

pub(crate) fn is_store_unreachable(shard: &Shard) -> bool {
    shard.log.is_fenced()
        || shard.log.get_last_response_time() <= shard.node.get_time() - STORE_OUTAGE_THRESHOLD
}

fn has_late_probes(shard: &Shard) -> bool {
    shard.log.has_late_probes(shard.node.get_time() - STORE_OUTAGE_THRESHOLD)
}

/// Fails in a store outage, in which no batch progresses. A lack of CPU only slows the running ones.
pub(crate) async fn check_store_progress(shard: &Shard) -> Result<()> {
    if has_late_probes(shard) { Ok(()) } else { check_admission(shard, None).await.map(drop) }
}

/// The cause of `is_store_unreachable`.
fn describe_missing_probes(shard: &Shard) -> &'static str {
    match has_late_probes(shard) {
        true => "its node lacks the CPU to probe the object store in time",
        false => "the object store does not respond",
    }
}

fn find_exceeded_limit(shard: &Shard, threshold: f64) -> Option<&'static str> {
    let (node, max_log_budget) = (&shard.node, shard.node.config.max_unconfirmed_bytes);
    let (log_budget, expected_bytes) = if threshold >= HARD_PRESSURE {
        (max_log_budget, 0)
    } else {
        let divisor = if shard.log.is_congested() { CONGESTED_LOG_BUDGET_DIVISOR } else { 1 };
        let confirmed_bytes = shard.log.get_recently_confirmed_bytes() / divisor;
        (
            confirmed_bytes.clamp(max_log_budget / MIN_LOG_BUDGET_DIVISOR, max_log_budget),
            node.expected_bytes.get_bytes(),
        )
    };
    // A shard that cannot commit counts its further bytes five times, so it takes at most a fifth of the remaining budget.
    // The first of them count once, since another tenant's long builds also delay a commit.
    let overdue_bytes = shard.get_overdue_bytes().saturating_sub(node.config.max_uncommitted_bytes / 16);
    let uncommitted_bytes = node.uncommitted_bytes.get_bytes() + 4 * overdue_bytes;
    let is_above = |byte_count: usize, budget: usize| byte_count as f64 > budget as f64 * threshold;
    if is_store_unreachable(shard) {
        Some(describe_missing_probes(shard))
    } else if is_above(shard.log.get_unconfirmed_bytes() + expected_bytes / COMPRESSION_RATIO, log_budget) {
        Some("too many bytes wait for the object store")
    } else if is_above(uncommitted_bytes + expected_bytes, node.config.max_uncommitted_bytes) {
        Some("too many bytes wait for a commit")
    } else {
        None
    }
}

pub(crate) fn get_headroom(shard: &Shard) -> Headroom {
    let is_low = shard.node.delayed_bytes.get_bytes() > 0
        || find_exceeded_limit(shard, AMPLE_HEADROOM_PRESSURE).is_some();
    if is_low { Headroom::Low } else { Headroom::Ample }
}

/// Waits until the pressure is below `threshold`. Returns whether it had to wait.
async fn wait_for_budget(
    shard: &Shard,
    byte_count: usize,
    threshold: f64,
    timeout: Duration,
) -> Result<bool> {
    let Some(cause) = find_exceeded_limit(shard, threshold) else { return Ok(false) };
    let node = &shard.node;
    // Writes for a shard that cannot commit leave half of the queue to the others.
    let queue_divisor = if shard.get_overdue_bytes() > 0 { 8.0 } else { 4.0 };
    let max_delayed_bytes = node.config.max_uncommitted_bytes as f64 / queue_divisor * threshold;
    let mut has_passed = false;
    if (node.delayed_bytes.get_bytes() as f64) < max_delayed_bytes {
        let _reservation = node.delayed_bytes.reserve_bytes(byte_count);
        let wait = async {
            let _queue_guard = shard.admission_queues.get_queue(threshold).lock().await;
            while shard.is_writable() && find_exceeded_limit(shard, threshold).is_some() {
                node.environment.sleep(POLL_INTERVAL).await;
            }
        };
        has_passed = node.environment.run_with_timeout(timeout, wait).await.is_some();
    }
    if !shard.is_writable() {
        return Err(create_not_owner_error(shard.id));
    }
    if !has_passed {
        node.metrics.refused_batches.inc();
        let cause = find_exceeded_limit(shard, threshold).unwrap_or(cause);
        return Err(format_error!(Overloaded, "shard {} refuses writes: {cause}", shard.id));
    }
    Ok(true)
}

/// Refuses a write if `delay` has left too little of `WRITE_TIMEOUT` for the log to confirm it. Its share of the budget
/// then goes to a more recent write.
fn check_remaining_time(shard: &Shard, delay: Duration) -> Result<()> {
    let upload_duration = shard.log.get_upload_duration().unwrap_or_default();
    let max_delay = WRITE_TIMEOUT.saturating_sub(RESERVED_UPLOAD_COUNT * upload_duration);
    if delay <= max_delay.max(MIN_DELAY_LIMIT) {
        return Ok(());
    }
    shard.node.metrics.refused_batches.inc();
    Err(format_error!(
        Overloaded,
        "shard {} refuses writes: uploads to the object store take {} ms",
        shard.id,
        upload_duration.as_millis()
    ))
}

/// Answers a `CheckAdmissionRequest`.
pub(crate) async fn check_admission(shard: &Shard, batch: Option<BatchSummary>) -> Result<Headroom> {
    let node = &shard.node;
    if let Some(batch) = batch {
        let start_time = node.get_time();
        let mean_id_length = batch.deleted_id_bytes / batch.delete_count.max(1);
        shard.reserve_tombstone_memory(
            batch.tenant,
            batch.delete_count.saturating_mul(estimate_tombstone_bytes(mean_id_length)),
        )?;
        let threshold = match batch.byte_count > MAX_UNCHECKED_BYTES {
            true => compute_large_batch_threshold(shard, batch.byte_count),
            false => compute_threshold(shard, &batch),
        };
        let delayed_bytes = batch.byte_count.min(2 * MAX_UNCHECKED_BYTES);
        if wait_for_budget(shard, delayed_bytes, threshold, node.config.admission_timeout).await? {
            check_remaining_time(shard, node.get_time() - start_time)?;
            let (reservation, environment) =
                (node.expected_bytes.reserve_bytes(batch.byte_count), node.environment.clone());
            node.environment.spawn_task(async move {
                environment.sleep(EXPECTED_BATCH_PERIOD).await;
                drop(reservation);
            });
            return Ok(Headroom::Low);
        }
    } else if is_store_unreachable(shard) {
        return Err(format_error!(
            Unavailable,
            "shard {} refuses writes: {}",
            shard.id,
            describe_missing_probes(shard)
        ));
    }
    Ok(get_headroom(shard))
}

fn summarize_batch(batch: &WriteBatch) -> BatchSummary {
    let mut operation_counts: Vec<_> = batch.indexes.iter().map(|index| (index.uuid, 0)).collect();
    batch.operations.iter().for_each(|operation| operation_counts[operation.index as usize].1 += 1);
    BatchSummary {
        byte_count: batch.payload.len(),
        operation_counts,
        tenant: batch.tenant,
        ..BatchSummary::default()
    }
}

/// The memory of `batch` once it is buffered.
pub(crate) fn count_buffered_bytes(batch: &WriteBatch) -> usize {
    batch.payload.len() + batch.operations.len() * OPERATION_BYTES + batch.indexes.len() * INDEX_WRITES_BYTES
}

/// The stored documents that a small batch of updates rewrites are logged like a large batch, so they wait like one.
pub(crate) async fn admit_rewrite(shard: &Shard, source_bytes: usize) -> Result<()> {
    if source_bytes > MAX_UNCHECKED_REWRITE_BYTES {
        let timeout = shard.node.config.admission_timeout / 2;
        wait_for_budget(shard, 0, HEAVIEST_WRITER_PRESSURE, timeout).await?;
    }
    Ok(())
}

/// Admits a batch and its decoded continuations as a whole. Also returns the shard's headroom when they arrived.
pub(crate) async fn admit_batch(
    shard: &Shard,
    batch: &WriteBatch,
    continuations: &[WriteBatch],
) -> Result<(Reservation, Headroom)> {
    let (node, budget) = (&shard.node, shard.node.config.max_uncommitted_bytes as f64);
    let (mut byte_count, mut column_bytes) = (0, 0);
    for part in [batch].into_iter().chain(continuations) {
        byte_count += count_buffered_bytes(part);
        column_bytes += node.field_sampler.estimate_column_bytes(&node.environment, part).await?;
    }
    let column_bytes = column_bytes.min((budget * MAX_COLUMN_PRESSURE) as usize);
    let headroom = get_headroom(shard);
    let total_bytes = byte_count + column_bytes;
    let timeout = node.config.admission_timeout.min(batch.admission_timeout.unwrap_or(Duration::MAX));
    if total_bytes > MAX_UNCHECKED_BYTES {
        let threshold = compute_large_batch_threshold(shard, total_bytes);
        // With its whole size, it would fill the queue of delayed writes alone.
        let wait = wait_for_budget(shard, byte_count.min(2 * MAX_UNCHECKED_BYTES), threshold, timeout);
        // Logging a large batch takes much of the remaining time.
        node.environment.run_with_timeout(node.config.admission_timeout / 2, wait).await.ok_or_else(
            || {
                node.metrics.refused_batches.inc();
                format_error!(
                    Overloaded,
                    "shard {} refuses {} MiB of lines and new fields: too many bytes wait for a commit",
                    shard.id,
                    total_bytes >> 20
                )
            },
        )??;
    } else if headroom == Headroom::Low {
        let threshold =
            if batch.is_admitted { HARD_PRESSURE } else { compute_threshold(shard, &summarize_batch(batch)) };
        wait_for_budget(shard, byte_count, threshold, timeout).await?;
    }
    node.metrics.admitted_batches.inc();
    node.write_rates.lock().add_bytes(batch.tenant, total_bytes, node.get_time());
    Ok((node.uncommitted_bytes.reserve_bytes(total_bytes), headroom))
}
