//! Many nodes that read from a store whose prefixes share one rate limit, in paused time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::{Environment, MonotonicTime};
use dunlin_store::*;
use futures::future::join_all;
use parking_lot::Mutex;

/// A thirtieth of 5,500 reads a second for 1,500 searchers.
const READ_LIMIT: f64 = 183.0;
const CLIENT_COUNT: u64 = 50;
const READERS_PER_CLIENT: usize = 16;

struct LimitedBackend {
    environment: Environment,
    memory: MemoryBackend,
    state: Mutex<LimiterState>,
}

#[derive(Clone, Copy, Default)]
struct LimiterState {
    is_unlimited: bool,
    token_count: f64,
    refill_time: MonotonicTime,
    accepted_count: u32,
    throttled_count: u32,
}

#[async_trait]
impl StoreBackend for LimitedBackend {
    async fn get_object(&self, _: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        let result = self.memory.get_object("object", range).await;
        let (state, now) = (&mut *self.state.lock(), self.environment.get_monotonic_time());
        let elapsed = now - std::mem::replace(&mut state.refill_time, now);
        state.token_count = READ_LIMIT.min(state.token_count + elapsed.as_secs_f64() * READ_LIMIT);
        if state.token_count < 1.0 && !state.is_unlimited {
            state.throttled_count += 1;
            return Err(BackendError::Throttled);
        }
        state.token_count -= 1.0;
        state.accepted_count += 1;
        result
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
}

#[tokio::test(start_paused = true)]
async fn senders_slow_down_to_a_shared_limit_and_recover() {
    let environment = Environment::create_seeded(0);
    let memory = MemoryBackend::new().with_latency(environment.clone(), LatencyProfile::CLOUD);
    let backend =
        Arc::new(LimitedBackend { environment: environment.clone(), memory, state: Mutex::default() });
    backend.put_object("object", vec!["x".into()], PutCondition::None).await.unwrap();
    for seed in 1..=CLIENT_COUNT {
        let node_environment = Environment::create_seeded(seed);
        let store = Store::new(node_environment.clone(), backend.clone());
        environment.spawn_task(async move {
            let run_reader = || async {
                loop {
                    let key = format!("data-{}/k", node_environment.generate_random_u64() % 8);
                    let _ = store.get_range(&key, 0..1, ReadOptions::default()).await;
                }
            };
            join_all(std::iter::repeat_with(run_reader).take(READERS_PER_CLIENT)).await;
        });
    }
    let measure_rates = async |seconds: u32| {
        let start = *backend.state.lock();
        environment.sleep(Duration::from_secs(seconds.into())).await;
        let end = *backend.state.lock();
        let rates = [end.accepted_count - start.accepted_count, end.throttled_count - start.throttled_count]
            .map(|count| f64::from(count) / f64::from(seconds));
        println!("for {seconds} s: {rates:.0?} accepted and throttled reads a second");
        rates
    };
    measure_rates(10).await;
    let [accepted_rate, throttled_rate] = measure_rates(60).await;
    backend.state.lock().is_unlimited = true;
    measure_rates(10).await;
    let [recovered_rate, _] = measure_rates(2).await;
    assert!(accepted_rate > 0.9 * READ_LIMIT && throttled_rate < 0.25 * accepted_rate);
    assert!(recovered_rate > 10.0 * READ_LIMIT);
}
