//! The catalog's entries in memory, with the secondary indexes over them.
//!
//! Invariant: [`CatalogState::apply_change`] is the only mutator, so everything else is a function of the entries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{ErrorKind, HashMap, HashSet, IndexUuid, Result, ShardId, format_error};

use crate::records::*;
use crate::{LifecyclePolicy, Template, TemplateKind};

#[derive(Clone, Default)]
pub(super) struct CatalogState {
    /// Includes the indexes that are being deleted.
    pub indexes: BTreeMap<String, Arc<IndexRecord>>,
    pub templates: BTreeMap<(TemplateKind, String), Arc<Template>>,
    pub policies: BTreeMap<String, Arc<LifecyclePolicy>>,
    pub resources: BTreeMap<(String, String), Bytes>,
    /// With `count_schema_bytes`.
    schemas: HashMap<SchemaKey, (Arc<Schema>, usize)>,
    pub requests: BTreeMap<u64, Entry>,

    /// The names of each alias's indexes. Never an empty set.
    pub aliases: BTreeMap<String, BTreeSet<String>>,
    /// The indexes that have a pending version or are being deleted.
    pub unsettled_indexes: BTreeSet<IndexUuid>,
    /// By request id.
    pub request_outcomes: HashMap<u64, Result<(), ErrorKind>>,
    pub last_request_number: u64,
    pub index_change_count: u64,
    /// Of all schemas, index records, templates and policies.
    pub definition_bytes: usize,
    records_by_uuid: HashMap<IndexUuid, Arc<IndexRecord>>,
    /// Pairs of an alias and an index that has `is_write_index` set for it.
    write_aliases: BTreeSet<(String, IndexUuid)>,
    schema_reference_counts: HashMap<SchemaKey, isize>,
    index_counts_by_shard: HashMap<ShardId, isize>,
}

fn replace_value<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) -> Option<V> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}

/// Yields the payload of `$entry` if it is of variant `$variant`, and otherwise `None`.
macro_rules! extract_payload {
    ($variant:ident, $entry:expr) => {
        match $entry {
            Some(Entry::$variant(payload)) => Some(payload),
            _ => None,
        }
    };
}

impl CatalogState {
    pub fn decode_entries(entries: &[(String, Bytes)]) -> Result<Self> {
        let mut state = Self::default();
        for (name, bytes) in entries {
            let (key, entry) = ENTRY_FORMAT.decode_record(bytes).map_err(|error| error.add_context(name))?;
            state.apply_change(key, Some(entry));
        }
        // Ascending insertions leave the nodes of a B-tree half empty.
        state.indexes = std::mem::take(&mut state.indexes).into_iter().collect();
        Ok(state)
    }

    /// Sets or removes an entry, and returns its previous value.
    pub fn apply_change(&mut self, key: EntryKey, entry: Option<Entry>) -> Option<Entry> {
        match key {
            EntryKey::Index(name) => {
                let record = extract_payload!(Index, entry);
                let previous = replace_value(&mut self.indexes, name, record.clone());
                previous.iter().for_each(|previous| self.unlink_record(previous));
                record.into_iter().for_each(|record| self.link_record(record));
                self.index_change_count += 1;
                previous.map(Entry::Index)
            }
            EntryKey::Schema(key) => {
                let (previous, previous_bytes) = self.schemas.remove(&key).unzip();
                self.definition_bytes -= previous_bytes.unwrap_or(0);
                if let Some(schema) = extract_payload!(Schema, entry) {
                    let byte_count = count_schema_bytes(&schema);
                    self.definition_bytes += byte_count;
                    self.schemas.insert(key, (schema, byte_count));
                }
                previous.map(Entry::Schema)
            }
            EntryKey::Template(kind, name) => {
                let template = extract_payload!(Template, entry);
                self.definition_bytes += template.as_deref().map_or(0, Template::count_definition_bytes);
                let previous = replace_value(&mut self.templates, (kind, name), template);
                self.definition_bytes -= previous.as_deref().map_or(0, Template::count_definition_bytes);
                previous.map(Entry::Template)
            }
            EntryKey::Policy(name) => {
                let policy = extract_payload!(Policy, entry);
                self.definition_bytes += policy.as_deref().map_or(0, LifecyclePolicy::count_definition_bytes);
                let previous = replace_value(&mut self.policies, name, policy);
                self.definition_bytes -=
                    previous.as_deref().map_or(0, LifecyclePolicy::count_definition_bytes);
                previous.map(Entry::Policy)
            }
            EntryKey::Resource(namespace, key) => {
                replace_value(&mut self.resources, (namespace, key), extract_payload!(Resource, entry))
                    .map(Entry::Resource)
            }
            EntryKey::Request(key) => {
                let decision = entry.as_ref().and_then(Entry::get_decision);
                let previous = replace_value(&mut self.requests, key, entry);
                if let Some((request, _)) = previous.as_ref().and_then(Entry::get_decision) {
                    self.request_outcomes.remove(&request.id);
                }
                if let Some((request, outcome)) = decision {
                    self.request_outcomes.insert(request.id, outcome);
                    self.last_request_number = self.last_request_number.max(request.number);
                }
                previous
            }
        }
    }

    fn link_record(&mut self, record: Arc<IndexRecord>) {
        for (alias, definition) in &record.aliases {
            self.aliases.entry(alias.clone()).or_default().insert(record.identity.name.clone());
            if definition.is_write_index == Some(true) {
                self.write_aliases.insert((alias.clone(), record.identity.uuid));
            }
        }
        if record.is_deleting || record.pending.is_some() {
            self.unsettled_indexes.insert(record.identity.uuid);
        }
        self.definition_bytes += record.count_definition_bytes();
        self.adjust_counts(&record, 1);
        self.records_by_uuid.insert(record.identity.uuid, record);
    }

    fn unlink_record(&mut self, record: &IndexRecord) {
        for alias in record.aliases.keys() {
            self.write_aliases.remove(&(alias.clone(), record.identity.uuid));
            if self
                .aliases
                .get_mut(alias)
                .is_some_and(|names| names.remove(&record.identity.name) && names.is_empty())
            {
                self.aliases.remove(alias);
            }
        }
        self.unsettled_indexes.remove(&record.identity.uuid);
        self.definition_bytes -= record.count_definition_bytes();
        self.adjust_counts(record, -1);
        self.records_by_uuid.remove(&record.identity.uuid);
    }

    fn adjust_counts(&mut self, record: &IndexRecord, change: isize) {
        for version in [&record.current, record.get_latest_version()] {
            let count = self.schema_reference_counts.entry(version.schema).or_default();
            *count += change;
            if *count == 0 {
                self.schema_reference_counts.remove(&version.schema);
            }
        }
        for &shard in &record.get_latest_version().shards {
            *self.index_counts_by_shard.entry(shard).or_default() += change;
        }
    }

    /// An index that is being deleted still exists, because some of its shards may accept writes.
    pub fn find_index(&self, name: &str) -> Option<&Arc<IndexRecord>> {
        self.indexes.get(name)
    }

    pub fn find_record(&self, uuid: IndexUuid) -> Option<&Arc<IndexRecord>> {
        self.records_by_uuid.get(&uuid)
    }

    pub fn list_alias_indexes(&self, alias: &str) -> impl Iterator<Item = &Arc<IndexRecord>> {
        self.aliases.get(alias).into_iter().flatten().filter_map(|name| self.find_index(name))
    }

    pub fn count_resources(&self, namespace: &str, ignored_keys: &[String]) -> usize {
        let ignored_keys: HashSet<_> = ignored_keys.iter().collect();
        let keys = self.resources.range((namespace.to_owned(), String::new())..).map(|(key, _)| key);
        keys.take_while(|key| key.0 == namespace).filter(|key| !ignored_keys.contains(&key.1)).count()
    }

    pub fn list_namespaces(&self, prefix: &str) -> Vec<String> {
        let namespaces = self.resources.range((prefix.to_owned(), String::new())..).map(|(key, _)| &key.0);
        let namespaces: BTreeSet<_> = namespaces.take_while(|name| name.starts_with(prefix)).collect();
        namespaces.into_iter().cloned().collect()
    }

    pub fn count_write_indexes(&self, alias: &str) -> usize {
        self.write_aliases
            .range((alias.to_owned(), IndexUuid(0))..=(alias.to_owned(), IndexUuid(u64::MAX)))
            .count()
    }

    pub fn list_policy_indexes(&self, policy: &str) -> impl Iterator<Item = &Arc<IndexRecord>> {
        let uses_policy =
            move |record: &&Arc<IndexRecord>| record.settings.lifecycle_policy.as_deref() == Some(policy);
        self.indexes.values().filter(uses_policy).filter(|record| !record.is_deleting)
    }

    pub fn get_schema(&self, key: SchemaKey) -> Result<&Arc<Schema>> {
        self.schemas
            .get(&key)
            .map(|(schema, _)| schema)
            .ok_or_else(|| format_error!(Corrupt, "the catalog lacks the entry {}", EntryKey::Schema(key)))
    }

    /// The part of `definition_bytes` that `records` use. A schema counts once.
    pub fn count_definition_bytes<'a>(
        &self,
        records: impl Iterator<Item = &'a IndexRecord> + Clone,
    ) -> usize {
        let keys: HashSet<_> = records.clone().map(|record| record.get_latest_version().schema).collect();
        let schema_sizes = keys.iter().map(|key| self.get_schema_bytes(*key));
        schema_sizes.chain(records.map(IndexRecord::count_definition_bytes)).sum()
    }

    /// The schema's part of `definition_bytes`.
    pub fn get_schema_bytes(&self, key: SchemaKey) -> usize {
        self.schemas.get(&key).map_or(0, |(_, byte_count)| *byte_count)
    }

    pub fn has_schema(&self, key: SchemaKey) -> bool {
        self.schemas.contains_key(&key)
    }

    pub fn is_schema_used(&self, key: SchemaKey) -> bool {
        self.schema_reference_counts.contains_key(&key)
    }

    pub fn count_shard_indexes(&self, shard: ShardId) -> isize {
        self.index_counts_by_shard.get(&shard).copied().unwrap_or(0)
    }
}
