//! The identifier filter: a Bloom filter per row group over the identifier-like tokens and words of every string,
//! long parts of tokens, long numbers, and client ids.
//!
//! A hash selects a 32-byte block in proportion to its high bits. Every filter has a multiple of
//! `MAX_PARTITION_COUNT` blocks, so the segment can cut all filters into equal slices and store slice `i` of
//! each in chunk `i`. One chunk then answers a hash for the whole segment.
//!
//! Invariant: whether a token is in the filter depends on the lowercased token alone.

use dunlin_core::{ChunkRange, SegmentSummary};
use xxhash_rust::xxh3::xxh3_64;

use crate::analyzer::{convert_to_lowercase_bytes, has_digit, visit_token_spans};
use crate::column::PartSketch;
use crate::{DirectoryKey, Number};

pub(crate) const MAX_PARTITION_COUNT: usize = 64;
const BLOCK_BYTES: usize = 32;
/// The size of a filter is a multiple of this.
pub(crate) const FILTER_UNIT_BYTES: usize = MAX_PARTITION_COUNT * BLOCK_BYTES;
const BITS_PER_HASH: usize = 20;
const MIN_IDENTIFIER_BYTES: usize = 6;
/// Shorter parts include fractions of a second, which would add a key for every line.
const MIN_PART_BYTES: usize = 12;
const MIN_WORD_BYTES: usize = 4;
/// Smaller numbers are mostly sizes and durations, whose keys would be as large as their columns.
pub(crate) const MIN_NUMBER_MAGNITUDE: u64 = 1_000_000;
/// No field type rounds a smaller magnitude up to `MIN_NUMBER_MAGNITUDE`, since rounding at most doubles a value.
const SHORT_NUMBER_LIMIT: u64 = MIN_NUMBER_MAGNITUDE / 4;

/// The keys of a group's filter. Each level includes the earlier ones. The discriminants are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyLevel {
    #[default]
    Identifiers = 0,
    /// From format version 3.
    Parts = 1,
    /// From format version 5.
    WordsAndNumbers = 2,
}

pub fn hash_client_id(client_id: &str) -> u64 {
    xxh3_64(client_id.as_bytes())
}

/// `token` is lowercased and has a digit.
#[inline]
pub(crate) fn hash_identifier(token: &[u8]) -> Option<u64> {
    (token.len() >= MIN_IDENTIFIER_BYTES).then(|| xxh3_64(token))
}

/// `token` is lowercased and has no digit.
#[inline]
pub(crate) fn hash_word(token: &[u8]) -> Option<u64> {
    (token.len() >= MIN_WORD_BYTES).then(|| xxh3_64(token))
}

#[inline]
fn hash_magnitude(magnitude: u64) -> Option<u64> {
    (magnitude >= MIN_NUMBER_MAGNITUDE).then(|| xxh3_64(&magnitude.to_le_bytes()))
}

/// The absolute value of the integer part of `number`, saturated.
#[inline]
pub(crate) fn compute_magnitude(number: Number) -> u64 {
    match number {
        Number::Integer(integer) => integer.unsigned_abs(),
        Number::Unsigned(integer) => integer,
        Number::Float(float) => float.abs() as u64,
        Number::Boolean(_) => 0,
    }
}

/// See [`crate::ColumnInfo::has_only_short_numbers`].
pub(crate) fn is_short_number(number: Number) -> bool {
    compute_magnitude(number) < SHORT_NUMBER_LIMIT
}

#[inline]
pub(crate) fn hash_number(number: Number) -> Option<u64> {
    hash_magnitude(compute_magnitude(number))
}

/// Removes most repetitions from `hashes[start..]`, since a filter's size follows its number of hashes.
pub fn remove_repeated_hashes(hashes: &mut Vec<u64>, start: usize) {
    let slot_count = (2 * (hashes.len() - start)).next_power_of_two().min(1 << 14);
    // A direct-mapped cache of indexes in `hashes`, each of a hash that was kept.
    let (mut kept_indexes, mut end) = (vec![u32::MAX; slot_count], start);
    for index in start..hashes.len() {
        let hash = hashes[index];
        let kept_index = &mut kept_indexes[hash as usize & (slot_count - 1)];
        if hashes.get(*kept_index as usize) != Some(&hash) {
            (hashes[end], *kept_index) = (hash, end as u32);
            end += 1;
        }
    }
    hashes.truncate(end);
}

/// The key of `part`, if it is a part (see [`PartSketch`]) that a filter holds for the tokens that contain it.
#[inline]
pub(crate) fn hash_part(part: &[u8]) -> Option<u64> {
    (part.len() >= MIN_PART_BYTES && has_digit(part) && part.iter().all(u8::is_ascii_alphanumeric))
        .then(|| xxh3_64(part))
}

/// Appends the hashes of the identifier-like tokens and the words of `text`.
#[inline]
pub(crate) fn append_token_hashes(text: &[u8], hashes: &mut Vec<u64>) {
    let mut buffer = String::new();
    visit_token_spans(text, |span, has_digit| {
        let token = convert_to_lowercase_bytes(&text[span], &mut buffer);
        hashes.extend(if has_digit { hash_identifier(token) } else { hash_word(token) });
    });
}

#[inline]
fn select_index(hash: u64, count: usize) -> usize {
    (((hash >> 32) * count as u64) >> 32) as usize
}

/// One bit in each 32-bit word of a block, as in Parquet's split block filter.
#[inline]
pub(crate) fn compute_block_bits(hash: u64) -> [u32; 8] {
    const MULTIPLIERS: [u32; 8] = [
        0x47b6_137b,
        0x4497_4d91,
        0x8824_ad5b,
        0xa2b7_289d,
        0x7054_95c7,
        0x2df1_424b,
        0x9efc_4947,
        0x5c6b_fb31,
    ];
    MULTIPLIERS.map(|multiplier| 1 << ((hash as u32).wrapping_mul(multiplier) >> 27))
}

pub(crate) fn build_filter(hashes: &[u64]) -> Vec<u8> {
    let mut filter = vec![0; (hashes.len() * BITS_PER_HASH).div_ceil(8).next_multiple_of(FILTER_UNIT_BYTES)];
    let blocks = filter.as_chunks_mut::<BLOCK_BYTES>().0;
    for &hash in hashes {
        let block = &mut blocks[select_index(hash, blocks.len())];
        for (word, bit) in block.as_chunks_mut().0.iter_mut().zip(compute_block_bits(hash)) {
            *word = (u32::from_le_bytes(*word) | bit).to_le_bytes();
        }
    }
    filter
}

/// `slice` is the part of one group's filter in the chunk for `hash`, one of `partition_count`.
#[inline]
pub(crate) fn find_block(slice: &[u8], partition_count: usize, hash: u64) -> Option<&[u8; BLOCK_BYTES]> {
    let blocks = slice.as_chunks().0;
    blocks.get(
        select_index(hash, blocks.len() * partition_count)
            - select_index(hash, partition_count) * blocks.len(),
    )
}

#[inline]
pub(crate) fn may_contain(block: &[u8; BLOCK_BYTES], hash: u64) -> bool {
    let words = block.as_chunks().0.iter().zip(compute_block_bits(hash));
    words.fold(0, |missing, (word, bit)| missing | bit & !u32::from_le_bytes(*word)) == 0
}

pub(crate) fn get_filter_chunk(summary: &SegmentSummary, partition: usize) -> ChunkRange {
    let distance =
        (u64::from(summary.filter_chunk_count) - partition as u64) * u64::from(summary.filter_chunk_length);
    ChunkRange { offset: summary.footer.offset.saturating_sub(distance), length: summary.filter_chunk_length }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ProbeKey {
    pub hash: u64,
    /// Present if the token may also match inside a longer one.
    pub fragment: Option<PartSketch>,
    /// Whether `hash` is also a result of [`hash_part`].
    pub is_part: bool,
}

/// The keys of a value that a query requires: its identifier-like tokens (6 bytes or more, with a digit), or else
/// its words, or a long number.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FilterProbe {
    keys: Vec<ProbeKey>,
    /// A filter of a lower level lacks the keys.
    pub(crate) key_level: KeyLevel,
    has_only_words: bool,
    pub(crate) is_client_id: bool,
    /// The tokens are those of a fragment, so a value with a split word may match without having them.
    pub(crate) has_fragment: bool,
}

impl FilterProbe {
    /// Each hash may cost a request, and two are selective enough.
    const MAX_HASH_COUNT: usize = 2;

    /// For rows that have a string, in any field, equal to `text` or with every token of `text`.
    pub fn from_text(text: &str) -> Self {
        let mut tokens = Vec::new();
        crate::tokenize(text, |token, _| tokens.push(token.to_owned()));
        Self::from_tokens(tokens.iter().map(|token| (token.as_str(), false)))
    }

    /// For rows that have every one of `tokens`, which are analyzer output, in strings of any field.
    /// Each comes with whether it is a fragment.
    pub fn from_tokens<'a>(tokens: impl IntoIterator<Item = (&'a str, bool)>) -> Self {
        let mut tokens: Vec<_> = tokens.into_iter().collect();
        let has_fragment = tokens.iter().any(|&(_, is_fragment)| is_fragment);
        tokens.sort_by_key(|&(token, is_fragment)| (is_fragment, std::cmp::Reverse(token.len())));
        let create_key = |(token, is_fragment): (&str, bool)| {
            Some(ProbeKey {
                hash: hash_identifier(token.as_bytes())?,
                fragment: is_fragment.then(|| PartSketch::from_fragment(token.as_bytes())),
                is_part: is_fragment && hash_part(token.as_bytes()).is_some(),
            })
        };
        let (identifiers, words): (Vec<_>, Vec<_>) =
            tokens.into_iter().partition(|(token, _)| has_digit(token.as_bytes()));
        let keys: Vec<_> =
            identifiers.into_iter().filter_map(create_key).take(Self::MAX_HASH_COUNT).collect();
        if !keys.is_empty() {
            return Self { keys, has_fragment, ..Self::default() };
        }
        // Part sketches omit the tokens without a digit, so a fragment may be inside any of them.
        let whole_words = words.into_iter().filter(|&(_, is_fragment)| !is_fragment);
        let hashes = whole_words.filter_map(|(word, _)| hash_word(word.as_bytes()));
        Self { has_only_words: true, has_fragment, ..Self::from_hashes(hashes, KeyLevel::WordsAndNumbers) }
    }

    fn from_hashes(hashes: impl IntoIterator<Item = u64>, key_level: KeyLevel) -> Self {
        let keys = hashes.into_iter().map(|hash| ProbeKey { hash, fragment: None, is_part: false });
        Self { keys: keys.take(Self::MAX_HASH_COUNT).collect(), key_level, ..Self::default() }
    }

    /// For rows with a JSON number, in any field, whose integer part has the absolute value `magnitude`.
    /// `None` if filters omit such numbers.
    pub fn from_magnitude(magnitude: u64) -> Option<Self> {
        Some(Self::from_hashes([hash_magnitude(magnitude)?], KeyLevel::WordsAndNumbers))
    }

    /// For rows with this client id.
    pub fn from_client_id(client_id: &str) -> Self {
        Self { is_client_id: true, ..Self::from_hashes([hash_client_id(client_id)], KeyLevel::Identifiers) }
    }

    /// Whether the probe has a key other than a word, which few rows are likely to have.
    pub fn has_identifier(&self) -> bool {
        !self.is_empty() && !self.has_only_words
    }

    /// A key that a segment has if it matches a probe of tokens. `None` if directories omit all of them.
    pub fn select_directory_key(&self) -> Option<DirectoryKey> {
        let key = self.keys.iter().find(|key| key.fragment.is_none() || key.is_part)?;
        (self.key_level == KeyLevel::Identifiers && !self.is_client_id)
            .then(|| DirectoryKey::from_filter_hash(key.hash, self.has_fragment))
    }

    /// True if the probe rules nothing out.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// The chunks that [`crate::SegmentReader::find_candidate_groups`] reads. Fetch them with the footer.
    pub fn list_chunks(&self, summary: &SegmentSummary) -> Vec<ChunkRange> {
        let mut chunks: Vec<_> = self.list_keys(summary).map(|(_, chunk)| chunk).collect();
        chunks.dedup();
        chunks
    }

    /// Each key with its chunk, or nothing if the segment has no filter.
    pub(crate) fn list_keys(
        &self,
        summary: &SegmentSummary,
    ) -> impl Iterator<Item = (&ProbeKey, ChunkRange)> {
        let partition_count = usize::from(summary.filter_chunk_count);
        let keys = self.keys.iter().filter(move |_| partition_count > 0);
        keys.map(move |key| (key, get_filter_chunk(summary, select_index(key.hash, partition_count))))
    }
}
