//! Scan kernels, chosen by CPU feature detection at run time.
//!
//! Invariant: every kernel gives the same result as the portable code, which also handles the last partial
//! word of each scan. All `unsafe` code of the crate is in this module and its children.

#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use crate::{Bitmap, PackedArray};

/// How far ahead a scan prefetches, in bytes. The CPU's own prefetcher stops at each 4 KiB page.
const PREFETCH_DISTANCE: usize = 3_072;
pub(crate) const REMAINDER_COUNT: u32 = 1_024;
const LANE_COUNTER_COUNT: usize = 512;

pub(crate) fn count_ones(words: &[u64]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Some(count) = x86::count_ones(words) {
        return count;
    }
    words.iter().map(|word| word.count_ones()).sum()
}

/// Asks the CPU to load the cache line of `elements[index]`. The index may be out of range.
#[inline(always)]
pub(crate) fn prefetch_element<T>(elements: &[T], index: usize) {
    prefetch_address(elements.as_ptr().wrapping_add(index).cast());
}

#[inline(always)]
fn prefetch_address(_address: *const u8) {
    // SAFETY: SSE is part of x86-64, and a prefetch never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}

/// Prefetches up to the first 2 KiB of `elements`.
#[inline]
pub fn prefetch_elements<T>(elements: &[T]) {
    let start = elements.as_ptr().cast::<u8>();
    let misalignment = if elements.is_empty() { 0 } else { start.addr() % 64 };
    let offsets = (0..size_of_val(elements).min(2_048) + misalignment).step_by(64);
    offsets.for_each(|offset| prefetch_address(start.wrapping_add(offset)));
}

/// Moves the low bits of `bits` to the positions of the set bits of `mask`.
#[inline]
pub(crate) fn deposit_bits(bits: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(word) = x86::deposit_bits(bits, mask) {
        return word;
    }
    deposit_bits_portably(bits, mask)
}

fn deposit_bits_portably(mut bits: u64, mut mask: u64) -> u64 {
    let mut word = 0;
    while bits != 0 && mask != 0 {
        word |= mask & mask.wrapping_neg() & (bits & 1).wrapping_neg();
        mask &= mask - 1;
        bits >>= 1;
    }
    word
}

/// Appends a prefix of the values in `bytes` as 32-bit integers, and returns its length.
#[allow(unused_variables, unreachable_code, clippy::ptr_arg)]
pub(crate) fn widen_values(bytes: &[u8], width: usize, output: &mut Vec<u32>) -> u32 {
    #[cfg(target_arch = "x86_64")]
    return x86::widen_values(x86::detect_level(), bytes, width, output);
    0
}

/// Appends the values of `bytes` whose bit in `words` is set, as 32-bit integers. `bytes` has 64 values for each
/// word. Returns false, having appended nothing, if the CPU has no instruction for it.
#[allow(unused_variables, unreachable_code, clippy::ptr_arg)]
pub(crate) fn compress_values(bytes: &[u8], width: usize, words: &[u64], output: &mut Vec<u32>) -> bool {
    #[cfg(target_arch = "x86_64")]
    return x86::compress_values(x86::detect_level(), bytes, width, words, output);
    false
}

/// Appends the positions of the set bits of `words`, counted from `first`. Returns false, having appended
/// nothing, if the CPU has no instruction for it.
#[allow(unused_variables, unreachable_code, clippy::ptr_arg)]
pub(crate) fn append_ones(words: &[u64], first: u32, output: &mut Vec<u32>) -> bool {
    #[cfg(target_arch = "x86_64")]
    return x86::append_ones(words, first, output);
    false
}

/// Removes the pairs of `labels` and `rows` that have `label`, and appends their rows to `output`. Keeps every order.
/// Returns false, having changed nothing, if the CPU has no instruction for it.
#[allow(unused_variables, unreachable_code, clippy::ptr_arg)]
pub fn extract_labelled_rows(
    label: u32,
    labels: &mut Vec<u32>,
    rows: &mut Vec<u32>,
    output: &mut Vec<u32>,
) -> bool {
    #[cfg(target_arch = "x86_64")]
    return x86::extract_labelled_rows(x86::detect_level(), label, labels, rows, output);
    false
}

/// Appends `(base + key * step) / divisor` for each of `keys`, which are below 2^31.
#[allow(unreachable_code)]
pub(crate) fn convert_keys(keys: &[u32], linear_form: [f64; 3], output: &mut Vec<f64>) {
    #[cfg(target_arch = "x86_64")]
    return x86::convert_keys(x86::detect_level(), keys, linear_form, output);
    convert_keys_portably(keys, linear_form, output)
}

#[inline(always)]
fn convert_keys_portably(keys: &[u32], linear_form: [f64; 3], output: &mut Vec<f64>) {
    convert_keys_with(keys, linear_form, output, |dividend| dividend / linear_form[2]);
}

#[inline(always)]
fn convert_keys_with(
    keys: &[u32],
    [base, step, divisor]: [f64; 3],
    output: &mut Vec<f64>,
    divide: impl Fn(f64) -> f64,
) {
    output.reserve(keys.len());
    for (value, &key) in output.spare_capacity_mut().iter_mut().zip(keys) {
        let dividend = base + f64::from(key as i32) * step;
        value.write(if divisor == 1.0 { dividend } else { divide(dividend) });
    }
    // SAFETY: the loop has initialized one reserved element for each key.
    unsafe { output.set_len(output.len() + keys.len()) };
}

/// Appends a word for each 64 values. `low <= high`, and both fit the width of `array`.
pub(crate) fn match_range(array: &PackedArray<'_>, low: u64, high: u64, words: &mut Vec<u64>) {
    let first_word = words.len();
    #[cfg(target_arch = "x86_64")]
    x86::match_range(x86::detect_level(), array, low, high, words);
    complete_scan(array, first_word, words, |value| value.wrapping_sub(low) <= high - low);
}

pub(crate) fn match_set(array: &PackedArray<'_>, set: &Bitmap, words: &mut Vec<u64>) {
    let first_word = words.len();
    #[cfg(target_arch = "x86_64")]
    x86::match_set(x86::detect_level(), array, set, words);
    complete_scan(array, first_word, words, |value| {
        u32::try_from(value).is_ok_and(|value| set.contains(value))
    });
}

/// As [`match_set`] for each value modulo [`REMAINDER_COUNT`], which is the length of `set`.
pub(crate) fn match_remainders(array: &PackedArray<'_>, set: &Bitmap, words: &mut Vec<u64>) {
    let first_word = words.len();
    #[cfg(target_arch = "x86_64")]
    x86::match_remainders(x86::detect_level(), array, set, words);
    complete_scan(array, first_word, words, |value| set.contains(value as u32 % REMAINDER_COUNT));
}

/// Appends the words that a vector kernel has not produced.
#[inline]
fn complete_scan(
    array: &PackedArray<'_>,
    first_word: usize,
    words: &mut Vec<u64>,
    predicate: impl Fn(u64) -> bool,
) {
    for first in ((words.len() - first_word) as u32 * 64..array.len()).step_by(64) {
        let (mut word, mut bit) = (0, 0);
        array.visit_range(first..first.saturating_add(64), |value| {
            word |= u64::from(predicate(value)) << bit;
            bit += 1;
        });
        words.push(word);
    }
}

/// See [`PackedArray::count_values`].
pub(crate) fn count_values(array: &PackedArray<'_>, counts: &mut [u32]) {
    #[cfg(target_arch = "x86_64")]
    let array = &array.slice(x86::count_values(x86::detect_level(), array, counts)..u32::MAX);
    let mut counted_length = 0;
    // With few distinct values, neighbours often increment the same counter and wait for each other's store.
    // Separate counters for every fourth value avoid that.
    if counts.len() <= LANE_COUNTER_COUNT && array.len() as usize >= 2 * LANE_COUNTER_COUNT {
        let mut lanes = [[0_u32; 4]; LANE_COUNTER_COUNT];
        macro_rules! count_blocks {
            ($type:ty) => {{
                let values = array.as_bytes().as_chunks::<{ size_of::<$type>() }>().0;
                for block in values.as_chunks::<64>().0 {
                    prefetch_element(block.as_flattened(), PREFETCH_DISTANCE);
                    for values in block.as_chunks::<4>().0 {
                        for (lane, value) in values.iter().enumerate() {
                            let value = usize::from(<$type>::from_le_bytes(*value));
                            lanes[value.min(LANE_COUNTER_COUNT - 1)][lane] += 1;
                        }
                    }
                }
                array.len() / 64 * 64
            }};
        }
        counted_length = match array.get_width() {
            1 => count_blocks!(u8),
            2 if counts.len() < LANE_COUNTER_COUNT => count_blocks!(u16),
            _ => 0,
        };
        counts.iter_mut().zip(&lanes).for_each(|(count, lane)| *count += lane.iter().sum::<u32>());
    }
    array.visit_range(counted_length..array.len(), |value| {
        counts.get_mut(value as usize).into_iter().for_each(|count| *count += 1);
    });
}
