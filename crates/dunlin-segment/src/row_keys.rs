//! Row keys: hashes of the identifiers and words in strings, by which a search of many indexes skips buffered rows and
//! segments that store no identifier filter. They are never stored. See `journal/wide-searches.md`.
//!
//! A key is the hash of a maximal run of ASCII letters and digits in a token, if that run is long enough.
//!
//! Invariant: a string has every key of each of its tokens, and of each fragment that matches in it.

use xxhash_rust::xxh3::xxh3_64;

use crate::filter::{compute_block_bits, may_contain};
use crate::{ChunkSource, MAX_TOKEN_CHARACTERS, MissingChunks, ReadResult, SegmentReader};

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

fn select_block(key: u64, block_count: usize) -> usize {
    (((key >> 32) * block_count as u64) >> 32) as usize
}

/// False if the Bloom `filter`, a result of [`SegmentReader::build_key_filter`], lacks `key`.
#[inline]
pub fn may_have_key(filter: &[u8], key: u64) -> bool {
    let blocks = filter.as_chunks::<BLOCK_BYTES>().0;
    blocks.get(select_block(key, blocks.len())).is_none_or(|block| may_contain(block, key))
}

impl SegmentReader {
    /// A Bloom filter of the keys of every string, with 2 bytes for each and about 0.13% false positives.
    pub fn build_key_filter(&self, source: &dyn ChunkSource) -> ReadResult<Vec<u8>> {
        let (mut keys, mut buffer, mut missing) = (Vec::new(), Vec::new(), MissingChunks::default());
        for group in (0..self.get_group_count()).map(|index| self.get_group(index, source)) {
            for column in self.list_columns() {
                let Some(Some(strings)) = missing.record(group.read_strings(column.id))? else { continue };
                for ordinal in 0..strings.get_entry_count() {
                    append_string_keys(strings.get_entry(ordinal, &mut buffer), &mut keys);
                }
            }
        }
        missing.into_result()?;
        keys.sort_unstable();
        keys.dedup();
        let mut filter = vec![0; keys.len().div_ceil(KEYS_PER_BLOCK).max(1) * BLOCK_BYTES];
        let blocks = filter.as_chunks_mut::<BLOCK_BYTES>().0;
        for key in keys {
            let words = blocks[select_block(key, blocks.len())].as_chunks_mut().0;
            for (word, bit) in words.iter_mut().zip(compute_block_bits(key)) {
                *word = (u32::from_le_bytes(*word) | bit).to_le_bytes();
            }
        }
        Ok(filter)
    }
}
