//! The state that one generator's readers and writers share.
//!
//! Each shipper belongs to one generator. Every generator searches every service, but only the one
//! that writes a service knows what was acknowledged, so only it checks that service's answers.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;

use super::balancer::Balancer;
use super::dataset::{Dataset, Service};
use super::ledger::ShipperLedger;
use super::oracle::{Oracle, Verified};
use super::query::Search;
use super::results::{Counter, Results};
use crate::clock::get_time_ms;
use crate::http::Response;

/// Requests for a failed indexer's shards are reported apart for this long after the fault.
const FAULT_WINDOW_MS: f64 = 5_000.0;

#[derive(Clone)]
pub struct Generator {
    pub index: usize,
    pub dataset: Arc<Dataset>,
    pub ledgers: Arc<Vec<ShipperLedger>>,
    pub indexers: Arc<Balancer>,
    pub searchers: Arc<Balancer>,
    pub results: Arc<Mutex<Results>>,
    /// The services with a shard on the indexer that fails. Set shortly before the fault.
    pub faulted_services: Arc<OnceLock<HashSet<usize>>>,
    pub percentile_tolerance: f64,
}

/// A search and what came back.
pub struct Exchange {
    pub search: Search,
    pub sent_ms: f64,
    pub received_ms: f64,
    /// The searcher that got the first attempt.
    pub backend_index: usize,
    /// An error unless the status is 200 and the answer is not labelled as partial.
    pub response: Result<Response>,
}

impl Generator {
    pub fn owns_shipper(&self, shipper_index: usize) -> bool {
        shipper_index % self.dataset.settings.generator_count == self.index
    }

    pub fn owns_service(&self, service_index: usize) -> bool {
        self.owns_shipper(self.dataset.services[service_index].shipper_index)
    }

    pub fn get_elapsed_ms(&self) -> f64 {
        get_time_ms() - self.dataset.start_ms as f64
    }

    /// Whether a request between these times of the timeline overlaps the indexer's failover.
    pub fn overlaps_indexer_fault(&self, scheduled_ms: f64, completed_ms: f64) -> bool {
        let fault_ms = self.dataset.timeline.get_indexer_fault_ms();
        self.dataset.settings.indexer_fault.is_some()
            && completed_ms >= fault_ms
            && scheduled_ms <= fault_ms + FAULT_WINDOW_MS
    }

    pub fn is_service_faulted(&self, service_index: usize) -> bool {
        self.faulted_services.get().is_some_and(|services| services.contains(&service_index))
    }

    pub async fn send_search(&self, search: Search) -> Exchange {
        let request = search.build_request(&self.dataset);
        let sent_ms = get_time_ms();
        let mut first_backend = None;
        let response =
            self.searchers.send_request(&request, |index| _ = first_backend.get_or_insert(index)).await;
        let received_ms = get_time_ms();
        let response = response.and_then(require_complete_answer);
        Exchange { search, sent_ms, received_ms, backend_index: first_backend.unwrap_or(0), response }
    }

    /// Runs the oracle and records its verdict. Returns `None` for a wrong answer or a failed search.
    pub fn verify_exchange(&self, exchange: &Exchange) -> Option<Verified> {
        let body = exchange.response.as_ref().ok()?.get_body();
        let search = &exchange.search;
        let mut spans = HashMap::new();
        for service_index in search.list_services(&self.dataset) {
            let shipper_index = self.dataset.services[service_index].shipper_index;
            if self.owns_shipper(shipper_index) {
                spans.entry(shipper_index).or_insert_with(|| {
                    self.ledgers[shipper_index].list_visible_spans(exchange.sent_ms, exchange.received_ms)
                });
            }
        }
        let get_spans = |service: &Service| spans.get(&service.shipper_index).map(Vec::as_slice);
        let verdict =
            Oracle::new(&self.dataset, search, get_spans, self.percentile_tolerance).check_answer(&body);
        let mut results = self.results.lock();
        results.add_count(Counter::CheckedAnswers, 1);
        if let Err(error) = &verdict {
            let request = search.build_request(&self.dataset);
            results.record_violation(format!(
                "at {:.1} s via {}: {error:#}; POST {} {}",
                (exchange.sent_ms - self.dataset.start_ms as f64) / 1e3,
                self.searchers.backends[exchange.backend_index].address,
                request.path,
                String::from_utf8_lossy(&request.body)
            ));
        }
        verdict.ok()
    }
}

/// Reads only the start of the body, where Elasticsearch's format has `timed_out` and `_shards`.
pub fn require_complete_answer(response: Response) -> Result<Response> {
    let prefix = response.get_body_prefix();
    let is_complete = prefix.contains(r#""failed":0"#) && !prefix.contains(r#""timed_out":true"#);
    anyhow::ensure!(response.status == 200 && is_complete, response.describe_failure());
    Ok(response)
}
