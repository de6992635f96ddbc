//! More searches of uncached data than a throttled store can serve.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Environment, ErrorKind, MonotonicTime};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{CaseMode, Predicate, Query};
use dunlin_searcher::SearcherConfig;
use dunlin_store::{
    BackendError, BackendResult, ETag, ListPage, MemoryBackend, PutCondition, StoreBackend, StoredObject,
};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::cluster::*;

const READ_INTERVAL: Duration = Duration::from_millis(50);
const MAX_READ_BURST: Duration = Duration::from_secs(1);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
const FIELD_COUNT: u64 = 400;

/// A token bucket that all searchers share.
pub struct ReadLimit {
    environment: Environment,
    refill_time: Mutex<MonotonicTime>,
    /// Added to each read.
    delay: Mutex<Duration>,
}

pub struct ThrottledBackend {
    pub backend: MemoryBackend,
    pub limit: Arc<ReadLimit>,
}

#[async_trait]
impl StoreBackend for ThrottledBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        {
            let (now, mut refill_time) =
                (self.limit.environment.get_monotonic_time(), self.limit.refill_time.lock());
            if *refill_time - now >= MAX_READ_BURST {
                return Err(BackendError::Throttled);
            }
            *refill_time = (*refill_time).max(now) + READ_INTERVAL;
        }
        let delay = *self.limit.delay.lock();
        self.limit.environment.sleep(delay).await;
        self.backend.get_object(key, range).await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        self.backend.put_object(key, body, condition).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.backend.list_page(prefix, start_after).await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.backend.delete_objects(keys).await
    }
}

/// One day-old segment has a chunk for each of `FIELD_COUNT` fields. Every search also reads `shared_segment_count` others.
async fn start_throttled_cluster(
    (searcher_count, cache_bytes): (usize, u64),
    shared_segment_count: usize,
) -> (TestCluster, Arc<IndexMetadata>) {
    let (mut cluster, index) =
        (TestCluster::start(0, SearcherConfig::default()).await, create_index(1, &[1]));
    cluster.cache_bytes = cache_bytes;
    let environment = cluster.environment.clone();
    cluster.read_limit = Some(Arc::new(ReadLimit {
        environment: environment.clone(),
        refill_time: Mutex::default(),
        delay: Mutex::default(),
    }));
    cluster.add_searchers(searcher_count).await;
    cluster.assign_to_all_searchers(&index);
    cluster.sleep_millis(30_000).await;
    cluster.next_timestamp -= 86_400_000_000_000;
    let format_field = |number| {
        let value = String::from_iter((0..12).map(|_| format!("{:016x}", environment.generate_random_u64())));
        format!(r#","field{number}":"{value}""#)
    };
    let format_fields = |_| (0..FIELD_COUNT).map(format_field).collect();
    cluster.add_segment_with_fields(&index, (1, 100), Residence::StoreOnly, format_fields).await;
    for _ in 0..shared_segment_count {
        cluster.add_segment(&index, 1, 10, Residence::StoreOnly).await;
    }
    (cluster, index)
}

/// Searches each field at once, and returns the number of answers. No search may time out.
async fn search_all_fields(cluster: &TestCluster, index: &Arc<IndexMetadata>) -> usize {
    let search_field = async |number: u64| {
        let mut call = create_call(&[index]);
        let pattern = Predicate::Wildcard { pattern: "*0123*".into(), case_mode: CaseMode::Sensitive };
        call.request.size = 0;
        call.request.query = Query::from_predicate(format!("field{number}"), pattern);
        let client = cluster.searchers[number as usize % cluster.searchers.len()].get_client();
        let result = cluster.environment.run_with_timeout(CLIENT_TIMEOUT, client.search(call)).await;
        result.map(|result| result.map_err(|error| assert_eq!(error.kind, ErrorKind::Overloaded)).is_ok())
    };
    let outcomes = join_all((0..FIELD_COUNT).map(search_field)).await;
    assert_eq!(outcomes.iter().filter(|outcome| outcome.is_none()).count(), 0, "searches timed out");
    outcomes.into_iter().flatten().filter(|is_answered| *is_answered).count()
}

#[tokio::test(start_paused = true)]
async fn searches_that_wait_for_a_saturated_parent_are_refused() {
    let (cluster, index) = start_throttled_cluster((2, 64 << 20), 0).await;
    let answer_count = search_all_fields(&cluster, &index).await;
    assert!((20..300).contains(&answer_count), "{answer_count}");
}

#[tokio::test(start_paused = true)]
async fn searches_that_share_only_their_first_round_are_refused() {
    let (cluster, index) = start_throttled_cluster((1, 64 << 20), 50).await;
    let answer_count = search_all_fields(&cluster, &index).await;
    assert!((8..300).contains(&answer_count), "{answer_count}");
}

#[tokio::test(start_paused = true)]
async fn identical_searches_do_not_repeat_the_reads_that_a_small_cache_has_evicted() {
    let (cluster, index) = start_throttled_cluster((1, 1 << 20), 0).await;
    let mut call = create_call(&[&index]);
    let pattern = Predicate::Wildcard { pattern: "*0123*".into(), case_mode: CaseMode::Sensitive };
    (call.request.size, call.request.query) = (0, Query::from_predicate("field*", pattern));
    let responses = join_all((0..100).map(|_| cluster.client.search(call.clone()))).await;
    assert!(responses.iter().all(Result::is_ok));
    // The columns have 4 MB, so the rounds of 16 searches fit in a core's pinned bytes.
    let byte_count = cluster.sum_statuses(|status| status.bytes_from_store);
    assert!((3 << 20..8 << 20).contains(&byte_count), "{byte_count}");
}

#[tokio::test(start_paused = true)]
async fn searches_that_time_out_on_a_slow_store_refuse_no_cached_search() {
    let (cluster, index) = &start_throttled_cluster((1, 64 << 20), 0).await;
    let search_field = async |field_number: u64, number: u64| {
        cluster.sleep_millis(500 * number).await;
        let mut call = create_call(&[index]);
        let pattern = Predicate::Wildcard { pattern: format!("*{number}*"), case_mode: CaseMode::Sensitive };
        (call.request.size, call.request.query) =
            (0, Query::from_predicate(format!("field{field_number}"), pattern));
        let result = cluster.environment.run_with_timeout(CLIENT_TIMEOUT, cluster.client.search(call)).await;
        result.map(|result| result.is_ok())
    };
    assert_eq!(search_field(0, 0).await, Some(true));
    *cluster.read_limit.as_ref().unwrap().delay.lock() = Duration::from_secs(30);
    let cold_searches = join_all((1..60).map(|number| search_field(6 * number, number)));
    let (cached, cold) =
        futures::join!(join_all((1..60).map(|number| search_field(0, number))), cold_searches);
    assert_eq!(cached, [Some(true); 59]);
    assert!(cold.contains(&None) && cold.contains(&Some(false)), "{cold:?}");
}
