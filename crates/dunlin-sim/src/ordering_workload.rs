//! Sends bulks that write two ids through several names, while those names are deleted, created again and made
//! aliases at random, and checks that the items for one id apply in request order.
//!
//! Invariant: a change without a response ends its cycle, so the states that may decide a bulk are a range of
//! `CycleHistory::states`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use dunlin_catalog::{
    AliasAction, AliasChange, AliasDefinition, AutoCreate, CatalogClient, IndexDefinition, ResolveOptions,
};
use dunlin_core::{ErrorKind, Result};
use dunlin_node::NodeClients;
use dunlin_protocol::IndexMetadata;
use dunlin_router::{BulkOutcome, BulkWrite, ItemAction, TargetName, WriteItem};
use dunlin_schema::{FieldMapping, FieldType, Mapping};
use parking_lot::Mutex;

use crate::check::format_violation;
use crate::history::RequestKind;
use crate::run::Run;

const NAME_COUNT: usize = 4;
const CHANGES_PER_CYCLE: usize = 30;

/// The index of each name that is an alias. Any other name denotes its own index, which a write may create.
type Aliases = BTreeMap<String, String>;

#[derive(Clone, Debug)]
enum Change {
    CreateIndex(String),
    DeleteIndex(String),
    /// Makes the index's shards refuse lines that were validated with an older entry.
    DeclareTimestampFormat(String),
    /// One atomic change. `removals` has the aliases among `names`.
    MoveAliases {
        names: Vec<String>,
        index: String,
        removals: Aliases,
    },
}

struct CycleHistory {
    /// The last one may be the result of a change that is in progress.
    states: Vec<Aliases>,
    acknowledged_position: usize,
    is_ended: bool,
}

struct Cycle {
    run: Arc<Run>,
    prefix: String,
    history: Mutex<CycleHistory>,
}

/// Runs cycles until the workload is stopped.
pub fn start_ordering_workload(run: &Arc<Run>) {
    let task_run = run.clone();
    run.cluster.add_count("item pairs checked for order", 0);
    run.cluster.executor.spawn_task(async move {
        for number in (0_u32..).take_while(|_| !task_run.workload.is_stopped.load(Relaxed)) {
            let history =
                CycleHistory { states: vec![Aliases::new()], acknowledged_position: 0, is_ended: false };
            let cycle = Cycle {
                run: task_run.clone(),
                prefix: format!("catalog-order-{number}"),
                history: history.into(),
            };
            futures::join!(cycle.send_changes(), cycle.send_concurrent_bulks());
        }
    });
}

async fn apply_change(catalog: CatalogClient, change: Change) -> Result<()> {
    let list_uuids = async |name: &str| -> Result<Vec<_>> {
        let indexes =
            catalog.with_confirmed_reads(true).describe_indexes(name, ResolveOptions::default()).await?;
        Ok(indexes.iter().map(|index| index.metadata.uuid).collect())
    };
    match change {
        Change::CreateIndex(name) => catalog.create_index(&name, IndexDefinition::default()).await.map(drop),
        Change::DeleteIndex(name) => catalog.delete_indexes(list_uuids(&name).await?).await,
        Change::DeclareTimestampFormat(name) => {
            let field =
                FieldMapping { date_format: Some("dd/MM/yyyy".into()), ..FieldMapping::new(FieldType::Date) };
            let mapping = Mapping { fields: [("@timestamp".to_owned(), field)].into(), ..Mapping::default() };
            catalog.update_mapping(list_uuids(&name).await?, mapping, Default::default()).await
        }
        Change::MoveAliases { names, index, removals } => {
            let mut actions = Vec::new();
            for (alias, previous_index) in removals {
                let change = AliasChange::Remove { patterns: vec![alias], must_exist: false };
                actions.push(AliasAction { indexes: list_uuids(&previous_index).await?, change });
            }
            let change = AliasChange::Add { aliases: names, definition: AliasDefinition::default() };
            actions.push(AliasAction { indexes: list_uuids(&index).await?, change });
            catalog.update_aliases(actions).await
        }
    }
}

fn resolve_name<'a>(aliases: &'a Aliases, name: &'a str) -> &'a str {
    aliases.get(name).map_or(name, String::as_str)
}

impl Cycle {
    fn draw_name(&self) -> String {
        format!("{}-{}", self.prefix, self.run.cluster.executor.draw_index(0..NAME_COUNT))
    }

    /// Returns a change and updates `aliases` to the state after it.
    fn draw_change(&self, aliases: &mut Aliases) -> Change {
        let index = resolve_name(aliases, &self.draw_name()).to_owned();
        match self.run.cluster.executor.draw_index(0..10) {
            0 => Change::CreateIndex(index),
            1 => Change::DeclareTimestampFormat(index),
            2..5 => {
                aliases.retain(|_, target| *target != index);
                Change::DeleteIndex(index)
            }
            _ => {
                let mut names = vec![self.draw_name(), self.draw_name()];
                names.dedup();
                let removals =
                    names.iter().filter_map(|name| Some((name.clone(), aliases.get(name)?.clone())));
                let removals = removals.collect();
                aliases.extend(names.iter().map(|name| (name.clone(), index.clone())));
                Change::MoveAliases { names, index, removals }
            }
        }
    }

    /// Returns `None` if the outcome is unknown.
    async fn send_change(&self, change: Change, new_state: Aliases) -> Option<()> {
        self.history.lock().states.push(new_state);
        tracing::debug!("{change:?}");
        // Bulks create indexes too, so a change may be refused.
        let call = |clients: NodeClients| async move {
            match apply_change(clients.catalog, change).await {
                Err(error) if error.kind.is_transient() => Err(error),
                result => Ok(result.is_ok()),
            }
        };
        let is_applied =
            self.run.workload.send_request(RequestKind::Administration, call, |_| None).await.1?.ok()?;
        let mut history = self.history.lock();
        if is_applied {
            history.acknowledged_position += 1;
        } else {
            history.states.pop();
        }
        Some(())
    }

    /// Also deletes the indexes that have the names of new aliases.
    async fn send_random_change(&self) -> Option<()> {
        let old_state = self.history.lock().states.last()?.clone();
        let mut new_state = old_state.clone();
        let change = self.draw_change(&mut new_state);
        if let Change::MoveAliases { names, .. } = &change {
            let is_unaliased_index = |name: &&String| {
                !old_state.contains_key(*name) && !old_state.values().any(|index| index == *name)
            };
            for name in names.iter().filter(is_unaliased_index) {
                self.send_change(Change::DeleteIndex(name.clone()), old_state.clone()).await?;
            }
        }
        self.send_change(change, new_state).await
    }

    async fn send_changes(&self) {
        for _ in 0..CHANGES_PER_CYCLE {
            if self.run.workload.is_stopped.load(Relaxed) || self.send_random_change().await.is_none() {
                break;
            }
            self.send_bulk().await;
        }
        self.history.lock().is_ended = true;
    }

    async fn send_concurrent_bulks(&self) {
        let executor = &self.run.cluster.executor;
        loop {
            executor.sleep(executor.draw_duration(0.0..0.6)).await;
            if self.history.lock().is_ended {
                return;
            }
            self.send_bulk().await;
        }
    }

    fn draw_bulk(&self) -> BulkWrite {
        let (executor, mut bulk) = (&self.run.cluster.executor, BulkWrite::default());
        let names = [self.draw_name(), self.draw_name(), self.draw_name()];
        let name_count = executor.draw_index(1..4);
        for _ in 0..executor.draw_index(2..7) {
            let (action, auto_create, source) = match executor.draw_index(0..12) {
                0..3 => (ItemAction::Delete, AutoCreate::Never, ""),
                3 => (ItemAction::Index, AutoCreate::RequireAlias, "{}"),
                4 => (ItemAction::Index, AutoCreate::DataStream, "{}"),
                5 => (ItemAction::Index, AutoCreate::Index, r#"{"@timestamp":"02/01/2024"}"#),
                _ => (ItemAction::Index, AutoCreate::Index, "{}"),
            };
            let target_name =
                TargetName { name: names[executor.draw_index(0..name_count)].clone(), auto_create };
            let target = bulk.targets.iter().position(|target| *target == target_name).unwrap_or_else(|| {
                bulk.targets.push(target_name);
                bulk.targets.len() - 1
            });
            let id = Some(executor.choose_value(["x", "x", "y"]).to_owned());
            bulk.items.push(WriteItem {
                target,
                action,
                condition: Default::default(),
                id,
                source: source.into(),
            });
        }
        bulk
    }

    async fn send_bulk(&self) {
        let (bulk, first_position) = (Arc::new(self.draw_bulk()), self.history.lock().acknowledged_position);
        let write = |clients: NodeClients| {
            let bulk = bulk.clone();
            async move { Ok(clients.router.write_documents(bulk).await) }
        };
        // A bulk may fail without a fault only if a change during it would reorder its items.
        let find_failure = |result: &Result<BulkOutcome>| {
            let history = self.history.lock();
            let has_concurrent_change = history.states.len() > first_position + 1;
            result.as_ref().err().cloned().filter(|error| {
                let is_reordering =
                    error.kind == ErrorKind::OutcomeUnknown && error.message.contains("out of order");
                !(is_reordering && has_concurrent_change)
            })
        };
        let (span, Some(Ok(Ok(outcome)))) =
            self.run.workload.send_request(RequestKind::Administration, write, find_failure).await
        else {
            return;
        };
        let states = self.history.lock().states[first_position..].to_vec();
        if let Some(defect) = self.find_order_defect(&bulk, &outcome, &states) {
            self.run.add_violation(format_violation!(
                ItemOrder,
                "in the bulk at {:.3?}..{:.3?}, {defect}; the aliases were {states:?}",
                span.start,
                span.end
            ));
        }
    }

    /// `states` are those that were current at some time during the bulk.
    fn find_order_defect(
        &self,
        bulk: &BulkWrite,
        outcome: &BulkOutcome,
        states: &[Aliases],
    ) -> Option<String> {
        let mut written_items = Vec::new();
        for (position, (item, result)) in bulk.items.iter().zip(&outcome.items).enumerate() {
            let Ok(document) = result else { continue };
            let (name, index) =
                (&bulk.targets[item.target].name, outcome.indexes[document.index].as_deref()?);
            written_items.push((position, &item.id, name, index, document.receipt.sequence));
        }
        let list_state_positions = |name: &str, index: &IndexMetadata| -> Vec<usize> {
            (0..states.len())
                .filter(|&position| resolve_name(&states[position], name) == index.name)
                .collect()
        };
        for (count, &(later_position, later_id, later_name, later_index, later_sequence)) in
            written_items.iter().enumerate()
        {
            let Some(&last_state) = list_state_positions(later_name, later_index).last() else {
                return Some(format!(
                    "item {later_position} went through {later_name} to {}",
                    later_index.name
                ));
            };
            for &(position, _, name, index, sequence) in
                written_items[..count].iter().filter(|item| item.1 == later_id)
            {
                self.run.cluster.add_count("item pairs checked for order", 1);
                // The earlier item saw a newer state, in which the later one would have replaced it.
                let is_resolved_later = list_state_positions(name, index).into_iter().all(|state| {
                    state > last_state && resolve_name(&states[state], later_name) == index.name
                });
                if is_resolved_later || (index.uuid == later_index.uuid && sequence >= later_sequence) {
                    return Some(format!(
                        "item {position} ({name} to {}, {sequence:?}) was applied after item {later_position} \
                         ({later_name} to {}, {later_sequence:?})",
                        index.name, later_index.name
                    ));
                }
            }
        }
        None
    }
}
