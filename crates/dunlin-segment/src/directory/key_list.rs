//! The keys of one segment in one bucket: a count, and then their Elias-Fano code.
//!
//! The code has the low bits of every key, and then one set bit per key, at its index plus its high bits. Its length
//! follows from the count and the bucket's range, so a reader skips a list without decoding it.

use std::ops::Range;

use dunlin_core::Result;

use crate::section::{VarintReader, report_malformed, write_varint};

/// The number of low bits of each key, and the code's length in bytes. `key_count` is from 1 to `range_length`.
fn compute_layout(key_count: u64, range_length: u64) -> (u32, usize) {
    let low_width = (range_length / key_count).ilog2();
    let bit_count = key_count * u64::from(low_width + 1) + ((range_length - 1) >> low_width);
    (low_width, bit_count.div_ceil(8) as usize)
}

/// The mean length of the list of a segment with `key_count` keys, in a directory of `bucket_count` buckets.
pub(super) fn estimate_list_bytes(key_count: u32, bucket_count: u32) -> f64 {
    let mean_count = f64::from(key_count) / f64::from(bucket_count);
    let rounded_count = (mean_count as u64).max(1);
    let code_bytes = compute_layout(rounded_count, (1 << 32) / u64::from(bucket_count)).1 as f64;
    code_bytes * mean_count / rounded_count as f64 + f64::from(rounded_count.ilog2() / 7 + 1)
}

/// The 57 or more bits of `bytes` from bit `position` on. Bits past the end are 0.
#[inline]
fn read_bits(bytes: &[u8], position: usize) -> u64 {
    let rest = bytes.get(position / 8..).unwrap_or_default();
    let pad_word = || std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
    u64::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(pad_word)) >> (position % 8)
}

/// `keys` are ascending, distinct and in `range`.
pub(super) fn write_key_list(keys: &[u32], range: &Range<u64>, output: &mut Vec<u8>) {
    write_varint(output, keys.len() as u64);
    if keys.is_empty() {
        return;
    }
    let (low_width, byte_count) = compute_layout(keys.len() as u64, range.end - range.start);
    let (start, high_start) = (output.len(), keys.len() * low_width as usize);
    output.resize(start + byte_count, 0);
    let code = &mut output[start..];
    let (mut buffer, mut buffered_count, mut written_count) = (0_u64, 0, 0);
    for (index, &key) in keys.iter().enumerate() {
        let offset = u64::from(key) - range.start;
        let position = high_start + index + (offset >> low_width) as usize;
        code[position / 8] |= 1 << (position % 8);
        buffer |= (offset & ((1 << low_width) - 1)) << buffered_count;
        buffered_count += low_width;
        while buffered_count >= 8 {
            code[written_count] = buffer as u8;
            (buffer, buffered_count, written_count) = (buffer >> 8, buffered_count - 8, written_count + 1);
        }
    }
    code[written_count] |= buffer as u8;
}

pub(super) struct KeyList<'a> {
    code: &'a [u8],
    key_count: usize,
    low_width: u32,
    range: Range<u64>,
}

impl<'a> KeyList<'a> {
    /// Bits of the high part that one step of a scan reads.
    const STEP_BITS: usize = 56;

    pub fn read(reader: &mut VarintReader<'a>, range: &Range<u64>) -> Result<Self> {
        let (key_count, range_length) = (reader.read_u64()?, range.end - range.start);
        if key_count > range_length {
            return Err(report_malformed("id directory"));
        }
        let (low_width, byte_count) =
            if key_count > 0 { compute_layout(key_count, range_length) } else { (0, 0) };
        let code = reader.0.split_off(..byte_count).ok_or_else(|| report_malformed("id directory"))?;
        Ok(Self { code, key_count: key_count as usize, low_width, range: range.clone() })
    }

    /// Calls `visit` with the keys in ascending order while it returns true. Some below `min_key` are skipped.
    #[inline]
    fn visit_keys(&self, min_key: u64, mut visit: impl FnMut(u64) -> bool) {
        let (high_start, mut index) = (self.key_count * self.low_width as usize, 0);
        let min_high_bits = (min_key.saturating_sub(self.range.start) >> self.low_width) as usize;
        for step_start in (0..self.code.len() * 8 - high_start).step_by(Self::STEP_BITS) {
            let mut bits = read_bits(self.code, high_start + step_start) & ((1 << Self::STEP_BITS) - 1);
            let end_index = index + bits.count_ones() as usize;
            if step_start + Self::STEP_BITS - end_index < min_high_bits {
                index = end_index;
                continue;
            }
            while bits != 0 && index < self.key_count {
                let high_bits = (step_start + bits.trailing_zeros() as usize - index) as u64;
                let low_bits =
                    read_bits(self.code, index * self.low_width as usize) & ((1 << self.low_width) - 1);
                if !visit(self.range.start + (high_bits << self.low_width | low_bits)) {
                    return;
                }
                (bits, index) = (bits & (bits - 1), index + 1);
            }
        }
    }

    pub fn contains(&self, key: u32) -> bool {
        let (key, mut is_found) = (u64::from(key), false);
        self.visit_keys(key, |stored_key| {
            is_found = stored_key == key;
            stored_key < key
        });
        is_found
    }

    /// Replaces the content of `keys`. Fails unless they are ascending, distinct and in the bucket's range.
    pub fn decode(&self, keys: &mut Vec<u32>) -> Result<()> {
        keys.clear();
        self.visit_keys(0, |key| {
            let is_valid = key < self.range.end && keys.last().is_none_or(|&last| u64::from(last) < key);
            keys.extend(is_valid.then_some(key as u32));
            is_valid
        });
        if keys.len() == self.key_count { Ok(()) } else { Err(report_malformed("id directory")) }
    }
}
