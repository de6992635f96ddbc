//! A fixed-length set of row, value or entry indexes within one row group.
//!
//! Invariant: the bits at and above `len()` are zero.

use std::ops::Range;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bitmap {
    words: Vec<u64>,
    length: u32,
}

impl Bitmap {
    pub fn new_empty(length: u32) -> Self {
        Self { words: vec![0; length.div_ceil(64) as usize], length }
    }

    pub fn new_full(length: u32) -> Self {
        Self::from_words(vec![u64::MAX; length.div_ceil(64) as usize], length)
    }

    /// Bit `i` is bit `i % 64` of word `i / 64`. `words` is padded or truncated to `length` bits.
    pub fn from_words(mut words: Vec<u64>, length: u32) -> Self {
        words.resize(length.div_ceil(64) as usize, 0);
        let mut bitmap = Self { words, length };
        bitmap.clear_padding();
        bitmap
    }

    pub fn from_range(range: Range<u32>, length: u32) -> Self {
        let mut bitmap = Self::new_full(length);
        bitmap.retain_range(range);
        bitmap
    }

    /// Holds the indexes below `length` for which `predicate` is true.
    pub fn from_predicate(length: u32, mut predicate: impl FnMut(u32) -> bool) -> Self {
        let words = (0..length).step_by(64).map(|first| {
            (0..(length - first).min(64)).fold(0, |word, bit| word | u64::from(predicate(first + bit)) << bit)
        });
        Self { words: words.collect(), length }
    }

    fn clear_padding(&mut self) {
        if let Some(last) = self.words.last_mut() {
            *last &= u64::MAX >> (self.length.wrapping_neg() % 64);
        }
    }

    /// The number of bits, set or not.
    #[allow(clippy::len_without_is_empty)]
    pub fn len(&self) -> u32 {
        self.length
    }

    pub fn as_words(&self) -> &[u64] {
        &self.words
    }

    pub fn into_words(self) -> Vec<u64> {
        self.words
    }

    pub fn has_ones(&self) -> bool {
        self.words.chunks(16).any(|words| words.iter().fold(0, |union, word| union | word) != 0)
    }

    /// The lowest and the highest set bit.
    pub fn find_bounds(&self) -> Option<(u32, u32)> {
        let first = self.words.iter().position(|&word| word != 0)?;
        let last = self.words.iter().rposition(|&word| word != 0)?;
        Some((
            first as u32 * 64 + self.words[first].trailing_zeros(),
            last as u32 * 64 + self.words[last].ilog2(),
        ))
    }

    #[inline]
    pub fn contains(&self, index: u32) -> bool {
        self.words.get(index as usize / 64).is_some_and(|word| word >> (index % 64) & 1 != 0)
    }

    /// Ignores an `index` at or above `len()`.
    #[inline]
    pub fn insert(&mut self, index: u32) {
        self.insert_if(index, true);
    }

    /// [`Self::insert`] without a branch on `is_member`.
    #[inline]
    pub fn insert_if(&mut self, index: u32, is_member: bool) {
        if index < self.length {
            self.words[index as usize / 64] |= u64::from(is_member) << (index % 64);
        }
    }

    #[inline]
    pub fn remove(&mut self, index: u32) {
        if let Some(word) = self.words.get_mut(index as usize / 64) {
            *word &= !(1 << (index % 64));
        }
    }

    pub fn count_ones(&self) -> u32 {
        crate::kernels::count_ones(&self.words)
    }

    pub fn count_ones_in_range(&self, range: Range<u32>) -> u32 {
        let (start, end) = (range.start, range.end.min(self.length));
        if start >= end {
            return 0;
        }
        let (first, last) = (start as usize / 64, (end as usize - 1) / 64);
        crate::kernels::count_ones(&self.words[first..=last])
            - (self.words[first] & !(u64::MAX << (start % 64))).count_ones()
            - (self.words[last] & !(u64::MAX >> (end.wrapping_neg() % 64))).count_ones()
    }

    /// Pads the bitmap with zeros or truncates it.
    pub fn resize(self, length: u32) -> Self {
        Self::from_words(self.words, length)
    }

    /// Clears the set bits for which `predicate` is false.
    #[inline]
    pub fn retain(&mut self, mut predicate: impl FnMut(u32) -> bool) {
        for (index, word) in self.words.iter_mut().enumerate() {
            let ones = WordOnes { word: *word, first: index as u32 * 64 };
            *word = ones.fold(0, |kept, one| kept | u64::from(predicate(one)) << (one % 64));
        }
    }

    /// Clears every bit outside `range`.
    pub fn retain_range(&mut self, range: Range<u32>) {
        let (start, end) = (range.start, range.end.min(self.length));
        if start >= end {
            return self.words.fill(0);
        }
        let (first, last) = (start as usize / 64, (end as usize - 1) / 64);
        self.words[..first].fill(0);
        self.words[last + 1..].fill(0);
        self.words[first] &= u64::MAX << (start % 64);
        self.words[last] &= u64::MAX >> (end.wrapping_neg() % 64);
    }

    /// `other` must have the same length, as in the other binary operations.
    pub fn intersect_with(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word &= other);
    }

    pub fn union_with(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
        self.clear_padding();
    }

    pub fn subtract(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word &= !other);
    }

    pub fn invert(&mut self) {
        self.words.iter_mut().for_each(|word| *word = !*word);
        self.clear_padding();
    }

    /// Calls `visit` for each set bit in ascending order. It is faster than [`Self::iter`].
    #[inline]
    pub fn visit_ones(&self, mut visit: impl FnMut(u32)) {
        for (word_index, &word) in self.words.iter().enumerate() {
            let mut remaining = word;
            while remaining != 0 {
                visit(word_index as u32 * 64 + remaining.trailing_zeros());
                remaining &= remaining - 1;
            }
        }
    }

    /// Appends the set bits within `range` in ascending order.
    pub fn append_ones(&self, range: Range<u32>, output: &mut Vec<u32>) {
        let (start, end) = (range.start, range.end.min(self.length));
        if start >= end {
            return;
        }
        let (first, last) = (start as usize / 64, (end as usize - 1) / 64);
        let append_word = |index: usize, mask: u64, output: &mut Vec<u32>| {
            output.extend(WordOnes { word: self.words[index] & mask, first: index as u32 * 64 });
        };
        let (first_mask, last_mask) = (u64::MAX << (start % 64), u64::MAX >> (end.wrapping_neg() % 64));
        if first == last {
            return append_word(first, first_mask & last_mask, output);
        }
        append_word(first, first_mask, output);
        if !crate::kernels::append_ones(&self.words[first + 1..last], (first as u32 + 1) * 64, output) {
            (first + 1..last).for_each(|index| append_word(index, u64::MAX, output));
        }
        append_word(last, last_mask, output);
    }

    /// The set bits in ascending order; `.rev()` gives the newest rows first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = u32> + '_ {
        self.words.iter().enumerate().flat_map(|(index, &word)| WordOnes { word, first: index as u32 * 64 })
    }
}

struct WordOnes {
    word: u64,
    first: u32,
}

impl Iterator for WordOnes {
    type Item = u32;

    #[inline]
    fn next(&mut self) -> Option<u32> {
        let bit = std::num::NonZero::new(self.word)?.trailing_zeros();
        self.word &= self.word - 1;
        Some(self.first + bit)
    }
}

impl DoubleEndedIterator for WordOnes {
    #[inline]
    fn next_back(&mut self) -> Option<u32> {
        let bit = self.word.checked_ilog2()?;
        self.word ^= 1 << bit;
        Some(self.first + bit)
    }
}
