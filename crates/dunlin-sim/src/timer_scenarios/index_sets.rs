//! Writes to many indexes, and compares searches of all of them with a model.

use std::collections::{BTreeMap, BTreeSet};

use dunlin_catalog::{AutoCreate, ResolveOptions};
use dunlin_core::{Result, format_error};
use dunlin_protocol::WriteCondition;
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_searcher::{SearchCall, SearchOptions};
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
                }
                3..10 => continue,
                _ => {}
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
        Ok(())
    }
}
