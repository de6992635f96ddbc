//! Stores each mapping of a shard's indexes in one manifest entry.
//!
//! Invariant: a [`Key::Mapping`] exists exactly while a [`Value::IndexWithMappingNumber`] names it. The index entries
//! of releases up to 0.3.0 hold their own mapping, until the index changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{HashMap, IndexUuid, Result, format_error};
use dunlin_schema::Mapping;

use super::entry::{Change, IndexSettings, Key, Value};

#[derive(Default)]
pub(super) struct MappingTable {
    /// By number, each with the count of its indexes.
    mappings: BTreeMap<u64, (Arc<Mapping>, usize)>,
    /// By the address of a mapping. Equal mappings are interned.
    numbers: HashMap<usize, u64>,
    index_mapping_numbers: HashMap<IndexUuid, u64>,
}

impl MappingTable {
    /// Also returns the [`Value::Index`] that each [`Value::IndexWithMappingNumber`] of `entries` stands for.
    pub fn load_entries(entries: &BTreeMap<Key, Value>) -> Result<(Self, HashMap<IndexUuid, Value>)> {
        let (mut table, mut index_values) = (Self::default(), HashMap::default());
        for entry in entries.range(Key::Mapping(0)..=Key::Mapping(u64::MAX)) {
            if let (&Key::Mapping(number), Value::Mapping(mapping)) = entry {
                table.insert_mapping(number, mapping);
            }
        }
        for (key, value) in entries {
            let &Key::Index(uuid) = key else { break };
            let &Value::IndexWithMappingNumber { version, retention_seconds, id_window_seconds, number } =
                value
            else {
                continue;
            };
            let mapping = table.add_reference(uuid, number).ok_or_else(|| {
                format_error!(Corrupt, "the manifest lacks mapping {number} of index {uuid}")
            })?;
            let settings = IndexSettings {
                version,
                retention_seconds,
                id_window_seconds,
                mapping,
                shards: Arc::default(),
            };
            index_values.insert(uuid, Value::Index(Some(settings)));
        }
        Ok((table, index_values))
    }

    fn insert_mapping(&mut self, number: u64, mapping: &Arc<Mapping>) {
        self.numbers.insert(Arc::as_ptr(mapping).addr(), number);
        self.mappings.insert(number, (mapping.clone(), 0));
    }

    fn add_reference(&mut self, uuid: IndexUuid, number: u64) -> Option<Arc<Mapping>> {
        let (mapping, index_count) = self.mappings.get_mut(&number)?;
        *index_count += 1;
        self.index_mapping_numbers.insert(uuid, number);
        Some(mapping.clone())
    }

    /// Returns the change that removes the mapping, if that was its last reference.
    fn remove_reference(&mut self, number: u64) -> Option<Change> {
        let (mapping, index_count) = self.mappings.get_mut(&number)?;
        *index_count -= 1;
        if *index_count > 0 {
            return None;
        }
        self.numbers.remove(&Arc::as_ptr(mapping).addr());
        self.mappings.remove(&number);
        Some((Key::Mapping(number), None))
    }

    /// Returns the changes that store `value` for the index `uuid`.
    pub fn convert_change(&mut self, uuid: IndexUuid, mut value: Option<Value>) -> Vec<Change> {
        let (previous_number, mut changes) = (self.index_mapping_numbers.remove(&uuid), Vec::new());
        if let Some(Value::Index(Some(settings))) = value {
            let IndexSettings { version, retention_seconds, id_window_seconds, mapping, .. } = settings;
            let number = self.numbers.get(&Arc::as_ptr(&mapping).addr()).copied().unwrap_or_else(|| {
                let number = self.mappings.last_key_value().map_or(0, |(number, _)| number + 1);
                self.insert_mapping(number, &mapping);
                changes.push((Key::Mapping(number), Some(Value::Mapping(mapping))));
                number
            });
            self.add_reference(uuid, number);
            value =
                Some(Value::IndexWithMappingNumber { version, retention_seconds, id_window_seconds, number });
        }
        changes.extend(previous_number.and_then(|number| self.remove_reference(number)));
        changes.push((Key::Index(uuid), value));
        changes
    }
}
