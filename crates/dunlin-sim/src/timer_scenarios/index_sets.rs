//! Writes to many indexes, and compares searches of all of them with a model.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dunlin_catalog::{AutoCreate, IndexSettings, ResolveOptions, Retention};
use dunlin_cluster::Role;
use dunlin_core::{Result, format_error};
use dunlin_protocol::WriteCondition;
use dunlin_query::{AggregationResult, BucketKey};
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_schema::{FieldMapping, FieldType, Mapping};
use dunlin_searcher::{SearchCall, SearchOptions, SearchTarget};
use serde_json::{Value, json};

use super::Client;
use crate::workload::create_target;

const INDEX_COUNT: usize = 80;
const STEP_COUNT: u64 = 120;
const TRACE_COUNT: u64 = 60;

/// The live documents by index and id.
type Documents = BTreeMap<(usize, u8), Value>;

fn format_trace(number: u64) -> String {
    format!("t{:016x}", (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

impl Client {
    /// A change without a document is a delete.
    async fn write_set(&self, changes: &BTreeMap<(usize, u8), Option<Value>>) -> Result<()> {
        let mut bulk = BulkWrite::default();
        for (&(index, id), document) in changes {
            bulk.items.push(WriteItem {
                target: bulk.targets.len() as _,
                action: if document.is_some() { ItemAction::Index } else { ItemAction::Delete },
                condition: WriteCondition::None,
                id: Some(id.to_string()),
                source: document.as_ref().map(Value::to_string).unwrap_or_default().into(),
            });
            bulk.targets.push(TargetName { name: format!("set-{index}"), auto_create: AutoCreate::Index });
        }
        self.send_bulk(bulk).await
    }

    async fn check_set_search(
        &self,
        query: Value,
        documents: &Documents,
        is_match: impl Fn(&Value) -> bool,
    ) -> Result<()> {
        let body = json!({"size": 1_000, "query": query, "sort": [{"@timestamp": "desc"}]}).to_string();
        let request = dunlin_dsl::parse_search(body.as_bytes(), &[], 0)?.request;
        let options =
            SearchOptions { wait_for_writes: true, returns_all_kinds: true, ..SearchOptions::default() };
        let call = SearchCall { target: create_target("set-*"), request, options };
        let response = self.send_request(|clients| async move { clients.search.search(call).await }).await?;
        for ((index, _), document) in documents {
            let position =
                response.indexes.iter().position(|metadata| metadata.name == format!("set-{index}"));
            let kinds = position.and_then(|position| response.field_kinds.get(position));
            let mut paths = document.as_object().into_iter().flat_map(|fields| fields.keys());
            if !paths.all(|path| {
                path == "@timestamp" || kinds.is_some_and(|kinds| kinds.find_kind(path).is_some())
            }) {
                return Err(format_error!(Internal, "the kinds of set-{index} lack a field of {document}"));
            }
        }
        let sources =
            response.rows.iter().filter_map(|row| serde_json::from_slice::<Value>(&row.source).ok());
        let actual = BTreeSet::from_iter(sources.map(|source| source["number"].as_u64()));
        let matches = documents.values().filter(|document| is_match(document));
        let expected = BTreeSet::from_iter(matches.map(|document| document["number"].as_u64()));
        if actual != expected || actual.len() != response.rows.len() {
            return Err(format_error!(Internal, "{query} matches {actual:?}, expected {expected:?}"));
        }
        Ok(())
    }

    /// Compares the hits with the greatest `number`, and its count and sum by index, of the rows that `query` selects.
    async fn check_set_aggregation(
        &self,
        (target, query): (SearchTarget, Value),
        documents: &Documents,
        is_match: impl Fn(usize, &Value) -> bool,
    ) -> Result<()> {
        let hit_count = documents.len() % 2 * 3;
        let sums = json!({"sum": {"sum": {"field": "number"}}});
        let aggregations = json!({"indexes": {"terms": {"field": "_index", "size": 1_000}, "aggs": sums}});
        let body =
            json!({"size": hit_count, "sort": [{"number": "desc"}], "query": query, "aggs": aggregations});
        let request = dunlin_dsl::parse_search(body.to_string().as_bytes(), &[], 0)?.request;
        let options = SearchOptions { wait_for_writes: true, ..SearchOptions::default() };
        let call = SearchCall { target, request, options };
        let result =
            self.send_request(|clients| async move { clients.search.search(call).await }).await?.result;
        let (mut actual, mut expected) = (BTreeMap::new(), BTreeMap::<_, (u64, f64)>::new());
        if let [AggregationResult::Buckets { buckets, .. }] = &result.aggregations[..] {
            for bucket in buckets {
                if let [AggregationResult::Metric { value: Some(sum), .. }] = bucket.children[..] {
                    actual.insert(bucket.key.clone(), (bucket.doc_count, sum));
                }
            }
        }
        let mut numbers = Vec::new();
        for (&(index, _), document) in documents {
            if is_match(index, document) {
                let key = BucketKey::Value(dunlin_query::Value::String(format!("set-{index}")));
                let ((count, sum), number) = (expected.entry(key).or_default(), document["number"].as_f64());
                (*count, *sum) = (*count + 1, *sum + number.unwrap_or_default());
                numbers.push(number);
            }
        }
        let hit_numbers = Vec::from_iter(result.hits.iter().map(|hit| hit.sort_values[0].to_f64()));
        numbers.sort_by(|left, right| right.partial_cmp(left).unwrap_or(std::cmp::Ordering::Equal));
        numbers.truncate(hit_count);
        if (&actual, &hit_numbers) != (&expected, &numbers) {
            return Err(format_error!(
                Internal,
                "{body} gives {hit_numbers:?} and {actual:?}, expected {numbers:?} and {expected:?}"
            ));
        }
        Ok(())
    }

    async fn check_random_aggregation(
        &self,
        random: &mut fastrand::Rng,
        documents: &Documents,
        point_in_time: Option<&String>,
    ) -> Result<()> {
        let omits_indexes = point_in_time.is_none() && random.u8(..4) == 0;
        let target = match point_in_time {
            Some(id) => SearchTarget::PointInTime { id: id.clone(), keep_alive: None },
            None => create_target(if omits_indexes { "set-*,-set-1*" } else { "set-*" }),
        };
        let start = self.get_indexer().environment.get_wall_time() / 1_000_000 - random.i64(0..9_000_000);
        let (kind, trace) = (random.u8(..4), format_trace(random.u64(..TRACE_COUNT)));
        let text = ["level:INFO", "NOT level:INFO", "NOT _index:set-2*", &format!("done AND NOT {trace}")]
            [usize::from(kind)]
        .to_owned();
        let filter = json!([{"range": {"@timestamp": {"gte": start}}}, {"query_string": {"query": text}}]);
        let is_match = |index: usize, document: &Value| {
            document["@timestamp"].as_i64() >= Some(start)
                && !(omits_indexes && index.to_string().starts_with('1'))
                && match kind {
                    0 | 1 => (document["level"] == "INFO") == (kind == 0),
                    2 => !index.to_string().starts_with('2'),
                    _ => document["message"].as_str().is_some_and(|text| !text.contains(&trace)),
                }
        };
        self.check_set_aggregation((target, json!({"bool": {"filter": filter}})), documents, is_match).await
    }

    fn count_built_segments(&self) -> u64 {
        let metrics = self.get_indexer().environment.encode_metrics().unwrap_or_default();
        metrics
            .lines()
            .find_map(|line| line.strip_prefix("dunlin_indexer_built_segments_total ")?.parse().ok())
            .unwrap_or(u64::MAX)
    }

    pub(super) async fn check_index_sets(&self) -> Result<()> {
        let (cluster, executor, environment) =
            (&self.cluster, &self.cluster.executor, self.get_indexer().environment);
        let (mut random, mut documents) =
            (fastrand::Rng::with_seed(environment.generate_random_u64()), Documents::new());
        let mut number = 0;
        let mut create_document = |random: &mut fastrand::Rng| {
            number += 1;
            let time = environment.get_wall_time() / 1_000_000 - random.i64(0..7_200_000);
            let (trace, level) =
                (format_trace(random.u64(..TRACE_COUNT)), if random.u8(..8) == 0 { "ERROR" } else { "INFO" });
            json!({"@timestamp": time, "number": number, "level": level, "message": format!("request {trace} done")})
        };
        // An index's first rows change its first values. Its next ones need no segment unless they match.
        for id in 0..2 {
            let changes = BTreeMap::from_iter(
                (0..INDEX_COUNT).map(|index| ((index, id), Some(create_document(&mut random)))),
            );
            self.write_set(&changes).await?;
            documents.extend(changes.into_iter().filter_map(|(key, document)| Some((key, document?))));
            let start_count = self.count_built_segments();
            self.check_set_search(json!({"match": {"message": "absent"}}), &documents, |_| false).await?;
            let built_count = self.count_built_segments().saturating_sub(start_count);
            if id == 1 && built_count > INDEX_COUNT as u64 / 2 || start_count == u64::MAX {
                return Err(format_error!(Internal, "a search without matches built {built_count} segments"));
            }
        }
        let mut point_in_time = None;
        for step in 0..STEP_COUNT {
            let (mut changes, new_field) = (BTreeMap::new(), format!("field{}", step / 8));
            for _ in 0..random.usize(1..12) {
                let (key, mut document) =
                    ((random.usize(..INDEX_COUNT), random.u8(..8)), create_document(&mut random));
                if random.u8(..8) == 0 {
                    document[&new_field] = json!(1_234_567);
                }
                changes
                    .insert(key, (random.u8(..4) > 0 || !documents.contains_key(&key)).then_some(document));
            }
            self.write_set(&changes).await?;
            for (key, document) in changes {
                documents.remove(&key);
                documents.extend(document.map(|document| (key, document)));
            }
            match random.u8(..30) {
                0 => {
                    let indexer = self.get_indexer().process;
                    cluster.kill_node(&indexer);
                    cluster.start_node(indexer.machine);
                    executor.sleep_seconds(10.0).await;
                    self.wait_until_ready().await?;
                }
                // After a quiet minute, any two segments are merged.
                1 => executor.sleep_seconds(90.0).await,
                2 => {
                    let index = random.usize(..INDEX_COUNT);
                    let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
                    self.send_request(|clients| async move {
                        let indexes =
                            clients.catalog.describe_indexes(&format!("set-{index}"), options).await?;
                        clients
                            .catalog
                            .delete_indexes(indexes.iter().map(|index| index.metadata.uuid).collect())
                            .await
                    })
                    .await?;
                    documents.retain(|key, _| key.0 != index);
                    point_in_time = None;
                }
                // The index then needs another plan than those that its segments were combined with.
                10..14 if let Some(&(index, _)) = random.choice(Vec::from_iter(documents.keys())) => {
                    self.send_request(|clients| async move {
                        let uuid = clients.catalog.get_index(&format!("set-{index}")).await?.uuid;
                        let fields = [("level".to_owned(), FieldMapping::new(FieldType::Text))].into();
                        let mapping = Mapping { fields, ..Mapping::default() };
                        clients.catalog.update_mapping(vec![uuid], mapping, Default::default()).await
                    })
                    .await?
                }
                3..10 => continue,
                _ => {}
            }
            for _ in 0..3 {
                self.check_random_aggregation(&mut random, &documents, None).await?;
            }
            if let Some((id, old_documents)) = &point_in_time {
                self.check_random_aggregation(&mut random, old_documents, Some(id)).await?;
            }
            if step % 16 == 0 {
                let open = |clients: dunlin_node::NodeClients| async move {
                    let options = SearchOptions { wait_for_writes: true, ..SearchOptions::default() };
                    clients
                        .search
                        .open_point_in_time(create_target("set-*"), options, Duration::from_secs(3_600))
                        .await
                };
                point_in_time = Some((self.send_request(open).await?.id, documents.clone()));
            }
            let trace = format_trace(random.u64(..TRACE_COUNT));
            let has_trace =
                |document: &Value| document["message"].as_str().is_some_and(|text| text.contains(&trace));
            let create_query = |text: &str| json!({"query_string": {"query": text}});
            self.check_set_search(create_query(&trace), &documents, has_trace).await?;
            let term = json!({"term": {&new_field: "1234567.0"}});
            match random.u8(..6) {
                0 => {
                    self.check_set_search(term, &documents, |document| document[&new_field].is_number())
                        .await?
                }
                1 => {
                    self.check_set_search(create_query("level:ERROR"), &documents, |document| {
                        document["level"] == "ERROR"
                    })
                    .await?
                }
                2 => {
                    self.check_set_search(create_query(&format!("NOT {trace}")), &documents, |document| {
                        !has_trace(document)
                    })
                    .await?
                }
                _ => {}
            }
        }
        cluster.collect_metrics(&cluster.list_nodes(Some(Role::Searcher))[0]);
        match cluster.get_count("metric search_combined_segments") {
            count @ ..1_000 => {
                Err(format_error!(Internal, "{count} segments were searched combined, expected 1,000"))
            }
            _ => self.check_set_expiry(&mut random, documents).await,
        }
    }

    /// Lets all rows of the indexes with even numbers expire.
    async fn check_set_expiry(&self, random: &mut fastrand::Rng, mut documents: Documents) -> Result<()> {
        let expired = BTreeSet::from_iter(documents.keys().map(|key| key.0).filter(|index| index % 2 == 0));
        for index in expired {
            self.send_request(|clients| async move {
                let uuid = clients.catalog.get_index(&format!("set-{index}")).await?.uuid;
                let settings =
                    IndexSettings { retention: Some(Retention::Seconds(60)), ..IndexSettings::default() };
                clients.catalog.update_settings(vec![uuid], settings).await
            })
            .await?;
        }
        documents.retain(|key, _| key.0 % 2 != 0);
        self.cluster.executor.sleep_seconds(180.0).await;
        for _ in 0..8 {
            self.check_random_aggregation(random, &documents, None).await?;
        }
        self.check_set_search(json!({"match": {"message": "done"}}), &documents, |_| true).await
    }
}
