//! A round-robin load balancer over one tier.
//!
//! It knows a node's state only from health checks and broken connections. A request is retried on
//! another node if its connection breaks, or if its node stops answering health checks. A response,
//! whatever its status, is final.
//!
//! With sticky clients, it assigns each connection once, and requests take turns on the idle connections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;

use crate::clock::{get_time_ms, sleep_ms};
use crate::http::{HttpClient, MAX_CONNECTIONS_PER_NODE, Request, Response};

const MAX_ATTEMPT_COUNT: usize = 3;
/// The default timeout of common clients.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_millis(1_500);
const HEALTH_CHECK_INTERVAL_MS: u64 = 250;
/// Shorter, because it bounds the error of the measured start-up time.
const UNREADY_CHECK_INTERVAL_MS: u64 = 100;
/// With more generators than this, each checks less often, so that a node's rate of checks stays the same.
const FULL_RATE_GENERATOR_COUNT: u64 = 4;
/// How many connections sticky clients keep for each node that is ready at their first request.
const STICKY_CONNECTIONS_PER_NODE: usize = 4;

#[derive(Clone, Copy)]
pub struct BalancerOptions<'a> {
    pub ready_path: &'a str,
    pub generator_index: usize,
    pub generator_count: usize,
    pub is_sticky: bool,
}

impl BalancerOptions<'_> {
    /// The intervals between the checks of an unready and of a ready node. Generator 0 measures start-up times,
    /// with at most 2,000 checks a second.
    fn compute_check_intervals_ms(&self, node_count: usize) -> [u64; 2] {
        let generator_count = (self.generator_count as u64).max(FULL_RATE_GENERATOR_COUNT);
        let ready_ms = HEALTH_CHECK_INTERVAL_MS * generator_count / FULL_RATE_GENERATOR_COUNT;
        let unready_ms = UNREADY_CHECK_INTERVAL_MS.max(node_count as u64 / 2);
        [if self.generator_index == 0 { unready_ms } else { ready_ms }, ready_ms]
    }
}

/// A backend's index, and a client. A sticky client has a pool of its own with one connection.
type Route = (usize, HttpClient);

pub struct Backend {
    pub address: String,
    pub first_ready_ms: std::sync::OnceLock<f64>,
    became_unresponsive: Notify,
    /// A request waits for one of these, and the wait counts as latency.
    connection_permits: Semaphore,
}

pub struct Balancer {
    pub backends: Vec<Backend>,
    pub retry_count: AtomicU64,
    client: HttpClient,
    ready_indexes: RwLock<Vec<usize>>,
    next_position: AtomicUsize,
    is_sticky: bool,
    sticky_connection_count: std::sync::OnceLock<usize>,
    idle_connections: Mutex<VecDeque<Route>>,
}

impl Balancer {
    /// Starts the health checks on the current runtime, with a connection pool of their own.
    pub fn start(
        addresses: &[String],
        client: HttpClient,
        health_client: &HttpClient,
        options: BalancerOptions,
    ) -> Arc<Self> {
        let create_backend = |address: &String| Backend {
            address: address.clone(),
            first_ready_ms: Default::default(),
            became_unresponsive: Notify::new(),
            connection_permits: Semaphore::new(MAX_CONNECTIONS_PER_NODE),
        };
        let balancer = Arc::new(Self {
            backends: addresses.iter().map(create_backend).collect(),
            retry_count: AtomicU64::new(0),
            client,
            ready_indexes: RwLock::default(),
            next_position: AtomicUsize::new(0),
            is_sticky: options.is_sticky,
            sticky_connection_count: Default::default(),
            idle_connections: Mutex::default(),
        });
        for index in 0..addresses.len() {
            let (request, intervals_ms) =
                (Request::new_get(options.ready_path), options.compute_check_intervals_ms(addresses.len()));
            tokio::spawn(balancer.clone().check_health(index, health_client.clone(), request, intervals_ms));
        }
        balancer
    }

    async fn check_health(
        self: Arc<Self>,
        index: usize,
        client: HttpClient,
        request: Request,
        intervals_ms: [u64; 2],
    ) {
        let backend = &self.backends[index];
        loop {
            let outcome =
                timeout(HEALTH_CHECK_TIMEOUT, client.send_request(&backend.address, &request)).await;
            let is_ready = matches!(&outcome, Ok(Ok(response)) if response.status == 200);
            self.set_readiness(index, is_ready);
            if is_ready {
                backend.first_ready_ms.get_or_init(get_time_ms);
            } else if outcome.is_err() && self.count_ready() > 0 {
                backend.became_unresponsive.notify_waiters();
            }
            sleep_ms(intervals_ms[usize::from(is_ready)]).await;
        }
    }

    fn set_readiness(&self, index: usize, is_ready: bool) {
        let mut ready_indexes = self.ready_indexes.write();
        match (ready_indexes.binary_search(&index), is_ready) {
            (Err(position), true) => ready_indexes.insert(position, index),
            (Ok(position), false) => _ = ready_indexes.remove(position),
            _ => {}
        }
    }

    pub fn count_ready(&self) -> usize {
        self.ready_indexes.read().len()
    }

    pub async fn wait_until_ready(&self, expected_count: usize) -> Result<()> {
        let deadline_ms = get_time_ms() + 120_000.0;
        while self.count_ready() < expected_count {
            let ready_count = self.count_ready();
            ensure!(
                get_time_ms() < deadline_ms,
                "only {ready_count} of {expected_count} nodes are ready after 120 s"
            );
            sleep_ms(50).await;
        }
        Ok(())
    }

    /// If no node is ready, as under overload, requests go to all that have ever been.
    fn select_backend(&self) -> Option<usize> {
        let position = self.next_position.fetch_add(1, Ordering::Relaxed);
        let select_from = |indexes: &[usize]| Some(indexes[position.checked_rem(indexes.len())?]);
        select_from(&self.ready_indexes.read()).or_else(|| {
            let was_ready = |&index: &usize| self.backends[index].first_ready_ms.get().is_some();
            select_from(&(0..self.backends.len()).filter(was_ready).collect::<Vec<_>>())
        })
    }

    fn get_sticky_connection_count(&self) -> usize {
        *self.sticky_connection_count.get_or_init(|| STICKY_CONNECTIONS_PER_NODE * self.count_ready().max(1))
    }

    /// A sticky connection stays on its node, whatever the health checks say, until the node closes it.
    fn select_route(&self, is_retry: bool) -> Option<Route> {
        if !self.is_sticky {
            return Some((self.select_backend()?, self.client.clone()));
        }
        let mut connections = self.idle_connections.lock();
        if !is_retry && connections.len() >= self.get_sticky_connection_count() {
            return connections.pop_front();
        }
        drop(connections);
        Some((self.select_backend()?, self.client.with_new_pool()))
    }

    fn release_connection(&self, route: Route) {
        let mut connections = self.idle_connections.lock();
        if connections.len() < self.get_sticky_connection_count() + MAX_CONNECTIONS_PER_NODE {
            connections.push_back(route);
        }
    }

    /// Calls `record_attempt` with the backend's index before each attempt.
    pub async fn send_request(
        &self,
        request: &Request,
        mut record_attempt: impl FnMut(usize),
    ) -> Result<Response> {
        let send_with_retries = async {
            let mut attempt_count = 0;
            loop {
                let (index, client) = self.select_route(attempt_count > 0).context("no node is ready")?;
                let backend = &self.backends[index];
                record_attempt(index);
                attempt_count += 1;
                let send_attempt = async {
                    let _permit = backend.connection_permits.acquire().await?;
                    client.send_request(&backend.address, request).await
                };
                let outcome = tokio::select! {
                    biased;
                    outcome = send_attempt => outcome,
                    () = backend.became_unresponsive.notified() => Err(anyhow!("health check timed out")),
                };
                if let Ok(response) = &outcome {
                    if self.is_sticky && !response.closes_connection {
                        self.release_connection((index, client));
                    }
                    return outcome;
                }
                self.set_readiness(index, false);
                if attempt_count == MAX_ATTEMPT_COUNT {
                    return outcome;
                }
                self.retry_count.fetch_add(1, Ordering::Relaxed);
            }
        };
        timeout(REQUEST_TIMEOUT, send_with_retries).await.map_err(|_| anyhow!("timeout after 10 s"))?
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    const OPTIONS: BalancerOptions =
        BalancerOptions { ready_path: "/_ready", generator_index: 0, generator_count: 1, is_sticky: false };

    /// Starts a node that answers health checks and other requests with these statuses. `None` closes
    /// the connection without a response.
    async fn start_mock_node(ready_status: u16, request_status: Option<u16>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let mut head = Vec::new();
                while !head.ends_with(b"\r\n\r\n")
                    && stream.read_buf(&mut head).await.is_ok_and(|count| count > 0)
                {}
                let status =
                    if head.starts_with(b"GET /_ready") { Some(ready_status) } else { request_status };
                if let Some(status) = status {
                    let response =
                        format!("HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
                    let _ = stream.write_all(response.as_bytes()).await;
                }
            }
        });
        address
    }

    #[test]
    fn total_health_check_rate_does_not_grow_past_four_generators() {
        for (generator_count, expected_ms) in [(2, 250), (4, 250), (20, 1_250)] {
            let options = BalancerOptions { generator_index: 1, generator_count, ..OPTIONS };
            assert_eq!(options.compute_check_intervals_ms(150), [expected_ms; 2]);
        }
    }

    #[tokio::test]
    async fn sticky_connection_moves_to_a_new_node_only_after_it_is_closed() {
        let addresses = [start_mock_node(200, Some(200)).await, start_mock_node(503, Some(200)).await];
        let (client, options) = (HttpClient::new(None), BalancerOptions { is_sticky: true, ..OPTIONS });
        let balancer = Balancer::start(&addresses, client.clone(), &client, options);
        balancer.wait_until_ready(1).await.unwrap();
        let count_new_node_routes = |is_new_node_ready: bool| {
            balancer.set_readiness(0, !is_new_node_ready);
            balancer.set_readiness(1, is_new_node_ready);
            let routes = (0..STICKY_CONNECTIONS_PER_NODE).map(|_| balancer.select_route(false).unwrap());
            routes
                .inspect(|route| balancer.release_connection(route.clone()))
                .filter(|route| route.0 == 1)
                .count()
        };
        assert_eq!([false, true].map(count_new_node_routes), [0, 0]);
        balancer.send_request(&Request::new_get("/"), |index| assert_eq!(index, 0)).await.unwrap();
        assert_eq!(count_new_node_routes(true), 1);
    }

    #[tokio::test]
    async fn retries_broken_connections_but_not_responses_and_skips_draining_nodes() {
        let addresses = [
            start_mock_node(200, None).await,
            start_mock_node(503, Some(200)).await,
            start_mock_node(200, Some(429)).await,
        ];
        let balancer = Balancer::start(&addresses, HttpClient::new(None), &HttpClient::new(None), OPTIONS);
        balancer.wait_until_ready(2).await.unwrap();
        let mut attempts = Vec::new();
        let response =
            balancer.send_request(&Request::new_get("/"), |index| attempts.push(index)).await.unwrap();
        assert_eq!((response.status, attempts), (429, vec![0, 2]));
        assert_eq!(balancer.retry_count.load(Ordering::Relaxed), 1);
    }
}
