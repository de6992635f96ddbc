//! Views of the arrays in a section: byte-aligned integers, offsets and string tables.
//!
//! Invariant: an accessor never panics. For an index out of range or malformed bytes, its result is arbitrary.

use std::ops::Range;

use crate::Bitmap;
use crate::kernels::{self, prefetch_element, prefetch_elements};

/// The first index of `range` for which `is_before` is false.
#[inline]
pub fn find_partition_point(range: Range<u32>, mut is_before: impl FnMut(u32) -> bool) -> u32 {
    let Range { mut start, mut end } = range;
    while start < end {
        let middle = start + (end - start) / 2;
        if is_before(middle) { start = middle + 1 } else { end = middle }
    }
    start
}

/// [`find_partition_point`] by exponential search outward from `guess`.
#[inline]
pub(crate) fn find_partition_point_near(
    range: Range<u32>,
    guess: u32,
    mut is_before: impl FnMut(u32) -> bool,
) -> u32 {
    let Range { mut start, mut end } = range;
    let (guess, mut step) = (guess.min(end).max(start), 1_u32);
    if guess < end && is_before(guess) {
        start = guess + 1;
        while step <= end - start && is_before(start + step - 1) {
            start += step;
            step = step.saturating_mul(2);
        }
        end = end.min(start.saturating_add(step - 1));
    } else {
        end = guess;
        while step <= end - start && !is_before(end - step) {
            end -= step;
            step = step.saturating_mul(2);
        }
        start = start.max(end.saturating_sub(step - 1));
    }
    find_partition_point(start..end, is_before)
}

/// Little-endian unsigned integers of 0 to 8 bytes each.
#[derive(Clone, Copy, Default)]
pub struct PackedArray<'a> {
    /// Extends to the end of the chunk, so that most values can be loaded as 8 bytes.
    bytes: &'a [u8],
    mask: u64,
    length: u32,
    width: u8,
}

impl<'a> PackedArray<'a> {
    /// `bytes` has at least `length * width` bytes, and `width` is at most 8.
    #[inline(always)]
    pub(crate) fn new(bytes: &'a [u8], length: u32, width: u8) -> Self {
        Self { bytes, mask: u64::MAX.checked_shr(64 - 8 * u32::from(width)).unwrap_or(0), length, width }
    }

    #[inline(always)]
    pub fn prefetch(&self, index: u32) {
        prefetch_element(self.bytes, index as usize * usize::from(self.width));
    }

    /// Prefetches up to the first 2 KiB of the values at `indexes`.
    #[inline]
    pub(crate) fn prefetch_range(&self, indexes: Range<u32>) {
        prefetch_elements(self.slice(indexes).as_bytes());
    }

    /// The values at those of `indexes` that are in range.
    #[inline]
    pub(crate) fn slice(&self, indexes: Range<u32>) -> Self {
        let end = indexes.end.min(self.length);
        let start = indexes.start.min(end);
        Self { bytes: &self.bytes[start as usize * self.get_width()..], length: end - start, ..*self }
    }

    #[allow(clippy::len_without_is_empty)]
    #[inline]
    pub fn len(&self) -> u32 {
        self.length
    }

    /// One unaligned load and a mask. The result is arbitrary unless `index < len()`.
    #[inline(always)]
    pub fn get(&self, index: u32) -> u64 {
        let offset = index as usize * usize::from(self.width);
        match self.bytes.get(offset..offset + 8).and_then(<[u8]>::first_chunk) {
            Some(bytes) => u64::from_le_bytes(*bytes) & self.mask,
            None => self.load_partial_word(offset) & self.mask,
        }
    }

    #[inline(always)]
    pub(crate) fn get_u32(&self, index: u32) -> u32 {
        self.get(index) as u32
    }

    #[cold]
    fn load_partial_word(&self, offset: usize) -> u64 {
        self.bytes
            .get(offset..)
            .unwrap_or_default()
            .iter()
            .rev()
            .fold(0, |word, &byte| word << 8 | u64::from(byte))
    }

    /// The number of bytes per value.
    pub fn get_width(&self) -> usize {
        usize::from(self.width)
    }

    pub fn as_bytes(&self) -> &'a [u8] {
        &self.bytes[..self.length as usize * self.get_width()]
    }

    /// Calls `visit` with each value at `indexes`, in a loop that is specialized for the width.
    #[inline]
    pub fn visit_range(&self, indexes: Range<u32>, mut visit: impl FnMut(u64)) {
        let array = self.slice(indexes);
        match self.width {
            1 => array.as_bytes().iter().for_each(|&byte| visit(byte.into())),
            2 => {
                array.as_bytes().as_chunks().0.iter().for_each(|&pair| visit(u16::from_le_bytes(pair).into()))
            }
            _ => (0..array.length).for_each(|index| visit(array.get(index))),
        }
    }

    /// Appends the low 32 bits of the values at `indexes`.
    pub fn decode_u32(&self, indexes: Range<u32>, output: &mut Vec<u32>) {
        let array = self.slice(indexes);
        let decoded_count = kernels::widen_values(array.as_bytes(), self.get_width(), output);
        output.extend((decoded_count..array.length).map(move |index| array.get_u32(index)));
    }

    /// Adds the number of times that each value occurs at `indexes` to `counts`. A value that is no index
    /// of `counts` is ignored.
    pub fn count_values(&self, indexes: Range<u32>, counts: &mut [u32]) {
        kernels::count_values(&self.slice(indexes), counts);
    }

    /// Appends the low 32 bits of the values at those of `indexes` that are in `mask`. `buffer` is scratch space.
    pub fn gather_masked_u32(
        &self,
        mask: &Bitmap,
        indexes: Range<u32>,
        buffer: &mut Vec<u32>,
        output: &mut Vec<u32>,
    ) {
        let mut gather_range = |indexes: Range<u32>, output: &mut Vec<u32>| {
            buffer.clear();
            mask.append_ones(indexes, buffer);
            self.gather_u32(buffer, output);
        };
        let words = indexes.start.div_ceil(64)..indexes.end.min(self.length).min(mask.len()) / 64;
        // A sparse mask leaves most cache lines unread.
        if words.is_empty() || mask.count_ones_in_range(indexes.clone()) < 4 * words.len() as u32 {
            return gather_range(indexes, output);
        }
        let middle = words.start * 64..words.end * 64;
        gather_range(indexes.start..middle.start, output);
        let words = &mask.as_words()[words.start as usize..words.end as usize];
        let is_compressed =
            kernels::compress_values(self.slice(middle.clone()).as_bytes(), self.get_width(), words, output);
        gather_range(if is_compressed { middle.end } else { middle.start }..indexes.end, output);
    }

    /// Appends the low 32 bits of the value at each of `indexes`.
    pub fn gather_u32(&self, indexes: &[u32], output: &mut Vec<u32>) {
        let array = *self;
        // Misses overlap better as prefetches, which retire at once, than as loads.
        if indexes.len() * 8 < self.length as usize {
            indexes.iter().for_each(|&index| array.prefetch(index));
        }
        match self.width {
            1 => output.extend(
                indexes
                    .iter()
                    .map(move |&index| array.bytes.get(index as usize).map_or(0, |&byte| byte.into())),
            ),
            2 => {
                let pairs = self.bytes.as_chunks().0;
                output.extend(indexes.iter().map(|&index| {
                    pairs.get(index as usize).map_or(0, |&pair| u16::from_le_bytes(pair).into())
                }));
            }
            _ => output.extend(indexes.iter().map(move |&index| array.get_u32(index))),
        }
    }

    /// The value at each of `indexes`, as an array in `buffer`. Values have at most 4 bytes.
    pub(crate) fn look_up_all<'b>(&self, indexes: PackedArray, buffer: &'b mut Vec<u8>) -> PackedArray<'b> {
        fn copy_values<const WIDTH: usize>(values: &PackedArray, indexes: &PackedArray, output: &mut [u8]) {
            let (values, mut targets) = (*values, output.as_chunks_mut::<WIDTH>().0.iter_mut());
            indexes.visit_range(0..indexes.len(), |index| {
                let bytes = values.get(index as u32).to_le_bytes();
                targets.next().into_iter().for_each(|target| target.copy_from_slice(&bytes[..WIDTH]));
            });
        }
        let width = if self.width <= 2 { 2 } else { 4 };
        buffer.resize(usize::from(width) * indexes.len() as usize, 0);
        match width {
            2 => copy_values::<2>(self, &indexes, buffer),
            _ => copy_values::<4>(self, &indexes, buffer),
        }
        PackedArray::new(buffer, indexes.len(), width)
    }

    /// The indexes whose value is in `low..=high`. The result is only complete within `indexes`.
    pub fn match_range(&self, indexes: Range<u32>, low: u64, high: u64) -> Bitmap {
        let high = high.min(self.mask);
        if low > high {
            return Bitmap::new_empty(self.length);
        }
        self.scan_words(indexes, |part, words| kernels::match_range(part, low, high, words))
    }

    /// As [`Self::match_range`], for the values in `set`.
    pub(crate) fn scan_set(&self, indexes: Range<u32>, set: &Bitmap) -> Bitmap {
        self.scan_words(indexes, |part, words| kernels::match_set(part, set, words))
    }

    /// As [`Self::match_range`], for a superset of the indexes whose value is one of `values`: those with the same
    /// remainder modulo 1,024.
    pub fn match_remainders(&self, indexes: Range<u32>, values: impl Iterator<Item = u64>) -> Bitmap {
        let mut set = Bitmap::new_empty(kernels::REMAINDER_COUNT);
        values.for_each(|value| set.insert(value as u32 % kernels::REMAINDER_COUNT));
        self.scan_words(indexes, |part, words| kernels::match_remainders(part, &set, words))
    }

    /// `scan` appends a word for each 64 values of the array that it is given.
    fn scan_words(&self, indexes: Range<u32>, scan: impl FnOnce(&Self, &mut Vec<u64>)) -> Bitmap {
        let mut words = Vec::with_capacity(self.length.div_ceil(64) as usize);
        words.resize(indexes.start.min(self.length) as usize / 64, 0);
        let end = indexes.end.checked_next_multiple_of(64).unwrap_or(u32::MAX);
        let part = self.slice(words.len() as u32 * 64..end);
        prefetch_elements(part.as_bytes());
        scan(&part, &mut words);
        Bitmap::from_words(words, self.length)
    }

    /// The indexes whose value is in `set`. Every value must be below `set.len()`.
    pub(crate) fn match_set(&self, set: &Bitmap) -> Bitmap {
        let Some((low, high)) = set.find_bounds() else { return Bitmap::new_empty(self.length) };
        let count = set.count_ones();
        if count == set.len() {
            Bitmap::new_full(self.length)
        } else if count == high - low + 1 {
            self.match_range(0..self.length, low.into(), high.into())
        } else {
            self.scan_set(0..self.length, set)
        }
    }
}

/// The boundaries of consecutive ranges.
#[derive(Clone, Copy, Default)]
pub(crate) struct Offsets<'a>(pub PackedArray<'a>);

impl Offsets<'_> {
    #[inline]
    pub fn get_range_count(&self) -> u32 {
        self.0.length.saturating_sub(1)
    }

    fn fold_lengths(&self, initial: u32, combine: impl Fn(u32, u32) -> u32) -> u32 {
        let mut offsets = Vec::new();
        self.0.decode_u32(0..self.0.len(), &mut offsets);
        let ranges = offsets.iter().zip(offsets.get(1..).unwrap_or_default());
        ranges.map(|(start, end)| end.wrapping_sub(*start)).fold(initial, combine)
    }

    /// The length of the shortest range, or `u32::MAX` if there is none.
    pub fn find_min_length(&self) -> u32 {
        self.fold_lengths(u32::MAX, u32::min)
    }

    /// At least the length of the longest range, and less than twice that.
    pub fn find_length_bound(&self) -> u32 {
        self.fold_lengths(0, |bits, length| bits | length)
    }

    #[inline(always)]
    pub fn get_start(&self, index: u32) -> u32 {
        self.0.get_u32(index)
    }

    /// Range `index`, truncated to `limit`.
    #[inline(always)]
    pub fn get_range(&self, index: u32, limit: u32) -> Range<u32> {
        self.get_start(index)..self.get_start(index.wrapping_add(1)).min(limit)
    }

    /// The ranges that hold any of `positions`.
    pub fn find_ranges(&self, positions: &Bitmap) -> Bitmap {
        let range_count = self.get_range_count();
        let position_count = positions.count_ones();
        if position_count > range_count / 6 {
            return self.find_ranges_by_scan(positions);
        }
        // All binary searches advance one step at a time, so that the CPU overlaps their loads.
        let mut searches = Vec::with_capacity(position_count as usize);
        positions.visit_ones(|position| searches.push((position, 0)));
        let mut length = range_count;
        while length > 1 {
            for (position, first) in &mut searches {
                let middle = *first + length / 2;
                *first = std::hint::select_unpredictable(self.get_start(middle) <= *position, middle, *first);
            }
            length -= length / 2;
        }
        let mut ranges = Bitmap::new_empty(range_count);
        searches.into_iter().for_each(|(_, range)| ranges.insert(range));
        ranges
    }

    fn find_ranges_by_scan(&self, positions: &Bitmap) -> Bitmap {
        let words = positions.as_words();
        // For each word, the first position after it.
        let mut next_positions = vec![u32::MAX; words.len()];
        for index in (1..words.len()).rev() {
            let first_position = index as u32 * 64 + words[index].trailing_zeros();
            next_positions[index - 1] =
                if words[index] == 0 { next_positions[index] } else { first_position };
        }
        Bitmap::from_predicate(self.get_range_count(), |index| {
            let Range { start, end } = self.get_range(index, u32::MAX);
            words.get(start as usize / 64).is_some_and(|word| {
                let bits = word >> (start % 64);
                let next_position = next_positions[start as usize / 64];
                std::hint::select_unpredictable(
                    bits == 0,
                    next_position,
                    start.wrapping_add(bits.trailing_zeros()),
                ) < end
            })
        })
    }

    /// The first range at or after `first` that ends after `position`, by exponential search.
    #[inline]
    pub fn find_range(&self, first: u32, position: u32) -> u32 {
        find_partition_point_near(first..self.get_range_count(), first, |index| {
            self.get_start(index + 1) <= position
        })
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct StringTable<'a> {
    pub offsets: Offsets<'a>,
    pub padded_bytes: &'a [u8],
    pub byte_count: usize,
}

impl<'a> StringTable<'a> {
    /// All strings back to back.
    pub fn as_bytes(&self) -> &'a [u8] {
        &self.padded_bytes[..self.byte_count]
    }

    #[inline(always)]
    pub fn prefetch_string(&self, index: u32) {
        prefetch_element(self.padded_bytes, self.offsets.get_start(index) as usize);
        prefetch_element(self.padded_bytes, self.offsets.get_start(index) as usize + 31);
    }

    #[inline]
    pub fn len(&self) -> u32 {
        self.offsets.get_range_count()
    }

    #[inline(always)]
    pub fn get(&self, index: u32) -> &'a [u8] {
        let range = self.offsets.get_range(index, u32::MAX);
        self.padded_bytes.get(range.start as usize..range.end as usize).unwrap_or_default()
    }

    #[inline(always)]
    pub fn append_to(&self, index: u32, output: &mut Vec<u8>) {
        let range = self.offsets.get_range(index, u32::MAX);
        append_range(self.padded_bytes, range.start as usize..range.end as usize, output);
    }
}

/// Appends `bytes[range]`, or nothing if the range is invalid. A short range is copied as 32 bytes and then
/// truncated, which avoids a call to `memcpy` and its branches on the length.
#[inline(always)]
pub(crate) fn append_range(bytes: &[u8], range: Range<usize>, output: &mut Vec<u8>) {
    let length = range.end.wrapping_sub(range.start);
    match bytes.get(range.start..).and_then(<[u8]>::first_chunk::<32>) {
        Some(block) if length <= 32 => {
            let end = output.len() + length;
            output.extend_from_slice(block);
            output.truncate(end);
        }
        _ => output.extend_from_slice(bytes.get(range).unwrap_or_default()),
    }
}
