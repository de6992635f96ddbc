//! Changes a shard's manifest. It holds the pages as they are stored, and decodes only those that a commit needs.
//!
//! Invariant: a commit writes only the pages with the most changes, so its size follows the number of
//! changes and not the length of the history.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use dunlin_core::{HashMap, Result, SegmentId, ShardId, Timestamp};
use dunlin_protocol::ObjectId;

use super::entry::{Change, Key, Segment, Value};
use super::manifest::Manifest;
use super::mapping_table::MappingTable;
use super::page::{Entries, Page, find_page, is_obsolete_key};

/// Per commit, the pages that are rewritten only to remove document ids or definitions.
const MAX_ERASED_PAGE_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct ManifestWriter {
    shard: ShardId,
    pages: Vec<Page>,
    /// They override the pages. Each has its encoded length.
    recent_changes: BTreeMap<Key, (Option<Value>, usize)>,
    /// The keys of `recent_changes` whose value in a page must be erased: see [`Value::needs_erasure`].
    replaced_definitions: BTreeSet<Key>,
    /// No page holds a segment with a higher id.
    max_page_segment: Option<SegmentId>,
    checkpoints: BTreeSet<ObjectId>,
    mapping_table: MappingTable,
    /// The pages that were decoded since the last flush.
    decoded_pages: HashMap<ObjectId, Entries>,
    /// Since the last flush.
    page_changes: PageChanges,
}

#[derive(Default)]
pub(crate) struct PageChanges {
    pub written: Vec<(ObjectId, Bytes)>,
    pub replaced: Vec<ObjectId>,
}

fn measure_entry(key: &Key, value: Option<&Value>) -> Result<usize> {
    dunlin_core::codec::measure_message(&(key, value))
}

fn is_definition_removal(key: &Key, value: &Option<Value>) -> bool {
    matches!((key, value), (Key::Catalog(_) | Key::Mapping(_) | Key::FirstValues(_), None))
}

fn find_last_segment<'a>(keys: impl DoubleEndedIterator<Item = &'a Key>) -> Option<SegmentId> {
    keys.rev().find_map(|key| if let Key::Segment(id) = key { Some(*id) } else { None })
}

impl ManifestWriter {
    pub(crate) fn new(shard: ShardId, manifest: Manifest) -> Result<Self> {
        let checkpoints = manifest.list_checkpoints().map(|(object, _)| object).collect();
        let Manifest { mut entries, pages, changed_keys, replaced_definitions, mapping_table, .. } = manifest;
        let max_page_segment = find_last_segment(entries.keys()).max(find_last_segment(changed_keys.iter()));
        let mut recent_changes = BTreeMap::new();
        for key in changed_keys {
            let value = entries.remove(&key);
            let byte_count = measure_entry(&key, value.as_ref())?;
            recent_changes.insert(key, (value, byte_count));
        }
        Ok(Self {
            shard,
            pages,
            recent_changes,
            replaced_definitions,
            max_page_segment,
            checkpoints,
            mapping_table,
            ..Self::default()
        })
    }

    /// The objects that hold no segment: pages and checkpoints.
    pub(crate) fn list_metadata_objects(&self) -> Vec<ObjectId> {
        self.list_pages().into_iter().chain(self.checkpoints.iter().copied()).collect()
    }

    pub(crate) fn list_pages(&self) -> Vec<ObjectId> {
        self.pages.iter().map(|page| page.object).collect()
    }

    /// The pages that a takeover waits for come first.
    pub(crate) fn list_stored_pages(&self) -> Vec<(ObjectId, Bytes)> {
        let mut pages: Vec<_> = self.pages.iter().collect();
        pages.sort_by_key(|page| page.end_time.map(std::cmp::Reverse));
        pages.into_iter().map(|page| (page.object, page.bytes.clone())).collect()
    }

    pub(crate) fn list_page_end_times(&self) -> Vec<(ObjectId, Timestamp)> {
        self.pages.iter().filter_map(|page| Some((page.object, page.end_time?))).collect()
    }

    pub(crate) fn list_recent_changes(&self) -> Vec<Change> {
        self.recent_changes.iter().map(|(key, (value, _))| (key.clone(), value.clone())).collect()
    }

    /// Returns the segment that the change replaces or removes, if any.
    pub(crate) fn apply_change(&mut self, (key, value): Change) -> Result<Option<Segment>> {
        let mut previous_segment = None;
        match key {
            Key::Index(uuid) => {
                for change in self.mapping_table.convert_change(uuid, value) {
                    self.insert_change(change)?;
                }
                return Ok(None);
            }
            Key::Segment(id) => {
                let previous_value = match self.recent_changes.get(&key) {
                    Some((value, _)) => value.clone(),
                    None if Some(id) > self.max_page_segment => None,
                    None => self.find_page_value(&key)?,
                };
                match previous_value {
                    Some(Value::Segment(segment)) => previous_segment = Some(segment),
                    // Most segments are merged before any commit lists them.
                    _ if value.is_none() => return Ok(None),
                    _ => {}
                }
                if value.is_none() && Some(id) > self.max_page_segment {
                    self.recent_changes.remove(&key);
                    return Ok(previous_segment);
                }
            }
            Key::Tombstone(..) if value.is_none() && !self.may_page_hold_id(&key) => {
                self.recent_changes.remove(&key);
                return Ok(None);
            }
            Key::Checkpoint(object) if value.is_some() => drop(self.checkpoints.insert(object)),
            Key::Checkpoint(object) => drop(self.checkpoints.remove(&object)),
            _ => {}
        }
        self.insert_change((key, value)).map(|()| previous_segment)
    }

    fn may_page_hold_id(&self, key: &Key) -> bool {
        self.pages.get(find_page(&self.pages, key)).is_some_and(|page| page.has_document_ids)
    }

    /// The recent changes that may override an entry with a document's id or a definition, which then stays in its page.
    fn list_id_overrides(&self) -> impl Iterator<Item = &Key> {
        self.recent_changes.iter().filter_map(|(key, (value, _))| {
            let is_override = matches!((key, value), (Key::Tombstone(..), None) | (Key::Sender(_), _));
            (is_override && self.may_page_hold_id(key)
                || is_definition_removal(key, value)
                || self.replaced_definitions.contains(key))
            .then_some(key)
        })
    }

    pub(crate) fn has_overridden_ids(&self) -> bool {
        self.list_id_overrides().next().is_some()
    }

    /// Rewrites some of the pages for which [`Self::has_overridden_ids`] holds.
    pub(crate) fn erase_overridden_ids(
        &mut self,
        page_bytes: usize,
        mut allocate_object: impl FnMut() -> ObjectId,
    ) -> Result<()> {
        let mut keys = Vec::from_iter(self.list_id_overrides());
        keys.dedup_by_key(|key| find_page(&self.pages, key));
        let keys: Vec<Key> = keys.into_iter().take(MAX_ERASED_PAGE_COUNT).cloned().collect();
        if keys.is_empty() {
            return Ok(());
        }
        // Current ids stay in the head, since in a page each would cause another rewrite.
        let has_id = |_: &Key, (value, _): &mut (Option<Value>, usize)| {
            value.as_ref().is_some_and(Value::has_document_id)
        };
        let id_changes = Vec::from_iter(self.recent_changes.extract_if(.., has_id));
        self.recent_changes.extend(id_changes.iter().map(|(key, _)| (key.clone(), (None, 0))));
        let result = keys.iter().try_for_each(|key| {
            self.rewrite_page(find_page(&self.pages, key), page_bytes, &mut allocate_object)
        });
        self.recent_changes.extend(id_changes);
        result
    }

    fn insert_change(&mut self, (key, value): Change) -> Result<()> {
        if is_definition_removal(&key, &value) && self.find_page_value(&key)?.is_none() {
            self.recent_changes.remove(&key);
            return Ok(());
        }
        if matches!(key, Key::Catalog(_) | Key::FirstValues(_))
            && self.find_page_value(&key)?.is_some_and(|page_value| page_value.needs_erasure(value.as_ref()))
        {
            self.replaced_definitions.insert(key.clone());
        }
        let byte_count = measure_entry(&key, value.as_ref())?;
        self.recent_changes.insert(key, (value, byte_count));
        Ok(())
    }

    fn decode_page(&mut self, page_index: usize) -> Result<&mut Entries> {
        let page = &self.pages[page_index];
        Ok(match self.decoded_pages.entry(page.object) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Page::decode(self.shard, page.object, &page.bytes)?.1),
        })
    }

    fn find_page_value(&mut self, key: &Key) -> Result<Option<Value>> {
        if self.pages.is_empty() {
            return Ok(None);
        }
        let entries = self.decode_page(find_page(&self.pages, key))?;
        let position = entries.binary_search_by(|entry| entry.0.cmp(key)).ok();
        Ok(position.map(|position| entries[position].1.clone()))
    }

    /// As [`Self::rewrite_pages`], and returns all changes of pages since the last flush.
    pub(crate) fn flush_pages(
        &mut self,
        page_bytes: usize,
        allocate_object: impl FnMut() -> ObjectId,
    ) -> Result<PageChanges> {
        self.rewrite_pages(page_bytes, allocate_object)?;
        Ok(std::mem::take(&mut self.page_changes))
    }

    /// Rewrites pages until the recent changes take at most half of `page_bytes`.
    pub(crate) fn rewrite_pages(
        &mut self,
        page_bytes: usize,
        mut allocate_object: impl FnMut() -> ObjectId,
    ) -> Result<()> {
        // A deletion that only overrides its page would leave a document's value in the bucket.
        while let Some((key, _)) =
            self.recent_changes.iter().find(|(key, (value, _))| value.is_none() && is_obsolete_key(key))
        {
            self.rewrite_page(find_page(&self.pages, key), page_bytes, &mut allocate_object)?;
        }
        while self.recent_changes.values().map(|(_, byte_count)| byte_count).sum::<usize>() > page_bytes / 2 {
            let mut changed_bytes = BTreeMap::<usize, usize>::new();
            for (key, (_, byte_count)) in &self.recent_changes {
                *changed_bytes.entry(find_page(&self.pages, key)).or_default() += byte_count;
            }
            let page_index =
                changed_bytes.into_iter().max_by_key(|(_, bytes)| *bytes).map_or(0, |page| page.0);
            self.rewrite_page(page_index, page_bytes, &mut allocate_object)?;
        }
        self.decoded_pages = HashMap::default();
        Ok(())
    }

    /// Encodes the pages named `objects`, which no head lists, again under new names. Returns those with the bytes.
    pub(crate) fn rename_pages(
        &mut self,
        objects: &[ObjectId],
        mut allocate_object: impl FnMut() -> ObjectId,
    ) -> Result<Vec<(ObjectId, Bytes)>> {
        let rename_page = |page: &mut Page| {
            let (_, entries) = Page::decode(self.shard, page.object, &page.bytes)?;
            *page = Page::encode(self.shard, allocate_object(), &entries)?;
            Ok((page.object, page.bytes.clone()))
        };
        self.pages.iter_mut().filter(|page| objects.contains(&page.object)).map(rename_page).collect()
    }

    fn rewrite_page(
        &mut self,
        page_index: usize,
        page_bytes: usize,
        allocate_object: &mut impl FnMut() -> ObjectId,
    ) -> Result<()> {
        // Merges and retention shrink pages, so small neighbours are absorbed.
        let is_small = |index: usize| {
            self.pages.get(index).is_some_and(|page| page.uncompressed_length < page_bytes / 4)
        };
        let start = page_index - usize::from(page_index > 0 && is_small(page_index - 1));
        let end = (page_index + 1 + usize::from(is_small(page_index + 1))).min(self.pages.len());
        let range = (
            if start == 0 { Bound::Unbounded } else { Bound::Included(self.pages[start].first_key.clone()) },
            self.pages.get(end).map_or(Bound::Unbounded, |page| Bound::Excluded(page.first_key.clone())),
        );
        let mut entries = Entries::new();
        for index in start..end {
            entries.extend(std::mem::take(self.decode_page(index)?));
        }
        entries.retain(|(key, _)| !self.recent_changes.contains_key(key));
        let range_changes = self.recent_changes.extract_if(range, |_, _| true);
        entries.extend(range_changes.filter_map(|(key, (value, _))| Some((key, value?))));
        self.replaced_definitions.retain(|key| self.recent_changes.contains_key(key));
        entries.sort_by(|left, right| left.0.cmp(&right.0));
        self.max_page_segment =
            self.max_page_segment.max(find_last_segment(entries.iter().map(|entry| &entry.0)));

        let changes = &mut self.page_changes;
        let (mut new_pages, mut first_position, mut byte_count) = (Vec::new(), 0, 0);
        for (position, (key, value)) in entries.iter().enumerate() {
            byte_count += measure_entry(key, Some(value))?;
            if byte_count >= page_bytes || position + 1 == entries.len() {
                let page = Page::encode(self.shard, allocate_object(), &entries[first_position..=position])?;
                changes.written.push((page.object, page.bytes.clone()));
                new_pages.push(page);
                (first_position, byte_count) = (position + 1, 0);
            }
        }
        for page in self.pages.splice(start..end, new_pages) {
            match changes.written.iter().position(|(object, _)| *object == page.object) {
                Some(position) => drop(changes.written.remove(position)),
                None => changes.replaced.push(page.object),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dunlin_core::{ChunkRange, Epoch, IndexUuid, SegmentSummary, TimeRange};
    use dunlin_protocol::{SegmentEntry, SegmentLocation};
    use dunlin_schema::{FieldMapping, FieldType, Mapping};

    use super::*;
    use crate::format::entry::{ArrivalClass, IndexSettings};
    use crate::format::head::Head;
    use crate::format::page::PageCache;

    const PAGE_BYTES: usize = 512;

    struct Writer {
        manifest: ManifestWriter,
        pages: PageCache,
        object_count: u64,
    }

    impl Writer {
        fn new() -> Self {
            let manifest = ManifestWriter::new(ShardId(0), Manifest::default()).unwrap();
            Self { manifest, pages: PageCache::default(), object_count: 0 }
        }

        /// Returns the head and the number of bytes written.
        fn commit_changes(&mut self) -> (Head, usize) {
            let allocate_object = || {
                self.object_count += 1;
                ObjectId { epoch: Epoch(1), number: self.object_count }
            };
            let changes = self.manifest.flush_pages(PAGE_BYTES, allocate_object).unwrap();
            let page_bytes: usize = changes.written.iter().map(|(_, bytes)| bytes.len()).sum();
            self.pages.extend(changes.written);
            for object in changes.replaced {
                self.pages.remove(&object).unwrap();
            }
            let (pages, recent_changes) = (self.manifest.list_pages(), self.manifest.list_recent_changes());
            (Head { pages, recent_changes, ..Head::default() }, page_bytes)
        }
    }

    fn create_object(number: u64, byte_count: u64) -> (Key, Value) {
        (Key::Object(ObjectId { epoch: Epoch(1), number }), Value::Object { byte_count, wait: None })
    }

    fn create_segment(number: u64, byte_count: u64) -> (Key, Value) {
        let id = SegmentId { number, ..SegmentId::default() };
        let summary = SegmentSummary {
            id,
            row_count: 1,
            byte_count,
            time_range: TimeRange::EMPTY,
            min_sequence: Default::default(),
            max_sequence: Default::default(),
            footer: ChunkRange { offset: 0, length: 0 },
            client_id_count: 0,
            filter_chunk_length: 0,
            filter_chunk_count: 0,
        };
        let entry = Arc::new(SegmentEntry { summary, location: SegmentLocation::Fresh, deletes: None });
        let arrival_class = ArrivalClass::Current;
        let segment = Segment { index: Default::default(), arrival_class, retention_start: 0, entry };
        (Key::Segment(id), Value::Segment(segment))
    }

    #[test]
    fn removed_catalog_entry_leaves_its_page() {
        let mut writer = Writer::new();
        let create_key = |number: u8| Key::Catalog(format!("index/{number}").into());
        for number in 0..50 {
            let value = Value::Catalog(vec![number; 100].into());
            writer.manifest.apply_change((create_key(number), Some(value))).unwrap();
        }
        writer.commit_changes();
        writer.manifest.apply_change((create_key(7), None)).unwrap();
        let mut numbers = 0..;
        let allocate_object = || ObjectId { epoch: Epoch(2), number: numbers.next().unwrap() };
        writer.manifest.erase_overridden_ids(PAGE_BYTES, allocate_object).unwrap();
        assert!(writer.manifest.find_page_value(&create_key(7)).unwrap().is_none());
        assert!(writer.manifest.find_page_value(&create_key(8)).unwrap().is_some());
        // No page holds this key, so its removal needs no override.
        writer.manifest.apply_change((create_key(99), None)).unwrap();
        assert!(writer.manifest.list_recent_changes().is_empty());
    }

    #[test]
    fn replaced_catalog_value_leaves_its_page() {
        for is_reloaded in [false, true] {
            let (mut writer, key) = (Writer::new(), Key::Catalog("index/7".into()));
            let [old_value, new_value] = [PAGE_BYTES, 1].map(|length| Value::Catalog(vec![7; length].into()));
            writer.manifest.apply_change((key.clone(), Some(old_value))).unwrap();
            writer.commit_changes();
            writer.manifest.apply_change((key.clone(), Some(new_value.clone()))).unwrap();
            if is_reloaded {
                let manifest = Manifest::decode(&writer.commit_changes().0, &writer.pages).unwrap();
                writer.manifest = ManifestWriter::new(ShardId(0), manifest).unwrap();
            }
            writer
                .manifest
                .erase_overridden_ids(PAGE_BYTES, || ObjectId { epoch: Epoch(2), number: 1 })
                .unwrap();
            assert_eq!(writer.manifest.find_page_value(&key).unwrap(), Some(new_value));
            assert!(!writer.manifest.has_overridden_ids());
        }
    }

    #[test]
    fn reloads_random_changes_and_returns_replaced_segments() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut writer, mut expected) = (Writer::new(), BTreeMap::new());
        for commit_number in 0..400 {
            let removal_percent = if commit_number / 100 % 2 == 0 { 20 } else { 90 };
            for _ in 0..random.usize(..60) >> random.u32(..4) {
                // Half of the segments are among the newest, as in a merge.
                let first_segment = if random.bool() { 0 } else { commit_number * 2 };
                let (key, value) = match random.bool() {
                    true => create_object(random.u64(..1_000), random.u64(..)),
                    false => create_segment(random.u64(first_segment..commit_number * 2 + 8), random.u64(..)),
                };
                let value = (random.u32(..100) >= removal_percent).then_some(value);
                let previous = expected.remove(&key).filter(|value| matches!(value, Value::Segment(_)));
                expected.extend(value.clone().map(|value| (key.clone(), value)));
                assert_eq!(writer.manifest.apply_change((key, value)).unwrap().map(Value::Segment), previous);
            }
            let (head, _) = writer.commit_changes();
            assert_eq!(head.pages.len(), writer.pages.len());
            let reloaded = Manifest::decode(&head, &writer.pages).unwrap();
            assert_eq!(reloaded.entries, expected);
            if random.bool() {
                writer.manifest = ManifestWriter::new(ShardId(0), reloaded).unwrap();
            }
        }
    }

    #[test]
    fn drops_the_values_and_pages_of_obsolete_entries() {
        let key = Key::Catalog("resource/16/search_contexts//id".into());
        let mut writer = Writer::new();
        let value = Value::Catalog(vec![7; 2 * PAGE_BYTES].into());
        writer.manifest.apply_change((key.clone(), Some(value))).unwrap();
        let manifest = Manifest::decode(&writer.commit_changes().0, &writer.pages).unwrap();
        assert_eq!((writer.pages.len(), &manifest.entries[&key]), (1, &Value::Catalog(Bytes::new())));
        writer.manifest = ManifestWriter::new(ShardId(0), manifest).unwrap();
        writer.manifest.apply_change((key, None)).unwrap();
        let (head, _) = writer.commit_changes();
        assert_eq!((writer.pages.len(), head.recent_changes.len()), (0, 0));
    }

    #[test]
    fn stores_each_used_mapping_once() {
        let create_settings = |number: usize, version| {
            let name = format!("{number}{}", "x".repeat(2 * PAGE_BYTES));
            let fields = [(name, FieldMapping::new(FieldType::Long))].into();
            let mapping = Arc::new(Mapping { fields, rules: Vec::new() }).intern_mapping();
            IndexSettings {
                version,
                retention_seconds: Some(7),
                id_window_seconds: Some(9),
                mapping,
                shards: Arc::default(),
            }
        };
        let mut random = fastrand::Rng::with_seed(1);
        let (mut writer, mut expected) = (Writer::new(), BTreeMap::new());
        // As releases up to 0.3.0 stored them. Version 0 marks an entry that holds its own mapping.
        for uuid in (0..30).map(IndexUuid) {
            let value = Value::Index(Some(create_settings(0, 0)));
            writer.manifest.insert_change((Key::Index(uuid), Some(value))).unwrap();
            expected.insert(uuid, Some(create_settings(0, 0)));
        }
        for version in 1..200 {
            for _ in 0..random.usize(..20) {
                let uuid = IndexUuid(random.u64(..60));
                let first_mapping = version as usize / 20 % 3;
                let settings = create_settings(random.usize(first_mapping..first_mapping + 2), version);
                let settings = (random.u32(..5) > 0).then_some(settings);
                writer
                    .manifest
                    .apply_change((Key::Index(uuid), Some(Value::Index(settings.clone()))))
                    .unwrap();
                expected.insert(uuid, settings);
            }
            let reloaded = Manifest::decode(&writer.commit_changes().0, &writer.pages).unwrap();
            let (mut indexes, mut stored_names) = (BTreeMap::new(), Vec::new());
            for entry in reloaded.list_entries() {
                match entry {
                    (Key::Index(uuid), Value::Index(settings)) => {
                        drop(indexes.insert(*uuid, settings.clone()))
                    }
                    (Key::Mapping(_), Value::Mapping(mapping)) => stored_names.extend(mapping.fields.keys()),
                    _ => panic!("unexpected entry {entry:?}"),
                }
            }
            assert_eq!(indexes, expected);
            let changed_settings = expected.values().flatten().filter(|settings| settings.version > 0);
            let used_names: BTreeSet<_> =
                changed_settings.flat_map(|settings| settings.mapping.fields.keys()).collect();
            stored_names.sort();
            assert_eq!(stored_names, Vec::from_iter(used_names));
            if random.bool() {
                writer.manifest = ManifestWriter::new(ShardId(0), reloaded).unwrap();
            }
        }
    }

    #[test]
    fn writes_bounded_pages_as_history_grows() {
        let mut writer = Writer::new();
        for commit_number in 0..2_000 {
            for (key, value) in
                (commit_number * 10..(commit_number + 1) * 10).map(|number| create_object(number, 1))
            {
                writer.manifest.apply_change((key, Some(value))).unwrap();
            }
            let (head, page_bytes) = writer.commit_changes();
            assert!(page_bytes < 3 * PAGE_BYTES && head.recent_changes.len() < 60);
        }
    }
}
