//! Rules out new client ids in memory.
//!
//! Each segment has its sorted 64-bit id hashes, so a new id is mistaken for one of `n` stored ids with
//! probability `n / 2^64`. One Bloom filter per index saves most ids the search of every segment's hashes.

use crate::accounting::{ByteCounter, Reservation};

/// The hash and the id's share of the Bloom filter.
pub(crate) const BYTES_PER_ID: usize = 11;
/// A full filter has 10.7 bits per id, and about 2% false positives.
const IDS_PER_WORD: usize = 6;

/// Building a filter of this many ids takes under a millisecond.
pub(crate) const MAX_INLINE_BUILD_COUNT: usize = 32_768;
/// A build fills this many words from all segments before the next ones, so that they stay in the CPU cache.
const BUILD_BLOCK_WORD_COUNT: usize = 32 << 10;

const SEARCH_RADIUS: usize = 12;

pub(crate) struct IdHashes {
    sorted_hashes: Box<[u64]>,
    _reservation: Reservation,
}

impl IdHashes {
    pub(crate) fn new(mut hashes: Vec<u64>, counter: &ByteCounter) -> Self {
        hashes.sort_unstable();
        Self {
            _reservation: counter.reserve_bytes(hashes.len() * BYTES_PER_ID),
            sorted_hashes: hashes.into(),
        }
    }

    pub(crate) fn count_ids(&self) -> usize {
        self.sorted_hashes.len()
    }

    pub(crate) fn get_sorted_hashes(&self) -> &[u64] {
        &self.sorted_hashes
    }

    pub(crate) fn contains_hash(&self, hash: u64) -> bool {
        let hashes = &self.sorted_hashes;
        let scale_hash = |hash: u64| ((u128::from(hash) * hashes.len() as u128) >> 64) as usize;
        // Hashes are uniform, so four interpolations come within a few positions. A binary search of all of them
        // would miss the CPU cache at each step.
        let Some(last_position) = hashes.len().checked_sub(1) else { return false };
        let estimate = (0..3).fold(scale_hash(hash), |position, _| {
            (position + scale_hash(hash)).saturating_sub(scale_hash(hashes[position])).min(last_position)
        });
        let window =
            &hashes[estimate.saturating_sub(SEARCH_RADIUS)..hashes.len().min(estimate + SEARCH_RADIUS)];
        let is_in_window = (window[0]..=window[window.len() - 1]).contains(&hash);
        (if is_in_window { window } else { hashes }).binary_search(&hash).is_ok()
    }
}

/// A Bloom filter with one word per id. The word follows the hash's high bits, so sorted hashes fill it
/// sequentially.
#[derive(Default)]
pub(crate) struct IdFilter {
    words: Box<[u64]>,
    id_count: usize,
}

impl IdFilter {
    /// A filter of `segments`, with capacity for as many ids again.
    pub(crate) fn build<'a>(segments: impl Iterator<Item = &'a IdHashes>) -> Self {
        let mut remainders: Vec<&[u64]> = segments.map(|hashes| &*hashes.sorted_hashes).collect();
        let id_count: usize = remainders.iter().map(|hashes| hashes.len()).sum();
        let mut filter = Self { words: vec![0; (2 * id_count).div_ceil(IDS_PER_WORD)].into(), id_count };
        for block_start in (0..filter.words.len()).step_by(BUILD_BLOCK_WORD_COUNT) {
            for remainder in &mut remainders {
                while let Some((&hash, rest)) = remainder.split_first()
                    && let (word_index, bits) = filter.locate_bits(hash)
                    && word_index < block_start + BUILD_BLOCK_WORD_COUNT
                {
                    filter.words[word_index] |= bits;
                    *remainder = rest;
                }
            }
        }
        filter
    }

    fn locate_bits(&self, hash: u64) -> (usize, u64) {
        let word_index = ((u128::from(hash) * self.words.len() as u128) >> 64) as usize;
        (word_index, (0..5).fold(0, |bits, index| bits | 1 << (hash >> (6 * index) & 63)))
    }

    /// Returns false if the filter now exceeds its capacity, and so has more false positives.
    pub(crate) fn add_hashes(&mut self, hashes: &IdHashes) -> bool {
        self.id_count += hashes.sorted_hashes.len();
        for &hash in &hashes.sorted_hashes {
            let (word_index, bits) = self.locate_bits(hash);
            self.words.get_mut(word_index).into_iter().for_each(|word| *word |= bits);
        }
        self.id_count <= self.words.len() * IDS_PER_WORD
    }

    pub(crate) fn get_id_count(&self) -> usize {
        self.id_count
    }

    pub(crate) fn may_contain(&self, hash: u64) -> bool {
        let (word_index, bits) = self.locate_bits(hash);
        self.words.get(word_index).map_or(self.id_count > 0, |word| word & bits == bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_uniform_and_clustered_hashes() {
        let mut random = fastrand::Rng::with_seed(1);
        for (hash_count, mask) in
            [(0, u64::MAX), (1, u64::MAX), (20_000, u64::MAX), (20_000, 0xf000_00ff_ffff_ffff)]
        {
            let stored: Vec<u64> = (0..hash_count).map(|_| random.u64(..) & mask | 1).collect();
            let hashes = IdHashes::new(stored.clone(), &ByteCounter::default());
            assert!(stored.iter().all(|&hash| hashes.contains_hash(hash) && !hashes.contains_hash(hash - 1)));
            assert!(!hashes.contains_hash(0) && !hashes.contains_hash(u64::MAX - 1));
        }
    }

    #[test]
    fn build_of_several_blocks_equals_separate_additions() {
        let (mut random, counter) = (fastrand::Rng::with_seed(1), ByteCounter::default());
        let segments = [0, 1, 5_000, 300_000].map(|hash_count| {
            IdHashes::new((0..hash_count).map(|_| random.u64(..)).chain([0, u64::MAX]).collect(), &counter)
        });
        let built = IdFilter::build(segments.iter());
        assert!(built.words.len() > 3 * BUILD_BLOCK_WORD_COUNT);
        let mut expected = IdFilter { words: vec![0; built.words.len()].into(), id_count: 0 };
        assert!(segments.iter().all(|hashes| expected.add_hashes(hashes)));
        assert!(built.words == expected.words && built.id_count == expected.id_count);
    }

    #[test]
    fn full_filter_has_no_false_negatives_and_few_false_positives() {
        let mut random = fastrand::Rng::with_seed(1);
        let counter = ByteCounter::default();
        let mut create_hashes = || IdHashes::new((0..30_000).map(|_| random.u64(..)).collect(), &counter);
        let (first, second, absent) = (create_hashes(), create_hashes(), create_hashes());
        let mut filter = IdFilter::build([&first].into_iter());
        assert!(filter.add_hashes(&second));
        assert!(
            first.sorted_hashes.iter().chain(&second.sorted_hashes).all(|&hash| filter.may_contain(hash))
        );
        assert!(absent.sorted_hashes.iter().filter(|&&hash| filter.may_contain(hash)).count() < 900);
        for mut filter in [filter, IdFilter::default()] {
            assert!(!filter.add_hashes(&absent));
            assert!(absent.sorted_hashes.iter().all(|&hash| filter.may_contain(hash)));
        }
    }
}
