//! Assigns rows to the keys of a composite aggregation.
//!
//! Invariant: only the keys that can still be on the requested page are held, so memory does not grow with
//! the data.

use std::cmp::Ordering;
use std::ops::Range;

use dunlin_core::{HashMap, Result, check_step, is_step_interrupted};

use super::aggregate::WORK_PER_COLLECTION;
use super::keys::{EXCLUDED, KeyReader};
use super::partition::Partition;
use super::rows::Rows;
use crate::partial::create_memory_error;
use crate::plan::aggregation::KeySource;
use crate::{CompositeAggregation, Value};

/// The combinations of the values of multi-valued fields in one row group.
const MAX_COMBINATION_COUNT: usize = 1 << 22;
/// A source forgets its keys between calls once it has more than this many.
const MAX_RETAINED_KEY_COUNT: usize = 1 << 16;

pub(crate) struct CompositeReader<'a> {
    request: &'a CompositeAggregation,
    after: Option<&'a [Value]>,
    pub readers: Vec<KeyReader<'a>>,
    /// The first `size` keys so far, in order, with their ids.
    pub page: Vec<(Vec<Value>, u32)>,
    /// The ids of the keys that the last call moved off the page. The caller clears their buckets.
    pub evicted_ids: Vec<u32>,
    free_ids: Vec<u32>,
    pub id_count: u32,
}

/// Some of the rows of one key.
pub(crate) struct KeyPart {
    pub id: u32,
    pub row_count: u32,
    /// A range of `KeyParts::rows`.
    pub rows: Range<usize>,
}

/// Rows, split by the distinct keys of the first few sources.
#[derive(Default)]
pub(crate) struct KeyParts {
    /// By id: one key id for each source, concatenated.
    key_ids: Vec<u32>,
    pub parts: Vec<KeyPart>,
    /// Empty if only counts are needed.
    pub rows: Vec<u32>,
}

impl<'a> CompositeReader<'a> {
    pub fn new(
        request: &'a CompositeAggregation,
        sources: &'a [KeySource],
        after: Option<&'a [Value]>,
    ) -> Self {
        let (page, evicted_ids, free_ids) = Default::default();
        Self {
            request,
            after,
            readers: sources.iter().map(KeyReader::new).collect(),
            page,
            evicted_ids,
            free_ids,
            id_count: 0,
        }
    }

    fn read_values(&self, key_ids: &[u32]) -> Vec<&Value> {
        self.readers.iter().zip(key_ids).map(|(reader, &id)| &reader.get_keys()[id as usize]).collect()
    }

    /// Whether a key that starts with `prefix` can be on the page.
    fn accepts_prefix(&self, prefix: &[&Value]) -> bool {
        let least_ordering =
            if prefix.len() == self.readers.len() { Ordering::Greater } else { Ordering::Equal };
        let last = self.page.get(self.request.size as usize - 1);
        self.after.is_none_or(|after| self.request.compare_values(prefix, after) >= least_ordering)
            && last.is_none_or(|last| self.request.compare_values(prefix, &last.0).is_le())
    }

    /// Splits `inputs`, the rows of each prefix of `length` sources, by the next source.
    fn extend_prefixes<'b>(
        &mut self,
        (prefix_key_ids, length): (&[u32], usize),
        inputs: impl Iterator<Item = (u32, Rows<'b>)>,
        needs_rows: bool,
        partition: &mut Partition,
    ) -> Result<KeyParts> {
        if self.readers[length].get_keys().len() > MAX_RETAINED_KEY_COUNT {
            self.readers[length].take_keys();
        }
        let (mut extended, mut ids) = (KeyParts::default(), HashMap::default());
        let mut new_parts = Vec::new();
        for (prefix_id, rows) in inputs {
            check_step(WORK_PER_COLLECTION)?;
            self.readers[length].split_rows(rows, needs_rows, partition, |id, row_count, rows| {
                let start = extended.rows.len();
                extended.rows.extend_from_slice(rows);
                new_parts.push(KeyPart { id, row_count, rows: start..extended.rows.len() });
                Ok(())
            })?;
            for part in new_parts.drain(..) {
                let id = *ids.entry((prefix_id, part.id)).or_insert_with(|| {
                    let start = extended.key_ids.len();
                    extended.key_ids.extend(
                        prefix_key_ids[prefix_id as usize * length..][..length].iter().chain([&part.id]),
                    );
                    if self.accepts_prefix(&self.read_values(&extended.key_ids[start..])) {
                        return (start / (length + 1)) as u32;
                    }
                    extended.key_ids.truncate(start);
                    EXCLUDED
                });
                extended.parts.extend((id != EXCLUDED).then_some(KeyPart { id, ..part }));
            }
            let part_count = extended.parts.len().max(extended.rows.len());
            if part_count.max(ids.len()).max(extended.key_ids.len() / 8) > MAX_COMBINATION_COUNT {
                return Err(create_memory_error());
            }
        }
        Ok(extended)
    }

    /// Splits `rows` by the keys that are on the page. The parts have no rows unless `needs_rows`.
    pub fn split_rows(
        &mut self,
        rows: Rows,
        needs_rows: bool,
        partition: &mut Partition,
    ) -> Result<KeyParts> {
        self.free_ids.append(&mut self.evicted_ids);
        let last_source = self.readers.len() - 1;
        let mut split = self.extend_prefixes(
            (&[], 0),
            [(0, rows)].into_iter(),
            needs_rows || last_source > 0,
            partition,
        )?;
        for length in 1..=last_source {
            let inputs = split.parts.iter().map(|part| (part.id, Rows::List(&split.rows[part.rows.clone()])));
            split = self.extend_prefixes(
                (&split.key_ids, length),
                inputs,
                needs_rows || length < last_source,
                partition,
            )?;
        }
        let ids = self.update_page(&split.key_ids);
        split.parts.retain_mut(|part| {
            part.id = ids[part.id as usize];
            part.id != EXCLUDED
        });
        Ok(split)
    }

    /// Merges distinct whole keys into the page, and returns the id of each.
    fn update_page(&mut self, key_ids: &[u32]) -> Vec<u32> {
        let (request, size) = (self.request, self.request.size as usize);
        let mut old_page = std::mem::take(&mut self.page).into_iter().peekable();
        let (mut free_ids, mut id_count) = (std::mem::take(&mut self.free_ids), self.id_count);
        let mut keys: Vec<(Vec<&Value>, usize)> =
            key_ids.chunks(self.readers.len()).map(|ids| self.read_values(ids)).zip(0..).collect();
        let mut ids = vec![EXCLUDED; keys.len()];
        if keys.len() > size {
            keys.select_nth_unstable_by(size, |left, right| request.compare_values(&left.0, &right.0));
            keys.truncate(size);
        }
        keys.sort_unstable_by(|left, right| request.compare_values(&left.0, &right.0));
        let mut page = Vec::new();
        for (key, index) in keys {
            page.extend(std::iter::from_fn(|| {
                old_page.next_if(|entry| request.compare_values(&key, &entry.0).is_gt())
            }));
            if page.len() >= size || is_step_interrupted(key.len()) {
                break;
            }
            let entry = old_page
                .next_if(|entry| request.compare_values(&key, &entry.0).is_eq())
                .unwrap_or_else(|| {
                    let id = free_ids.pop().unwrap_or(id_count);
                    id_count = id_count.max(id + 1);
                    (key.into_iter().cloned().collect(), id)
                });
            ids[index] = entry.1;
            page.push(entry);
        }
        page.extend(old_page);
        self.evicted_ids.extend(page.drain(size.min(page.len())..).map(|entry| entry.1));
        (self.page, self.free_ids, self.id_count) = (page, free_ids, id_count);
        ids
    }
}
