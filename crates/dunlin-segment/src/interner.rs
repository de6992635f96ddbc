//! Assigns consecutive ids to distinct byte strings, and sorts them.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use crate::kernels::prefetch_element;
use crate::packed::append_range;
use crate::section::SectionWriter;

/// The strings whose table slots are prefetched together.
pub(crate) const BATCH_LENGTH: usize = 64;
/// Most segments have a few rows, and growing their buffers step by step would cost more than filling them.
pub(crate) const INITIAL_BUFFER_BYTES: usize = 256;
const INITIAL_SLOT_COUNT: usize = 32;

/// Strings stored back to back. Callers bound the total size by the limits of a row group.
#[derive(Default)]
pub(crate) struct StringList {
    pub bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl StringList {
    #[inline]
    pub fn len(&self) -> u32 {
        self.ends.len() as u32
    }

    #[inline(always)]
    pub fn get_range(&self, id: u32) -> Range<usize> {
        let start = self.ends.get((id as usize).wrapping_sub(1)).map_or(0, |&end| end);
        start as usize..self.ends[id as usize] as usize
    }

    #[inline(always)]
    pub fn get(&self, id: u32) -> &[u8] {
        &self.bytes[self.get_range(id)]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        (0..self.len()).map(|id| self.get(id))
    }

    /// Appends `source[range]`, and returns whether the list is now a full batch.
    #[inline(always)]
    pub fn push_to_batch(&mut self, source: &[u8], range: Range<usize>) -> bool {
        append_range(source, range, &mut self.bytes);
        self.end_string();
        self.ends.len() >= BATCH_LENGTH
    }

    /// Makes a string of the bytes appended since the previous call.
    #[inline]
    pub fn end_string(&mut self) {
        self.ends.push(self.bytes.len() as u32);
    }

    /// Writes the strings with the ids in `order`, a permutation, as a string table.
    pub fn write_in_order(&self, order: &[u32], output: &mut SectionWriter) {
        output.write_offsets(self.bytes.len(), order.iter().map(|&id| self.get_range(id).len()));
        let output = output.start_bytes(self.bytes.len());
        order.iter().for_each(|&id| append_range(&self.bytes, self.get_range(id), output));
    }

    /// Writes strings of little-endian 32-bit ids as offsets and one array of `map_id(id)`. `order` is a
    /// permutation of the strings.
    pub fn write_id_sequences(
        &self,
        order: impl ExactSizeIterator<Item = u32> + Clone,
        id_count: u32,
        map_id: impl Fn(u32) -> u32,
        output: &mut SectionWriter,
    ) {
        let total = self.bytes.len() / 4;
        output.write_offsets(total, order.clone().map(|sequence| self.get_range(sequence).len() / 4));
        let mut ids = order.flat_map(|sequence| self.get(sequence).as_chunks().0);
        let ids = (0..total).map(|_| ids.next().map_or(0, |&id| map_id(u32::from_le_bytes(id))));
        output.write_array(id_count.saturating_sub(1) as usize, ids);
    }

    /// The ids in the byte order of their strings, by a radix sort on 5-byte digits.
    pub fn sort_ids(&self) -> Vec<u32> {
        const ID_BITS: u32 = 24;
        const DIGIT_BYTES: usize = 5;
        const MAX_DEPTH: usize = 80;
        const MIN_RADIX_LENGTH: usize = 6;
        let mut ids: Vec<u32> = (0..self.len()).collect();
        if ids.len() < MIN_RADIX_LENGTH || ids.len() > 1 << ID_BITS {
            ids.sort_unstable_by_key(|&id| self.get(id));
            return ids;
        }
        let mut key_buffer: SmallVec<[u64; 64]> = smallvec![0; ids.len()];
        let mut pending: SmallVec<[_; 4]> = smallvec![(0..ids.len(), 0)];
        while let Some((range, depth)) = pending.pop() {
            let keys = &mut key_buffer[..range.len()];
            for (key, &id) in keys.iter_mut().zip(&ids[range.clone()]) {
                *key = self.load_prefix(id, depth) >> ID_BITS << ID_BITS | u64::from(id);
            }
            keys.sort_unstable();
            ids[range.clone()]
                .iter_mut()
                .zip(&*keys)
                .for_each(|(id, key)| *id = *key as u32 & ((1 << ID_BITS) - 1));
            let mut start = range.start;
            for ties in keys.chunk_by(|left, right| left >> ID_BITS == right >> ID_BITS) {
                let tied_range = start..start + ties.len();
                start = tied_range.end;
                if ties.len() >= MIN_RADIX_LENGTH && depth < MAX_DEPTH {
                    pending.push((tied_range, depth + DIGIT_BYTES));
                } else if ties.len() > 1 {
                    ids[tied_range].sort_unstable_by_key(|&id| self.get(id));
                }
            }
        }
        ids
    }

    /// The 8 bytes of string `id` from `depth`, big-endian and padded with zeros.
    #[inline]
    fn load_prefix(&self, id: u32, depth: usize) -> u64 {
        let range = self.get_range(id);
        let length = range.len().saturating_sub(depth).min(8);
        let rest = self.bytes.get(range.start + depth..).unwrap_or_default();
        let word = rest
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|index| *rest.get(index).unwrap_or(&0)));
        u64::from_be_bytes(word) & !u64::MAX.checked_shr(8 * length as u32).unwrap_or(0)
    }
}

/// The position of each id in `order`, a permutation.
pub(crate) fn invert_permutation(order: &[u32]) -> Vec<u32> {
    let mut positions = vec![0; order.len()];
    order.iter().zip(0..).for_each(|(&id, position)| positions[id as usize] = position);
    positions
}

/// Replaces each of `ids`, which are below `id_count` unless the source is malformed, with `translate(id)`.
/// `translate` is called once per distinct id in ascending order, so it reads a dictionary sequentially.
#[inline]
pub(crate) fn translate_ids<Id: Copy + From<u32> + Into<u64>>(
    ids: &mut [Id],
    id_count: u32,
    mut translate: impl FnMut(u32) -> u32,
) {
    let get_index = |id: Id| id.into().min(id_count.into()) as usize;
    let mut map = vec![0; id_count as usize + 1];
    ids.iter().for_each(|&id| map[get_index(id)] = 1);
    for (id, mapped) in (0..).zip(&mut map).filter(|(_, is_used)| **is_used != 0) {
        *mapped = translate(id);
    }
    ids.iter_mut().for_each(|id| *id = map[get_index(*id)].into());
}

/// Faster than `==` for short slices, which it compares without calling `memcmp`.
#[inline(always)]
pub(crate) fn are_equal(left: &[u8], right: &[u8]) -> bool {
    #[inline(always)]
    fn compare_ends<const N: usize>(left: &[u8], right: &[u8]) -> bool {
        (left.first_chunk::<N>() == right.first_chunk::<N>())
            & (left.last_chunk::<N>() == right.last_chunk::<N>())
    }
    let length = left.len();
    length == right.len()
        && match length {
            0 => true,
            1..4 => {
                (left[0] == right[0])
                    & (left[length / 2] == right[length / 2])
                    & (left[length - 1] == right[length - 1])
            }
            4..8 => compare_ends::<4>(left, right),
            8..=16 => compare_ends::<8>(left, right),
            17..=32 => compare_ends::<16>(left, right),
            _ => left == right,
        }
}

/// `bytes.starts_with(prefix)`. glibc's `memcmp` takes about 150 ns on the dangling pointer of an empty slice.
#[inline(always)]
pub(crate) fn has_prefix(bytes: &[u8], prefix: &[u8]) -> bool {
    bytes.get(..prefix.len()).is_some_and(|start| are_equal(start, prefix))
}

#[inline(always)]
fn hash_string(string: &[u8]) -> u32 {
    let mut hasher = foldhash::fast::FixedState::default().build_hasher();
    hasher.write(string);
    let hash = hasher.finish();
    (hash ^ hash >> 32) as u32
}

#[derive(Default)]
pub struct Interner {
    pub(crate) strings: StringList,
    /// Open addressing. A slot is 0 or `hash << 32 | id + 1`, and at most half are in use. May be
    /// empty until there is a second string.
    slots: Vec<u64>,
}

impl Interner {
    /// Holds the keys of a typical document without growing.
    pub(crate) fn create_for_keys() -> Self {
        let (bytes, ends) = (Vec::with_capacity(1_000), Vec::with_capacity(INITIAL_SLOT_COUNT));
        Self { strings: StringList { bytes, ends }, slots: vec![0; 2 * INITIAL_SLOT_COUNT] }
    }

    #[inline]
    pub(crate) fn len(&self) -> u32 {
        self.strings.len()
    }

    /// By id.
    pub fn list_strings(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.strings.iter()
    }

    /// A new string gets the next id.
    #[inline(always)]
    pub fn intern(&mut self, string: &[u8]) -> u32 {
        if self.strings.ends.len() * 2 >= self.slots.len() {
            // Many columns have one value, and need no table.
            if self.len() == 0 {
                self.strings.bytes.reserve(string.len().max(INITIAL_BUFFER_BYTES));
                self.strings.ends.reserve(INITIAL_SLOT_COUNT / 2);
                self.strings.bytes.extend_from_slice(string);
                self.strings.end_string();
            }
            if self.len() == 1 && are_equal(&self.strings.bytes, string) {
                return 0;
            }
            self.grow_table();
        }
        self.find_or_insert(string, hash_string(string))
    }

    /// Interns the strings of `batch`, passes their ids to `push_id`, and clears it. The cache misses of a
    /// large table overlap here, which they cannot when strings arrive between other work.
    #[inline(never)]
    pub(crate) fn intern_batch(&mut self, batch: &mut StringList, mut push_id: impl FnMut(u32)) {
        let mut strings = batch.iter();
        while strings.len() > 0 {
            if self.len() < 2 {
                strings.next().into_iter().for_each(|string| push_id(self.intern(string)));
                continue;
            }
            while (self.strings.ends.len() + BATCH_LENGTH) * 2 > self.slots.len() {
                self.grow_table();
            }
            let mut hashes = [0; BATCH_LENGTH];
            for (hash, string) in hashes.iter_mut().zip(strings.clone()) {
                *hash = hash_string(string);
                prefetch_element(&self.slots, *hash as usize & (self.slots.len() - 1));
            }
            for (hash, string) in hashes.into_iter().zip(&mut strings) {
                push_id(self.find_or_insert(string, hash));
            }
        }
        drop(strings);
        batch.bytes.clear();
        batch.ends.clear();
    }

    /// The table must have a free slot.
    #[inline(always)]
    fn find_or_insert(&mut self, string: &[u8], hash: u32) -> u32 {
        let mask = self.slots.len() - 1;
        let mut index = hash as usize & mask;
        loop {
            let slot = self.slots[index];
            if slot == 0 {
                self.strings.bytes.extend_from_slice(string);
                self.strings.end_string();
                self.slots[index] = u64::from(hash) << 32 | u64::from(self.len());
                return self.len() - 1;
            }
            if (slot >> 32) as u32 == hash && are_equal(self.strings.get(slot as u32 - 1), string) {
                return slot as u32 - 1;
            }
            index = (index + 1) & mask;
        }
    }

    #[cold]
    #[inline(never)]
    fn grow_table(&mut self) {
        let mut slots = vec![0; (self.slots.len() * 4).max(INITIAL_SLOT_COUNT)];
        let first_slot = self.slots.is_empty().then(|| u64::from(hash_string(&self.strings.bytes)) << 32 | 1);
        self.strings.ends.reserve(slots.len() / 2 - self.strings.ends.len());
        self.strings.bytes.reserve(self.strings.bytes.len().min(1 << 20));
        let mask = slots.len() - 1;
        for &slot in self.slots.iter().chain(&first_slot).filter(|&&slot| slot != 0) {
            let mut index = (slot >> 32) as usize & mask;
            while slots[index] != 0 {
                index = (index + 1) & mask;
            }
            slots[index] = slot;
        }
        self.slots = slots;
    }
}
