//! Row keys and number bounds, by which a search of many indexes skips buffered rows and segments that store no identifier
//! filter. They are never stored. See `journal/wide-searches.md`.
//!
//! A key is the hash of a maximal run of ASCII letters and digits in a token, if that run is long enough. A path also has a
//! key for its quoted numbers, and one for its other strings and its booleans.
//!
//! Invariants: a string has every key of each of its tokens, and of each fragment that matches in it. A path's bounds
//! include its plain and its quoted numbers.

use dunlin_core::HashMap;
use dunlin_json::Scalar;
use serde::{Deserialize, Serialize};
use wide::u8x16;
use xxhash_rust::xxh3::xxh3_64;

use crate::filter::{compute_block_bits, may_contain, remove_repeated_hashes};
use crate::kernels::prefetch_elements;
use crate::{ChunkSource, MAX_TOKEN_CHARACTERS, MissingChunks, Number, ReadResult, SegmentReader, ValueType};

/// Shorter runs with a digit include the fields of dates and addresses, which most rows have.
const MIN_IDENTIFIER_BYTES: usize = 6;
const MIN_WORD_BYTES: usize = 4;
const BLOCK_BYTES: usize = 32;
const KEYS_PER_BLOCK: usize = 16;

#[inline]
fn mix_word(hash: u64, word: u64) -> u64 {
    let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// `run` has only ASCII letters and digits. `None` if it is too short for a key.
#[inline]
fn hash_run(run: &[u8]) -> Option<u64> {
    // Digits and lowercase letters have the first bit, and only letters have the second.
    const LOWERCASE_BITS: u64 = u64::from_ne_bytes([0x20; 8]);
    const LETTER_BITS: u64 = u64::from_ne_bytes([0x40; 8]);
    let last_word = match run.last_chunk() {
        Some(word) => u64::from_le_bytes(*word),
        None => {
            let halves = [run.first_chunk::<MIN_WORD_BYTES>()?, run.last_chunk()?];
            let [first, last] = halves.map(|half| u64::from(u32::from_le_bytes(*half)));
            first | last << 32
        }
    };
    if run.len() < MIN_IDENTIFIER_BYTES && last_word & LETTER_BITS != LETTER_BITS {
        return None;
    }
    let words = run.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).chain([last_word]);
    let hash = words.fold(mix_word(run.len() as u64, 0), |hash, word| mix_word(hash, word | LOWERCASE_BITS));
    Some(mix_word(hash, 0))
}

/// A bit for each ASCII letter or digit among the first 16 of `bytes`.
#[inline]
fn find_alphanumeric_bytes(bytes: &[u8]) -> u32 {
    let pad_block = || {
        let mut block = [0; 16];
        block[..bytes.len()].copy_from_slice(bytes);
        block
    };
    let block = u8x16::from_array(bytes.first_chunk().copied().unwrap_or_else(pad_block));
    let is_within = |values: u8x16, first: u8, count: u8| {
        let offsets = values - u8x16::splat(first);
        offsets.min(u8x16::splat(count - 1)).simd_eq(offsets)
    };
    (is_within(block | u8x16::splat(0x20), b'a', 26) | is_within(block, b'0', 10)).to_bitmask()
}

/// Appends a key for each long enough run of `token`, in any case.
pub fn append_token_keys(token: &str, keys: &mut Vec<u64>) {
    let (bytes, mut run_start) = (token.as_bytes(), None);
    if bytes.len() < MIN_WORD_BYTES {
        return;
    }
    for offset in (0..bytes.len()).step_by(16) {
        let mask = find_alphanumeric_bytes(&bytes[offset..]);
        let mut boundaries = (mask ^ (mask << 1 | u32::from(run_start.is_some()))) & 0xffff;
        while boundaries != 0 {
            let position = offset + boundaries.trailing_zeros() as usize;
            match run_start.take() {
                Some(start) => keys.extend(hash_run(&bytes[start..position])),
                None => run_start = Some(position),
            }
            boundaries &= boundaries - 1;
        }
    }
    keys.extend(run_start.and_then(|start| hash_run(&bytes[start..])));
}

pub fn append_string_keys(text: &str, keys: &mut Vec<u64>) {
    // Without escape sequences and split words, the analyzer divides no run of ASCII text.
    let is_plain = text.is_ascii() && memchr::memchr(0x1b, text.as_bytes()).is_none();
    let has_long_word = || text.split_ascii_whitespace().any(|word| word.len() > MAX_TOKEN_CHARACTERS);
    if is_plain && (text.len() <= MAX_TOKEN_CHARACTERS || !has_long_word()) {
        return append_token_keys(text, keys);
    }
    crate::tokenize(text, |token, _| append_token_keys(token, keys));
    if text.len() > MAX_TOKEN_CHARACTERS {
        crate::tokenize_unsplit(text, |token, _| append_token_keys(token, keys));
    }
}

/// Identifies a path in keys and bounds. Two paths with one hash only share theirs.
#[derive(Clone, Copy)]
pub struct PathHash(u64);

impl PathHash {
    pub fn new(path: &str) -> Self {
        Self(xxh3_64(path.as_bytes()))
    }

    pub fn get_bounds_id(self) -> u32 {
        self.0 as u32
    }

    pub fn get_quoted_number_key(self) -> u64 {
        self.0.rotate_left(21)
    }

    /// For a boolean, or a string that spells no number.
    pub fn get_text_key(self) -> u64 {
        !self.0
    }
}

/// The least and the greatest of some numbers, rounded outward and saturated.
pub type NumberBounds = [i64; 2];

/// The keys and bounds of some rows.
#[derive(Default)]
pub struct RowKeys {
    /// In no order, and with repetitions.
    pub keys: Vec<u64>,
    /// By [`PathHash::get_bounds_id`].
    pub bounds: HashMap<u32, NumberBounds>,
}

pub fn extend_bounds(bounds: &mut HashMap<u32, NumberBounds>, id: u32, [min, max]: NumberBounds) {
    let known = bounds.entry(id).or_insert([min, max]);
    *known = [known[0].min(min), known[1].max(max)];
}

impl RowKeys {
    pub fn add_scalar(&mut self, path: &str, Scalar { text, is_string }: Scalar) {
        match (PathHash::new(path), is_string) {
            (path, true) => self.add_string(path, text),
            (path, false) => match text.parse() {
                Ok(number) => self.add_number(path, number),
                Err(_) => self.keys.push(path.get_text_key()),
            },
        }
    }

    fn add_number(&mut self, path: PathHash, number: f64) {
        extend_bounds(&mut self.bounds, path.get_bounds_id(), [number.floor() as i64, number.ceil() as i64]);
    }

    fn add_string(&mut self, path: PathHash, text: &str) {
        append_string_keys(text, &mut self.keys);
        let may_be_number = matches!(text.as_bytes().last(), Some(b'0'..=b'9' | b'.'));
        match may_be_number.then(|| text.parse().ok()).flatten().filter(|number: &f64| number.is_finite()) {
            Some(number) => {
                self.keys.push(path.get_quoted_number_key());
                self.add_number(path, number);
            }
            None => self.keys.push(path.get_text_key()),
        }
    }
}

/// The bounds of a segment, and a Bloom filter with 2 bytes for each key and about 0.13% false positives.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyFilter {
    blocks: Box<[[u8; BLOCK_BYTES]]>,
    /// Ascending.
    bounds: Box<[(u32, NumberBounds)]>,
}

impl KeyFilter {
    fn new(RowKeys { mut keys, bounds }: RowKeys) -> Self {
        remove_repeated_hashes(&mut keys, 0);
        let blocks = vec![[0; BLOCK_BYTES]; keys.len().div_ceil(KEYS_PER_BLOCK).max(1)].into();
        let mut filter = Self { blocks, bounds: bounds.into_iter().collect() };
        filter.bounds.sort_unstable();
        for key in keys {
            let words = filter.blocks[filter.select_block(key)].as_chunks_mut().0;
            for (word, bit) in words.iter_mut().zip(compute_block_bits(key)) {
                *word = (u32::from_le_bytes(*word) | bit).to_le_bytes();
            }
        }
        filter
    }

    #[inline]
    fn select_block(&self, key: u64) -> usize {
        (((key >> 32) * self.blocks.len() as u64) >> 32) as usize
    }

    #[inline]
    pub fn prefetch_key(&self, key: u64) {
        self.blocks.get(self.select_block(key)).into_iter().for_each(|block| prefetch_elements(block));
    }

    #[inline]
    pub fn prefetch_bounds(&self) {
        prefetch_elements(&self.bounds);
    }

    #[inline]
    pub fn may_have_key(&self, key: u64) -> bool {
        self.blocks.get(self.select_block(key)).is_none_or(|block| may_contain(block, key))
    }

    pub fn find_bounds(&self, id: u32) -> Option<NumberBounds> {
        Some(self.bounds[self.bounds.binary_search_by_key(&id, |entry| entry.0).ok()?].1)
    }

    pub fn get_heap_size(&self) -> usize {
        size_of_val(&*self.blocks) + size_of_val(&*self.bounds)
    }
}

impl SegmentReader {
    /// Covers deleted rows too.
    pub fn build_key_filter(&self, source: &dyn ChunkSource) -> ReadResult<KeyFilter> {
        let (mut keys, mut buffer, mut missing) = (RowKeys::default(), Vec::new(), MissingChunks::default());
        for group in (0..self.get_group_count()).map(|index| self.get_group(index, source)) {
            for column in self.list_columns() {
                let path = PathHash::new(column.path);
                if column.value_type == ValueType::String {
                    let Some(Some(strings)) = missing.record(group.read_strings(column.id))? else {
                        continue;
                    };
                    for ordinal in 0..strings.get_entry_count() {
                        keys.add_string(path, strings.get_entry(ordinal, &mut buffer));
                    }
                    continue;
                }
                let Some(Some(numbers)) = missing.record(group.read_numbers(column.id))? else { continue };
                for key in [0, numbers.get_max_key()] {
                    match numbers.decode_key(key) {
                        Number::Boolean(_) => keys.keys.push(path.get_text_key()),
                        number => keys.add_number(path, number.to_f64()),
                    }
                }
            }
        }
        missing.into_result().map(|()| KeyFilter::new(keys))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_those_of_the_long_runs_in_lowercase() {
        let (mut random, mut runs_by_key) = (fastrand::Rng::with_seed(1), HashMap::default());
        for _ in 0..20_000 {
            let characters = "azAZ09bcdefghijk345/:@[`{ é";
            let text: String = (0..random.usize(..70))
                .filter_map(|_| random.choice(Vec::from_iter(characters.chars())))
                .collect();
            let lowercase = text.to_ascii_lowercase();
            let runs = lowercase.split(|character: char| !character.is_ascii_alphanumeric());
            let has_key = |run: &&str| {
                run.len() >= 6 || run.len() >= 4 && run.bytes().all(|byte| byte.is_ascii_alphabetic())
            };
            let (runs, mut keys) = (Vec::from_iter(runs.filter(has_key)), Vec::new());
            append_token_keys(&text, &mut keys);
            assert_eq!(keys.len(), runs.len(), "{text}");
            for (key, run) in keys.into_iter().zip(runs) {
                assert_eq!(Some(key), hash_run(run.as_bytes()), "{text}");
                assert_eq!(runs_by_key.entry(key).or_insert_with(|| run.to_owned()), run);
            }
        }
    }
}
