//! Compares the cumulative log with hedged pipelined uploads, on the same arrivals and the same store.
//!
//! Time is virtual, so the figures hold the store's latency and the policy, but no CPU or transfer time.
//! `journal/log.md` has the results.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Environment, Epoch, MonotonicTime, ShardId};
use dunlin_log::{LogConfig, LogMetrics, LogPayload, LogWriter};
use dunlin_store::{LatencyProfile, MemoryBackend, Store};
use futures::future::join_all;
use futures::stream::{FuturesOrdered, StreamExt};

const DURATION: Duration = Duration::from_secs(1_200);
/// At 200 writes a second, the log of 33,000 lines a second.
const RECORD_BYTES: usize = 15_000;
const INDEXER_COUNT: f64 = 60.0;
const DOLLARS_PER_PUT: f64 = 0.005 / 1_000.0;
const SECONDS_PER_MONTH: f64 = 30.0 * 86_400.0;

struct Trial {
    environment: Environment,
    backend: MemoryBackend,
    store: Store,
    arrival_times: Vec<MonotonicTime>,
}

impl Trial {
    fn new(seed: u64, writes_per_second: u64) -> Self {
        let environment = Environment::create_seeded(seed);
        let backend = MemoryBackend::new();
        let store = Store::new(
            environment.clone(),
            Arc::new(backend.with_latency(environment.clone(), LatencyProfile::CLOUD)),
        );
        let draw_offset =
            || Duration::from_millis(environment.generate_random_u64() % DURATION.as_millis() as u64);
        let mut arrival_times: Vec<_> = (0..DURATION.as_secs() * writes_per_second)
            .map(|_| environment.get_monotonic_time() + draw_offset())
            .collect();
        arrival_times.sort();
        Self { environment, backend, store, arrival_times }
    }

    /// Returns each write's latency, the number of PUT requests, and the bytes sent per byte of log.
    async fn run_cumulative(&self, slot_interval: Duration) -> (Vec<Duration>, u64, f64) {
        let (slot_interval, metrics) = (slot_interval..=slot_interval, LogMetrics::default());
        let payload = &LogPayload::from_compressed(vec![0; RECORD_BYTES].into());
        let config = LogConfig { slot_interval, probe_interval: DURATION, ..LogConfig::default() };
        let writer = &LogWriter::start(&self.environment, &self.store, config, metrics.clone());
        let writes = self.arrival_times.iter().map(|&arrival_time| async move {
            self.environment.sleep_until(arrival_time).await;
            let position = writer.append(ShardId(0), Epoch(1), Vec::new(), payload.clone());
            writer.wait_until_durable(position).await.expect("nobody fences the stream");
            writer.truncate(position);
            self.environment.get_monotonic_time() - arrival_time
        });
        let latencies = join_all(writes).await;
        let copy_count = metrics.uploaded_bytes.get() as f64 / metrics.appended_bytes.get() as f64;
        (latencies, metrics.upload_count.get(), copy_count)
    }

    /// Disjoint objects, each hedged by the store client, acknowledged in order.
    async fn run_pipelined(&self, slot_interval: Duration) -> (Vec<Duration>, u64, f64) {
        let mut uploads = FuturesOrdered::new();
        let mut remaining_times = &self.arrival_times[..];
        let mut start_time = MonotonicTime::default();
        while let Some(&first_time) = remaining_times.first() {
            start_time = first_time.max(start_time + slot_interval);
            let (batch, later_times) =
                remaining_times.split_at(remaining_times.partition_point(|&time| time <= start_time));
            remaining_times = later_times;
            let key = format!("log-0/{}", uploads.len());
            uploads.push_back(async move {
                self.environment.sleep_until(start_time).await;
                self.store
                    .put_if_absent(&key, vec![Bytes::from_static(b"batch")])
                    .await
                    .expect("the store is up");
                batch
            });
        }
        let (mut latencies, object_count) = (Vec::new(), uploads.len());
        while let Some(batch) = uploads.next().await {
            latencies.extend(
                batch.iter().map(|&arrival_time| self.environment.get_monotonic_time() - arrival_time),
            );
        }
        let request_count = self.backend.get_request_count();
        (latencies, request_count, request_count as f64 / object_count as f64)
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    println!(
        "| writes/s | policy | interval ms | p50 ms | p99 ms | p99.9 ms | copies | requests/s | $/month, 60 indexers |"
    );
    println!("|--:|---|--:|--:|--:|--:|--:|--:|--:|");
    for (writes_per_second, intervals) in [(200, &[25, 35, 50, 60, 70, 100][..]), (1, &[35])] {
        for policy in ["cumulative", "pipelined + hedged"] {
            for &interval in intervals {
                let trial = Trial::new(interval, writes_per_second);
                let slot_interval = Duration::from_millis(interval);
                let (mut latencies, request_count, copy_count) = match policy {
                    "cumulative" => trial.run_cumulative(slot_interval).await,
                    _ => trial.run_pipelined(slot_interval).await,
                };
                latencies.sort();
                let [p50, p99, p999] = [0.5, 0.99, 0.999]
                    .map(|quantile| latencies[(latencies.len() as f64 * quantile) as usize].as_millis());
                let rate = request_count as f64 / DURATION.as_secs_f64();
                let cost = rate * INDEXER_COUNT * SECONDS_PER_MONTH * DOLLARS_PER_PUT;
                println!(
                    "| {writes_per_second} | {policy} | {interval} | {p50} | {p99} | {p999} | {copy_count:.1} | {rate:.1} | {cost:.0} |"
                );
            }
        }
    }
}
