//! Sends the lines that precede the timeline, as fast as the cluster takes them. `journal/preload.md` has the options.
//!
//! The diverse data continues while it is loaded, so the preload repeats until it has caught up with the clock. It
//! must leave the layout that live ingest would, although it is 20 times as fast and every line of it is late.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;

use super::dataset::{Dataset, HOUR_MS, MINUTE_MS, Service};
use super::generator::Generator;
use super::lines::MAX_DELAY_MS;
use super::writers::{BulkPlan, render_bulk, send_bulk};
use crate::clock::{get_time_ms, sleep_ms, sleep_until};
use crate::http::{Method, Request};

const BULK_LINE_COUNT: u64 = 4_000;
/// The bulks in flight, with and without the store's latency.
pub const BULKS_PER_INDEXER_CORE: usize = 8;
pub const BULKS_PER_CORE_WITHOUT_LATENCY: usize = 2;
const BULK_TIMEOUT_MS: f64 = 120_000.0;
const CLIENT_IDS_PER_SHARD_SECOND: f64 = 12_000.0;
const CONCURRENT_CREATION_COUNT: usize = 256;
/// Live ingest keeps lines that are later than this in segments of their own (docs/storage.md).
const MAX_PUNCTUAL_DELAY_MS: i64 = MINUTE_MS;
/// The late lines of this many bulks fill about one.
const BULKS_PER_LATE_BULK: usize = 55;
/// The live shippers take over when the preload is at most this far behind the clock.
const MAX_FINAL_LAG_MS: i64 = 4_000;
/// A third of the rate at which an index without client ids spreads over further shards, which it never leaves.
const MAX_GENERATED_IDS_PER_SECOND: f64 = 5_500.0;

#[derive(Clone)]
pub struct Preload {
    pub generator: Generator,
    /// The bulks in flight.
    pub concurrency: usize,
    pub expected_seconds: f64,
}

/// The lines per second of the service's whole index in the preloaded hour.
fn compute_index_rate(dataset: &Dataset, service: &Service) -> f64 {
    let lines = service.get_line_range(&(dataset.preload_end_ms - HOUR_MS..dataset.preload_end_ms));
    let service_count = if dataset.settings.has_one_index() { dataset.services.len() } else { 1 };
    1e3 * (lines.count() * service_count) as f64 / HOUR_MS as f64
}

/// The share of the preloaded lines that `generator` sends. The one with the largest service has several times the mean.
pub fn compute_line_share(generator: &Generator) -> f64 {
    let (dataset, mut counts) = (&generator.dataset, [0.0; 2]);
    for (index, service) in dataset.services.iter().enumerate() {
        counts[usize::from(generator.owns_service(index))] +=
            service.count_lines_before(dataset.preload_end_ms) as f64;
    }
    counts[1] / (counts[0] + counts[1]).max(1.0)
}

impl Preload {
    /// Whether the service's preloaded lines get ids only to keep them on the shards that its normal rate needs.
    fn needs_fixed_shards(&self, service: &Service) -> bool {
        let dataset = &self.generator.dataset;
        let speedup = HOUR_MS as f64 / 1e3 / self.expected_seconds;
        !dataset.settings.is_sparse
            && compute_index_rate(dataset, service) * speedup > MAX_GENERATED_IDS_PER_SECOND
    }

    /// Creates the indexes with client ids as docs/sizing.md advises. Their first line creates the others.
    async fn create_indexes(&self) -> Result<()> {
        let (generator, dataset) = (&self.generator, &self.generator.dataset);
        let mut bodies = BTreeMap::new();
        for service in dataset.services.iter().filter(|service| generator.owns_shipper(service.shipper_index))
        {
            let line_rate = if service.has_client_ids {
                service.get_peak_lines_per_second()
            } else if self.needs_fixed_shards(service) {
                compute_index_rate(dataset, service)
            } else {
                continue;
            };
            let shard_count = (line_rate / CLIENT_IDS_PER_SHARD_SECOND).ceil() as u64;
            let mut settings = json!({"number_of_shards": shard_count});
            if !dataset.settings.is_sparse {
                settings["id_window"] = "15m".into();
            } else if shard_count == 1 {
                continue;
            }
            bodies.insert(service.index_name.clone(), json!({"settings": settings}).to_string());
        }
        let create_index = |(index_name, body): (String, String)| async move {
            let request = Request::new(Method::PUT, format!("/{index_name}"), body);
            let response = generator.indexers.send_request(&request, |_| {}).await?;
            let is_created_by_other_generator = dataset.settings.has_one_index()
                && response.get_body_prefix().contains("resource_already_exists_exception");
            ensure!(
                response.status == 200 || is_created_by_other_generator,
                "creating {index_name}: {}",
                response.describe_failure()
            );
            Ok(())
        };
        futures::stream::iter(bodies)
            .map(create_index)
            .buffer_unordered(CONCURRENT_CREATION_COUNT)
            .try_collect()
            .await
    }

    /// Returns the emission time before which every line of this generator is acknowledged.
    pub async fn send_lines(self) -> Result<i64> {
        self.send_lines_until(|| true).await
    }

    /// As `send_lines`, but it follows the clock until `may_end` holds.
    pub async fn send_lines_until(self, may_end: impl Fn() -> bool) -> Result<i64> {
        self.create_indexes().await?;
        let end_ms = self.generator.dataset.preload_end_ms;
        let mut sent_until_ms = end_ms - HOUR_MS;
        let mut bulks =
            self.plan_bulks(end_ms - self.generator.dataset.settings.history_ms..sent_until_ms, false);
        if self.generator.dataset.settings.is_sparse {
            bulks.extend(self.plan_bulks(sent_until_ms..end_ms, false));
            return self.send_bulks(bulks).await.map(|()| end_ms);
        }
        let mut lags_ms = Vec::new();
        loop {
            if !may_end() {
                lags_ms.clear();
                sleep_until((sent_until_ms + MAX_FINAL_LAG_MS / 2) as f64).await;
            }
            let lag_ms = (get_time_ms() as i64 - sent_until_ms).max(0);
            if lag_ms <= MAX_FINAL_LAG_MS && !lags_ms.is_empty() {
                return Ok(sent_until_ms);
            }
            ensure!(
                lags_ms.iter().rev().nth(3).is_none_or(|&earlier_lag_ms| lag_ms < earlier_lag_ms),
                "the preload stays {lag_ms} ms behind the clock: the cluster is slower than the line rate"
            );
            lags_ms.push(lag_ms);
            bulks.extend(
                self.plan_bulks(sent_until_ms..sent_until_ms + lag_ms, lag_ms > MAX_PUNCTUAL_DELAY_MS),
            );
            self.send_bulks(std::mem::take(&mut bulks)).await?;
            sent_until_ms += lag_ms;
        }
    }

    /// Enters the bulks of `period_ms` in the ledgers. Lists them oldest first, and then any with the late lines.
    pub fn plan_bulks(&self, period_ms: Range<i64>, separates_late_lines: bool) -> Vec<BulkPlan> {
        let (generator, dataset) = (&self.generator, &self.generator.dataset);
        let (mut bulks, mut late_bulks) = (Vec::new(), Vec::new());
        for shipper_index in (0..dataset.shippers.len()).filter(|&index| generator.owns_shipper(index)) {
            let count_lines =
                |&index: &usize| dataset.services[index].get_line_range(&period_ms).count() as u64;
            let line_count: u64 =
                dataset.shippers[shipper_index].service_indexes.iter().map(count_lines).sum();
            let bulk_count = line_count.div_ceil(BULK_LINE_COUNT) as i64;
            let get_boundary_ms =
                |index| period_ms.start + (period_ms.end - period_ms.start) * index / bulk_count;
            let ranges_ms = (0..bulk_count).map(|index| get_boundary_ms(index)..get_boundary_ms(index + 1));
            let mut plans: Vec<_> = ranges_ms
                .map(|range_ms| BulkPlan::append_to_ledger(generator, shipper_index, range_ms))
                .collect();
            for group in plans.chunks_mut(BULKS_PER_LATE_BULK).filter(|_| separates_late_lines) {
                group.iter_mut().for_each(|plan| plan.delays_ms = 0..=MAX_PUNCTUAL_DELAY_MS);
                let (first, last) = (&group[0], &group[group.len() - 1]);
                late_bulks.push(BulkPlan {
                    shipper_index,
                    ledger_indexes: first.ledger_indexes.start..last.ledger_indexes.end,
                    time_range_ms: first.time_range_ms.start..last.time_range_ms.end,
                    delays_ms: MAX_PUNCTUAL_DELAY_MS + 1..=MAX_DELAY_MS,
                });
            }
            bulks.extend(plans);
        }
        bulks.append(&mut late_bulks);
        bulks.sort_by_key(|plan| (*plan.delays_ms.start(), plan.time_range_ms.start));
        bulks
    }

    pub async fn send_bulks(&self, plans: Vec<BulkPlan>) -> Result<()> {
        let spawn_bulk = |plan| tokio::spawn(self.clone().send_until_acknowledged(plan));
        let mut outcomes = futures::stream::iter(plans).map(spawn_bulk).buffer_unordered(self.concurrency);
        while let Some(outcome) = outcomes.next().await {
            outcome??;
        }
        Ok(())
    }

    async fn send_until_acknowledged(self, plan: BulkPlan) -> Result<()> {
        let generator = &self.generator;
        let has_ids = |service: &Service| service.has_client_ids || self.needs_fixed_shards(service);
        let Some(mut bulk) = render_bulk(&generator.dataset, plan, has_ids) else { return Ok(()) };
        if generator.dataset.settings.compresses_bulks {
            bulk.request_only_statuses();
        }
        let deadline_ms = get_time_ms() + BULK_TIMEOUT_MS;
        while let Err(error) = send_bulk(generator, &mut bulk, |_| {}).await {
            if get_time_ms() > deadline_ms {
                return Err(error.context("a preload bulk was not acknowledged within 120 s"));
            }
            generator.results.lock().record_failure(&format!("preload {error:#}"), 1);
            sleep_ms(500).await;
        }
        Ok(())
    }
}
