//! Merges the partial document of an update into a stored one. Untouched values keep their exact text.
//!
//! An attempt to resolve a batch parses at most [`MAX_INLINE_BYTES`] under the shard's lock. The caller runs the other
//! merges without the lock, and tries again. See `journal/large-updates.md`.
//!
//! Consecutive deferred updates of one document are merged into one parsed tree. Only the last version is ever stored,
//! so each of them that changes anything has that version's source as its result.
//!
//! Invariant: a result is used only for the very bytes that it was merged into, so no concurrent write is lost.

use bytes::Bytes;
use dunlin_core::limits::MAX_BODY_BYTES;
use dunlin_core::{Error, HashMap, MemoryReservation, Result, SequenceNumber, Timestamp, format_error};
use dunlin_date::DateFormat;
use dunlin_segment::{decode_raw_key, list_raw_members, validate_document_with_format};
use indexmap::IndexMap;
use smallvec::SmallVec;

const MAX_INLINE_BYTES: usize = 256 << 10;
/// For one update, or for one run without the lock. An object is parsed again at each level that the partial document descends.
const MAX_PARSED_BYTES: usize = 4 * MAX_BODY_BYTES;
/// A record ends before the next deferred update once the results of its merges exceed this length.
const MAX_RESULT_BYTES: usize = 32 << 20;

pub(super) struct Update {
    pub operation_index: u32,
    pub stored: Bytes,
    pub partial: Bytes,
    pub timestamp_format: Option<String>,
}

/// The validated source and its `@timestamp`, or `None` if the update changes nothing.
type MergeResult = Result<Option<(Bytes, Option<Timestamp>)>>;

/// The merges of one record, across its attempts.
#[derive(Default)]
pub(crate) struct UpdateMerger {
    first_operation: u32,
    /// Fixed once an update is deferred, since a result may include any update of the record.
    pub(super) end_operation: Option<u32>,
    /// Added to `MAX_RESULT_BYTES` for this record, if the memory budget allows.
    pub(super) extra_result_bytes: usize,
    /// Whether a record of the batch has exceeded the limits on merges.
    pub(super) has_shortened_record: bool,
    stored_sources: HashMap<SequenceNumber, Bytes>,
    /// By operation index, with `Update::stored`.
    results: HashMap<u32, (Bytes, MergeResult)>,
    /// The memory ranges of the sources in `results` that were merged without the lock.
    deferred_results: dunlin_core::HashSet<(usize, usize)>,
    pending_updates: Vec<Update>,
    has_discarded_results: bool,
    inline_bytes: usize,
}

fn create_update_limit_error() -> Error {
    format_error!(
        LimitExceeded,
        "the updated document exceeds {MAX_PARSED_BYTES} bytes when counted at each updated level"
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
    pub(super) fn start_attempt(&mut self, first_operation: u32) {
        if first_operation != self.first_operation {
            *self =
                Self { first_operation, has_shortened_record: self.has_shortened_record, ..Self::default() };
        }
        self.pending_updates.clear();
        (self.inline_bytes, self.has_discarded_results) = (0, false);
    }

    /// Frees the sources and the results of a record that has been logged.
    pub(crate) fn release_record(&mut self) {
        self.stored_sources.clear();
        self.discard_results();
    }

    /// Gives the row with `sequence` the same `Bytes` in every attempt, even if it has moved to another segment.
    /// An empty `source` was not read.
    pub(crate) fn intern_source(&mut self, sequence: SequenceNumber, source: &mut Bytes) {
        match self.stored_sources.entry(sequence).or_default() {
            interned if interned.is_empty() => *interned = source.clone(),
            interned => *source = interned.clone(),
        }
    }

    fn find_result(&self, operation_index: u32, stored: &Bytes) -> Option<&MergeResult> {
        let (merged_into, result) = self.results.get(&operation_index)?;
        (get_memory_range(merged_into) == get_memory_range(stored)).then_some(result)
    }

    /// An update that becomes pending is reported as changing nothing, and voids the attempt.
    pub(super) fn merge_or_defer(&mut self, update: Update) -> MergeResult {
        if let Some(result) = self.find_result(update.operation_index, &update.stored) {
            return result.clone();
        }
        let updates = std::slice::from_ref(&update);
        let Some(merged) = merge_updates(&update.stored, updates, &mut self.inline_bytes, MAX_INLINE_BYTES)
        else {
            self.pending_updates.push(update);
            return Ok(None);
        };
        let result = merged.map(|merged| merged.document);
        self.results.insert(update.operation_index, (update.stored, result.clone()));
        result
    }

    pub(super) fn count_pending_updates(&self) -> usize {
        self.pending_updates.len()
    }

    /// The length of the stored sources of the pending updates.
    pub(crate) fn count_pending_bytes(&self) -> usize {
        let ranges = self.pending_updates.iter().map(|update| get_memory_range(&update.stored));
        dunlin_core::HashSet::from_iter(ranges).into_iter().map(|(_, length)| length).sum()
    }

    pub(super) fn is_attempt_void(&self) -> bool {
        self.has_discarded_results || !self.pending_updates.is_empty()
    }

    pub(super) fn is_deferred_result(&self, source: &Bytes) -> bool {
        self.deferred_results.contains(&get_memory_range(source))
    }

    /// For an attempt that ends before `end_operation`.
    pub(super) fn shorten_record(&mut self) {
        if !self.deferred_results.is_empty() {
            self.discard_results();
            self.pending_updates.clear();
            self.has_discarded_results = true;
        }
    }

    /// A result may include updates after the new end of the record.
    fn discard_results(&mut self) {
        self.results.clear();
        self.deferred_results.clear();
    }

    /// Fails only if `memory` cannot hold the results. It moves the end of the record before the updates that exceed its limits.
    pub(crate) fn merge_pending_updates(&mut self, memory: &MemoryReservation) -> Result<()> {
        // Consecutive updates of one document were all deferred with its first source.
        let mut updates_by_source = IndexMap::<_, Vec<Update>>::new();
        for update in std::mem::take(&mut self.pending_updates) {
            self.results.remove(&update.operation_index);
            updates_by_source.entry(get_memory_range(&update.stored)).or_default().push(update);
        }
        let mut result_bytes: usize =
            self.results.values().map(|(stored, result)| count_new_bytes(stored, result)).sum();
        if self.extra_result_bytes > 0 && memory.grow_to(MAX_RESULT_BYTES + self.extra_result_bytes).is_err()
        {
            self.extra_result_bytes = 0;
        }
        let (max_result_bytes, mut parsed_bytes) = (MAX_RESULT_BYTES + self.extra_result_bytes, 0);
        for (source_index, updates) in updates_by_source.values().enumerate() {
            let (mut stored, mut remaining_updates) = (updates[0].stored.clone(), &updates[..]);
            let mut max_step_count = updates.len();
            let mut step_count = max_step_count;
            while let Some(step) = remaining_updates.chunks(step_count.min(max_step_count)).next() {
                let operation_index = step[0].operation_index;
                if operation_index > self.first_operation
                    && (result_bytes > max_result_bytes || parsed_bytes > MAX_PARSED_BYTES)
                {
                    // The next attempt joins the steps of a bisection, which leaves room for the other documents.
                    let is_bisecting = max_step_count > 1 && remaining_updates.len() < updates.len();
                    let next_source = updates_by_source.get_index(source_index + 1).filter(|_| !is_bisecting);
                    let next_operation =
                        next_source.map_or(u32::MAX, |(_, updates)| updates[0].operation_index);
                    self.end_operation = Some(operation_index.min(next_operation));
                    self.has_shortened_record = true;
                    self.discard_results();
                    return Ok(());
                }
                let mut step_bytes = 0;
                let merged = merge_updates(&stored, step, &mut step_bytes, MAX_PARSED_BYTES);
                if merged.is_none() {
                    // Each step of a bisection could parse `MAX_PARSED_BYTES` again.
                    max_step_count = 1;
                }
                let merged = merged.unwrap_or_else(|| Err(create_update_limit_error()));
                if merged.is_err() && step.len() > 1 {
                    // Only the updates that cause the error may fail. Bisection finds them with few intermediate versions.
                    step_count = step.len() / 2;
                    continue;
                }
                step_count = if merged.is_ok() { 2 * step.len() } else { 1 };
                parsed_bytes += step_bytes;
                for (position, update) in step.iter().enumerate() {
                    let result = (merged.as_ref().map_err(Error::clone))
                        .map(|merged| merged.document.clone().filter(|_| merged.has_changes[position]));
                    result_bytes += count_new_bytes(&stored, &result);
                    self.results.insert(update.operation_index, (stored.clone(), result.clone()));
                    if let Ok(Some((source, _))) = result {
                        self.deferred_results.insert(get_memory_range(&source));
                        stored = source;
                    }
                }
                memory.grow_to(result_bytes)?;
                remaining_updates = &remaining_updates[step.len()..];
            }
        }
        Ok(())
    }
}

/// The length of the source in `result`, unless that is `stored` itself.
fn count_new_bytes(stored: &Bytes, result: &MergeResult) -> usize {
    match result {
        Ok(Some((source, _))) if get_memory_range(source) != get_memory_range(stored) => source.len(),
        _ => 0,
    }
}

struct MergedUpdates {
    /// The last version's source and `@timestamp`, or `None` if no update changes anything.
    document: Option<(Bytes, Option<Timestamp>)>,
    /// One per update.
    has_changes: Vec<bool>,
}

/// `updates` must not be empty. Returns `None` if `parsed_bytes` would exceed `max_bytes`.
fn merge_updates(
    stored: &[u8],
    updates: &[Update],
    parsed_bytes: &mut usize,
    max_bytes: usize,
) -> Option<Result<MergedUpdates>> {
    let mut merge_all = || -> serde_json::Result<_> {
        let mut root = DocumentNode::new(stored);
        let has_changes =
            updates.iter().map(|update| root.merge_object(&update.partial, parsed_bytes, max_bytes));
        let has_changes = has_changes.collect::<Result<Vec<_>, _>>()?;
        let mut source = root.is_changed.then(|| Vec::with_capacity(stored.len()));
        source.iter_mut().for_each(|source| root.write_json(source));
        Ok((source, has_changes))
    };
    let (source, has_changes) = match merge_all() {
        _ if *parsed_bytes > max_bytes => return None,
        Ok(merged) => merged,
        Err(error) => {
            return Some(Err(format_error!(InvalidDocument, "cannot merge the partial document: {error}")));
        }
    };
    let read_source_timestamp =
        |source: &[u8]| read_timestamp(source, updates[0].timestamp_format.as_deref());
    let validate_source = |source: Vec<u8>| {
        // A version without a `@timestamp` keeps that of the version before it.
        let mut earlier_updates = updates.iter().rev().skip(1);
        let timestamp = read_source_timestamp(&source)?
            .or_else(|| earlier_updates.find_map(|update| read_source_timestamp(&update.partial).ok()?));
        Ok((source.into_boxed_slice().into(), timestamp))
    };
    Some(source.map(validate_source).transpose().map(|document| MergedUpdates { document, has_changes }))
}

/// A JSON value that is parsed only as far as partial documents descend into it.
struct DocumentNode<'a> {
    text: &'a [u8],
    members: Option<IndexMap<String, Member<'a>>>,
    /// Whether `members` differ from `text`.
    is_changed: bool,
}

/// A key with all its values. Loggers repeat a key when a field is added twice, and every value is searchable.
struct Member<'a> {
    quoted_key: &'a str,
    values: SmallVec<[DocumentNode<'a>; 1]>,
}

impl<'a> DocumentNode<'a> {
    fn new(text: &'a [u8]) -> Self {
        Self { text, members: None, is_changed: false }
    }

    fn is_object(&self) -> bool {
        self.text.starts_with(b"{")
    }

    fn parse_members(text: &'a [u8]) -> serde_json::Result<IndexMap<String, Member<'a>>> {
        let mut members = IndexMap::new();
        for (key, value) in list_raw_members(text)? {
            let create_member = || Member { quoted_key: key.get(), values: SmallVec::new() };
            let member = members.entry(decode_raw_key(key)).or_insert_with(create_member);
            member.values.push(Self::new(value.get().as_bytes()));
        }
        Ok(members)
    }

    fn write_json(&self, output: &mut Vec<u8>) {
        let Some(members) = self.members.as_ref().filter(|_| self.is_changed) else {
            return output.extend_from_slice(self.text);
        };
        let mut separator = b'{';
        for Member { quoted_key, values } in members.values() {
            for value in values {
                output.push(std::mem::replace(&mut separator, b','));
                output.extend_from_slice(quoted_key.as_bytes());
                output.push(b':');
                value.write_json(output);
            }
        }
        output.push(b'}');
    }

    /// Returns whether `partial` changes anything, and stops once `parsed_bytes` exceeds `max_bytes`. Both values must be
    /// validated JSON objects, which bounds the recursion.
    fn merge_object(
        &mut self,
        partial: &'a [u8],
        parsed_bytes: &mut usize,
        max_bytes: usize,
    ) -> serde_json::Result<bool> {
        *parsed_bytes += partial.len() + if self.members.is_none() { self.text.len() } else { 0 };
        if *parsed_bytes > max_bytes {
            return Ok(false);
        }
        let members = match &mut self.members {
            Some(members) => members,
            None => self.members.insert(Self::parse_members(self.text)?),
        };
        let mut has_changes = false;
        for (key, update) in Self::parse_members(partial)? {
            let is_replaced = match members.get_mut(&key) {
                Some(Member { values, .. })
                    if values.iter().any(Self::is_object) && update.values.iter().all(Self::is_object) =>
                {
                    has_changes |= !values.iter().all(Self::is_object);
                    values.retain(|value| value.is_object());
                    for value in values {
                        for object in &update.values {
                            has_changes |= value.merge_object(object.text, parsed_bytes, max_bytes)?;
                            if *parsed_bytes > max_bytes {
                                return Ok(false);
                            }
                        }
                    }
                    false
                }
                Some(Member { values, .. }) => {
                    *parsed_bytes += values.iter().map(|value| value.text.len()).sum::<usize>();
                    values.len() != update.values.len()
                        || !values
                            .iter()
                            .zip(&update.values)
                            .all(|(old, new)| is_same_value(old.text, new.text))
                }
                None => true,
            };
            if is_replaced {
                members.insert(key, update);
                has_changes = true;
            }
        }
        self.is_changed |= has_changes;
        Ok(has_changes)
    }
}

/// Rewrites each number of the valid JSON `text` as a string that starts with `n`, and prefixes each string with `s`.
fn quote_numbers(text: &[u8]) -> Vec<u8> {
    let (mut output, mut bytes) = (Vec::with_capacity(text.len()), text.iter().copied().peekable());
    let mut is_in_string = false;
    while let Some(byte) = bytes.next() {
        if !is_in_string && matches!(byte, b'-' | b'0'..=b'9') {
            output.extend([b'"', b'n', byte]);
            output.extend(std::iter::from_fn(|| bytes.next_if(|byte| b"0123456789+-.eE".contains(byte))));
            output.push(b'"');
            continue;
        }
        output.push(byte);
        if byte == b'\\' {
            output.extend(bytes.next());
        } else if byte == b'"' {
            is_in_string = !is_in_string;
            output.extend(is_in_string.then_some(b's'));
        }
    }
    output
}

/// Ignores white space and the order of keys. Numbers are compared as text, since parsing rounds long ones and equates
/// -0.0 with 0.0.
fn is_same_value(left: &[u8], right: &[u8]) -> bool {
    // A parsed value has lost a repeated key's earlier values, and with them a colon.
    let count_colons = |text: &[u8]| text.iter().filter(|&&byte| byte == b':').count();
    let parse_value = |text| {
        let value = serde_json::from_slice::<serde_json::Value>(&quote_numbers(text)).ok()?;
        (count_colons(value.to_string().as_bytes()) >= count_colons(text)).then_some(value)
    };
    // This rejects most changed numbers without parsing.
    let sum_digits = |text: &[u8]| {
        text.iter().filter(|byte| byte.is_ascii_digit()).map(|&byte| u64::from(byte)).sum::<u64>()
    };
    left == right
        || (sum_digits(left) == sum_digits(right)
            && parse_value(left).is_some_and(|left| Some(left) == parse_value(right)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merge_texts(stored: &str, partial: &str) -> Option<String> {
        merge_all_texts(stored, &[partial]).0
    }

    fn merge_all_texts(stored: &str, partials: &[&str]) -> (Option<String>, Vec<bool>) {
        let create_update = |partial: &&str| Update {
            operation_index: 0,
            stored: Bytes::new(),
            partial: partial.to_string().into(),
            timestamp_format: None,
        };
        let updates: Vec<_> = partials.iter().map(create_update).collect();
        let merged = merge_updates(stored.as_bytes(), &updates, &mut 0, usize::MAX).unwrap().unwrap();
        (merged.document.map(|(source, _)| String::from_utf8(source.into()).unwrap()), merged.has_changes)
    }

    fn generate_object(random: &mut fastrand::Rng, depth: u32) -> String {
        let generate_member = |_| {
            let key = random.char('a'..='c');
            match random.u32(..4) {
                2.. if depth > 0 => format!(r#""{key}": {}"#, generate_object(random, depth - 1)),
                number => format!(r#""{key}": {number}"#),
            }
        };
        format!("{{{}}}", (0..2).map(generate_member).collect::<Vec<_>>().join(", "))
    }

    #[test]
    fn merging_updates_together_equals_merging_them_one_by_one() {
        let random = &mut fastrand::Rng::with_seed(1);
        for _ in 0..2_000 {
            let [stored, partials @ ..] = [(); 6].map(|()| generate_object(random, 3));
            let (partials, mut expected_source) = (partials.each_ref().map(String::as_str), stored.clone());
            let expected_changes = partials.map(|partial| {
                merge_texts(&expected_source, partial).map(|merged| expected_source = merged).is_some()
            });
            let (source, has_changes) = merge_all_texts(&stored, &partials);
            assert_eq!((source.unwrap_or(stored), has_changes), (expected_source, expected_changes.into()));
        }
    }

    #[test]
    fn merges_objects_and_replaces_other_values() {
        let merged =
            merge_texts(r#"{"a":{"b":1,"c":[1]},"d":1.50,"e":{}}"#, r#"{"a":{"c":[2]},"e":null,"f":1}"#);
        assert_eq!(merged.unwrap(), r#"{"a":{"b":1,"c":[2]},"d":1.50,"e":null,"f":1}"#);
    }

    #[test]
    fn keeps_repeated_and_unusual_keys() {
        for (stored, partial, expected) in [
            (r#"{"a":1,"a":2,"\ud83d":3}"#, r#"{"b":1,"b":2}"#, r#"{"a":1,"a":2,"\ud83d":3,"b":1,"b":2}"#),
            (r#"{"a":1,"a":2}"#, r#"{"\u0061":2}"#, r#"{"\u0061":2}"#),
            (r#"{"a":{"x":1,"y":1},"a":{"x":2}}"#, r#"{"a":{"x":3}}"#, r#"{"a":{"x":3,"y":1},"a":{"x":3}}"#),
            (r#"{"a":-0.0}"#, r#"{"a":0.0}"#, r#"{"a":0.0}"#),
        ] {
            assert_eq!(merge_texts(stored, partial).as_deref(), Some(expected));
        }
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
            merger.start_attempt(0);
            assert!(merger.merge_or_defer(create_update()).unwrap().is_none());
            merger.merge_pending_updates(&MemoryReservation::create_unlimited()).unwrap();
            merger.start_attempt(0);
            let (source, _) = merger.merge_or_defer(create_update()).unwrap().unwrap();
            assert!(source == [&stored[..stored.len() - 1], br#","b":1}"#].concat());
        }
    }

    #[test]
    fn ignores_the_order_of_keys_inside_arrays() {
        let stored = r#"{"a":[{"x":1,"y":-2.5,"z":"3\"4"},7]}"#;
        assert_eq!(merge_texts(stored, r#"{"a":[{"z":"3\"4","y":-2.5,"x":1},7]}"#), None);
        for partial in [
            r#"{"a":[{"z":"3\"4","y":1,"x":-2.5},7]}"#,
            r#"{"a":[{"z":"3\"4","y":-2.5,"x":"n1"},7]}"#,
            r#"{"a":[7,{"x":1,"y":-2.5,"z":"3\"4"}]}"#,
        ] {
            assert_eq!(merge_texts(stored, partial).as_deref(), Some(partial));
        }
        assert!(
            merge_texts(r#"{"a":[100000000000000000000012]}"#, r#"{"a":[100000000000000000000021]}"#)
                .is_some()
        );
    }

    #[test]
    fn detects_only_real_noops() {
        assert_eq!(merge_texts(r#"{"a":{"b":[1,2]},"c":1}"#, r#"{"a": {"b": [1, 2]}}"#), None);
        assert!(
            merge_texts(r#"{"a":100000000000000000000001}"#, r#"{"a":100000000000000000000002}"#).is_some()
        );
    }
}
