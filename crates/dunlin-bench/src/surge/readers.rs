//! Sends the searches in an open loop, samples their answers for the oracle, and audits the end state.

use std::sync::Arc;

use anyhow::Result;
use futures::StreamExt;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::dataset::HOUR_MS;
use super::disturbance_targets::{CompletedRequest, record_disturbed_search};
use super::generator::{Exchange, Generator};
use super::ledger::VISIBILITY_DELAY_MS;
use super::lines::MAX_DELAY_MS;
use super::oracle::Verified;
use super::oracle_queue::OracleQueue;
use super::query::{Search, SearchClass};
use super::results::{CheckCounts, Counter, Series};
use super::searches::{FIRST_DRILL_DOWN_SLOT, FIRST_WIDE_SLOT, build_search, schedule_searches};
use crate::clock::{get_duration_until, get_time_ms, sleep_ms};

/// Allows 20,000 searches a second to wait for the whole request timeout, in about 1 GB.
const MAX_SEARCHES_IN_FLIGHT: usize = 200_000;
/// The new searchers' latency is reported for this long after their settling time.
pub const NEW_SEARCHER_WINDOW_MS: f64 = 15_000.0;
/// The first slot and the number of slots of each group whose searches the audit repeats.
const AUDIT_SLOTS: [(u64, u64); 3] = [(0, 400), (FIRST_DRILL_DOWN_SLOT, 64), (FIRST_WIDE_SLOT, 8)];
const AUDIT_TIMEOUT_MS: f64 = 60_000.0;

/// Blocks the calling thread until every search has ended and every sampled answer is checked.
pub fn send_searches(generator: &Generator, runtime: &Handle, checker_count: usize) {
    let queue = Arc::new(OracleQueue::<(Exchange, f64)>::new());
    let shared_generator = Arc::new(generator.clone());
    let permits = Arc::new(Semaphore::new(MAX_SEARCHES_IN_FLIGHT));
    std::thread::scope(|scope| {
        // These keep the normal priority: one that was preempted while it held a lock would stall the load.
        for _ in 0..checker_count {
            scope.spawn(|| {
                queue.process_items(|(exchange, scheduled_ms)| {
                    let is_right = verify_search(generator, &exchange).is_some();
                    record_search(generator, &exchange, scheduled_ms, is_right);
                });
            });
        }
        // A thread of its own, because the runtime's timers have a resolution of only 1 ms.
        for (slot, scheduled_ms) in schedule_searches(&generator.dataset, generator.index) {
            std::thread::sleep(get_duration_until(generator.dataset.start_ms as f64 + scheduled_ms));
            let (generator, queue) = (shared_generator.clone(), queue.clone());
            let permit = permits.clone().try_acquire_owned();
            runtime.spawn(async move {
                let search = build_search(&generator.dataset, slot, scheduled_ms);
                if permit.is_ok() {
                    let exchange = generator.send_search(search).await;
                    submit_exchange(&generator, &queue, exchange, scheduled_ms);
                    drop(permit);
                } else {
                    let response = Err(anyhow::anyhow!("not sent: {MAX_SEARCHES_IN_FLIGHT} were in flight"));
                    let now_ms = get_time_ms();
                    let exchange =
                        Exchange { search, sent_ms: now_ms, received_ms: now_ms, backend_index: 0, response };
                    record_search(&generator, &exchange, scheduled_ms, false);
                    generator.results.lock().add_count(Counter::UnsentRequests, 1);
                }
            });
        }
        drop(runtime.block_on(permits.acquire_many(MAX_SEARCHES_IN_FLIGHT as u32)));
        queue.close_queue();
    });
}

/// Runs the oracle on a search of the workload, and counts the check for its class.
fn verify_search(generator: &Generator, exchange: &Exchange) -> Option<Verified> {
    generator.verify_exchange(exchange).inspect(|Verified { bounds, .. }| {
        let exact_count = (bounds.required > 0 && bounds.required == bounds.possible).into();
        generator
            .results
            .lock()
            .add_checks(exchange.search.class, CheckCounts { checked_count: 1, exact_count });
    })
}

fn submit_exchange(
    generator: &Generator,
    queue: &OracleQueue<(Exchange, f64)>,
    exchange: Exchange,
    scheduled_ms: f64,
) {
    let is_answered = exchange.response.is_ok();
    if !is_answered
        || exchange.search.spans_services
        || !(exchange.search.class.is_wide() || generator.owns_service(exchange.search.service_index))
    {
        return record_search(generator, &exchange, scheduled_ms, is_answered);
    }
    if let Some(item) = queue.offer_item(exchange.search.class, (exchange, scheduled_ms)) {
        record_search(generator, &item.0, scheduled_ms, true);
    }
}

fn record_search(generator: &Generator, exchange: &Exchange, scheduled_ms: f64, is_good: bool) {
    let (dataset, search) = (&generator.dataset, &exchange.search);
    let completed_ms = exchange.received_ms - dataset.start_ms as f64;
    let latency_ms = if is_good { completed_ms - scheduled_ms } else { f64::INFINITY };
    let surge_age_ms = scheduled_ms - dataset.timeline.ramp_start_ms;
    let mut results = generator.results.lock();
    results.add_count(Counter::Searches, 1);
    results.record_latency(Series::SearchSendLag, exchange.sent_ms - dataset.start_ms as f64 - scheduled_ms);
    match &exchange.response {
        Ok(response) => results.add_count(Counter::ResponseBytes, response.transferred_bytes as u64),
        Err(error) => {
            results.count_failed_request(Counter::FailedSearches, error, scheduled_ms);
            results.add_count(Counter::FailedNormalPhaseSearches, (surge_age_ms < 0.0).into());
            results.record_failure(&format!("search {error:#}"), 1);
        }
    }
    let request =
        CompletedRequest { backend_index: exchange.backend_index, scheduled_ms, completed_ms, latency_ms };
    record_disturbed_search(&mut results, exchange, &request);
    if generator.overlaps_indexer_fault(scheduled_ms, completed_ms)
        && (!search.index_prefixes.is_empty() || generator.is_service_faulted(search.service_index))
    {
        return results.record_latency(Series::FaultedShardSearch, latency_ms);
    }
    let is_recent = search.class != SearchClass::MultiDay;
    if is_recent {
        results.get_second_mut(scheduled_ms).searches.record_latency(latency_ms);
    }
    if surge_age_ms < 0.0 {
        if is_recent {
            results.record_latency(Series::NormalPhaseSearch, latency_ms);
        }
        return;
    }
    if dataset.settings.get_exempt_period_ms().contains(&scheduled_ms) {
        return;
    }
    results.record_latency(search.class.get_series(), latency_ms);
    if is_recent && !search.class.is_wide() && dataset.is_bystander(search.service_index) {
        results.record_latency(Series::Bystander, latency_ms);
    }
    let settled_age_ms = surge_age_ms - dataset.settings.get_new_searcher_settling_ms();
    let is_surge_searcher = exchange.backend_index >= dataset.settings.normal_searcher_count;
    if is_recent && is_surge_searcher && (0.0..NEW_SEARCHER_WINDOW_MS).contains(&settled_age_ms) {
        results.record_latency(Series::NewSearcher, latency_ms);
    }
}

/// After the writes have ended, counts all lines of each of this generator's services and repeats a
/// sample of the searches. No acknowledged write is in doubt by then, so these checks are exact.
pub async fn audit_services(generator: Generator) -> Result<()> {
    sleep_ms(VISIBILITY_DELAY_MS as u64 + 1).await;
    let dataset = &generator.dataset;
    let all_time_ms = dataset.preload_end_ms - dataset.settings.history_ms - HOUR_MS..get_time_ms() as i64;
    let counts =
        (0..dataset.services.len()).map(|index| Search::new(SearchClass::Alert, index, all_time_ms.clone()));
    // A failed or repeated bulk stays in doubt, so a third of the searches end before any line of the timeline.
    let get_elapsed_ms =
        |slot: u64| if slot.is_multiple_of(3) { -MAX_DELAY_MS as f64 } else { dataset.timeline.end_ms };
    let samples = AUDIT_SLOTS
        .into_iter()
        .filter(|&(first, _)| first == 0 || !dataset.settings.is_sparse)
        .flat_map(|(first, slot_count)| first..first + slot_count)
        .map(|slot| Search { spans_services: false, ..build_search(dataset, slot, get_elapsed_ms(slot)) });
    let searches: Vec<Search> =
        counts.chain(samples).filter(|item| generator.owns_service(item.service_index)).collect();
    let spawn_audit = |search: Search| {
        let generator = generator.clone();
        let is_full_count = search.time_range_ms == all_time_ms;
        tokio::spawn(async move {
            let deadline_ms = get_time_ms() + AUDIT_TIMEOUT_MS;
            let mut exchange = generator.send_search(search.clone()).await;
            while exchange.response.is_err() && get_time_ms() < deadline_ms {
                sleep_ms(500).await;
                exchange = generator.send_search(search.clone()).await;
            }
            let verify = if is_full_count { Generator::verify_exchange } else { verify_search };
            let verified = tokio::task::block_in_place(|| verify(&generator, &exchange));
            let mut results = generator.results.lock();
            if let Err(error) = &exchange.response {
                let index_name = &generator.dataset.services[search.service_index].index_name;
                results.record_violation(format!("the audit could not read {index_name}: {error:#}"));
            } else if let Some(verified) = verified.filter(|_| is_full_count) {
                results.add_count(Counter::AuditedServices, 1);
                results.add_count(Counter::ExtraLines, verified.total - verified.bounds.required);
            }
            exchange.response.is_ok()
        })
    };
    let mut audits = futures::stream::iter(searches).map(spawn_audit).buffer_unordered(32);
    while let Some(outcome) = audits.next().await {
        // Each further search of an unreadable cluster would take the whole timeout.
        if !outcome? {
            break;
        }
    }
    Ok(())
}
