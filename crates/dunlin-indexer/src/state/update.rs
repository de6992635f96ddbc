//! Merges the partial document of an update into a stored one. Untouched values keep their exact text.
//!
//! An attempt to resolve a batch parses at most [`MAX_INLINE_BYTES`] under the shard's lock. The caller runs the other
//! merges without the lock, and tries again. See `journal/large-updates.md`.
//!
//! Invariant: a result is used only for the very bytes that it was merged into, so no concurrent write is lost.

use std::borrow::Cow;

use bytes::Bytes;
use dunlin_core::limits::MAX_BODY_BYTES;
use dunlin_core::{Error, HashMap, MemoryReservation, Result, SequenceNumber, Timestamp, format_error};
use dunlin_date::DateFormat;
use dunlin_segment::validate_document_with_format;
use indexmap::IndexMap;
use serde_json::value::RawValue;

const MAX_INLINE_BYTES: usize = 256 << 10;
/// For one run without the lock. An object is parsed again at each level that the partial document descends.
const MAX_PARSED_BYTES: usize = 4 * MAX_BODY_BYTES;

pub(super) struct Update {
    pub operation_index: u32,
    pub stored: Bytes,
    pub partial: Bytes,
    pub timestamp_format: Option<String>,
}

/// The validated source and its `@timestamp`, or `None` if the update changes nothing.
type MergeResult = Result<Option<(Bytes, Option<Timestamp>)>>;

/// The merges of one batch, across its attempts.
#[derive(Default)]
pub(crate) struct UpdateMerger {
    stored_sources: HashMap<SequenceNumber, Bytes>,
    /// By operation index, with `Update::stored`.
    results: HashMap<u32, (Bytes, MergeResult)>,
    pending_updates: Vec<Update>,
    inline_bytes: usize,
}

pub(super) fn create_update_limit_error() -> Error {
    format_error!(
        LimitExceeded,
        "the updated documents of one request exceed {MAX_BODY_BYTES} bytes, or {MAX_PARSED_BYTES} bytes when counted \
         at each updated level"
    )
}

/// Also validates `source`.
pub(super) fn read_timestamp(source: &[u8], timestamp_format: Option<&str>) -> Result<Option<Timestamp>> {
    validate_document_with_format(source, timestamp_format.map(DateFormat::parse).transpose()?.as_ref())
}

/// Equal for two live `Bytes` only if they have the same content.
fn get_memory_range(bytes: &Bytes) -> (usize, usize) {
    (bytes.as_ptr().addr(), bytes.len())
}

impl UpdateMerger {
    pub(super) fn start_attempt(&mut self) {
        self.pending_updates.clear();
        self.inline_bytes = 0;
    }

    /// Gives the row with `sequence` the same `Bytes` in every attempt, even if it has moved to another segment.
    pub(super) fn intern_source(&mut self, sequence: SequenceNumber, source: &mut Bytes) {
        *source = self.stored_sources.entry(sequence).or_insert_with(|| source.clone()).clone();
    }

    /// An update that becomes pending is reported as changing nothing, and voids the attempt.
    pub(super) fn merge_or_defer(&mut self, update: Update) -> MergeResult {
        if let Some((stored, result)) = self.results.get(&update.operation_index)
            && get_memory_range(stored) == get_memory_range(&update.stored)
        {
            return result.clone();
        }
        let Some(result) = update.merge_documents(&mut self.inline_bytes, MAX_INLINE_BYTES) else {
            self.pending_updates.push(update);
            return Ok(None);
        };
        self.results.insert(update.operation_index, (update.stored, result.clone()));
        result
    }

    /// 0 if no update is pending.
    pub(crate) fn count_pending_bytes(&self) -> usize {
        self.pending_updates.iter().map(|update| update.stored.len() + update.partial.len()).sum()
    }

    /// Fails only if `memory` cannot hold the results.
    pub(crate) fn merge_pending_updates(&mut self, memory: &MemoryReservation) -> Result<()> {
        let updates = std::mem::take(&mut self.pending_updates);
        updates.iter().for_each(|update| drop(self.results.remove(&update.operation_index)));
        let sources = self.results.values().filter_map(|(_, result)| result.as_ref().ok()?.as_ref());
        let mut result_bytes: usize = sources.map(|(source, _)| source.len()).sum();
        // Consecutive updates of one document were all deferred with its first source.
        let (mut latest_sources, mut parsed_bytes) = (HashMap::default(), 0);
        for mut update in updates {
            let (_, latest_source) = latest_sources
                .entry(get_memory_range(&update.stored))
                .or_insert_with(|| (update.stored.clone(), update.stored.clone()));
            update.stored = latest_source.clone();
            let max_bytes = if result_bytes > MAX_BODY_BYTES { 0 } else { MAX_PARSED_BYTES };
            let result = update.merge_documents(&mut parsed_bytes, max_bytes);
            let result = result.unwrap_or_else(|| Err(create_update_limit_error()));
            if let Ok(Some((source, _))) = &result {
                result_bytes += source.len();
                memory.grow_to(result_bytes)?;
                *latest_source = source.clone();
            }
            self.results.insert(update.operation_index, (update.stored, result));
        }
        Ok(())
    }
}

impl Update {
    /// `None` if `parsed_bytes` would exceed `max_bytes`.
    fn merge_documents(&self, parsed_bytes: &mut usize, max_bytes: usize) -> Option<MergeResult> {
        let validate_source = |merged: Box<RawValue>| {
            let source = Bytes::from(String::from(Box::<str>::from(merged)));
            read_timestamp(&source, self.timestamp_format.as_deref()).map(|timestamp| (source, timestamp))
        };
        match merge_objects(&self.stored, &self.partial, parsed_bytes, max_bytes) {
            _ if *parsed_bytes > max_bytes => None,
            Ok(merged) => Some(merged.map(validate_source).transpose()),
            Err(error) => {
                Some(Err(format_error!(InvalidDocument, "cannot merge the partial document: {error}")))
            }
        }
    }
}

/// Returns `None` if `partial` changes nothing, or once `parsed_bytes` exceeds `max_bytes`. Both must be validated JSON
/// objects, which bounds the recursion.
fn merge_objects(
    stored: &[u8],
    partial: &[u8],
    parsed_bytes: &mut usize,
    max_bytes: usize,
) -> serde_json::Result<Option<Box<RawValue>>> {
    *parsed_bytes += stored.len() + partial.len();
    if *parsed_bytes > max_bytes {
        return Ok(None);
    }
    let parse_object = serde_json::from_slice::<IndexMap<String, &RawValue>>;
    let (mut object, mut changes) = (parse_object(stored)?, Vec::new());
    for (key, value) in parse_object(partial)? {
        let new_value = match object.get(&key).map(|stored| (stored.get(), value.get())) {
            Some((stored, partial)) if stored.starts_with('{') && partial.starts_with('{') => {
                merge_objects(stored.as_bytes(), partial.as_bytes(), parsed_bytes, max_bytes)?.map(Cow::Owned)
            }
            Some((stored, partial)) if is_same_value(stored, partial) => None,
            _ => Some(Cow::Borrowed(value)),
        };
        changes.extend(new_value.map(|value| (key, value)));
    }
    object.extend(changes.iter().map(|(key, value)| (key.clone(), &**value)));
    (!changes.is_empty()).then(|| serde_json::value::to_raw_value(&object)).transpose()
}

/// Ignores white space. Digits are compared too, since parsing rounds long numbers.
fn is_same_value(left: &str, right: &str) -> bool {
    let parse_value = |text| serde_json::from_str::<serde_json::Value>(text).ok();
    left == right
        || (left.bytes().filter(u8::is_ascii_digit).eq(right.bytes().filter(u8::is_ascii_digit))
            && parse_value(left).is_some_and(|left| Some(left) == parse_value(right)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merge_texts(stored: &str, partial: &str) -> Option<String> {
        let merged = merge_objects(stored.as_bytes(), partial.as_bytes(), &mut 0, usize::MAX).unwrap();
        merged.map(|merged| merged.get().to_owned())
    }

    #[test]
    fn merges_objects_and_replaces_other_values() {
        let merged =
            merge_texts(r#"{"a":{"b":1,"c":[1]},"d":1.50,"e":{}}"#, r#"{"a":{"c":[2]},"e":null,"f":1}"#);
        assert_eq!(merged.unwrap(), r#"{"a":{"b":1,"c":[2]},"d":1.50,"e":null,"f":1}"#);
    }

    #[test]
    fn uses_a_deferred_result_only_for_the_source_that_it_was_merged_into() {
        let create_source =
            |text: &str| Bytes::from(format!(r#"{{"a":"{}"}}"#, text.repeat(MAX_INLINE_BYTES)));
        let mut merger = UpdateMerger::default();
        for stored in [create_source("x"), create_source("y")] {
            let create_update = || Update {
                operation_index: 0,
                stored: stored.clone(),
                partial: r#"{"b":1}"#.into(),
                timestamp_format: None,
            };
            merger.start_attempt();
            assert!(merger.merge_or_defer(create_update()).unwrap().is_none());
            merger.merge_pending_updates(&MemoryReservation::create_unlimited()).unwrap();
            merger.start_attempt();
            let (source, _) = merger.merge_or_defer(create_update()).unwrap().unwrap();
            assert!(source == [&stored[..stored.len() - 1], br#","b":1}"#].concat());
        }
    }

    #[test]
    fn detects_only_real_noops() {
        assert_eq!(merge_texts(r#"{"a":{"b":[1,2]},"c":1}"#, r#"{"a": {"b": [1, 2]}}"#), None);
        assert!(
            merge_texts(r#"{"a":100000000000000000000001}"#, r#"{"a":100000000000000000000002}"#).is_some()
        );
    }
}
