//! Sends the preload and the live bulks, and probes freshness.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures::StreamExt;
use tokio::sync::Semaphore;

use super::dataset::{Dataset, HISTORY_MS, HOUR_MS};
use super::generator::Generator;
use super::lines::{Line, append_client_id, append_source};
use super::query::{Condition, Search, SearchClass};
use super::results::{Counter, Series};
use crate::clock::{get_time_ms, sleep_ms, sleep_until};
use crate::http::{Method, Request, check_bulk_response};

const PRELOAD_BULK_LINE_COUNT: u64 = 4_000;
const PRELOAD_BULKS_PER_INDEXER: usize = 16;
const PRELOAD_BULK_TIMEOUT_MS: f64 = 120_000.0;
/// Bounds the generator's memory at about 4 GB while the cluster does not answer.
const MAX_BULKS_IN_FLIGHT: usize = 16_384;
const CLIENT_IDS_PER_SHARD_SECOND: f64 = 12_000.0;
const PROBE_INTERVAL_MS: f64 = 500.0;
const PROBE_POLL_INTERVAL_MS: u64 = 100;
const PROBE_TIMEOUT_MS: f64 = 15_000.0;

struct Bulk {
    shipper_index: usize,
    ledger_index: usize,
    request: Request,
    line_count: u64,
    source_bytes: u64,
    /// The service and line that a freshness probe may search for.
    last_line: (usize, Line),
}

/// Renders what the shipper's services emit in `time_range_ms`. Returns `None` if that is nothing.
fn render_bulk(
    dataset: &Dataset,
    shipper_index: usize,
    ledger_index: usize,
    time_range_ms: &Range<i64>,
) -> Option<Bulk> {
    let get_lines = |&index: &usize| (index, dataset.services[index].get_line_range(time_range_ms));
    let line_ranges: Vec<_> = dataset.shippers[shipper_index].service_indexes.iter().map(get_lines).collect();
    let line_count: u64 = line_ranges.iter().map(|(_, lines)| lines.end - lines.start).sum();
    let mut body = String::with_capacity(line_count as usize * 640);
    let (mut source_bytes, mut last_line) = (0, None);
    for (service_index, lines) in line_ranges {
        let service = &dataset.services[service_index];
        for number in lines {
            body +=
                if service.has_client_ids { r#"{"index":{"_index":""# } else { r#"{"create":{"_index":""# };
            body += &service.index_name;
            if service.has_client_ids {
                body += r#"","_id":""#;
                append_client_id(&mut body, service, number);
            }
            body += "\"}}\n";
            let (source_start, line) = (body.len(), service.get_line(number));
            append_source(&mut body, service, line);
            source_bytes += (body.len() - source_start) as u64;
            body.push('\n');
            last_line = Some((service_index, line));
        }
    }
    let request = Request::new(Method::POST, "/_bulk", body);
    Some(Bulk { shipper_index, ledger_index, request, line_count, source_bytes, last_line: last_line? })
}

/// Sends the bulk through the balancer and updates the ledger. Calls `observe_attempt` with each indexer.
async fn send_bulk(generator: &Generator, bulk: &Bulk, mut observe_attempt: impl FnMut(usize)) -> Result<()> {
    let ledger = &generator.ledgers[bulk.shipper_index];
    let record_attempt = |backend_index| {
        ledger.record_attempt(bulk.ledger_index);
        observe_attempt(backend_index);
    };
    let response = generator.indexers.send_request(&bulk.request, record_attempt).await?;
    if response.status == 429 {
        ledger.record_refusal(bulk.ledger_index);
    }
    check_bulk_response(&response, bulk.line_count)?;
    ledger.record_acknowledgement(bulk.ledger_index, get_time_ms());
    let mut results = generator.results.lock();
    results.add_count(Counter::AcknowledgedLines, bulk.line_count);
    results.add_count(Counter::AcknowledgedBytes, bulk.source_bytes);
    Ok(())
}

/// Lists this generator's preload bulks as (shipper, emission times), oldest first.
fn plan_preload(generator: &Generator) -> Vec<(usize, Range<i64>)> {
    let dataset = &generator.dataset;
    let end_ms = dataset.preload_end_ms;
    let mut bulks = Vec::new();
    for shipper_index in (0..dataset.shippers.len()).filter(|&index| generator.owns_shipper(index)) {
        for period_ms in [end_ms - HISTORY_MS..end_ms - HOUR_MS, end_ms - HOUR_MS..end_ms] {
            let count_lines =
                |&index: &usize| dataset.services[index].get_line_range(&period_ms).count() as u64;
            let line_count: u64 =
                dataset.shippers[shipper_index].service_indexes.iter().map(count_lines).sum();
            let bulk_count = line_count.div_ceil(PRELOAD_BULK_LINE_COUNT) as i64;
            let get_boundary_ms =
                |index| period_ms.start + (period_ms.end - period_ms.start) * index / bulk_count;
            bulks
                .extend((0..bulk_count).map(|i| (shipper_index, get_boundary_ms(i)..get_boundary_ms(i + 1))));
        }
    }
    bulks.sort_by_key(|(_, time_range_ms)| time_range_ms.start);
    bulks
}

/// Client ids stay on an index's `number_of_shards` home shards, so an operator sets it for the busiest services.
async fn create_sharded_indexes(generator: &Generator) -> Result<()> {
    for service in
        generator.dataset.services.iter().filter(|service| generator.owns_shipper(service.shipper_index))
    {
        let shard_count = (service.get_peak_lines_per_second() / CLIENT_IDS_PER_SHARD_SECOND).ceil() as u64;
        if service.has_client_ids && shard_count > 1 {
            let body = serde_json::json!({"settings": {"number_of_shards": shard_count}}).to_string();
            let request = Request::new(Method::PUT, format!("/{}", service.index_name), body);
            let response = generator.indexers.send_request(&request, |_| {}).await?;
            anyhow::ensure!(
                response.status == 200,
                "creating {}: {}",
                service.index_name,
                response.describe_failure()
            );
        }
    }
    Ok(())
}

/// Sends the preload in a closed loop, retrying each bulk until it is acknowledged.
pub async fn send_preload(generator: Generator) -> Result<()> {
    create_sharded_indexes(&generator).await?;
    let settings = &generator.dataset.settings;
    let concurrency = (PRELOAD_BULKS_PER_INDEXER * settings.indexer_count).div_ceil(settings.generator_count);
    let spawn_bulk = |(shipper_index, time_range_ms): (usize, Range<i64>)| {
        let ledger_index = generator.ledgers[shipper_index].append_bulk(time_range_ms.end, get_time_ms());
        let generator = generator.clone();
        tokio::spawn(async move {
            let Some(bulk) = render_bulk(&generator.dataset, shipper_index, ledger_index, &time_range_ms)
            else {
                return Ok(());
            };
            let deadline_ms = get_time_ms() + PRELOAD_BULK_TIMEOUT_MS;
            while let Err(error) = send_bulk(&generator, &bulk, |_| {}).await {
                if get_time_ms() > deadline_ms {
                    return Err(error.context("a preload bulk was not acknowledged within 120 s"));
                }
                generator.results.lock().record_failure(&format!("preload {error:#}"), 1);
                sleep_ms(500).await;
            }
            Ok(())
        })
    };
    let mut bulks =
        futures::stream::iter(plan_preload(&generator)).map(spawn_bulk).buffer_unordered(concurrency);
    while let Some(outcome) = bulks.next().await {
        outcome??;
    }
    Ok(())
}

/// Runs this generator's shippers over the timeline, and returns when every bulk and probe has ended.
pub async fn send_live_bulks(generator: Generator) -> Result<()> {
    let permits = Arc::new(Semaphore::new(MAX_BULKS_IN_FLIGHT));
    let shippers: Vec<usize> =
        (0..generator.dataset.shippers.len()).filter(|&i| generator.owns_shipper(i)).collect();
    let spawn_shipper = |&index: &usize| tokio::spawn(run_shipper(generator.clone(), index, permits.clone()));
    futures::future::try_join_all(shippers.iter().map(spawn_shipper)).await?;
    let _all_permits = permits.acquire_many(MAX_BULKS_IN_FLIGHT as u32).await?;
    Ok(())
}

async fn run_shipper(generator: Generator, shipper_index: usize, permits: Arc<Semaphore>) {
    let dataset = &generator.dataset;
    let interval_ms = dataset.shippers[shipper_index].interval_ms;
    let mut rng = fastrand::Rng::with_seed(dataset.settings.seed ^ shipper_index as u64);
    let probe_probability = interval_ms / (PROBE_INTERVAL_MS * dataset.shippers.len() as f64);
    let mut scheduled_ms = rng.f64() * interval_ms;
    let mut time_range_ms = dataset.start_ms..dataset.start_ms;
    while scheduled_ms < dataset.timeline.end_ms {
        time_range_ms = time_range_ms.end..dataset.start_ms + scheduled_ms as i64;
        sleep_until(dataset.start_ms as f64 + scheduled_ms).await;
        let ledger_index = generator.ledgers[shipper_index].append_bulk(time_range_ms.end, get_time_ms());
        if let Some(bulk) = render_bulk(dataset, shipper_index, ledger_index, &time_range_ms) {
            let should_probe = rng.f64() < probe_probability;
            if let Ok(permit) = permits.clone().try_acquire_owned() {
                let generator = generator.clone();
                tokio::spawn(async move {
                    send_live_bulk(&generator, bulk, scheduled_ms, should_probe).await;
                    drop(permit);
                });
            } else {
                generator.results.lock().add_count(Counter::UnsentRequests, 1);
            }
        }
        scheduled_ms += interval_ms * (0.5 + rng.f64());
    }
}

async fn send_live_bulk(generator: &Generator, bulk: Bulk, scheduled_ms: f64, should_probe: bool) {
    let dataset = &generator.dataset;
    let send_lag_ms = generator.get_elapsed_ms() - scheduled_ms;
    let mut used_last_indexer = false;
    let observe_attempt = |index| used_last_indexer |= index + 1 == dataset.settings.indexer_count;
    let outcome = send_bulk(generator, &bulk, observe_attempt).await;
    let completed_ms = generator.get_elapsed_ms();
    let latency_ms = if outcome.is_ok() { completed_ms - scheduled_ms } else { f64::INFINITY };
    let services = &dataset.shippers[bulk.shipper_index].service_indexes;
    let is_faulted = generator.overlaps_indexer_fault(scheduled_ms, completed_ms)
        && (used_last_indexer || services.iter().any(|&index| generator.is_service_faulted(index)));
    {
        let mut results = generator.results.lock();
        results.record_latency(Series::BulkSendLag, send_lag_ms);
        if let Err(error) = &outcome {
            results.count_failed_request(Counter::FailedBulks, error, scheduled_ms);
            results.record_failure(&format!("bulk {error:#}"), 1);
        }
        if let Some(disturbance) = dataset.settings.disturbance {
            for (counter, elapsed_ms) in [
                (Counter::DisturbedScheduledLines, scheduled_ms),
                (Counter::DisturbedAcknowledgedLines, scheduled_ms + latency_ms),
            ] {
                if disturbance.get_period_ms(&dataset.timeline).contains(&elapsed_ms) {
                    results.add_count(counter, bulk.line_count);
                }
            }
        }
        if is_faulted {
            results.record_latency(Series::FaultedShardBulk, latency_ms);
        } else {
            results.get_second_mut(scheduled_ms).bulks.record_latency(latency_ms);
            let is_exempt = dataset.settings.get_exempt_period_ms().contains(&scheduled_ms);
            if scheduled_ms >= dataset.timeline.ramp_start_ms && !is_exempt {
                let series =
                    if services.len() == 1 { Series::OneServiceBulk } else { Series::ManyServiceBulk };
                results.record_latency(series, latency_ms);
            }
        }
    }
    if should_probe && outcome.is_ok() {
        let (service_index, line) = bulk.last_line;
        drop(bulk);
        probe_freshness(generator, service_index, line, completed_ms).await;
    }
}

/// Records the time from the acknowledgement to the first response that includes the line. The oracle
/// checks each poll, so a line that is still missing after 5 s is a violation.
async fn probe_freshness(generator: &Generator, service_index: usize, line: Line, acknowledged_ms: f64) {
    let timestamp_ms = generator.dataset.services[service_index].get_timestamp_ms(line);
    let mut search = Search::new(SearchClass::Alert, service_index, timestamp_ms..timestamp_ms + 1);
    search.conditions = vec![Condition::Sequence(line.number)];
    let mut delay_ms = f64::INFINITY;
    while generator.get_elapsed_ms() < acknowledged_ms + PROBE_TIMEOUT_MS {
        let exchange = generator.send_search(search.clone()).await;
        match generator.verify_exchange(&exchange) {
            Some(verified) if verified.total > 0 => {
                delay_ms = generator.get_elapsed_ms() - acknowledged_ms;
                break;
            }
            None if exchange.response.is_ok() => break,
            _ => sleep_ms(PROBE_POLL_INTERVAL_MS).await,
        }
    }
    let is_faulted = generator.overlaps_indexer_fault(acknowledged_ms, generator.get_elapsed_ms())
        && generator.is_service_faulted(service_index);
    let series = if is_faulted { Series::FaultedShardSearch } else { Series::Freshness };
    if !generator.dataset.settings.get_exempt_period_ms().contains(&acknowledged_ms) {
        generator.results.lock().record_latency(series, delay_ms);
    }
}
