//! Counts terms that arrive in no order.

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::TermRun;
use crate::value::widen_hash;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TermTable {
    /// Distinct, in order of insertion.
    pub terms: TermRun,
    /// The index of each term with the low half of its hash. It is rebuilt after deserialization.
    #[serde(skip)]
    indexes: HashTable<(u32, u32)>,
}

impl TermTable {
    pub fn add_terms(&mut self, others: &TermRun) {
        if self.indexes.len() != self.terms.entries.len() {
            let deserialized = std::mem::take(self);
            self.add_terms(&deserialized.terms);
        }
        let Self { terms, indexes } = self;
        terms.metric_count = others.metric_count;
        // Hashing first lets the cache misses of consecutive look-ups overlap.
        let hashes: Vec<_> = others.list_entries(0).map(|entry| xxh3_64(entry.get_term()) as u32).collect();
        indexes.reserve(hashes.len().saturating_sub(indexes.len()), |slot| widen_hash(slot.1));
        for (entry, hash) in others.list_entries(0).zip(hashes) {
            let is_equal = |slot: &(u32, u32)| {
                slot.1 == hash
                    && terms.get_entry(slot.0 as usize).is_some_and(|own| own.get_term() == entry.get_term())
            };
            match indexes.find(widen_hash(hash), is_equal) {
                Some(slot) => terms.add_to_entry(slot.0 as usize, entry),
                None => {
                    let slot = (terms.entries.len() as u32, hash);
                    indexes.insert_unique(widen_hash(hash), slot, |slot| widen_hash(slot.1));
                    terms.push_entry(entry);
                }
            }
        }
    }

    pub fn get_heap_size(&self) -> usize {
        self.terms.get_heap_size() + self.indexes.allocation_size()
    }
}
