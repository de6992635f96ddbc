//! Changes mappings, templates and aliases while it writes through random nodes, and checks each line's outcome.
//!
//! A cycle takes a new name through [`CYCLE`], one change at a time. Invariant: a change without an acknowledgement
//! ends its cycle, so the states that may decide a write are a range of that table.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use dunlin_catalog::{
    AliasAction, AliasChange, AliasDefinition, AutoCreate, CatalogClient, IndexDefinition, ResolveOptions,
    Template, TemplateKind,
};
use dunlin_core::{DocumentId, ErrorKind, Result, Timestamp};
use dunlin_node::NodeClients;
use dunlin_router::{BulkOutcome, BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_schema::{FieldMapping, FieldType, Mapping};
use parking_lot::Mutex;

use crate::check::format_violation;
use crate::history::RequestKind;
use crate::run::Run;

/// A `format` of `@timestamp`, and [`TIMESTAMP`] in it.
type Format = (&'static str, &'static str);

const TIMESTAMP: Timestamp = 1_704_164_640_000_000_000;
/// The default format refuses this text.
const SLASHES: Format = ("dd/MM/yyyy HH:mm", "02/01/2024 03:04");
/// The default format reads this text as a time in 1970.
const DIGITS: Format = ("yyyyMMddHHmmss", "20240102030400");

#[derive(Clone, Copy, Debug)]
enum Change {
    AutoCreateIndex,
    UpdateMapping(Format),
    PutTemplate(Format),
    DeleteTemplate,
    /// Of the indexes whose name has this suffix, which may be a wildcard.
    DeleteIndexes(&'static str),
    CreateIndex(&'static str, Format),
    /// Makes the name an alias of only the index with this suffix.
    MoveAlias(&'static str),
}

/// What the name denotes.
#[derive(Clone, Copy, Debug)]
enum NameState {
    Missing,
    Index(Option<Format>),
    Alias(&'static str, Format),
}

/// Each change, with the state after it. The state before the first is `Missing`.
const CYCLE: [(Change, NameState); 12] = [
    (Change::AutoCreateIndex, NameState::Index(None)),
    (Change::CreateIndex("-a", SLASHES), NameState::Index(None)),
    (Change::UpdateMapping(DIGITS), NameState::Index(Some(DIGITS))),
    (Change::PutTemplate(SLASHES), NameState::Index(Some(DIGITS))),
    (Change::DeleteIndexes(""), NameState::Missing),
    (Change::AutoCreateIndex, NameState::Index(Some(SLASHES))),
    (Change::CreateIndex("-b", DIGITS), NameState::Index(Some(SLASHES))),
    (Change::DeleteIndexes(""), NameState::Missing),
    (Change::MoveAlias("-a"), NameState::Alias("-a", SLASHES)),
    (Change::MoveAlias("-b"), NameState::Alias("-b", DIGITS)),
    (Change::DeleteTemplate, NameState::Alias("-b", DIGITS)),
    (Change::DeleteIndexes("-*"), NameState::Missing),
];

#[derive(Default)]
struct CycleProgress {
    started_count: usize,
    acknowledged_count: usize,
    is_ended: bool,
}

struct Cycle {
    run: Arc<Run>,
    name: String,
    progress: Mutex<CycleProgress>,
}

/// Runs cycles until the workload is stopped.
pub fn start_catalog_workload(run: &Arc<Run>) {
    let task_run = run.clone();
    run.cluster.add_count("catalog writes checked", 0);
    run.cluster.add_count("catalog cycles completed", 0);
    run.cluster.executor.spawn_task(async move {
        for number in (0_u32..).take_while(|_| !task_run.workload.is_stopped.load(Relaxed)) {
            let cycle = Cycle {
                run: task_run.clone(),
                name: format!("catalog-{number}"),
                progress: Mutex::default(),
            };
            futures::future::join(cycle.send_changes(), cycle.send_concurrent_writes()).await;
        }
    });
}

fn create_definition((format, _): Format) -> IndexDefinition {
    let field = FieldMapping { date_format: Some(format.to_owned()), ..FieldMapping::new(FieldType::Date) };
    let mapping = Mapping { fields: [("@timestamp".to_owned(), field)].into(), ..Mapping::default() };
    IndexDefinition { mapping, ..IndexDefinition::default() }
}

async fn apply_change(catalog: CatalogClient, name: String, change: Change) -> Result<()> {
    let list_uuids = async |suffix: &str| -> Result<Vec<_>> {
        let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
        // As the API does for an administrative change.
        let indexes =
            catalog.with_confirmed_reads(true).describe_indexes(&format!("{name}{suffix}"), options).await?;
        Ok(indexes.iter().map(|index| index.metadata.uuid).collect())
    };
    match change {
        Change::AutoCreateIndex => catalog.resolve_write_target(&name, AutoCreate::Index).await.map(drop),
        Change::UpdateMapping(format) => {
            catalog
                .update_mapping(list_uuids("").await?, create_definition(format).mapping, Default::default())
                .await
        }
        Change::PutTemplate(format) => {
            let template = Template {
                kind: TemplateKind::Composable,
                name: name.clone(),
                patterns: vec![name.clone()],
                priority: 0,
                composed_of: Vec::new(),
                is_data_stream: false,
                definition: create_definition(format),
                source: Default::default(),
            };
            catalog.put_template(template, false).await
        }
        Change::DeleteTemplate => catalog.delete_templates(TemplateKind::Composable, &name).await,
        Change::DeleteIndexes(suffix) => catalog.delete_indexes(list_uuids(suffix).await?).await,
        Change::CreateIndex(suffix, format) => {
            catalog.create_index(&format!("{name}{suffix}"), create_definition(format)).await.map(drop)
        }
        Change::MoveAlias(suffix) => {
            let definition = AliasDefinition { filter: None, is_write_index: Some(true) };
            let change = AliasChange::Remove { patterns: vec![name.clone()], must_exist: false };
            let removal = AliasAction { indexes: list_uuids("-*").await?, change };
            let change = AliasChange::Add { aliases: vec![name.clone()], definition };
            let addition = AliasAction { indexes: list_uuids(suffix).await?, change };
            catalog.update_aliases(vec![removal, addition]).await
        }
    }
}

impl Cycle {
    async fn send_changes(&self) {
        let workload = &self.run.workload;
        for (change, _) in CYCLE {
            if workload.is_stopped.load(Relaxed) {
                break;
            }
            self.progress.lock().started_count += 1;
            let call = |clients: NodeClients| apply_change(clients.catalog, self.name.clone(), change);
            let (_, result) = workload.send_request(RequestKind::Administration, call, |_| None).await;
            tracing::debug!("{change:?} of {}: {result:?}", self.name);
            if result != Some(Ok(())) {
                break;
            }
            self.progress.lock().acknowledged_count += 1;
            futures::future::join(self.send_write(), self.send_write()).await;
        }
        let mut progress = self.progress.lock();
        progress.is_ended = true;
        self.run
            .cluster
            .add_count("catalog cycles completed", u64::from(progress.acknowledged_count == CYCLE.len()));
    }

    async fn send_concurrent_writes(&self) {
        let executor = &self.run.cluster.executor;
        loop {
            executor.sleep(executor.draw_duration(0.0..0.8)).await;
            if self.progress.lock().is_ended {
                return;
            }
            self.send_write().await;
        }
    }

    async fn send_write(&self) {
        let cluster = &self.run.cluster;
        let (format, requires_alias) =
            (cluster.executor.choose_value([SLASHES, DIGITS]), cluster.executor.draw_bool(0.25));
        let auto_create = if requires_alias { AutoCreate::RequireAlias } else { AutoCreate::Never };
        let source = serde_json::json!({"@timestamp": format.1}).to_string().into();
        let bulk = Arc::new(BulkWrite {
            targets: vec![TargetName { name: self.name.clone(), auto_create }],
            items: vec![WriteItem {
                target: 0,
                action: ItemAction::Index,
                condition: Default::default(),
                id: None,
                source,
            }],
            ..BulkWrite::default()
        });
        let acknowledged_count = self.progress.lock().acknowledged_count;
        let resolves_first = cluster.executor.draw_bool(0.3);
        let write = |clients: NodeClients| async move {
            if resolves_first {
                // As a search would, this may copy an outdated entry from a peer's cache.
                let _ = clients
                    .catalog
                    .resolve_expression(&bulk.targets[0].name, ResolveOptions::default())
                    .await;
            }
            clients.router.write_documents(bulk).await
        };
        // It is not recorded as a bulk, since scenarios time those and this one may wait for a change.
        let (span, Some(Ok(outcome))) =
            self.run.workload.send_request(RequestKind::Administration, write, |_| None).await
        else {
            return;
        };
        if cluster.settings.has_stopping_clocks {
            return;
        }
        cluster.add_count("catalog writes checked", 1);
        let states = [NameState::Missing].into_iter().chain(CYCLE.map(|(_, state)| state));
        let states: Vec<_> =
            states.take(self.progress.lock().started_count + 1).skip(acknowledged_count).collect();
        if !states.iter().any(|&state| self.is_expected_outcome(state, format, requires_alias, &outcome)) {
            self.run.add_violation(format_violation!(
                CurrentCatalog,
                "a write of {format:?} to {} ({auto_create:?}) at {:.3?}..{:.3?} got {:?}, which none of {states:?} gives",
                self.name,
                span.start,
                span.end,
                outcome.items[0]
            ));
        }
    }

    fn is_expected_outcome(
        &self,
        state: NameState,
        format: Format,
        requires_alias: bool,
        outcome: &BulkOutcome,
    ) -> bool {
        let result = &outcome.items[0];
        let is_not_found = result.as_ref().is_err_and(|error| error.kind == ErrorKind::IndexNotFound);
        let (suffix, declared_format) = match state {
            NameState::Index(declared_format) if !requires_alias => ("", declared_format),
            NameState::Alias(suffix, declared_format) => (suffix, Some(declared_format)),
            _ => return is_not_found,
        };
        let is_declared = declared_format == Some(format);
        let Ok(document) = result else { return !is_declared && !is_not_found };
        let has_timestamp = matches!(&document.id, DocumentId::Generated(id) if id.timestamp == TIMESTAMP);
        let index = outcome.indexes[document.index].as_ref();
        has_timestamp == is_declared
            && index.is_some_and(|index| index.name == format!("{}{suffix}", self.name))
    }
}
