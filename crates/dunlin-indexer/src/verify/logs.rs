//! Replays the uncommitted logs, and compares the resulting indexes of each shard with the catalog.
//!
//! Invariant: a running cluster causes no error. The catalog logs a change before any shard does, so it is read last.
//! It forgets a deleted index after the shards do, so a shard that has an unknown index is read again.

use std::collections::BTreeMap;

use bytes::Bytes;
use dunlin_catalog::{StoredIndex, decode_stored_index};
use dunlin_core::{Environment, Error, IndexUuid, Result, ShardId, StreamId, format_error};
use dunlin_log::{ReplayTarget, StreamReplay};
use dunlin_store::{Store, layout};

use crate::format::entry::{Key, Value};
use crate::format::head::{Head, StreamReference, read_each_head};
use crate::format::manifest::{Manifest, PageCache, fetch_pages};
use crate::recovery::decode_records;
use crate::state::deletion_intents::parse_intent_key;

/// Each index's version and its retention in seconds.
type IndexVersions = BTreeMap<IndexUuid, Option<(u64, Option<u64>)>>;

#[derive(Default)]
struct ReplayedShard {
    record_count: usize,
    /// `None` for a deleted index.
    index_versions: IndexVersions,
    catalog_entries: BTreeMap<String, Option<Bytes>>,
}

struct LogReader<'a> {
    environment: &'a Environment,
    store: &'a Store,
    /// Those of the last head's streams.
    replays: BTreeMap<StreamId, StreamReplay>,
    /// Their records are read together.
    shards: Vec<ShardId>,
    errors: Vec<Error>,
}

impl LogReader<'_> {
    async fn read_head(&self, shard: ShardId) -> Result<Head> {
        let stored = self.store.get_object(&layout::format_head_key(shard)).await?;
        Head::decode(shard, stored.map(|stored| stored.bytes).as_ref())
    }

    async fn replay_head(&mut self, head: &Head) -> Result<ReplayedShard> {
        self.replays.retain(|stream, _| head.streams.iter().any(|reference| reference.stream == *stream));
        let mut records = Vec::new();
        for &StreamReference { stream, epoch, start } in &head.streams {
            let replay = self
                .replays
                .entry(stream)
                .or_insert_with(|| StreamReplay::new(self.environment, self.store, stream));
            let result =
                replay.peek_records(ReplayTarget { shard: head.shard, epoch, start }, &self.shards).await;
            self.errors.extend(replay.list_damage());
            records.push(result?);
        }
        let mut shard =
            ReplayedShard { record_count: records.iter().map(Vec::len).sum(), ..Default::default() };
        let (mut index_head, mut pages) = (head.clone(), PageCache::default());
        let segment_pages = BTreeMap::from_iter(head.page_end_times.iter().copied());
        index_head.pages.retain(|page| !segment_pages.contains_key(page));
        fetch_pages(self.store, &index_head, &mut pages).await?;
        for entry in Manifest::decode(&index_head, &pages)?.list_entries() {
            if let (Key::Index(uuid), Value::Index(settings)) = entry {
                shard.index_versions.insert(
                    *uuid,
                    settings.as_ref().map(|settings| (settings.version, settings.retention_seconds)),
                );
            } else if let (Key::Catalog(key), Value::Catalog(bytes)) = entry {
                shard.catalog_entries.insert(key.to_string(), Some(bytes.clone()));
            }
        }
        for (_, record, ..) in decode_records(head, records)? {
            for (uuid, settings) in record.index_changes {
                let version = shard.index_versions.entry(uuid).or_insert(Some((0, None)));
                *version = version.zip(settings).map(|(version, settings)| {
                    if settings.version > version.0 {
                        (settings.version, settings.retention_seconds)
                    } else {
                        version
                    }
                });
            }
            shard.catalog_entries.extend(record.catalog_changes);
        }
        Ok(shard)
    }

    /// `None` after a failure, which is an error unless the head has changed: its owner then truncates the log.
    async fn check_head(&mut self, head: &Head) -> Option<ReplayedShard> {
        let error = match self.replay_head(head).await {
            Ok(shard) => return Some(shard),
            Err(error) => error,
        };
        if !self.read_head(head.shard).await.is_ok_and(|current| current.swap_count != head.swap_count) {
            self.errors.push(error);
        }
        None
    }

    /// Includes everything that `shard` logged before the call. `None` if it has no head, or cannot be replayed.
    async fn replay_current_head(&mut self, shard: ShardId) -> Option<ReplayedShard> {
        let head = self.read_head(shard).await.map_err(|error| self.errors.push(error)).ok();
        (self.replays, self.shards) = (BTreeMap::new(), vec![shard]);
        self.check_head(&head.filter(|head| head.swap_count > 0)?).await
    }

    async fn read_catalog_indexes(&mut self) -> Option<BTreeMap<IndexUuid, StoredIndex>> {
        let entries = self.replay_current_head(ShardId::CATALOG).await?.catalog_entries;
        let mut entries = Vec::from_iter(entries.into_iter().filter_map(|(key, value)| Some((key, value?))));
        entries.retain(|(key, _)| parse_intent_key(key).is_none());
        dunlin_catalog::remove_uncommitted_entries(&mut entries);
        let indexes = entries.iter().filter_map(|(key, value)| decode_stored_index(key, value).transpose());
        let indexes: Result<_> = indexes.map(|index| index.map(|index| (index.uuid, index))).collect();
        indexes.map_err(|error| self.errors.push(error)).ok()
    }

    async fn compare_with_catalog(
        &mut self,
        shard: ShardId,
        index_versions: IndexVersions,
        catalog: &BTreeMap<IndexUuid, StoredIndex>,
    ) {
        let (mut differences, mut unknown_indexes) = (Vec::new(), Vec::new());
        for (uuid, version) in index_versions {
            match (version, catalog.get(&uuid)) {
                (None, Some(index)) if !index.is_deleting => {
                    differences.push(format!("has deleted index [{}]; delete it again", index.name))
                }
                (Some((version, seconds)), Some(index))
                    if (version > index.latest_version
                        || version == index.latest_version && seconds != index.retention_seconds
                        || !index.shards.contains(&shard))
                        && !index.is_deleting =>
                {
                    differences.push(format!(
                        "has later settings or mappings of index [{}], with a retention of {}; \
                         set its retention, and put any lost mapping again",
                        index.name,
                        seconds.map_or("-1".to_owned(), |seconds| format!("{seconds}s"))
                    ));
                }
                (Some(_), None) => unknown_indexes.push(uuid),
                _ => {}
            }
        }
        if !unknown_indexes.is_empty()
            && let Some(current) = self.replay_current_head(shard).await
        {
            unknown_indexes.retain(|uuid| current.index_versions.get(uuid).is_some_and(Option::is_some));
            differences.extend(unknown_indexes.iter().map(|uuid| {
                format!("has the unknown index {uuid}; send DELETE /_dangling/{uuid}?accept_data_loss=true")
            }));
        }
        let key = layout::format_head_key(ShardId::CATALOG);
        let create_error = |difference| {
            format_error!(Corrupt, "the catalog in {key} is older than shard {shard}, which {difference}")
        };
        self.errors.extend(differences.into_iter().map(create_error));
    }
}

/// Reads the log records that no commit includes yet, as a takeover would. Returns their number, and an error for each
/// shard that could not be recovered or is ahead of the catalog. [`super::verify_store`] may report some of them too.
pub async fn verify_logs(environment: &Environment, store: &Store) -> Result<(usize, Vec<Error>)> {
    let mut heads: Vec<Head> = read_each_head(store).await?.into_iter().flatten().collect();
    heads.sort_by_key(|head| head.streams.last().map(|reference| reference.stream));
    let shards = heads.iter().map(|head| head.shard).collect();
    let mut reader = LogReader { environment, store, replays: BTreeMap::new(), shards, errors: Vec::new() };
    let (mut record_count, mut versions_by_shard) = (0, BTreeMap::new());
    for head in heads {
        let Some(shard) = reader.check_head(&head).await else { continue };
        record_count += shard.record_count;
        versions_by_shard.insert(head.shard, shard.index_versions);
    }
    if let Some(catalog) = reader.read_catalog_indexes().await {
        for (shard, index_versions) in versions_by_shard {
            reader.compare_with_catalog(shard, index_versions, &catalog).await;
        }
    }
    reader.errors.dedup();
    Ok((record_count, reader.errors))
}
