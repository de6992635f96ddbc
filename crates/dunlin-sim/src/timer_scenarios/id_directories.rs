//! Compares look-ups that use id directories with equivalent searches that cannot, and checks the erasure of keys.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::{AutoCreate, IndexDefinition, IndexSettings, ResolveOptions, Retention};
use dunlin_cluster::Role;
use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_protocol::WriteCondition;
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_searcher::{SearchCall, SearchOptions, SearchTarget};
use dunlin_store::Store;
use dunlin_store::layout::{FIRST_SPLIT_NUMBER, ParsedKey, parse_key};
use serde_json::{Value, json};

use super::{Client, ERASURE_TIMEOUT};
use crate::check::BucketObserver;
use crate::settings::Settings;
use crate::workload::create_target;

const INDEX_PATTERN: &str = "service-*";
const INDEX_COUNT: usize = 8;
const STEP_COUNT: usize = 60;
/// Of each index. Writes replace and delete them.
const DOCUMENT_ID_COUNT: u64 = 40;
const TRACE_COUNT: u64 = 100;
const DAY_MILLISECONDS: i64 = 86_400_000;
const PURGE_DELAY: Duration = Duration::from_secs(400);

pub(super) fn adjust_settings(settings: &mut Settings) {
    let (indexer, searcher) = (&mut settings.indexer, &mut settings.searcher);
    (indexer.min_directory_segment_count, searcher.max_direct_lookup_segment_count) = (2, 0);
    (indexer.directory_quiet_period, indexer.maintenance_interval) =
        (Duration::from_secs(5), Duration::from_secs(3));
    (indexer.bundle_purge_delay, indexer.expunge_delay) = (PURGE_DELAY, Duration::from_secs(100));
    // Searchers then read directories from the store, and no cached segment makes them unnecessary.
    (settings.cache.memory_bytes, settings.cache.disk_bytes) = (0, 0);
}

fn format_index_name(index: usize) -> String {
    format!("service-{index}")
}

fn format_trace_id(trace: u64) -> String {
    format!("a{:015x}", trace.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 4)
}

fn compute_request_id(trace: u64) -> u64 {
    7_000_000_000 + trace
}

fn create_document(random: &mut fastrand::Rng, now_milliseconds: i64) -> Value {
    let [trace, request, quoted_trace] = [(); 3].map(|()| random.u64(..TRACE_COUNT));
    let request_id = compute_request_id(request);
    json!({
        "@timestamp": now_milliseconds - random.i64(0..10 * DAY_MILLISECONDS),
        "trace": format_trace_id(trace),
        "request": if random.bool() { json!(request_id) } else { json!(request_id.to_string()) },
        "message": format!("called parent_{} of the span", format_trace_id(quoted_trace)),
    })
}

fn draw_lookup(random: &mut fastrand::Rng) -> Value {
    let trace = random.u64(..TRACE_COUNT);
    let (trace_id, request_id) = (format_trace_id(trace), compute_request_id(trace));
    match random.u8(..6) {
        0 => json!({"term": {"trace": trace_id}}),
        1 => json!({"term": {"request": request_id}}),
        2 => json!({"query_string": {"query": request_id.to_string()}}),
        3 => json!({"query_string": {"query": trace_id, "match_fragments": true}}),
        4 => json!({"terms": {"trace.keyword": [trace_id, format_trace_id(trace + 1)]}}),
        _ => json!({"query_string": {"query": format!("request:{request_id} AND NOT trace:{trace_id}")}}),
    }
}

impl Client {
    /// No segment of these scenarios is large enough for a split object.
    fn list_directory_keys(&self) -> BTreeSet<String> {
        let is_split = |key: &String| {
            matches!(parse_key(key), Some(ParsedKey::Data { number: FIRST_SPLIT_NUMBER.., .. }))
        };
        self.list_bundles().into_iter().filter(is_split).collect()
    }

    async fn create_indexes(&self, retention_seconds: impl Fn(usize) -> Option<u64>) -> Result<()> {
        for index in 0..INDEX_COUNT {
            let settings = IndexSettings {
                retention: retention_seconds(index).map(Retention::Seconds),
                ..IndexSettings::default()
            };
            let definition = IndexDefinition { settings, ..IndexDefinition::default() };
            self.send_request(|clients| async move {
                clients.catalog.create_index(&format_index_name(index), definition).await
            })
            .await?;
        }
        Ok(())
    }

    async fn delete_indexes(&self, expression: String) -> Result<()> {
        self.send_request(|clients| async move {
            let indexes = clients.catalog.describe_indexes(&expression, ResolveOptions::default()).await?;
            clients.catalog.delete_indexes(indexes.iter().map(|index| index.metadata.uuid).collect()).await
        })
        .await
    }

    async fn write_random_documents(
        &self,
        random: &mut fastrand::Rng,
        index: usize,
        has_changes: bool,
    ) -> Result<()> {
        let now_milliseconds = self.get_indexer().environment.get_wall_time() / 1_000_000;
        // A segment with a current line enters no directory for an hour.
        let now_milliseconds = now_milliseconds - if has_changes { 0 } else { DAY_MILLISECONDS };
        let create_item = |_| WriteItem {
            target: 0,
            action: if has_changes && random.u8(..5) == 0 { ItemAction::Delete } else { ItemAction::Index },
            condition: WriteCondition::None,
            id: Some(random.u64(..DOCUMENT_ID_COUNT).to_string()),
            source: create_document(random, now_milliseconds).to_string().into(),
        };
        let targets = vec![TargetName { name: format_index_name(index), auto_create: AutoCreate::Never }];
        let items = (0..10).map(create_item).collect();
        match self
            .send_bulk(BulkWrite { targets, items, wait_until_visible: true, ..BulkWrite::default() })
            .await
        {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    async fn list_sources(&self, target: SearchTarget, query: Value) -> Result<BTreeSet<Vec<u8>>> {
        let body = json!({"size": 1_000, "query": {"bool": {"filter": query}}}).to_string();
        let request = dunlin_dsl::parse_search(body.as_bytes(), &[], 0)?.request;
        let call = SearchCall { target, request, options: SearchOptions::default() };
        let response = self.send_request(|clients| async move { clients.search.search(call).await }).await?;
        Ok(response.rows.iter().map(|row| row.source.to_vec()).collect())
    }

    /// Returns the number of hits.
    async fn check_lookup(&self, target: SearchTarget, lookup: Value) -> Result<usize> {
        // No directory rules out a prefix. Rows may expire between the searches.
        let scan = json!({"bool": {"should": [lookup, {"prefix": {"trace": "z"}}]}});
        let earlier = self.list_sources(target.clone(), scan.clone()).await?;
        let actual = self.list_sources(target.clone(), lookup.clone()).await?;
        let later = self.list_sources(target, scan).await?;
        if !actual.is_subset(&earlier) || !later.is_subset(&actual) {
            let [earlier, actual, later] = [earlier, actual, later].map(|sources| sources.len());
            return Err(format_error!(Internal, "{lookup} has {actual} hits, expected {later} to {earlier}"));
        }
        Ok(actual.len())
    }

    async fn restart_indexer(&self) -> Result<()> {
        let indexer = self.get_indexer().process;
        self.cluster.kill_node(&indexer);
        self.cluster.start_node(indexer.machine);
        self.cluster.executor.sleep_seconds(10.0).await;
        self.wait_until_ready().await
    }

    async fn damage_directory(&self, random: &mut fastrand::Rng) -> Result<()> {
        let Some(key) = random.choice(self.list_directory_keys()) else { return Ok(()) };
        let store =
            Store::new(self.cluster.environment.clone(), Arc::new(self.cluster.store.objects.clone()));
        let Some(object) = store.get_object(&key).await?.filter(|_| random.bool()) else {
            return store.delete_objects(&[key]).await;
        };
        let mut bytes = object.bytes.to_vec();
        bytes[random.usize(..object.bytes.len())] ^= 1;
        store.put_object(&key, vec![bytes.into()]).await.map(drop)
    }

    pub(super) async fn check_directory_lookups(&self) -> Result<()> {
        let (cluster, executor) = (&self.cluster, &self.cluster.executor);
        let random = &mut fastrand::Rng::with_seed(executor.draw_u64());
        self.create_indexes(|index| (index < 2).then_some(150)).await?;
        let (mut point_in_time, mut hit_count) = (None, 0);
        for _ in 0..STEP_COUNT {
            let index = random.usize(..INDEX_COUNT);
            self.write_random_documents(random, index, true).await?;
            match random.u8(..12) {
                0 => {
                    // The object of a build appears before its commit.
                    let old_keys = self.list_directory_keys();
                    let is_uploaded = || !self.list_directory_keys().is_subset(&old_keys);
                    let _ = self
                        .wait_until("a directory is uploaded", Duration::from_secs(20), is_uploaded)
                        .await;
                    self.restart_indexer().await?
                }
                1 => self.restart_indexer().await?,
                2 => self.damage_directory(random).await?,
                3 => {
                    let open = |clients: dunlin_node::NodeClients| async move {
                        let (target, keep_alive) = (create_target(INDEX_PATTERN), Duration::from_secs(3_600));
                        clients.search.open_point_in_time(target, SearchOptions::default(), keep_alive).await
                    };
                    point_in_time = Some(self.send_request(open).await?.id);
                }
                // After a quiet minute, any two segments are merged.
                4 => executor.sleep_seconds(70.0).await,
                _ => executor.sleep_seconds(random.f64() * 15.0).await,
            }
            let old_target =
                point_in_time.clone().map(|id| SearchTarget::PointInTime { id, keep_alive: None });
            for target in
                [create_target(INDEX_PATTERN), create_target(INDEX_PATTERN)].into_iter().chain(old_target)
            {
                hit_count += self.check_lookup(target, draw_lookup(random)).await?;
            }
        }
        // A look-up of every index reads every directory, which reports the damaged ones.
        executor.sleep_seconds(30.0).await;
        self.check_lookup(create_target(INDEX_PATTERN), draw_lookup(random)).await?;
        executor.sleep_seconds(30.0).await;
        if let Some(error) = BucketObserver::new(cluster).observe_bucket().errors.pop() {
            return Err(error);
        }
        cluster.collect_metrics(&cluster.list_nodes(Some(Role::Searcher))[0]);
        let excluded_count = cluster.get_count("metric search_excluded_segments");
        if hit_count < STEP_COUNT || excluded_count < STEP_COUNT as u64 {
            return Err(format_error!(
                Internal,
                "{hit_count} hits and {excluded_count} excluded segments, expected at least {STEP_COUNT} of each"
            ));
        }
        Ok(())
    }

    pub(super) async fn check_directory_erasure(&self) -> Result<()> {
        let executor = &self.cluster.executor;
        let random = &mut fastrand::Rng::with_seed(executor.draw_u64());
        self.create_indexes(|_| None).await?;
        for index in 0..INDEX_COUNT {
            self.write_random_documents(random, index, false).await?;
        }
        executor.sleep_seconds(60.0).await;
        let list_referenced_keys = || {
            let referenced_keys = BucketObserver::new(&self.cluster).observe_bucket().referenced_keys;
            &BTreeSet::from_iter(referenced_keys) & &self.list_directory_keys()
        };
        let old_keys = list_referenced_keys();
        self.delete_indexes(format_index_name(0)).await?;
        let deadline = executor.get_time() + PURGE_DELAY + ERASURE_TIMEOUT;
        executor.sleep(PURGE_DELAY / 2).await;
        self.restart_indexer().await?;
        let is_replaced = || !old_keys.is_subset(&self.list_directory_keys());
        self.wait_until("a directory is deleted", deadline - executor.get_time(), is_replaced).await?;
        self.wait_until("a directory remains", Duration::ZERO, || !list_referenced_keys().is_empty()).await?;
        self.delete_indexes(INDEX_PATTERN.to_owned()).await?;
        self.wait_until("no directory remains", ERASURE_TIMEOUT, || self.list_directory_keys().is_empty())
            .await
    }
}
