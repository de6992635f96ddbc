//! A shard's committed state, decoded for a takeover or a check: a sorted map, stored as pages of adjacent keys
//! plus the changes that the head lists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{HashMap, HashSet, IndexUuid, Result};
use dunlin_protocol::ObjectId;

use super::entry::{IndexSettings, Key, Segment, Value};
use super::head::Head;
use super::mapping_table::MappingTable;
use super::page::{Page, find_page};
pub(crate) use super::page::{PageCache, fetch_pages, list_page_errors};
use super::tombstone_group::{TombstoneGroup, group_tombstones};
use crate::migration::{EarlierTableSizes, limit_earlier_table};

#[derive(Default)]
pub(crate) struct Manifest {
    /// It has only those tombstones that the head lists.
    pub(super) entries: BTreeMap<Key, Value>,
    pub tombstones: Vec<Arc<TombstoneGroup>>,
    pub(super) pages: Vec<Page>,
    /// The keys whose value may differ from their page's.
    pub(super) changed_keys: BTreeSet<Key>,
    /// Those of `changed_keys` whose value in a page must be erased.
    pub(super) replaced_definitions: BTreeSet<Key>,
    pub(super) mapping_table: MappingTable,
    /// The [`Value::Index`] for each [`Value::IndexWithMappingNumber`] of `entries`.
    index_values: HashMap<IndexUuid, Value>,
}

impl Manifest {
    /// `cache` holds every page of `head`.
    pub(crate) fn decode(head: &Head, cache: &PageCache) -> Result<Self> {
        let mut sizes = EarlierTableSizes::default();
        let is_within_limit = |value: &Value| {
            sizes.add_value(value);
            !sizes.exceeds_limit()
        };
        if let Some(manifest) = Self::decode_pages(head, cache, usize::MAX, is_within_limit)? {
            return Ok(manifest);
        }
        for &object in &head.pages {
            let (_, entries) =
                Page::decode(head.shard, object, cache.get(&object).map_or(&[][..], |bytes| bytes))?;
            entries.iter().for_each(|(_, value)| sizes.add_value(value));
        }
        let max_table_bytes = sizes.compute_table_limit();
        tracing::warn!(shard = %head.shard, max_table_bytes, "the largest tables of field types lose their last paths");
        Ok(Self::decode_pages(head, cache, max_table_bytes, |_| true)?.unwrap_or_default())
    }

    /// Shortens the tables of release 0.5.0 to `max_table_bytes`, as a change for the next commit. Returns `None` as soon
    /// as `accepts_value` refuses a value of a page.
    fn decode_pages(
        head: &Head,
        cache: &PageCache,
        max_table_bytes: usize,
        mut accepts_value: impl FnMut(&Value) -> bool,
    ) -> Result<Option<Self>> {
        let (mut manifest, mut entries) = (Self::default(), Vec::new());
        let head_keys: BTreeSet<&Key> = head.recent_changes.iter().map(|(key, _)| key).collect();
        for &object in &head.pages {
            let bytes = cache.get(&object).map_or(&[][..], |bytes| bytes);
            let (mut page, mut page_entries) = Page::decode(head.shard, object, bytes)?;
            if !page_entries.iter().all(|(_, value)| accepts_value(value)) {
                return Ok(None);
            }
            let limit_table = |(key, value): &mut (Key, Value)| {
                limit_earlier_table(value, max_table_bytes).then(|| key.clone())
            };
            let shortened_keys = Vec::from_iter(page_entries.iter_mut().filter_map(limit_table));
            // A commit decodes each page that it changes, so the copy in memory must not keep the whole tables.
            if !shortened_keys.is_empty() {
                page = Page::encode(head.shard, object, &page_entries)?;
                manifest.changed_keys.extend(shortened_keys.iter().cloned());
                manifest.replaced_definitions.extend(shortened_keys);
            }
            manifest.pages.push(page);
            let is_final_tombstone =
                |(key, _): &mut (Key, Value)| matches!(key, Key::Tombstone(..)) && !head_keys.contains(key);
            let tombstones = Vec::from_iter(page_entries.extract_if(.., is_final_tombstone));
            let groups = group_tombstones(tombstones.iter().map(|(key, value)| (key, value)));
            manifest.tombstones.extend(groups.into_iter().map(Arc::new));
            entries.extend(page_entries);
        }
        manifest.entries = entries.into_iter().collect();
        for (key, value) in head.recent_changes.iter().cloned() {
            let page_value = manifest.entries.remove(&key);
            if page_value.as_ref().is_some_and(|page_value| page_value.needs_erasure(value.as_ref())) {
                manifest.replaced_definitions.insert(key.clone());
            }
            if page_value.is_some() || value.is_some() {
                manifest.changed_keys.insert(key.clone());
            }
            manifest.entries.extend(value.map(|value| (key, value)));
        }
        manifest.tombstones.extend(group_tombstones(manifest.entries.iter()).into_iter().map(Arc::new));
        (manifest.mapping_table, manifest.index_values) = MappingTable::load_entries(&manifest.entries)?;
        Ok(Some(manifest))
    }

    /// Every index has a [`Value::Index`].
    pub(crate) fn list_entries(&self) -> impl Iterator<Item = (&Key, &Value)> {
        self.entries.iter().map(|(key, value)| match key {
            Key::Index(uuid) => (key, self.index_values.get(uuid).unwrap_or(value)),
            _ => (key, value),
        })
    }

    pub(crate) fn get_index_settings(&self, uuid: IndexUuid) -> Option<&IndexSettings> {
        if let Value::Index(settings) =
            self.index_values.get(&uuid).or(self.entries.get(&Key::Index(uuid)))?
        {
            settings.as_ref()
        } else {
            None
        }
    }

    pub(crate) fn list_segments(&self) -> impl Iterator<Item = &Segment> {
        self.entries
            .values()
            .filter_map(|value| if let Value::Segment(segment) = value { Some(segment) } else { None })
    }

    /// Oldest first, each with the bitmap of its live buffers.
    pub(crate) fn list_checkpoints(&self) -> impl Iterator<Item = (ObjectId, &Bytes)> {
        let first_key = Key::Checkpoint(ObjectId { epoch: Default::default(), number: 0 });
        self.entries.range(first_key..).map_while(|entry| match entry {
            (Key::Checkpoint(object), Value::Checkpoint(bitmap)) => Some((*object, bitmap)),
            _ => None,
        })
    }

    /// The objects that hold no segment: pages and checkpoints.
    pub(crate) fn list_metadata_objects(&self) -> Vec<ObjectId> {
        self.pages
            .iter()
            .map(|page| page.object)
            .chain(self.list_checkpoints().map(|(object, _)| object))
            .collect()
    }

    /// The segments that one of `pages` holds, and that no recent change overrides. Ascending by id.
    pub(crate) fn list_page_segments<'a>(
        &'a self,
        pages: &'a HashSet<ObjectId>,
    ) -> impl Iterator<Item = &'a Segment> {
        self.entries.iter().filter_map(|(key, value)| {
            let Value::Segment(segment) = value else { return None };
            let page = self.pages.get(find_page(&self.pages, key))?;
            (pages.contains(&page.object) && !self.changed_keys.contains(key)).then_some(segment)
        })
    }
}
