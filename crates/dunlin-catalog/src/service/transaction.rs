//! Changes to the catalog, decided on the state that includes the changes not yet durable.
//!
//! Invariant: a transaction that fails is undone, and one that succeeds is queued whole, so it is written in one batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_cluster::ClusterState;
use dunlin_core::{Environment, HashMap, IndexUuid, MonotonicTime, Result, ShardId, format_error};

use super::deduplication::DecisionTimes;
use super::placement::IndexPlacer;
use super::quota::{QuotaChecker, check_definition_bytes, check_definition_growth};
use super::state::CatalogState;
use crate::limits::MAX_SETTING_UPDATE_COUNT;
use crate::messages::{Mutation, ResourceWrite};
use crate::records::*;
use crate::{IndexQuota, TemplateKind};

const VERSION_COUNT_PER_EPOCH: u64 = 1 << 24;

type TemplateKey = (TemplateKind, String);

/// The newest state, with the changes that still have to be written and the planner's volatile memory.
#[derive(Default)]
pub(super) struct WorkingState {
    pub state: CatalogState,
    pub queued_changes: BTreeMap<EntryKey, Option<Entry>>,
    /// The schema that a list of templates gives, so that a large one is not merged and hashed per index.
    pub composed_schemas: BTreeMap<Vec<TemplateKey>, (SchemaKey, Arc<Schema>)>,
    pub decision_times: DecisionTimes,
    pub placer: IndexPlacer,
    pub quota_checker: QuotaChecker,
    /// With the shard count before that growth.
    pub growth_times: HashMap<IndexUuid, (MonotonicTime, usize)>,
    /// Of a changed index. Shards may know versions of earlier epochs that the catalog lost with its log.
    pub min_version_number: u64,
    /// Shards that hold an index which the catalog does not place on them. An update of its settings adds them.
    pub lost_placements: HashMap<IndexUuid, BTreeSet<ShardId>>,
    /// The number of the catalog's latest version of an index when a shard last reported a lost one.
    pub outdated_version_numbers: HashMap<IndexUuid, u64>,
}

pub(super) struct Transaction<'a> {
    pub working: &'a mut WorkingState,
    pub environment: &'a Environment,
    pub cluster: &'a ClusterState,
    /// Each change's key, new value and previous value.
    pub changes: Vec<(EntryKey, Option<Entry>, Option<Entry>)>,
    initial_definition_bytes: usize,
}

impl WorkingState {
    pub fn new(state: CatalogState, epoch: u64, now: MonotonicTime) -> Self {
        Self {
            decision_times: DecisionTimes::new(&state, now),
            state,
            min_version_number: epoch.saturating_sub(1) * VERSION_COUNT_PER_EPOCH,
            ..Self::default()
        }
    }

    /// Fails if one of `versions`, which `shard` holds, was lost by the catalog. The shard then expires nothing, and
    /// repeats its report, so each owner of the catalog learns of it until an operator has updated the index.
    pub fn record_lost_versions(&mut self, shard: ShardId, versions: &[(IndexUuid, u64)]) -> Result<()> {
        let mut result = Ok(());
        for &(uuid, number) in versions {
            let Some(record) = self.state.find_record(uuid).filter(|record| !record.is_deleting) else {
                continue;
            };
            let latest = record.get_latest_version();
            if !latest.shards.contains(&shard) {
                self.lost_placements.entry(uuid).or_default().insert(shard);
            } else if latest.number >= number {
                continue;
            }
            self.outdated_version_numbers.insert(uuid, latest.number);
            self.min_version_number = self.min_version_number.max(number.saturating_add(1));
            result = Err(format_error!(
                Corrupt,
                "the catalog has lost settings of index [{}] that shard {shard} has; set its retention, and put any lost mapping again",
                record.identity.name
            ));
        }
        result
    }

    pub fn run_transaction<T>(
        &mut self,
        environment: &Environment,
        cluster: &ClusterState,
        action: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<T> {
        let initial_definition_bytes = self.state.definition_bytes;
        let mut transaction = Transaction {
            working: self,
            environment,
            cluster,
            changes: Vec::new(),
            initial_definition_bytes,
        };
        let result = action(&mut transaction);
        transaction.remove_unused_schemas();
        let changes = transaction.changes;
        if result.is_ok() {
            self.queued_changes.extend(changes.into_iter().map(|(key, entry, _)| (key, entry)));
        } else {
            for (key, _, previous) in changes.into_iter().rev() {
                self.state.apply_change(key, previous);
            }
        }
        result
    }
}

impl Transaction<'_> {
    pub fn get_state(&self) -> &CatalogState {
        &self.working.state
    }

    pub fn set_entry(&mut self, key: EntryKey, entry: Option<Entry>) {
        if matches!(key, EntryKey::Template(..)) {
            self.working.composed_schemas.clear();
        }
        let previous = self.working.state.apply_change(key.clone(), entry.clone());
        if previous != entry {
            self.changes.push((key, entry, previous));
        }
    }

    pub fn put_record(&mut self, record: IndexRecord) {
        self.set_entry(EntryKey::Index(record.identity.name.clone()), Some(Entry::Index(Arc::new(record))));
    }

    pub fn put_schema(&mut self, key: SchemaKey, schema: Arc<Schema>) {
        if !self.get_state().has_schema(key) {
            let Schema { mapping, mapping_sources } = Arc::unwrap_or_clone(schema);
            let schema = Arc::new(Schema { mapping: mapping.intern_mapping(), mapping_sources });
            self.set_entry(EntryKey::Schema(key), Some(Entry::Schema(schema)));
        }
    }

    /// As [`Self::put_record`], unless the transaction would then have added more than a limit allows. So a change of
    /// many indexes or aliases stops before it has allocated for all.
    pub fn put_record_within_limits(
        &mut self,
        record: IndexRecord,
        quota: Option<&Arc<IndexQuota>>,
    ) -> Result<()> {
        let state = self.get_state();
        let previous_bytes =
            state.find_index(&record.identity.name).map_or(0, |previous| previous.count_definition_bytes());
        let total_bytes = state.definition_bytes - previous_bytes + record.count_definition_bytes();
        check_definition_growth(self.initial_definition_bytes, total_bytes, quota)?;
        self.put_record(record);
        Ok(())
    }

    /// Also counts what the key used before the transaction, which scans its indexes.
    pub fn check_definition_bytes(&self, quota: Option<&Arc<IndexQuota>>) -> Result<()> {
        check_definition_bytes(self.get_state(), self.initial_definition_bytes, quota)
    }

    fn remove_unused_schemas(&mut self) {
        let mut keys = BTreeSet::new();
        for (_, _, previous) in &self.changes {
            if let Some(Entry::Index(record)) = previous {
                keys.extend([record.current.schema, record.get_latest_version().schema]);
            }
        }
        for key in keys {
            if !self.get_state().is_schema_used(key) {
                self.set_entry(EntryKey::Schema(key), None);
            }
        }
    }

    /// A copy to change and put back. `None` if the index is gone. A change of an index that is being deleted is
    /// ordered before the deletion.
    pub fn copy_record(&self, uuid: IndexUuid) -> Option<IndexRecord> {
        self.get_state().find_record(uuid).map(|record| IndexRecord::clone(record))
    }

    pub fn copy_existing_record(&self, uuid: IndexUuid) -> Result<IndexRecord> {
        self.copy_record(uuid).ok_or_else(|| super::resolve::create_not_found_error(&uuid.to_string()))
    }

    /// An index that is gone was deleted after the request had resolved it, so the change is ordered before that.
    pub fn select_existing(&self, indexes: &[IndexUuid]) -> Vec<IndexUuid> {
        indexes.iter().copied().filter(|uuid| self.get_state().find_record(*uuid).is_some()).collect()
    }

    /// Applies `mutation`, unless the request `id` was decided before.
    pub fn apply_request(
        &mut self,
        id: u64,
        mutation: &Mutation,
        quota: Option<&Arc<IndexQuota>>,
    ) -> Result<()> {
        self.apply_once(id, |transaction| {
            transaction.apply_mutation(mutation, quota)?;
            transaction.check_definition_bytes(quota)
        })
    }

    fn apply_mutation(&mut self, mutation: &Mutation, quota: Option<&Arc<IndexQuota>>) -> Result<()> {
        match mutation {
            Mutation::CreateIndex { name, definition, is_data_stream } => {
                self.create_index(name, definition, Some(*is_data_stream), quota)
            }
            Mutation::DeleteIndexes(indexes) => {
                for record in indexes.iter().filter_map(|uuid| self.copy_record(*uuid)).collect::<Vec<_>>() {
                    self.put_record(IndexRecord { is_deleting: true, ..record });
                }
                Ok(())
            }
            Mutation::UpdateMapping { indexes, mapping, source, declarations } => {
                for (indexes, mapping, source) in declarations {
                    self.update_mapping(&self.select_existing(indexes), mapping, source, quota)?;
                }
                self.update_mapping(&self.select_existing(indexes), mapping, source, quota)
            }
            Mutation::UpdateSettings { indexes, settings } => {
                if indexes.len() * settings.other.len() > MAX_SETTING_UPDATE_COUNT {
                    return Err(format_error!(
                        LimitExceeded,
                        "the request changes over {MAX_SETTING_UPDATE_COUNT} pairs of an index and a setting"
                    ));
                }
                let indexes = &self.select_existing(indexes);
                self.update_mapping_settings(indexes, settings, quota)?;
                indexes.iter().try_for_each(|uuid| self.update_settings(*uuid, settings, quota))
            }
            // A deletion in delivery would not reach the added shards.
            Mutation::GrowIndex { index, .. }
                if self.get_state().find_record(*index).is_some_and(|record| record.is_deleting) =>
            {
                Ok(())
            }
            Mutation::GrowIndex { index, known_shard_count, is_newest_shard_hot } => {
                self.grow_index(*index, *known_shard_count, *is_newest_shard_hot)
            }
            Mutation::UpdateAliases { actions, wildcards, scope } => {
                self.update_aliases(&self.extend_removals(actions, wildcards)?, scope.as_deref(), quota)
            }
            Mutation::PutTemplate { template, required_components, must_be_new } => {
                self.put_template(template, required_components, *must_be_new)
            }
            Mutation::DeleteTemplates { kind, pattern } => self.delete_templates(*kind, pattern),
            Mutation::PutPolicy(policy) => self.put_policy(policy),
            Mutation::DeletePolicy(name) => self.delete_policy(name),
            Mutation::PutResources(writes) => self.put_resources(writes),
            Mutation::DeleteResources { namespace, keys, writes } => {
                for key in keys {
                    if !self.get_state().resources.contains_key(&(namespace.clone(), key.clone())) {
                        return Err(format_error!(NotFound, "[{key}] does not exist in [{namespace}]"));
                    }
                    self.set_entry(EntryKey::Resource(namespace.clone(), key.clone()), None);
                }
                self.put_resources(writes)
            }
        }
    }

    fn put_resources(&mut self, writes: &[ResourceWrite]) -> Result<()> {
        writes.iter().try_for_each(|(namespace, key, value, condition)| {
            self.put_resource(namespace, key, value, condition)
        })
    }
}
