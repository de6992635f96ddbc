//! Renders and sends bulks, and probes freshness.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use anyhow::Result;
use memchr::memmem;
use tokio::sync::Semaphore;

use super::conditions::{Condition, Identifier};
use super::dataset::{Dataset, Service};
use super::disturbance_targets::{CompletedRequest, record_zone_request};
use super::generator::Generator;
use super::lines::{Line, MAX_DELAY_MS, append_client_id, append_source};
use super::query::{Search, SearchClass};
use super::results::{Counter, Series};
use crate::clock::{get_time_ms, sleep_ms, sleep_until};
use crate::http::{Method, Request, Response, check_bulk_response};

/// Bounds the generator's memory at about 4 GB while the cluster does not answer.
const MAX_BULKS_IN_FLIGHT: usize = 16_384;
const PROBE_INTERVAL_MS: f64 = 500.0;
const PROBE_POLL_INTERVAL_MS: u64 = 100;
const PROBE_TIMEOUT_MS: f64 = 15_000.0;

/// What a shipper's services emit in `time_range_ms`, with a delay in `delays_ms`.
pub struct BulkPlan {
    pub shipper_index: usize,
    pub ledger_indexes: Range<usize>,
    pub time_range_ms: Range<i64>,
    pub delays_ms: RangeInclusive<i64>,
}

impl BulkPlan {
    pub fn append_to_ledger(generator: &Generator, shipper_index: usize, time_range_ms: Range<i64>) -> Self {
        let index = generator.ledgers[shipper_index].append_bulk(time_range_ms.end, get_time_ms());
        Self { shipper_index, ledger_indexes: index..index + 1, time_range_ms, delays_ms: 0..=MAX_DELAY_MS }
    }
}

pub struct Bulk {
    plan: BulkPlan,
    request: Request,
    line_count: u64,
    source_bytes: u64,
    /// The attempts that may have been stored.
    attempt_count: u32,
    /// The service and line that a freshness probe may search for.
    last_line: (usize, Line),
}

impl Bulk {
    /// Shortens the response from about 160 bytes a line to 26.
    pub fn request_only_statuses(&mut self) {
        self.request.path += "?filter_path=errors,items.*.status,items.*.error";
    }
}

/// Returns `None` if the bulk has no line.
pub fn render_bulk(dataset: &Dataset, plan: BulkPlan, has_ids: impl Fn(&Service) -> bool) -> Option<Bulk> {
    let BulkPlan { shipper_index, ref time_range_ms, ref delays_ms, .. } = plan;
    let get_lines = |&index: &usize| (index, dataset.services[index].get_line_range(time_range_ms));
    let line_ranges: Vec<_> = dataset.shippers[shipper_index].service_indexes.iter().map(get_lines).collect();
    let max_line_count: u64 = line_ranges.iter().map(|(_, lines)| lines.end - lines.start).sum();
    let mut body = String::with_capacity(max_line_count as usize / plan.ledger_indexes.len() * 640);
    let (mut line_count, mut source_bytes, mut last_line) = (0, 0, None);
    for (service_index, numbers) in line_ranges {
        let service = &dataset.services[service_index];
        let has_ids = has_ids(service);
        let is_overwrite = has_ids && dataset.settings.is_sparse;
        let lines = numbers.map(|number| service.get_line(number));
        for line in lines.filter(|line| delays_ms.contains(&line.get_delay_ms())) {
            body += if is_overwrite { r#"{"index":{"_index":""# } else { r#"{"create":{"_index":""# };
            body += &service.index_name;
            if has_ids {
                body += r#"","_id":""#;
                append_client_id(&mut body, service, line.number);
            }
            body += "\"}}\n";
            let source_start = body.len();
            append_source(&mut body, service, line);
            source_bytes += (body.len() - source_start) as u64;
            body.push('\n');
            line_count += 1;
            last_line = Some((service_index, line));
        }
    }
    let request = Request::new(Method::POST, "/_bulk", body);
    Some(Bulk { plan, request, line_count, source_bytes, attempt_count: 0, last_line: last_line? })
}

/// Whether every item of a repeated bulk was created, now or by an earlier attempt.
fn is_every_item_created(response: &Response, line_count: u64) -> bool {
    let body = response.get_body();
    let counts = [r#""status":201"#, r#""status":409"#].map(|text| memmem::find_iter(&body, text).count());
    response.status == 200 && (counts[0] + counts[1]) as u64 == line_count
}

/// Sends the bulk through the balancer and updates the ledger. Calls `observe_attempt` with each indexer.
pub async fn send_bulk(
    generator: &Generator,
    bulk: &mut Bulk,
    mut observe_attempt: impl FnMut(usize),
) -> Result<()> {
    if generator.dataset.settings.compresses_bulks {
        bulk.request.compress_body()?;
    }
    let ledger = &generator.ledgers[bulk.plan.shipper_index];
    let record_attempt = |backend_index| {
        ledger.record_attempt(bulk.plan.ledger_indexes.clone());
        bulk.attempt_count += 1;
        observe_attempt(backend_index);
    };
    let response = generator.indexers.send_request(&bulk.request, record_attempt).await?;
    if response.status == 429 {
        bulk.attempt_count -= 1;
        ledger.record_refusal(bulk.plan.ledger_indexes.clone());
    }
    if bulk.attempt_count <= 1 || !is_every_item_created(&response, bulk.line_count) {
        check_bulk_response(&response, bulk.line_count)?;
    }
    ledger.record_acknowledgement(bulk.plan.ledger_indexes.clone(), get_time_ms());
    let mut results = generator.results.lock();
    results.add_count(Counter::AcknowledgedLines, bulk.line_count);
    results.add_count(Counter::AcknowledgedBytes, bulk.source_bytes);
    Ok(())
}

/// Runs this generator's shippers from the emission time `first_ms` to the end of the timeline. Returns when
/// every bulk and probe has ended.
pub async fn send_live_bulks(generator: Generator, first_ms: i64) -> Result<()> {
    let permits = Arc::new(Semaphore::new(MAX_BULKS_IN_FLIGHT));
    let shippers: Vec<usize> =
        (0..generator.dataset.shippers.len()).filter(|&i| generator.owns_shipper(i)).collect();
    let spawn_shipper =
        |&index: &usize| tokio::spawn(run_shipper(generator.clone(), index, first_ms, permits.clone()));
    futures::future::try_join_all(shippers.iter().map(spawn_shipper)).await?;
    let _all_permits = permits.acquire_many(MAX_BULKS_IN_FLIGHT as u32).await?;
    Ok(())
}

async fn run_shipper(generator: Generator, shipper_index: usize, first_ms: i64, permits: Arc<Semaphore>) {
    let dataset = &generator.dataset;
    let interval_ms = dataset.shippers[shipper_index].interval_ms;
    let mut rng = fastrand::Rng::with_seed(dataset.settings.seed ^ shipper_index as u64);
    let probe_probability = interval_ms / (PROBE_INTERVAL_MS * dataset.shippers.len() as f64);
    let mut scheduled_ms = (first_ms - dataset.start_ms) as f64 + rng.f64() * interval_ms;
    let mut time_range_ms = first_ms..first_ms;
    while scheduled_ms < dataset.timeline.end_ms {
        time_range_ms = time_range_ms.end..dataset.start_ms + scheduled_ms as i64;
        sleep_until(dataset.start_ms as f64 + scheduled_ms).await;
        let plan = BulkPlan::append_to_ledger(&generator, shipper_index, time_range_ms.clone());
        if let Some(bulk) = render_bulk(dataset, plan, |service| service.has_client_ids) {
            let should_probe = rng.f64() < probe_probability && dataset.settings.has_searches;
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

async fn send_live_bulk(generator: &Generator, mut bulk: Bulk, scheduled_ms: f64, should_probe: bool) {
    let dataset = &generator.dataset;
    let send_lag_ms = generator.get_elapsed_ms() - scheduled_ms;
    let mut backend_indexes = Vec::new();
    let outcome = send_bulk(generator, &mut bulk, |index| backend_indexes.push(index)).await;
    if scheduled_ms < 0.0 {
        if let Err(error) = outcome {
            generator.results.lock().record_failure(&format!("before the timeline, bulk {error:#}"), 1);
        }
        return;
    }
    let completed_ms = generator.get_elapsed_ms();
    let latency_ms = if outcome.is_ok() { completed_ms - scheduled_ms } else { f64::INFINITY };
    let services = &dataset.shippers[bulk.plan.shipper_index].service_indexes;
    let is_faulted = generator.overlaps_indexer_fault(scheduled_ms, completed_ms)
        && (backend_indexes.contains(&(dataset.settings.indexer_count - 1))
            || services.iter().any(|&index| generator.is_service_faulted(index)));
    {
        let mut results = generator.results.lock();
        let backend_index = backend_indexes.first().copied().unwrap_or(0);
        record_zone_request(
            &mut results,
            &CompletedRequest { backend_index, scheduled_ms, completed_ms, latency_ms },
        );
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
    search.conditions = vec![Condition::Id(Identifier::Sequence(line.number))];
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
