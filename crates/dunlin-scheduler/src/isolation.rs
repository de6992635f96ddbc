//! Keeps heavy searches off the threads that serve the others. See `journal/tenant-isolation.md`.
//!
//! The scheduler can reorder searches only between steps, and one step of a heavy search (compiling its patterns,
//! merging a million terms) takes up to seconds. Such a search is therefore polled on the background pool, which the
//! operating system preempts. Its request shows whether a search is heavy, except for the number of distinct terms or
//! fields: a search that finds many is restarted as a heavy one, and so are its tenant's next ones on that field. A search
//! with any other long step is restarted too.
//!
//! Invariant: a search never changes its class while it runs, so it cannot hold a slot of an ordinary lane while it
//! waits for the background pool.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use dunlin_core::{Environment, ErrorKind, HashMap, MonotonicTime, RequestLimits, Result, format_error};
use dunlin_query::{Aggregation, AggregationKind, RequestKind, SearchRequest};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;

use crate::scheduler::{SearchClass, Ticket};

/// In the units of [`SearchRequest::estimate_weight`]: about 8 patterns, 256 clauses or 4,096 hits or buckets.
const MAX_ORDINARY_WEIGHT: usize = 256;
/// About 100,000 short terms, or 30,000 buckets with children.
const MAX_ORDINARY_RESULT_BYTES: usize = 4 << 20;
const DEMOTION_DURATION: Duration = Duration::from_secs(30);
/// Each new field costs other tenants one long step. So from this many on, all of a tenant's fields are demoted.
const MAX_DEMOTED_FIELD_COUNT: usize = 8;

/// A field of `terms`, or `None` for all results of unbounded size.
type DemotionKey = Option<String>;

pub struct Isolation {
    environment: Environment,
    /// By tenant, the time until which its searches with each key are heavy.
    demotion_end_times: Mutex<HashMap<u64, Vec<(DemotionKey, MonotonicTime)>>>,
    heavy_search_count: Counter,
}

/// The parts of `request` whose size it does not bound: the field of each `terms`, and `None` for any other.
fn list_unbounded_parts(request: &SearchRequest) -> Vec<Option<&str>> {
    fn add_parts<'a>(aggregations: &'a [Aggregation], parts: &mut Vec<Option<&'a str>>) {
        for aggregation in aggregations {
            match &aggregation.kind {
                AggregationKind::Terms(terms) => {
                    parts.push(terms.extra_sources.is_empty().then_some(&terms.source.field))
                }
                AggregationKind::SignificantTerms(_) | AggregationKind::Table(_) => parts.push(None),
                _ => {}
            }
            add_parts(&aggregation.children, parts);
        }
    }
    let mut parts = Vec::from_iter((request.kind == RequestKind::ListFields).then_some(None));
    add_parts(&request.aggregations, &mut parts);
    parts
}

impl Isolation {
    pub fn new(environment: &Environment) -> Self {
        let help = "Searches and leaf requests that ran at low priority because of their size";
        Self {
            environment: environment.clone(),
            demotion_end_times: Mutex::default(),
            heavy_search_count: environment.register_metric("heavy_searches", help, Counter::default()),
        }
    }

    fn is_demoted(&self, tenant: u64, request: &SearchRequest) -> bool {
        let tenants = self.demotion_end_times.lock();
        let Some(end_times) = tenants.get(&tenant) else { return false };
        let (parts, now) = (list_unbounded_parts(request), self.environment.get_monotonic_time());
        (end_times.iter().filter(|(_, end_time)| *end_time > now))
            .any(|(key, _)| parts.iter().any(|part| key.is_none() || key.as_deref() == *part))
    }

    fn demote_search(&self, tenant: u64, request: &SearchRequest) {
        let field = match list_unbounded_parts(request)[..] {
            [] => return,
            [field] => field,
            _ => None,
        };
        let (now, mut tenants) = (self.environment.get_monotonic_time(), self.demotion_end_times.lock());
        tenants.retain(|_, end_times| {
            end_times.retain(|(_, end_time)| *end_time > now);
            !end_times.is_empty()
        });
        let end_times = tenants.entry(tenant).or_default();
        end_times.retain(|(key, _)| key.as_deref() != field);
        let field = field.filter(|_| end_times.len() < MAX_DEMOTED_FIELD_COUNT);
        end_times.retain(|(key, _)| key.as_deref() != field);
        end_times.push((field.map(str::to_owned), now + DEMOTION_DURATION));
    }

    /// Called between the steps of a search, with the size of its result so far. An error ends an ordinary search,
    /// which [`Self::run_search`] then restarts.
    pub fn check_result_size(
        &self,
        ticket: &Ticket,
        request: &SearchRequest,
        byte_count: usize,
    ) -> Result<()> {
        if byte_count > MAX_ORDINARY_RESULT_BYTES {
            self.demote_search(ticket.get_tenant(), request);
        }
        if ticket.get_class() == SearchClass::Heavy {
            return ticket.limits.check_interruption();
        }
        if self.is_demoted(ticket.get_tenant(), request) {
            return Err(format_error!(Preempted, "the search must be repeated at low priority"));
        }
        Ok(())
    }

    /// Awaits the search that `start_ordinary` returns, or polls that of `start_heavy` on the background pool.
    pub async fn run_search<T: Send + 'static, F: Future<Output = Result<T>>>(
        &self,
        ticket: &Ticket,
        request: &SearchRequest,
        start_ordinary: impl FnOnce() -> F,
        start_heavy: impl FnOnce() -> BoxFuture<'static, Result<T>>,
    ) -> Result<T> {
        let tenant = ticket.get_tenant();
        if ticket.get_class() == SearchClass::Ordinary
            && request.estimate_weight() <= MAX_ORDINARY_WEIGHT
            && !self.is_demoted(tenant, request)
        {
            match start_ordinary().await {
                Err(error) if error.kind == ErrorKind::Preempted => ticket.admit_restart()?,
                result => return result,
            }
        }
        ticket.admit_work(Duration::from_millis(request.estimate_weight() as u64))?;
        self.run_heavy_search(ticket, start_heavy()).await
    }

    pub async fn run_heavy_search<T: Send + 'static>(
        &self,
        ticket: &Ticket,
        search: BoxFuture<'static, Result<T>>,
    ) -> Result<T> {
        self.heavy_search_count.inc();
        ticket.set_class(SearchClass::Heavy);
        let _guard = CancellationGuard(&ticket.limits);
        poll_in_background(ticket, search).await?
    }
}

/// A future cannot be dropped while the pool polls it, so this ends that poll.
struct CancellationGuard<'a>(&'a RequestLimits);

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        self.0.cancel_request();
    }
}

#[derive(Default)]
struct WakeSignal(Notify);

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Each poll of `future` is one job of the background pool. `ticket` is heavy.
async fn poll_in_background<T: Send + 'static>(
    ticket: &Ticket,
    mut future: BoxFuture<'static, T>,
) -> Result<T> {
    let signal = Arc::new(WakeSignal::default());
    loop {
        let waker = Waker::from(signal.clone());
        let poll_once = move || (future.poll_unpin(&mut Context::from_waker(&waker)), future);
        match ticket.run_pool_job(poll_once).await? {
            (Poll::Ready(output), _) => return Ok(output),
            (Poll::Pending, pending_future) => future = pending_future,
        }
        signal.0.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use dunlin_query::{BoolQuery, CaseMode, Predicate, Query, TermsAggregation, ValueSource};

    use super::*;
    use crate::SchedulerConfig;
    use crate::scheduler::Scheduler;

    #[tokio::test(start_paused = true)]
    async fn runs_a_search_with_many_patterns_as_heavy_and_wakes_it() {
        let environment = Environment::create_seeded(1);
        let (isolation, scheduler) =
            (Isolation::new(&environment), Scheduler::new(environment.clone(), &SchedulerConfig::default()));
        for (pattern_count, expected_class) in [(3, "ordinary"), (20, "heavy")] {
            let pattern = Predicate::Wildcard { pattern: "a*b".into(), case_mode: CaseMode::Sensitive };
            let should = vec![Query::from_predicate("message", pattern); pattern_count];
            let query = Query::Bool(BoolQuery { should, ..BoolQuery::default() });
            let request = SearchRequest { query, ..SearchRequest::default() };
            let start_heavy = || environment.sleep(Duration::from_secs(1)).map(|()| Ok("heavy")).boxed();
            let ticket = scheduler.admit_search(1, crate::SearchPriority::default()).unwrap();
            let class = isolation.run_search(&ticket, &request, async || Ok("ordinary"), start_heavy).await;
            assert_eq!(class, Ok(expected_class));
            // Only the size of a `terms` aggregation demotes a tenant.
            assert_eq!(
                isolation.check_result_size(
                    &scheduler.admit_search(1, crate::SearchPriority::default()).unwrap(),
                    &request,
                    usize::MAX
                ),
                Ok(())
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_terms_demote_only_their_field_until_many_are_demoted() {
        let isolation = Isolation::new(&Environment::create_seeded(1));
        let create_request = |fields: &[usize]| {
            let create_terms = |number| {
                let source = ValueSource { field: format!("field_{number}"), missing: None, transform: None };
                let kind = AggregationKind::Terms(TermsAggregation::new(source));
                Aggregation { name: String::new(), kind, children: Vec::new() }
            };
            SearchRequest {
                aggregations: fields.iter().map(create_terms).collect(),
                ..SearchRequest::default()
            }
        };
        for number in 0..=MAX_DEMOTED_FIELD_COUNT {
            assert!(!isolation.is_demoted(1, &create_request(&[number])));
            isolation.demote_search(1, &create_request(&[number]));
            assert!(isolation.is_demoted(1, &create_request(&[number, 100])));
        }
        assert!(isolation.is_demoted(1, &create_request(&[100])));
        assert!(
            !isolation.is_demoted(1, &create_request(&[])) && !isolation.is_demoted(2, &create_request(&[0]))
        );
        tokio::time::advance(DEMOTION_DURATION).await;
        assert!(!isolation.is_demoted(1, &create_request(&[0])));
    }
}
