//! Creation, placement, growth and updates of indexes.
//!
//! Invariant: version 1 is current at once, since no node can hold an older entry. Every later one starts as pending.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cluster::{ClusterState, Role};
use dunlin_core::{IndexUuid, MonotonicTime, Result, ShardId, format_error};
use dunlin_schema::Mapping;

use super::definitions::compose_schema;
use super::retention::REPLACED_RETENTION_KEY;
use super::transaction::{Transaction, WorkingState};
use crate::limits::MAX_INDEX_COUNT;
use crate::names::validate_index_name;
use crate::records::*;
use crate::types::*;

/// Lets writers learn of a new placement, and the load settle, before an index grows again.
const GROWTH_INTERVAL: Duration = Duration::from_secs(10);
/// An index grows to one shard for each indexer, or to this many. A second shard on an indexer adds no CPU.
const MIN_GROWTH_LIMIT: usize = 4;
const MAX_COMPOSED_SCHEMA_COUNT: usize = 256;

impl WorkingState {
    /// How many shards a `Mutation::GrowIndex` adds to `record` at `now`.
    pub fn count_added_shards(
        &self,
        record: &IndexRecord,
        known_shard_count: usize,
        is_newest_shard_hot: bool,
        cluster: &ClusterState,
        now: MonotonicTime,
    ) -> usize {
        let (uuid, latest) = (record.identity.uuid, record.get_latest_version());
        let shard_count = latest.shards.len();
        // A new version would replace the later settings that only the shards have.
        if self.outdated_version_numbers.get(&uuid) == Some(&latest.number) || shard_count > known_shard_count
        {
            return 0;
        }
        // Every shard adds a view check and segments to each search, and the set never shrinks.
        let added_count = match self.growth_times.get(&uuid).filter(|(time, _)| now - *time < GROWTH_INTERVAL)
        {
            None => shard_count.div_ceil(2),
            // An owner's average rate starts at zero and has a time constant of 15 s. So a shard that is hot within
            // `GROWTH_INTERVAL` of its addition gets over twice the threshold.
            Some(&(_, previous_count)) if is_newest_shard_hot && previous_count < shard_count => shard_count,
            Some(_) => 0,
        };
        let max_shard_count = cluster.list_members(Role::Indexer).count().max(MIN_GROWTH_LIMIT);
        added_count.min(max_shard_count.saturating_sub(shard_count))
    }
}

impl Transaction<'_> {
    /// Creates `name` for a write, unless it is an index or an alias.
    pub fn create_missing_index(
        &mut self,
        name: &str,
        auto_create: AutoCreate,
        quota: Option<&Arc<IndexQuota>>,
    ) -> Result<()> {
        if self.get_state().find_index(name).is_some() || self.get_state().aliases.contains_key(name) {
            return Ok(());
        }
        self.create_index(
            name,
            &IndexDefinition::default(),
            (auto_create == AutoCreate::DataStream).then_some(true),
            quota,
        )?;
        self.check_definition_bytes(quota)
    }

    fn check_name_is_free(&self, name: &str) -> Result<()> {
        validate_index_name(name)?;
        let state = self.get_state();
        match state.indexes.get(name) {
            // Until every shard has logged the deletion, a stale writer could still be acknowledged under this name.
            Some(record) if record.is_deleting => {
                Err(format_error!(Unavailable, "index [{name}] is still being deleted"))
            }
            Some(record) => Err(format_error!(
                IndexAlreadyExists,
                "index [{name}/{}] already exists",
                record.identity.uuid
            )),
            None if state.aliases.contains_key(name) => {
                Err(format_error!(InvalidIndexName, "Invalid index name [{name}], already exists as alias"))
            }
            None if state.indexes.len() >= MAX_INDEX_COUNT => Err(format_error!(
                LimitExceeded,
                "cannot create [{name}]: the cluster has reached its limit of {MAX_INDEX_COUNT} indexes"
            )),
            None => Ok(()),
        }
    }

    /// With `is_data_stream` unset, the matching template decides.
    pub fn create_index(
        &mut self,
        name: &str,
        definition: &IndexDefinition,
        is_data_stream: Option<bool>,
        quota: Option<&Arc<IndexQuota>>,
    ) -> Result<()> {
        self.check_name_is_free(name)?;
        if let Some(quota) = quota {
            self.working.quota_checker.check_creation(&self.working.state, quota, name)?;
        }
        let templates = self.get_state().list_applicable_templates(name);
        let stream_template = templates.last().filter(|template| template.is_data_stream);
        if let (Some(template), Some(false)) = (stream_template, is_data_stream) {
            return Err(format_error!(
                InvalidArgument,
                "cannot create index [{name}]: it matches template [{}], which creates data streams only",
                template.name
            ));
        }
        let (mut settings, mut aliases) = (IndexSettings::default(), BTreeMap::new());
        for definition in templates.iter().map(|template| &template.definition).chain([definition]) {
            settings.merge_settings(&definition.settings);
            aliases.extend(
                definition
                    .aliases
                    .iter()
                    .map(|(alias, definition)| (alias.replace("{index}", name), definition.clone())),
            );
        }
        encode_definition("index's settings and aliases", &(&settings, &aliases))?;
        if settings.home_shard_count == Some(0) {
            return Err(format_error!(InvalidArgument, "number_of_shards must be at least 1"));
        }
        let mut shards = Vec::new();
        self.place_index(&mut shards, usize::from(settings.home_shard_count.unwrap_or(1)));
        let identity = IndexIdentity {
            uuid: IndexUuid(self.environment.generate_random_u64()),
            name: name.to_owned(),
            home_shard_count: shards.len() as u16,
            creation_time: self.environment.get_wall_time(),
            is_data_stream: is_data_stream.unwrap_or(stream_template.is_some()),
        };
        let retention_seconds = self.get_state().compute_retention_seconds(&settings);
        let current = IndexVersion {
            number: 1,
            shards,
            retention_seconds,
            id_window_seconds: settings.compute_id_window_seconds(identity.is_data_stream),
            schema: self.store_new_schema(&templates, definition)?,
        };
        let template_name = templates.last().map(|template| template.name.as_str().into());
        let alias_names: Vec<_> = aliases.keys().cloned().collect();
        let mut record = IndexRecord {
            identity,
            current,
            pending: None,
            is_deleting: false,
            template_name,
            settings,
            aliases,
        };
        record.mark_own_retention();
        self.put_record_within_limits(record, quota)?;
        alias_names.iter().try_for_each(|alias| self.validate_alias(alias))
    }

    fn store_new_schema(
        &mut self,
        templates: &[Arc<Template>],
        definition: &IndexDefinition,
    ) -> Result<SchemaKey> {
        let cache = &mut self.working.composed_schemas;
        let cache_key = (definition.mapping.fields.is_empty()
            && definition.mapping_source.is_empty()
            && !definition.settings.changes_mapping())
        .then(|| templates.iter().map(|template| (template.kind, template.name.clone())).collect::<Vec<_>>());
        let (key, schema) = match cache_key.as_ref().and_then(|cache_key| cache.get(cache_key)) {
            Some(cached) => cached.clone(),
            None => {
                let schema =
                    compose_schema(templates.iter().map(|template| &template.definition).chain([definition]));
                (SchemaKey::from_schema(&schema)?, Arc::new(schema))
            }
        };
        if cache.len() >= MAX_COMPOSED_SCHEMA_COUNT {
            cache.clear();
        }
        cache.extend(cache_key.map(|cache_key| (cache_key, (key, schema.clone()))));
        self.put_schema(key, schema);
        Ok(key)
    }

    fn place_index(&mut self, shards: &mut Vec<ShardId>, shard_count: usize) {
        let WorkingState { state, placer, .. } = &mut *self.working;
        placer.add_shards(shards, shard_count, self.cluster, state, self.environment.get_monotonic_time());
    }

    pub fn grow_index(
        &mut self,
        uuid: IndexUuid,
        known_shard_count: usize,
        is_newest_shard_hot: bool,
    ) -> Result<()> {
        let mut record = self.copy_existing_record(uuid)?;
        let now = self.environment.get_monotonic_time();
        self.working.growth_times.retain(|_, (time, _)| now - *time < GROWTH_INTERVAL);
        let shard_count = record.get_latest_version().shards.len();
        let added_count = self.working.count_added_shards(
            &record,
            known_shard_count,
            is_newest_shard_hot,
            self.cluster,
            now,
        );
        if added_count > 0 {
            self.working.growth_times.insert(uuid, (now, shard_count));
            record.change_version(self.working.min_version_number, |version| {
                self.place_index(&mut version.shards, shard_count + added_count)
            });
            self.put_record(record);
        }
        Ok(())
    }

    pub fn update_mapping(
        &mut self,
        indexes: &[IndexUuid],
        mapping: &Mapping,
        source: &Bytes,
        quota: Option<&Arc<IndexQuota>>,
    ) -> Result<()> {
        self.change_schemas(indexes, quota, |schema| schema.apply_update(mapping, source))
    }

    /// Applies the settings that are part of the mapping.
    pub fn update_mapping_settings(
        &mut self,
        indexes: &[IndexUuid],
        settings: &IndexSettings,
        quota: Option<&Arc<IndexQuota>>,
    ) -> Result<()> {
        if !settings.changes_mapping() {
            return Ok(());
        }
        let (fields, is_strict) = (settings.get_default_fields(), settings.get_strict_default());
        self.change_schemas(indexes, quota, |schema| {
            let mut schema = schema.clone();
            let mapping = Arc::make_mut(&mut schema.mapping);
            fields.iter().for_each(|fields| mapping.set_default_fields(fields.clone()));
            mapping.update_pipelines(settings.get_pipelines());
            is_strict.into_iter().for_each(|is_strict| mapping.set_strict_default(is_strict));
            Ok(schema)
        })
    }

    /// Calls `change_schema` once for each distinct schema of `indexes`.
    fn change_schemas(
        &mut self,
        indexes: &[IndexUuid],
        quota: Option<&Arc<IndexQuota>>,
        change_schema: impl Fn(&Schema) -> Result<Schema>,
    ) -> Result<()> {
        let mut new_keys = BTreeMap::new();
        for &uuid in indexes {
            let mut record = self.copy_existing_record(uuid)?;
            let old_key = record.get_latest_version().schema;
            let new_key = match new_keys.get(&old_key) {
                Some(&new_key) => new_key,
                None => {
                    let schema = change_schema(self.get_state().get_schema(old_key)?)?;
                    let new_key = SchemaKey::from_schema(&schema)?;
                    self.put_schema(new_key, Arc::new(schema));
                    *new_keys.entry(old_key).or_insert(new_key)
                }
            };
            record.change_version(self.working.min_version_number, |version| version.schema = new_key);
            self.put_record_within_limits(record, quota)?;
        }
        Ok(())
    }

    pub fn update_settings(
        &mut self,
        uuid: IndexUuid,
        settings: &IndexSettings,
        quota: Option<&Arc<IndexQuota>>,
    ) -> Result<()> {
        let mut record = self.copy_existing_record(uuid)?;
        let IndexIdentity { name, home_shard_count, .. } = &record.identity;
        if settings
            .home_shard_count
            .is_some_and(|count| count != record.settings.home_shard_count.unwrap_or(*home_shard_count))
        {
            return Err(format_error!(
                InvalidArgument,
                "number_of_shards of index [{name}] cannot be changed"
            ));
        }
        let had_retention = record.settings.retention.is_some();
        record.settings.merge_settings(settings);
        if had_retention && record.settings.retention.is_none() {
            self.get_state().restore_data_retention(&mut record);
            record.check_retention_reset(self.get_state().compute_retention_seconds(&record.settings))?;
        } else if !had_retention {
            record.mark_own_retention();
        }
        encode_definition("index's settings", &record.settings)?;
        let retention_seconds = self.get_state().compute_retention_seconds(&record.settings);
        let id_window_seconds = record.settings.compute_id_window_seconds(record.identity.is_data_stream);
        let is_limited = |seconds: Option<u32>| {
            seconds.is_some_and(|seconds| seconds != dunlin_core::limits::UNLIMITED_ID_WINDOW_SECONDS)
        };
        if !is_limited(id_window_seconds) && is_limited(record.get_latest_version().id_window_seconds) {
            return Err(format_error!(
                InvalidArgument,
                "the id_window of index [{}] cannot be removed, since an _id may already have two documents",
                record.identity.name
            ));
        }
        let (previous, mut min_number) = (record.get_latest_version(), self.working.min_version_number);
        let mut replaced_seconds = previous.retention_seconds;
        // A shard may keep a longer retention than the catalog's, so a named one is delivered even if it is unchanged.
        if settings.retention.is_some() || settings.other.contains_key("retention") {
            (min_number, replaced_seconds) = (min_number.max(previous.number + 1), None);
        }
        record.change_version(min_number, |version| {
            (version.retention_seconds, version.id_window_seconds) = (retention_seconds, id_window_seconds);
            for shard in self.working.lost_placements.get(&uuid).into_iter().flatten() {
                if !version.shards.contains(shard) {
                    version.shards.push(*shard);
                }
            }
        });
        record.raise_max_replaced_retention(replaced_seconds);
        self.put_record_within_limits(record, quota)
    }

    /// Completes the deletion of an index, or makes `logged_version` current. Its shards have logged that.
    pub fn settle_index(&mut self, uuid: IndexUuid, logged_version: Option<IndexVersion>) {
        let Some(mut record) = self.get_state().find_record(uuid).map(|record| IndexRecord::clone(record))
        else {
            return;
        };
        match logged_version {
            None => self.set_entry(EntryKey::Index(record.identity.name), None),
            // If a later change replaced the pending version, its schema may be gone.
            Some(version)
                if version.number > record.current.number && self.get_state().has_schema(version.schema) =>
            {
                let max_replaced_seconds = record.get_max_replaced_retention();
                if record.pending.take_if(|pending| pending.number == version.number).is_some() {
                    record.settings.other.remove(REPLACED_RETENTION_KEY);
                }
                record.current = version;
                // A redelivery may have given a shard a version between `current` and `pending`.
                record.raise_max_replaced_retention(max_replaced_seconds);
                self.put_record(record);
            }
            Some(_) => {}
        }
    }
}
