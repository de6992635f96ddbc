//! Searches whose segments run in batches on several workers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use dunlin_core::{CpuPriority, Environment, Host, MonotonicTime, Timestamp};
use dunlin_query::{Aggregation, AggregationKind, TermsAggregation, ValueSource};
use dunlin_searcher::SearcherConfig;
use futures::future::{BoxFuture, join_all};

use crate::cluster::*;

const SEGMENT_COUNT: u32 = 120;

/// Has four cores, and a clock that advances by 200 µs with each read, so that small segments take measurable time.
struct MultiCoreHost {
    inner: Environment,
    clock_read_count: AtomicU32,
    pool_job_count: AtomicU32,
}

#[expect(clippy::disallowed_methods, reason = "a host provides the timers and tasks of `Environment`")]
impl Host for MultiCoreHost {
    fn get_monotonic_time(&self) -> MonotonicTime {
        self.inner.get_monotonic_time()
            + Duration::from_micros(200) * self.clock_read_count.fetch_add(1, Ordering::Relaxed)
    }

    fn get_wall_time(&self) -> Timestamp {
        self.inner.get_wall_time()
    }

    fn generate_random_u64(&self) -> u64 {
        self.inner.generate_random_u64()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn submit_cpu_job(&self, _priority: CpuPriority, job: Box<dyn FnOnce() + Send>) {
        self.pool_job_count.fetch_add(1, Ordering::Relaxed);
        let delay = Duration::from_millis(self.generate_random_u64() % 4);
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            job();
        });
    }

    fn get_core_count(&self) -> usize {
        4
    }

    fn get_cpu_time(&self) -> Duration {
        Duration::ZERO
    }
}

/// Returns the aggregations of three concurrent searches for each shape, and the number of pool jobs of each shape.
async fn search_small_segments(is_multi_core: bool, config: SearcherConfig) -> (Vec<String>, Vec<u32>) {
    let mut cluster = TestCluster::start(0, config).await;
    let index = create_index(1, &[1]);
    for number in 0..SEGMENT_COUNT {
        let segment = cluster.add_segment(&index, 1, 1_000 + number, Residence::OwnerAndStore).await;
        cluster.delete_error(&index, segment);
    }
    let host = Arc::new(MultiCoreHost {
        inner: cluster.environment.clone(),
        clock_read_count: 0.into(),
        pool_job_count: 0.into(),
    });
    if is_multi_core {
        cluster.environment = Environment::new(host.clone());
    }
    cluster.add_searchers(1).await;
    cluster.sleep_millis(30_000).await;
    let create_terms = |field: &str, children| Aggregation {
        name: field.to_owned(),
        kind: AggregationKind::Terms(TermsAggregation::new(ValueSource {
            transform: None,
            field: field.to_owned(),
            missing: None,
        })),
        children,
    };
    let expected = cluster.compute_answer(&[&index]);
    let (mut results, mut pool_job_counts) = (Vec::new(), Vec::new());
    for (size, aggregations) in [
        (HIT_COUNT, vec![]),
        (HIT_COUNT, vec![create_terms("level", vec![])]),
        (0, vec![create_terms("trace", vec![])]),
        (0, vec![create_terms("trace", vec![create_terms("level", vec![])])]),
    ] {
        let start_search = |_| {
            let mut call = create_call(&[&index]);
            (call.request.size, call.request.aggregations) = (size as u32, aggregations.clone());
            cluster.client.search(call)
        };
        for response in join_all((0..3).map(start_search)).await {
            let response = response.unwrap();
            assert_eq!(read_answer(&response), Answer(expected.0, expected.1[..size].to_vec()));
            results.push(format!("{:?}", response.result.aggregations));
        }
        pool_job_counts.push(host.pool_job_count.swap(0, Ordering::Relaxed));
    }
    (results, pool_job_counts)
}

#[tokio::test(start_paused = true)]
async fn batches_of_small_segments_give_the_result_of_one_core() {
    let (expected_results, _) = search_small_segments(false, SearcherConfig::default()).await;
    for config in
        [SearcherConfig::default(), SearcherConfig { result_cache_bytes: 0, ..SearcherConfig::default() }]
    {
        let (results, pool_job_counts) = search_small_segments(true, config).await;
        assert_eq!(results, expected_results);
        assert!(
            pool_job_counts.iter().all(|count| (4..2 * SEGMENT_COUNT).contains(count)),
            "{pool_job_counts:?}"
        );
    }
}
