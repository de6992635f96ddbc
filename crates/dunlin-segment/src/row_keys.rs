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
use xxhash_rust::xxh3::xxh3_64;

use crate::filter::{compute_block_bits, may_contain};
use crate::kernels::prefetch_elements;
use crate::{ChunkSource, MAX_TOKEN_CHARACTERS, MissingChunks, Number, ReadResult, SegmentReader, ValueType};

/// Shorter runs with a digit include the fields of dates and addresses, which most rows have.
const MIN_IDENTIFIER_BYTES: usize = 6;
const MIN_WORD_BYTES: usize = 4;
const BLOCK_BYTES: usize = 32;
const KEYS_PER_BLOCK: usize = 16;

/// `token` has at most `MAX_TOKEN_CHARACTERS` characters, or is lowercased.
pub fn append_token_keys(token: &str, keys: &mut Vec<u64>) {
    for run in token.as_bytes().split(|byte| !byte.is_ascii_alphanumeric()) {
        if run.len() >= MIN_IDENTIFIER_BYTES
            || run.len() >= MIN_WORD_BYTES && run.iter().all(u8::is_ascii_alphabetic)
        {
            keys.push(
                match run.iter().fold(false, |has_uppercase, byte| has_uppercase | byte.is_ascii_uppercase())
                {
                    true => xxh3_64(&run.to_ascii_lowercase()),
                    false => xxh3_64(run),
                },
            );
        }
    }
}

pub fn append_string_keys(text: &str, keys: &mut Vec<u64>) {
    // Without escape sequences and split words, the analyzer divides no run of ASCII text.
    let is_plain = text.bytes().fold(true, |is_plain, byte| is_plain & byte.is_ascii() & (byte != 0x1b));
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
        match text.parse().ok().filter(|number: &f64| number.is_finite()) {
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
        keys.sort_unstable();
        keys.dedup();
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
