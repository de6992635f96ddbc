//! Writes values of random kinds to an index of several shards, and compares searches of random time ranges with the
//! reading that each field's first value implies.

use std::collections::BTreeSet;
use std::sync::Arc;

use dunlin_catalog::{AutoCreate, IndexDefinition, IndexSettings};
use dunlin_core::{ErrorKind, Result, format_error};
use dunlin_protocol::WriteCondition;
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_searcher::{SearchCall, SearchOptions};
use serde_json::{Value, json};

use super::{Client, INDEX_NAME};
use crate::workload::create_target;

const FIELD_NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const STEP_COUNT: usize = 80;
const HOUR_MILLISECONDS: i64 = 3_600_000;

fn list_values() -> [Value; 7] {
    [json!("-"), json!("1.1"), json!("1.10"), json!("word"), json!(1.1), json!(7), json!(10)]
}

/// Whether `value` matches the term `"1.1"`.
fn matches_term(value: &Value, is_numeric_field: bool) -> bool {
    *value == json!(1.1) || value == "1.1" || is_numeric_field && value == "1.10"
}

impl Client {
    /// The `number` of each hit.
    async fn list_matches(&self, query: Value, is_deletion: bool) -> Result<BTreeSet<u64>> {
        let body = json!({"size": 1_000, "query": query}).to_string();
        let mut request = dunlin_dsl::parse_search(body.as_bytes(), &[], 0)?.request;
        request.is_deletion = is_deletion;
        let options = SearchOptions { wait_for_writes: true, ..SearchOptions::default() };
        let call = SearchCall { target: create_target(INDEX_NAME), request, options };
        let response = self.send_request(|clients| async move { clients.search.search(call).await }).await?;
        let sources =
            response.rows.iter().filter_map(|row| serde_json::from_slice::<Value>(&row.source).ok());
        Ok(sources.filter_map(|source| source["number"].as_u64()).collect())
    }

    async fn put_document(&self, id: usize, document: &Value) -> Result<()> {
        let item = WriteItem {
            target: 0,
            action: ItemAction::Index,
            condition: WriteCondition::None,
            id: Some(id.to_string()),
            source: document.to_string().into(),
        };
        let targets = vec![TargetName { name: INDEX_NAME.to_owned(), auto_create: AutoCreate::Never }];
        let bulk = Arc::new(BulkWrite { targets, items: vec![item], ..BulkWrite::default() });
        let outcome =
            self.send_request(|clients| async move { clients.router.write_documents(bulk).await }).await?;
        outcome.items.into_iter().try_for_each(|item| item.map(drop))
    }

    /// `first_value` is the first of the field `name` that was no placeholder.
    async fn check_field(
        &self,
        name: &str,
        first_value: Option<&Value>,
        documents: &[Value],
        start_time: i64,
    ) -> Result<()> {
        let select_numbers = |is_match: &dyn Fn(&Value) -> bool| {
            let documents =
                documents.iter().filter(|document| document["@timestamp"].as_i64() >= Some(start_time));
            BTreeSet::from_iter(
                documents
                    .filter(|document| is_match(&document[name]))
                    .filter_map(|document| document["number"].as_u64()),
            )
        };
        let create_query = |occurrence: &str, clause: Value| json!({"bool": {"filter": {"range": {"@timestamp": {"gte": start_time}}}, occurrence: clause}});
        let term = json!({"term": {name: "1.1"}});
        let expected =
            select_numbers(&|value| matches_term(value, first_value.is_some_and(Value::is_number)));
        let actual = self.list_matches(create_query("must", term.clone()), false).await?;
        if actual != expected {
            return Err(format_error!(
                Internal,
                "{term} after {first_value:?} matches {actual:?}, expected {expected:?}"
            ));
        }
        // Read by its own type, every value exists, and 10 is not below 8, as it is in text.
        for (query, allowed) in [
            (create_query("must", term), expected),
            (create_query("must_not", json!({"exists": {"field": name}})), BTreeSet::new()),
            (
                create_query("must_not", json!({"match": {name: "word"}})),
                select_numbers(&|value| value != "word"),
            ),
            (
                create_query("must_not", json!({"range": {name: {"gte": 8}}})),
                select_numbers(&|value| value != 10),
            ),
        ] {
            match self.list_matches(query.clone(), true).await {
                Err(error) if error.kind != ErrorKind::InvalidArgument => return Err(error),
                Ok(deleted) if !deleted.is_subset(&allowed) => {
                    return Err(format_error!(
                        Internal,
                        "{query} after {first_value:?} would delete {deleted:?}, expected at most {allowed:?}"
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) async fn check_field_types(&self) -> Result<()> {
        let (cluster, executor, values) = (&self.cluster, &self.cluster.executor, list_values());
        let environment = self.get_indexer().environment;
        let (mut random, now) = (
            fastrand::Rng::with_seed(environment.generate_random_u64()),
            environment.get_wall_time() / 1_000_000,
        );
        let settings = IndexSettings { home_shard_count: Some(3), ..IndexSettings::default() };
        let definition = IndexDefinition { settings, ..IndexDefinition::default() };
        let index = self
            .send_request(|clients| async move { clients.catalog.create_index(INDEX_NAME, definition).await })
            .await?;
        if index.shards.len() != 3 {
            return Err(format_error!(Internal, "the index has the shards {:?}, expected 3", index.shards));
        }
        // The live documents by id, and every version in the order of the writes.
        let (mut documents, mut versions) = (Vec::new(), Vec::<Value>::new());
        for number in 0..STEP_COUNT {
            let mut document =
                json!({"@timestamp": now - random.i64(0..48 * HOUR_MILLISECONDS), "number": number});
            for name in &FIELD_NAMES {
                document[name] = values[random.usize(..values.len())].clone();
            }
            let id = if random.u8(..4) == 0 { random.usize(..=documents.len()) } else { documents.len() };
            self.put_document(id, &document).await?;
            documents.splice(id..documents.len().min(id + 1), [document.clone()]);
            versions.push(document);
            match random.u8(..20) {
                0 => {
                    let indexer = self.get_indexer().process;
                    cluster.kill_node(&indexer);
                    cluster.start_node(indexer.machine);
                    executor.sleep_seconds(10.0).await;
                    self.wait_until_ready().await?;
                }
                // After a quiet minute, any two segments are merged.
                1 => executor.sleep_seconds(90.0).await,
                2..10 => continue,
                _ => {}
            }
            for name in FIELD_NAMES {
                let first_value = versions.iter().map(|version| &version[name]).find(|value| *value != "-");
                let start_time = now - ((48 * HOUR_MILLISECONDS) >> random.u8(..6));
                self.check_field(name, first_value, &documents, start_time).await?;
            }
        }
        Ok(())
    }
}
