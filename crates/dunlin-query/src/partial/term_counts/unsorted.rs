//! Counts terms that arrive in no order, such as whole messages.
//!
//! Most such terms occur once, so a merge only shares blocks of them. Equal terms are combined when the result is read,
//! or when a sample of the hashes shows that this would halve it. See `journal/first-executions.md`.
//!
//! Invariant: the count of a term is the sum of its entries in all blocks.

use std::sync::Arc;

use dunlin_core::HashSet;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Entry, TermRun};
use crate::partial::PartialStats;
use crate::value::widen_hash;

/// A block is sealed once its text has this size.
const BLOCK_TEXT_BYTES: usize = 15 << 10;
/// One distinct term in this many is sampled.
const SAMPLE_INTERVAL: u32 = 64;
/// Fewer entries are never combined early.
const MIN_COMBINED_ENTRY_COUNT: usize = 4_096;
/// About one unique term in this many is mistaken for a repeated one.
const FILTER_BITS_PER_ENTRY: usize = 16;
/// The slots that bound counts fit the second-level cache.
const MAX_SLOT_COUNT: usize = 1 << 17;
/// The slots whose terms are combined, for each requested term.
const CANDIDATES_PER_TERM: usize = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Block {
    terms: TermRun,
    /// Parallel to `terms`: the low half of each one's hash.
    hashes: Vec<u32>,
}

impl Block {
    fn list_entries(&self) -> impl Iterator<Item = (Entry<'_>, u32)> {
        self.terms.list_entries(0).zip(self.hashes.iter().copied())
    }

    #[inline(always)]
    fn push_entry(&mut self, entry: Entry, hash: u32) {
        self.terms.metric_count = entry.stats.len();
        self.terms.push_entry(entry);
        self.hashes.push(hash);
    }

    fn get_heap_size(&self) -> usize {
        self.terms.get_heap_size() + self.hashes.capacity() * size_of::<u32>()
    }
}

/// Tells the hashes that were added once from the others, without a miss of the second-level cache for each.
struct RepeatFilter {
    /// A bit for the hashes that were added, and one for those that were added again.
    words: Vec<[u32; 2]>,
}

impl RepeatFilter {
    #[inline(always)]
    fn locate_hash(&self, hash: u32) -> (usize, u32) {
        ((hash / 32) as usize & (self.words.len() - 1), 1 << (hash % 32))
    }

    #[inline(always)]
    fn add_hash(&mut self, hash: u32) {
        let (index, bit) = self.locate_hash(hash);
        let [added, repeated] = self.words[index];
        self.words[index] = [added | bit, repeated | added & bit];
    }

    #[inline(always)]
    fn may_repeat(&self, hash: u32) -> bool {
        let (index, bit) = self.locate_hash(hash);
        self.words[index][1] & bit != 0
    }
}

/// A view of [`UnsortedTerms`] that has each term once.
pub(super) struct DistinctTerms<'a> {
    source: &'a UnsortedTerms,
    filter: RepeatFilter,
    /// The terms that `filter` does not prove to be unique.
    combined: Block,
}

impl DistinctTerms<'_> {
    pub fn list_entries(&self) -> impl Iterator<Item = (Entry<'_>, u32)> {
        let entries = self.source.list_blocks().flat_map(Block::list_entries);
        // The largest counts come first, so that a selection by count compares few terms.
        self.combined.list_entries().chain(entries.filter(|(_, hash)| !self.filter.may_repeat(*hash)))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct UnsortedTerms {
    sealed_blocks: Vec<Arc<Block>>,
    /// The heap size of `sealed_blocks`.
    sealed_bytes: usize,
    open_block: Block,
    entry_count: usize,
    /// `entry_count` when equal terms were last combined.
    combined_entry_count: usize,
    sampled_hashes: HashSet<u32>,
}

impl UnsortedTerms {
    fn list_blocks(&self) -> impl Iterator<Item = &Block> {
        self.sealed_blocks.iter().map(Arc::as_ref).chain([&self.open_block])
    }

    #[inline(always)]
    fn push_entry(&mut self, entry: Entry, hash: u32) {
        self.open_block.push_entry(entry, hash);
        self.entry_count += 1;
        if hash <= u32::MAX / SAMPLE_INTERVAL {
            self.sampled_hashes.insert(hash);
        }
        if self.open_block.terms.text.len() >= BLOCK_TEXT_BYTES {
            self.seal_block();
        }
    }

    fn seal_block(&mut self) {
        let capacity = self.open_block.hashes.len() * 9 / 8;
        let terms =
            TermRun::with_capacity(capacity, BLOCK_TEXT_BYTES + 512, self.open_block.terms.metric_count);
        let block =
            std::mem::replace(&mut self.open_block, Block { terms, hashes: Vec::with_capacity(capacity) });
        self.sealed_bytes += block.get_heap_size();
        self.sealed_blocks.push(Arc::new(block));
    }

    #[inline]
    pub fn add_term(&mut self, term: &[u8], count: u64, stats: &[PartialStats]) {
        self.push_entry(Entry { padded_term: term, length: term.len(), count, stats }, xxh3_64(term) as u32);
        self.limit_repeats();
    }

    pub fn add_run(&mut self, run: &TermRun) {
        run.list_entries(0).for_each(|entry| self.add_term(entry.get_term(), entry.count, entry.stats));
    }

    pub fn merge(&mut self, other: &Self) {
        self.sealed_blocks.extend_from_slice(&other.sealed_blocks);
        self.sealed_bytes += other.sealed_bytes;
        self.entry_count += other.sealed_blocks.iter().map(|block| block.hashes.len()).sum::<usize>();
        self.sampled_hashes.extend(&other.sampled_hashes);
        other.open_block.list_entries().for_each(|(entry, hash)| self.push_entry(entry, hash));
        self.limit_repeats();
    }

    /// Keeps the entries below about twice the distinct terms, at an amortized constant cost for each.
    #[inline(always)]
    fn limit_repeats(&mut self) {
        let distinct_count =
            self.combined_entry_count.max(self.sampled_hashes.len() * SAMPLE_INTERVAL as usize);
        if self.entry_count > MIN_COMBINED_ENTRY_COUNT + 2 * distinct_count {
            self.combine_entries();
        }
    }

    #[cold]
    fn combine_entries(&mut self) {
        let mut combined = Self::default();
        self.find_distinct_terms().list_entries().for_each(|(entry, hash)| combined.push_entry(entry, hash));
        *self = Self { combined_entry_count: combined.entry_count, ..combined };
    }

    pub fn find_distinct_terms(&self) -> DistinctTerms<'_> {
        let entry_count: usize = self.list_blocks().map(|block| block.hashes.len()).sum();
        let word_count = (entry_count * FILTER_BITS_PER_ENTRY / 48).next_power_of_two();
        let mut filter = RepeatFilter { words: vec![[0; 2]; word_count] };
        self.list_blocks().flat_map(|block| &block.hashes).for_each(|&hash| filter.add_hash(hash));
        let combined = self.combine_selected_terms(|hash| filter.may_repeat(hash));
        DistinctTerms { source: self, filter, combined }
    }

    /// Distinct terms among which are the `size` most frequent ones of those that have `min_count`, and the sum of all counts.
    /// `None` if those do not stand out. The sum of the counts in a slot of hashes bounds each one, so the text of other terms
    /// is never read.
    pub fn find_frequent_terms(&self, size: usize, min_count: u64) -> Option<(TermRun, u64)> {
        let slot_count = self
            .list_blocks()
            .map(|block| block.hashes.len())
            .sum::<usize>()
            .next_power_of_two()
            .min(MAX_SLOT_COUNT);
        let rank = size.checked_mul(CANDIDATES_PER_TERM).filter(|&rank| rank < slot_count / 4)?;
        let (mut slots, mut total) = (vec![0_u32; slot_count], 0_u64);
        for block in self.list_blocks() {
            for (&hash, &(_, count)) in block.hashes.iter().zip(&block.terms.entries) {
                let slot = &mut slots[hash as usize & (slot_count - 1)];
                (*slot, total) =
                    (slot.saturating_add(count.try_into().unwrap_or(u32::MAX)), total.saturating_add(count));
            }
        }
        let min_count = u32::try_from(min_count).unwrap_or(u32::MAX);
        let mut sums = slots.clone();
        sums.retain(|&sum| sum >= min_count);
        let min_sum = match rank < sums.len() {
            true => *sums.select_nth_unstable_by(rank, |left, right| right.cmp(left)).1,
            false => min_count,
        };
        let terms =
            self.combine_selected_terms(|hash| slots[hash as usize & (slot_count - 1)] >= min_sum).terms;
        let frequent_count = terms.entries.iter().filter(|entry| entry.1 >= min_sum.into()).count();
        (min_sum == min_count || frequent_count >= size).then_some((terms, total))
    }

    /// Distinct terms in no order, among which are all of `terms` that have a count.
    pub fn find_terms<'a>(&self, terms: impl Iterator<Item = &'a [u8]>) -> TermRun {
        let hashes = HashSet::from_iter(terms.map(|term| xxh3_64(term) as u32));
        self.combine_selected_terms(|hash| hashes.contains(&hash)).terms
    }

    /// Each term whose hash is selected, once.
    #[inline]
    fn combine_selected_terms(&self, is_selected: impl Fn(u32) -> bool) -> Block {
        // Each index in `combined` with its hash.
        let (mut combined, mut indexes) = (Block::default(), HashTable::<(u32, u32)>::new());
        let mut candidates = Vec::new();
        for block in self.list_blocks() {
            let positions = block.hashes.iter().enumerate().filter(|(_, hash)| is_selected(**hash));
            // Listing the entries first lets their cache misses overlap.
            candidates
                .extend(positions.filter_map(|(index, &hash)| Some((block.terms.get_entry(index)?, hash))));
            std::hint::black_box(
                candidates.iter().fold(0, |bits, (entry, _)| bits | entry.padded_term.first().unwrap_or(&0)),
            );
            for (entry, hash) in candidates.drain(..) {
                let has_term = |slot: &(u32, u32)| {
                    let get_own = || combined.terms.get_entry(slot.0 as usize);
                    slot.1 == hash && get_own().is_some_and(|own| own.get_term() == entry.get_term())
                };
                match indexes.find(widen_hash(hash), has_term) {
                    Some(slot) => combined.terms.add_to_entry(slot.0 as usize, entry),
                    None => {
                        let slot = (combined.hashes.len() as u32, hash);
                        indexes.insert_unique(widen_hash(hash), slot, |slot| widen_hash(slot.1));
                        combined.push_entry(entry, hash);
                    }
                }
            }
        }
        combined
    }

    pub fn get_heap_size(&self) -> usize {
        self.sealed_bytes + self.open_block.get_heap_size() + self.sampled_hashes.capacity() * 5
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_follows_the_distinct_terms() {
        for distinct_count in [50, 20_000, 300_000] {
            let mut merged = UnsortedTerms::default();
            for start in (0..300_000).step_by(3_000) {
                let mut part = UnsortedTerms::default();
                for number in start..start + 3_000 {
                    part.add_term(format!("order {} has failed", number % distinct_count).as_bytes(), 1, &[]);
                }
                merged.merge(&part);
            }
            assert!(merged.entry_count <= MIN_COMBINED_ENTRY_COUNT + 3 * distinct_count + 1_000);
            let counts: Vec<_> =
                merged.find_distinct_terms().list_entries().map(|entry| entry.0.count).collect();
            assert_eq!(counts, vec![300_000 / distinct_count as u64; distinct_count]);
        }
    }
}
