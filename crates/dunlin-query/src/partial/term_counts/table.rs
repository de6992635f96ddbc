//! Counts terms that arrive in no order.
//!
//! The result of one segment is merged into another at once, so its terms are only appended, and hashed by that merge.

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Entry, TermRun};
use crate::partial::PartialStats;
use crate::value::widen_hash;

/// Appended terms are deduplicated once their text has this size.
const MAX_PENDING_BYTES: usize = 512 << 10;
/// The terms that are hashed before any is looked up, so that the cache misses of their look-ups overlap.
const BATCH_LENGTH: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TermTable {
    /// Distinct, in order of insertion.
    pub terms: TermRun,
    /// Further terms, which may repeat.
    pub pending_terms: TermRun,
    /// The index of each of `terms` with the low half of its hash. It is rebuilt after deserialization.
    #[serde(skip)]
    indexes: HashTable<(u32, u32)>,
}

impl TermTable {
    #[inline]
    pub fn append_term(&mut self, term: &[u8], count: u64, stats: &[PartialStats]) {
        self.pending_terms.metric_count = stats.len();
        self.pending_terms.push_term(term, count, stats);
        if self.pending_terms.text.len() > MAX_PENDING_BYTES {
            self.insert_pending_terms();
        }
    }

    pub fn insert_pending_terms(&mut self) {
        let pending_terms = std::mem::take(&mut self.pending_terms);
        self.insert_terms(&pending_terms);
    }

    pub fn insert_terms(&mut self, others: &TermRun) {
        if others.entries.is_empty() {
            return;
        }
        if self.indexes.len() != self.terms.entries.len() {
            let deserialized = std::mem::take(&mut self.terms);
            self.indexes.clear();
            self.insert_terms(&deserialized);
        }
        let Self { terms, indexes, .. } = self;
        terms.metric_count = others.metric_count;
        indexes.reserve(others.entries.len().saturating_sub(indexes.len()), |slot| widen_hash(slot.1));
        let mut batch: Vec<(Entry, u32, Option<u32>)> = Vec::with_capacity(BATCH_LENGTH);
        for start in (0..others.entries.len()).step_by(BATCH_LENGTH) {
            let entries = others.list_entries(start).take(BATCH_LENGTH);
            batch.extend(entries.map(|entry| (entry, xxh3_64(entry.get_term()) as u32, None)));
            for (_, hash, index) in &mut batch {
                *index = indexes.find(widen_hash(*hash), |slot| slot.1 == *hash).map(|slot| slot.0);
            }
            for (entry, hash, index) in batch.drain(..) {
                let has_term = |index: &u32| {
                    terms.get_entry(*index as usize).is_some_and(|own| own.get_term() == entry.get_term())
                };
                let find_index =
                    || indexes.find(widen_hash(hash), |slot| slot.1 == hash && has_term(&slot.0));
                match index.filter(has_term).or_else(|| find_index().map(|slot| slot.0)) {
                    Some(index) => terms.add_to_entry(index as usize, entry),
                    None => {
                        let slot = (terms.entries.len() as u32, hash);
                        indexes.insert_unique(widen_hash(hash), slot, |slot| widen_hash(slot.1));
                        terms.push_entry(entry);
                    }
                }
            }
        }
    }

    pub fn get_heap_size(&self) -> usize {
        self.terms.get_heap_size() + self.pending_terms.get_heap_size() + self.indexes.allocation_size()
    }
}
