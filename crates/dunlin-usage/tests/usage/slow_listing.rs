//! Flushes and final batches on a store whose listings are slow.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_cluster::MemoryNetwork;
use dunlin_core::Environment;
use dunlin_store::{
    BackendError, BackendResult, ETag, ListPage, MemoryBackend, PutCondition, StoreBackend, StoredObject,
};
use futures::future::join_all;

use crate::cluster::{Cluster, Node};
use crate::wait_for_rounds;

#[derive(Clone)]
struct SlowListingBackend {
    environment: Environment,
    memory: MemoryBackend,
    latency_ms: Arc<AtomicU64>,
    listing_count: Arc<AtomicU64>,
    is_failing: Arc<AtomicBool>,
    final_read_count: Arc<AtomicU64>,
}

impl SlowListingBackend {
    fn new() -> Self {
        Self {
            environment: Environment::create_seeded(4),
            memory: MemoryBackend::new(),
            latency_ms: Arc::default(),
            listing_count: Arc::default(),
            is_failing: Arc::default(),
            final_read_count: Arc::default(),
        }
    }
}

#[async_trait]
impl StoreBackend for SlowListingBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        self.final_read_count.fetch_add(key.starts_with("usage/final/").into(), Ordering::Relaxed);
        self.memory.get_object(key, range).await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        self.memory.put_object(key, body, condition).await
    }

    /// The page omits the objects that are written during the request.
    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.listing_count.fetch_add(1, Ordering::Relaxed);
        if self.is_failing.load(Ordering::Relaxed) {
            return Err(BackendError::Throttled);
        }
        let page = self.memory.list_page(prefix, start_after).await;
        self.environment.sleep(Duration::from_millis(self.latency_ms.load(Ordering::Relaxed))).await;
        page
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.memory.delete_objects(keys).await
    }
}

/// Also returns a removed node that has 3 uncollected lines.
async fn start_cluster_with_slow_listings(latency_ms: u64) -> (Cluster, Node) {
    let backend = SlowListingBackend::new();
    let environments = (0..4).map(Environment::create_seeded);
    let mut cluster = Cluster::start(&MemoryNetwork::new(), &backend, environments).await;
    wait_for_rounds(&cluster, 2).await;
    let removed_node = cluster.nodes.remove(3);
    (0..3).for_each(|index| cluster.publish_state(index, 0));
    wait_for_rounds(&cluster, 2).await;
    removed_node.record_lines(0..3);
    backend.latency_ms.store(latency_ms, Ordering::Relaxed);
    wait_for_rounds(&cluster, 1).await;
    (cluster, removed_node)
}

#[tokio::test(start_paused = true)]
async fn flush_neither_awaits_nor_reuses_an_earlier_listing() {
    for offset_ms in (0..5_000).step_by(100) {
        let (cluster, removed_node) = start_cluster_with_slow_listings(3_500).await;
        removed_node.environment.sleep(Duration::from_millis(offset_ms)).await;
        removed_node.usage.upload_final_batches(true).await.unwrap();
        let result = cluster.nodes[2].usage.flush_usage().await;
        assert!(result.is_ok(), "offset_ms {offset_ms}: {result:?}");
        assert_eq!(cluster.nodes[2].fetch_key_usage().await.total.line_count, 3, "offset_ms {offset_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn flush_may_use_its_whole_timeout() {
    let (cluster, _removed_node) = start_cluster_with_slow_listings(6_000).await;
    cluster.nodes[2].usage.flush_usage().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn overlapping_flushes_succeed() {
    let (cluster, _removed_node) = start_cluster_with_slow_listings(3_500).await;
    let node = &cluster.nodes[2];
    join_all((1..=20).map(async |line_count| {
        node.environment.sleep(Duration::from_millis(300 * line_count)).await;
        node.record_lines(0..1);
        node.usage.flush_usage().await.unwrap();
        assert!(node.fetch_key_usage().await.total.line_count >= line_count);
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn collects_final_batches_while_listings_exceed_the_flush_timeout() {
    for (latency_ms, flush_count) in [(4_500, 0), (4_500, 200), (8_500, 200), (12_000, 0)] {
        let (cluster, removed_node) = start_cluster_with_slow_listings(latency_ms).await;
        removed_node.usage.upload_final_batches(true).await.unwrap();
        join_all((0..flush_count).map(|_| cluster.nodes[2].usage.flush_usage())).await;
        wait_for_rounds(&cluster, 6).await;
        let line_count = cluster.nodes[2].fetch_key_usage().await.total.line_count;
        assert_eq!(line_count, 3, "latency_ms {latency_ms}, flush_count {flush_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn frequent_flushes_share_listings() {
    let (backend, environments) = (SlowListingBackend::new(), (0..3).map(Environment::create_seeded));
    let cluster = Cluster::start(&MemoryNetwork::new(), &backend, environments).await;
    wait_for_rounds(&cluster, 2).await;
    backend.listing_count.store(0, Ordering::Relaxed);
    let node = &cluster.nodes[2];
    join_all((0..40).map(async |index| {
        node.environment.sleep(Duration::from_millis(25 * index)).await;
        node.usage.flush_usage().await.unwrap();
    }))
    .await;
    let listing_count = backend.listing_count.load(Ordering::Relaxed);
    assert!((1..=5).contains(&listing_count), "40 flushes in 1 s sent {listing_count} listings");
}

#[tokio::test(start_paused = true)]
async fn new_collector_stores_counts_while_listings_fail() {
    let (backend, environments) = (SlowListingBackend::new(), (0..3).map(Environment::create_seeded));
    backend.is_failing.store(true, Ordering::Relaxed);
    let cluster = Cluster::start(&MemoryNetwork::new(), &backend, environments).await;
    for line_count in 1..4 {
        cluster.nodes[2].record_lines(0..1);
        wait_for_rounds(&cluster, 6).await;
        assert_eq!(cluster.nodes[2].fetch_key_usage().await.total.line_count, line_count);
    }
    assert!(cluster.nodes[2].usage.flush_usage().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn listing_from_before_a_deletion_causes_no_read() {
    let (backend, environments) = (SlowListingBackend::new(), (0..4).map(Environment::create_seeded));
    let mut cluster = Cluster::start(&MemoryNetwork::new(), &backend, environments).await;
    wait_for_rounds(&cluster, 2).await;
    let removed_node = cluster.nodes.remove(3);
    (0..3).for_each(|index| cluster.publish_state(index, 0));
    wait_for_rounds(&cluster, 2).await;
    removed_node.usage.upload_final_batches(true).await.unwrap();
    // A longer listing would be hedged.
    backend.latency_ms.store(20, Ordering::Relaxed);
    let node = &cluster.nodes[2];
    // The round of the second flush lists and deletes the object, and that of the third lists none.
    join_all((0..3).map(async |number| {
        node.environment.sleep(Duration::from_millis(5) * number).await;
        if number > 0 {
            backend.latency_ms.store(0, Ordering::Relaxed);
            (0..3).for_each(|index| cluster.publish_state(index, 0));
        }
        node.usage.flush_usage().await.unwrap();
    }))
    .await;
    assert_eq!(backend.final_read_count.load(Ordering::Relaxed), 1);
}
