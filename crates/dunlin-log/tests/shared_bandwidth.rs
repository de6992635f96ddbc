//! A large record is confirmed although concurrent uploads divide a low bandwidth among themselves.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Environment, Epoch, ShardId};
use dunlin_log::*;
use dunlin_store::*;

const PACKET_BYTES: usize = 8 << 10;

struct SharedLinkBackend {
    environment: Environment,
    memory: MemoryBackend,
    packet_duration: Duration,
    /// A longer upload hangs, and uses no bandwidth.
    max_upload_bytes: usize,
    upload_latency: Duration,
    /// It is fair, so uploads send their packets in turn.
    link: Arc<tokio::sync::Mutex<()>>,
    /// An upload sends this much even if it is cancelled.
    buffered_bytes: usize,
}

impl SharedLinkBackend {
    fn new(bytes_per_second: f64) -> Self {
        Self {
            environment: Environment::create_seeded(1),
            memory: MemoryBackend::new(),
            packet_duration: Duration::from_secs_f64(PACKET_BYTES as f64 / bytes_per_second),
            max_upload_bytes: usize::MAX,
            upload_latency: Duration::ZERO,
            link: Default::default(),
            buffered_bytes: 0,
        }
    }

    fn send_packets(&self, byte_count: usize) -> impl Future<Output = ()> + use<> {
        let (environment, link, packet_duration) =
            (self.environment.clone(), self.link.clone(), self.packet_duration);
        async move {
            for _ in 0..byte_count / PACKET_BYTES {
                let _guard = link.lock().await;
                environment.sleep(packet_duration).await;
            }
        }
    }
}

#[async_trait]
impl StoreBackend for SharedLinkBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        self.memory.get_object(key, range).await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        let byte_count: usize = body.iter().map(Bytes::len).sum();
        if byte_count > self.max_upload_bytes {
            return std::future::pending().await;
        }
        let buffered_bytes = byte_count.min(self.buffered_bytes);
        if buffered_bytes > 0 {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let transfer = self.send_packets(buffered_bytes);
            self.environment.spawn_task(async move {
                transfer.await;
                let _ = sender.send(());
            });
            receiver.await.unwrap();
        }
        self.send_packets(byte_count - buffered_bytes).await;
        if !self.upload_latency.is_zero() {
            self.environment.sleep(self.upload_latency).await;
        }
        self.memory.put_object(key, body, condition).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.memory.list_page(prefix, start_after).await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.memory.delete_objects(keys).await
    }
}

async fn start_writer(bytes_per_second: f64) -> (Environment, LogWriter) {
    start_limited_writer(bytes_per_second, usize::MAX).await
}

async fn start_limited_writer(bytes_per_second: f64, max_upload_bytes: usize) -> (Environment, LogWriter) {
    start_delayed_writer(bytes_per_second, max_upload_bytes, Duration::ZERO).await
}

async fn start_delayed_writer(
    bytes_per_second: f64,
    max_upload_bytes: usize,
    upload_latency: Duration,
) -> (Environment, LogWriter) {
    start_backend_writer(SharedLinkBackend {
        max_upload_bytes,
        upload_latency,
        ..SharedLinkBackend::new(bytes_per_second)
    })
    .await
}

async fn start_backend_writer(backend: SharedLinkBackend) -> (Environment, LogWriter) {
    let environment = backend.environment.clone();
    let store = Store::new(environment.clone(), Arc::new(backend));
    let writer = LogWriter::start(&environment, &store, LogConfig::default(), LogMetrics::default());
    environment.sleep(Duration::from_secs(5)).await;
    (environment, writer)
}

#[tokio::test(start_paused = true)]
async fn confirms_a_large_record_at_a_low_bandwidth() {
    for (bytes_per_second, timeout_seconds) in [(200e3, 122), (32_768.0, 700)] {
        let (environment, writer) = start_writer(bytes_per_second).await;
        let start_time = environment.get_monotonic_time();
        let position = writer.append(ShardId(1), Epoch(1), vec![0; 4_000_000], LogPayload::default());
        let timeout = Duration::from_secs(timeout_seconds);
        let result = environment.run_with_timeout(timeout, writer.wait_until_durable(position)).await;
        println!("{bytes_per_second} B/s: {:?}", environment.get_monotonic_time() - start_time);
        assert_eq!(result, Some(Ok(())), "{bytes_per_second} B/s");
    }
}

#[tokio::test(start_paused = true)]
async fn reports_hung_uploads_within_25_seconds_and_slow_ones_never() {
    for (bytes_per_second, is_hung) in [(1.0, true), (170e3, false), (32_768.0, false)] {
        let (environment, writer) = start_writer(bytes_per_second).await;
        writer.append(ShardId(1), Epoch(1), vec![0; 4_000_000], LogPayload::default());
        let mut has_failed = false;
        for _ in 0..if is_hung { 25 } else { 400 } {
            environment.sleep(Duration::from_secs(1)).await;
            has_failed |= writer.has_failing_uploads();
        }
        assert_eq!(has_failed, is_hung, "{bytes_per_second} B/s");
    }
}

#[tokio::test(start_paused = true)]
async fn reports_hung_large_uploads_although_small_ones_succeed() {
    for max_upload_bytes in [32 << 10, 400_000] {
        let (environment, writer) = start_limited_writer(10e6, max_upload_bytes).await;
        writer.append(ShardId(1), Epoch(1), vec![0; 500_000], LogPayload::default());
        environment.sleep(Duration::from_secs(25)).await;
        assert!(writer.has_failing_uploads(), "max_upload_bytes={max_upload_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn distinguishes_hung_from_slow_uploads_despite_latency() {
    for latency in [100, 220, 300, 450].map(Duration::from_millis) {
        for (bytes_per_second, is_hung) in [(10e6, true), (170e3, false), (80e3, false), (32_768.0, false)] {
            let (max_upload_bytes, record_bytes) =
                if is_hung { (32 << 10, 500_000) } else { (usize::MAX, 4_000_000) };
            let (environment, writer) =
                start_delayed_writer(bytes_per_second, max_upload_bytes, latency).await;
            writer.append(ShardId(1), Epoch(1), vec![0; record_bytes], LogPayload::default());
            let mut has_failed = false;
            for _ in 0..if is_hung { 25 } else { 400 } {
                environment.sleep(Duration::from_secs(1)).await;
                has_failed |= writer.has_failing_uploads();
            }
            assert_eq!(has_failed, is_hung, "{bytes_per_second} B/s, latency={latency:?}");
        }
    }
}

/// Logs four records, of which two are unconfirmed at a time, as in a bulk of updates.
async fn measure_bulk_duration(
    environment: &Environment,
    writer: &LogWriter,
    record_bytes: usize,
) -> Duration {
    let start_time = environment.get_monotonic_time();
    let append_record = || writer.append(ShardId(1), Epoch(1), vec![0; record_bytes], LogPayload::default());
    let mut position = append_record();
    for _ in 0..3 {
        environment.sleep(Duration::from_millis(200)).await;
        writer.wait_until_durable(std::mem::replace(&mut position, append_record())).await.unwrap();
    }
    writer.wait_until_durable(position).await.unwrap();
    environment.get_monotonic_time() - start_time
}

#[tokio::test(start_paused = true)]
async fn repeats_of_large_records_use_at_most_half_of_the_bandwidth() {
    for (bytes_per_second, record_bytes) in [(400e3, 8_000_000), (250e3, 4_000_000)] {
        let (environment, writer) = start_writer(bytes_per_second).await;
        let duration = measure_bulk_duration(&environment, &writer, record_bytes).await;
        println!("{bytes_per_second} B/s: {duration:?}");
        assert!(duration.as_secs_f64() <= 2.0 * 4.0 * record_bytes as f64 / bytes_per_second);
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_repeats_and_a_merge_upload_do_not_starve_large_records() {
    let backend = SharedLinkBackend { buffered_bytes: 8 << 20, ..SharedLinkBackend::new(400e3) };
    let _merge_upload = backend.environment.spawn_guarded_task(backend.send_packets(20_000_000));
    let (environment, writer) = start_backend_writer(backend).await;
    let duration = measure_bulk_duration(&environment, &writer, 8 << 20).await;
    // The records and the merge take 134 s without repeats.
    assert!(duration < Duration::from_secs(200), "duration={duration:?}");
}

#[tokio::test(start_paused = true)]
async fn repeats_do_not_starve_large_records_near_the_timeout_rate() {
    let (environment, writer) = start_writer(150e3).await;
    let duration = measure_bulk_duration(&environment, &writer, 8 << 20).await;
    // The records take 224 s without repeats.
    assert!(duration < Duration::from_secs(335), "duration={duration:?}");
}
