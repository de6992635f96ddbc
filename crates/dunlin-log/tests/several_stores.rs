//! A stream detects a store that refuses uploads, and its replacements do not return to that store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::Environment;
use dunlin_log::*;
use dunlin_store::*;

/// Store 1 holds `log-1/`, store 2 holds `log-2/`, and store 0 holds every other key.
#[derive(Clone)]
struct ThreeStoreBackend {
    memory: MemoryBackend,
    failing_store_indexes: &'static [usize],
}

fn get_store_index(key: &str) -> usize {
    [1, 2].into_iter().find(|index| key.starts_with(&format!("log-{index}/"))).unwrap_or(0)
}

#[async_trait]
impl StoreBackend for ThreeStoreBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        self.memory.get_object(key, range).await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        if self.failing_store_indexes.contains(&get_store_index(key)) {
            return Err(BackendError::Unreachable("injected upload failure".to_owned()));
        }
        self.memory.put_object(key, body, condition).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.memory.list_page(prefix, start_after).await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.memory.delete_objects(keys).await
    }

    fn list_endpoints(&self) -> Vec<Arc<dyn StoreBackend>> {
        (0..3).map(|_| Arc::new(self.memory.clone()) as _).collect()
    }

    fn locate_endpoints(&self, keys: KeySelection<'_>) -> Vec<usize> {
        match keys {
            KeySelection::Key(key) | KeySelection::Prefix(key) => vec![get_store_index(key)],
            KeySelection::Keys(_) => vec![0, 1, 2],
        }
    }
}

fn start_writer(environment: &Environment, failing_store_indexes: &'static [usize]) -> LogWriter {
    let backend = ThreeStoreBackend { memory: MemoryBackend::new(), failing_store_indexes };
    let store = Store::new(environment.clone(), Arc::new(backend));
    LogWriter::start(environment, &store, LogConfig::default(), LogMetrics::default())
}

fn list_failing_stripes(writer: &LogWriter, failing_store_indexes: &[usize]) -> Vec<usize> {
    let id = writer.get_stream_id();
    let is_failing = |stripe: &usize| {
        failing_store_indexes.contains(&get_store_index(&layout::format_stripe_prefix(id, *stripe)))
    };
    layout::list_stripes(id).filter(is_failing).collect()
}

#[tokio::test(start_paused = true)]
async fn replacement_avoids_every_store_that_has_failed() {
    for seed in 0..50 {
        let mut writer = start_writer(&Environment::create_seeded(seed), &[1, 2]);
        for _ in 0..2 {
            if let Some(&stripe) = list_failing_stripes(&writer, &[1, 2]).first() {
                assert!(writer.is_first_store_failure(stripe), "seed {seed}");
                writer = writer.start_replacement(stripe);
            }
        }
        assert!(list_failing_stripes(&writer, &[1, 2]).is_empty(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn idle_stream_reports_the_failure_of_exactly_one_stripe() {
    for seed in 0..20 {
        for failing_store_indexes in [&[][..], &[1], &[1, 2]] {
            let environment = Environment::create_seeded(seed);
            let writer = start_writer(&environment, failing_store_indexes);
            environment.sleep(Duration::from_secs(5)).await;
            let is_failure_expected = list_failing_stripes(&writer, failing_store_indexes).len() == 1;
            assert_eq!(writer.has_recent_upload_failure(), is_failure_expected, "seed {seed}");
            assert!(!writer.has_failing_uploads(), "seed {seed}");
        }
    }
}
