//! Encodes batches of changes, and writes a large one in bounded parts that take effect together.
//!
//! The entries of a large batch are first stored as `staged/{id}/{name}`, beside a marker `staged/{id}`. The batch's own
//! write then deletes the marker and their previous copies. Invariant: without the entries under a marker, the shard has
//! one copy of each entry. A staged entry keeps its name until it changes again.

use std::collections::BTreeMap;

use bytes::Bytes;
use dunlin_core::codec::measure_message;
use dunlin_core::{Environment, HashMap, HashSet, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::CatalogShard;
use super::ownership::RETRY_DELAY;
use crate::records::{ENTRY_FORMAT, Entry, EntryKey};

const STAGED_PREFIX: &str = "staged/";
/// A larger batch is staged, in parts of about this length. Each is encoded and logged on the event loop.
const MAX_WRITE_BYTES: usize = 4 << 20;
const CONCURRENT_WRITE_COUNT: usize = 3;

pub(super) type Change = (EntryKey, Option<Entry>);
pub(super) type StoredChange = (String, Option<Bytes>);

/// The batch id and the entry's name, which a marker lacks.
fn parse_staged_name(stored_name: &str) -> Option<(&str, Option<&str>)> {
    let rest = stored_name.strip_prefix(STAGED_PREFIX)?;
    Some(rest.split_once('/').map_or((rest, None), |(id, name)| (id, Some(name))))
}

/// Removes the entries of the staged batches that never took effect, and returns their names. The markers come last.
pub fn remove_uncommitted_entries(entries: &mut Vec<(String, Bytes)>) -> Vec<String> {
    let is_marker = |name: &str| matches!(parse_staged_name(name), Some((_, None)));
    let markers = Vec::from_iter(entries.extract_if(.., |(name, _)| is_marker(name)).map(|(name, _)| name));
    let ids: HashSet<_> = markers.iter().filter_map(|marker| Some(parse_staged_name(marker)?.0)).collect();
    let is_uncommitted = |name: &str| parse_staged_name(name).is_some_and(|(id, _)| ids.contains(id));
    let mut names =
        Vec::from_iter(entries.extract_if(.., |(name, _)| is_uncommitted(name)).map(|(name, _)| name));
    names.extend(markers);
    names
}

/// Repeats the write until it is durable.
pub(super) async fn write_until_durable(
    environment: &Environment,
    shard: &dyn CatalogShard,
    entries: &[StoredChange],
) {
    while let Err(error) = shard.write_entries(entries.to_vec()).await {
        tracing::warn!(%error, "cannot write to the catalog");
        environment.sleep(RETRY_DELAY).await;
    }
}

/// Divides `changes` into runs of at most `MAX_WRITE_BYTES`, or of one change.
pub(super) fn split_changes(changes: &[Change]) -> Result<Vec<&[Change]>> {
    let (mut parts, mut start, mut byte_count) = (Vec::new(), 0, 0);
    for (position, change) in changes.iter().enumerate() {
        let change_bytes = change.1.as_ref().map_or(Ok(0), measure_message)?;
        byte_count += change_bytes;
        if byte_count > MAX_WRITE_BYTES && position > start {
            parts.push(&changes[start..position]);
            (start, byte_count) = (position, change_bytes);
        }
    }
    parts.push(&changes[start..]);
    Ok(parts)
}

fn encode_change((key, entry): &Change) -> Result<Option<Bytes>> {
    entry.as_ref().map(|entry| Ok(ENTRY_FORMAT.encode_record(&(key, entry))?.into())).transpose()
}

/// The stored names of the entries that a staged batch wrote last, by their own names.
#[derive(Default)]
pub(super) struct StagedNames(HashMap<String, String>);

impl StagedNames {
    pub fn from_entries(entries: &[(String, Bytes)]) -> Self {
        let create_pair = |(stored_name, _): &(String, Bytes)| {
            Some((parse_staged_name(stored_name)?.1?.to_owned(), stored_name.clone()))
        };
        Self(entries.iter().filter_map(create_pair).collect())
    }

    /// The write that applies `changes`.
    pub fn encode_batch(&mut self, changes: &[Change]) -> Result<Vec<StoredChange>> {
        let mut entries = Vec::with_capacity(changes.len());
        for change in changes {
            let name = change.0.to_string();
            entries.extend(self.0.remove(&name).map(|stored_name| (stored_name, None)));
            entries.push((name, encode_change(change)?));
        }
        Ok(entries)
    }

    /// Stores the entries of `parts` durably, and returns the write that applies them all.
    pub async fn stage_batch(
        &mut self,
        environment: &Environment,
        shard: &dyn CatalogShard,
        parts: &[&[Change]],
    ) -> Result<Vec<StoredChange>> {
        let marker = &format!("{STAGED_PREFIX}{:016x}", environment.generate_random_u64());
        let write_part = |index: usize| async move {
            let mut entries = vec![(marker.clone(), Some(Bytes::new()))];
            for change in parts[index].iter().filter(|(_, entry)| entry.is_some()) {
                entries.push((format!("{marker}/{}", change.0), encode_change(change)?));
            }
            write_until_durable(environment, shard, &entries).await;
            Ok::<_, dunlin_core::Error>(())
        };
        let writes = stream::iter(0..parts.len()).map(write_part).buffer_unordered(CONCURRENT_WRITE_COUNT);
        writes.try_collect::<()>().await?;
        let mut deletions = BTreeMap::from([(marker.clone(), None)]);
        for (key, entry) in parts.iter().copied().flatten() {
            let name = key.to_string();
            deletions.insert(self.0.remove(&name).unwrap_or_else(|| name.clone()), None);
            self.0.extend(entry.as_ref().map(|_| (name.clone(), format!("{marker}/{name}"))));
        }
        Ok(Vec::from_iter(deletions))
    }
}
