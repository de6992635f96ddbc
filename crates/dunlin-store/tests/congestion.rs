//! Many searchers that read from stores with limited links, in paused time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Environment, MonotonicTime, TaskGuard};
use dunlin_store::*;
use futures::future::join_all;
use parking_lot::Mutex;

const MAX_READ_BYTES: u64 = 1 << 20;
const TCP_WINDOW_BYTES: usize = 256 << 10;
/// They request 32 MB at a time.
const READERS_PER_SEARCHER: usize = 64;

/// Each store throttles nothing, and its link queues up to `TCP_WINDOW_BYTES` of every response.
struct LinkBackend {
    environment: Environment,
    memory: MemoryBackend,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    /// By store: bytes a second, and when its link becomes idle.
    links: Vec<(f64, MonotonicTime)>,
    added_latencies: [Duration; 8],
    delivered_bytes: u64,
}

#[async_trait]
impl StoreBackend for LinkBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        let object = self.memory.get_object("object", range).await?;
        let index = self.locate_endpoints(KeySelection::Key(key))[0];
        let added_latency = self.state.lock().added_latencies[layout::parse_data_prefix(key).unwrap()];
        self.environment.sleep(added_latency).await;
        for piece in object.bytes.chunks(TCP_WINDOW_BYTES) {
            let end_time = {
                let (rate, idle_time) = &mut self.state.lock().links[index];
                let start_time = self.environment.get_monotonic_time().max(*idle_time);
                *idle_time = start_time + Duration::from_secs_f64(piece.len() as f64 / *rate);
                *idle_time
            };
            self.environment.sleep_until(end_time).await;
        }
        Ok(object)
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        self.memory.put_object(key, body, condition).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.memory.list_page(prefix, start_after).await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.memory.delete_objects(keys).await
    }

    fn list_endpoints(&self) -> Vec<Arc<dyn StoreBackend>> {
        let endpoint: Arc<dyn StoreBackend> = Arc::new(self.memory.clone());
        vec![endpoint; self.state.lock().links.len()]
    }

    fn locate_endpoints(&self, keys: KeySelection<'_>) -> Vec<usize> {
        let KeySelection::Key(key) = keys else { return vec![0] };
        vec![key.rsplit('/').next().unwrap().parse::<usize>().unwrap() % self.state.lock().links.len()]
    }
}

#[derive(Debug)]
struct Measurement {
    megabytes_per_second: f64,
    /// What a response to the log would wait on the worst link.
    max_queue_seconds: f64,
}

impl LinkBackend {
    async fn start_searchers(
        link_rates: &[f64],
        searcher_count: u64,
        control: CongestionControl,
    ) -> (Arc<Self>, Vec<TaskGuard>) {
        let environment = Environment::create_seeded(0);
        let memory = MemoryBackend::new().with_latency(environment.clone(), LatencyProfile::CLOUD);
        let body = vec![vec![0; MAX_READ_BYTES as usize].into()];
        memory.put_object("object", body, PutCondition::None).await.unwrap();
        let links = link_rates.iter().map(|&rate| (rate, MonotonicTime::default())).collect();
        let state = Mutex::new(LinkState { links, ..LinkState::default() });
        let backend = Arc::new(Self { environment: environment.clone(), memory, state });
        let mut tasks = Vec::new();
        for seed in 1..=searcher_count {
            let (node_environment, backend) = (Environment::create_seeded(seed), backend.clone());
            let store = Store::new(node_environment.clone(), backend.clone());
            let options = ReadOptions { congestion_control: control, ..ReadOptions::default() };
            // Each reader keeps to one prefix, so that only the client can make a slow one delay the others.
            tasks.push(environment.spawn_guarded_task(async move {
                let (node_environment, store, backend) = (&node_environment, &store, &backend);
                let run_reader = |reader: usize| async move {
                    loop {
                        let number = node_environment.generate_random_u64() % 720;
                        let byte_count = 1 + node_environment.generate_random_u64() % MAX_READ_BYTES;
                        let key = format!("data-{}/{number}", reader % 8);
                        if store.get_range(&key, 0..byte_count, options).await.is_ok() {
                            backend.state.lock().delivered_bytes += byte_count;
                        }
                    }
                };
                join_all((0..READERS_PER_SEARCHER).map(run_reader)).await;
            }));
        }
        (backend, tasks)
    }

    async fn measure_period(&self, seconds: u32) -> Measurement {
        let (start_bytes, mut max_queue_seconds) = (self.state.lock().delivered_bytes, 0.0_f64);
        for _ in 0..10 * seconds {
            self.environment.sleep(Duration::from_millis(100)).await;
            let idle_time = self.state.lock().links.iter().map(|link| link.1).max().unwrap();
            max_queue_seconds =
                max_queue_seconds.max((idle_time - self.environment.get_monotonic_time()).as_secs_f64());
        }
        let megabytes = (self.state.lock().delivered_bytes - start_bytes) as f64 / 1e6;
        let measurement =
            Measurement { megabytes_per_second: megabytes / f64::from(seconds), max_queue_seconds };
        println!("for {seconds} s: {measurement:.2?}");
        measurement
    }
}

#[tokio::test(start_paused = true)]
async fn searchers_keep_the_queue_of_a_saturated_link_short() {
    for control in [CongestionControl::Always, CongestionControl::AfterCongestion] {
        let (backend, _tasks) = LinkBackend::start_searchers(&[75e6], 20, control).await;
        backend.measure_period(30).await;
        let measurement = backend.measure_period(30).await;
        assert!(
            measurement.max_queue_seconds < 1.5 && measurement.megabytes_per_second > 55.0,
            "{control:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn searchers_limit_their_reads_of_one_saturated_store_among_many() {
    let mut link_rates = [1e9; 24];
    link_rates[0] = 20e6;
    let (backend, _tasks) = LinkBackend::start_searchers(&link_rates, 20, CongestionControl::Always).await;
    backend.measure_period(10).await;
    let measurement = backend.measure_period(20).await;
    assert!(measurement.max_queue_seconds < 2.0 && measurement.megabytes_per_second > 300.0);
}

#[tokio::test(start_paused = true)]
async fn throughput_recovers_from_latency_without_congestion() {
    for (store_count, added_millis, slow_prefix_count) in
        [(1, 0, 8), (1, 300, 8), (1, 3_000, 8), (24, 3_000, 8), (1, 20_000, 1), (24, 20_000, 1)]
    {
        let mut rates = Vec::new();
        for control in [CongestionControl::Never, CongestionControl::Always] {
            let (backend, _tasks) = LinkBackend::start_searchers(&vec![1e10; store_count], 1, control).await;
            backend.measure_period(1).await;
            backend.state.lock().added_latencies[..slow_prefix_count]
                .fill(Duration::from_millis(added_millis));
            backend.measure_period(20).await;
            rates.push(backend.measure_period(30).await.megabytes_per_second);
        }
        assert!(rates[1] > 0.8 * rates[0], "{store_count} stores, {added_millis} ms: {rates:?} MB/s");
    }
}
