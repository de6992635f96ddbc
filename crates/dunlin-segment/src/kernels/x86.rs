//! AVX2 and AVX-512 kernels. A scan appends one word per whole block of 64 values, or nothing if it does not
//! support the width.

use std::arch::x86_64::*;

use super::{PREFETCH_DISTANCE, prefetch_element};
use crate::{Bitmap, PackedArray};

/// For a larger set, a gather is faster than one permutation for each 1,024 bits.
const MAX_PERMUTED_SET_LENGTH: u32 = 16_384;

/// Only [`detect_level`] and [`list_supported_levels`] make one, so the CPU has the features that it names.
#[derive(Clone, Copy, Debug)]
pub(super) struct Level(InstructionSet);

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum InstructionSet {
    Baseline,
    Avx2,
    Avx512,
}

#[inline]
pub(super) fn detect_level() -> Level {
    if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vbmi") {
        Level(InstructionSet::Avx512)
    } else if is_x86_feature_detected!("avx2") {
        Level(InstructionSet::Avx2)
    } else {
        Level(InstructionSet::Baseline)
    }
}

#[cfg(test)]
pub(super) fn list_supported_levels() -> impl Iterator<Item = Level> {
    let all = [InstructionSet::Baseline, InstructionSet::Avx2, InstructionSet::Avx512];
    all.into_iter().filter(|set| *set <= detect_level().0).map(Level)
}

#[inline]
pub(super) fn count_ones(words: &[u64]) -> Option<u32> {
    #[target_feature(enable = "avx2,popcnt")]
    fn count_with_avx2(words: &[u64]) -> u32 {
        words.iter().map(|word| u64::from(word.count_ones())).sum::<u64>() as u32
    }
    #[target_feature(enable = "avx512vpopcntdq,popcnt")]
    fn count_with_avx512(words: &[u64]) -> u32 {
        words.iter().map(|word| u64::from(word.count_ones())).sum::<u64>() as u32
    }
    if is_x86_feature_detected!("avx512vpopcntdq") && is_x86_feature_detected!("popcnt") {
        // SAFETY: both features were detected.
        return Some(unsafe { count_with_avx512(words) });
    }
    let is_supported = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt");
    // SAFETY: both features were detected.
    is_supported.then(|| unsafe { count_with_avx2(words) })
}

#[inline]
pub(super) fn deposit_bits(bits: u64, mask: u64) -> Option<u64> {
    // SAFETY: BMI2 was detected.
    is_x86_feature_detected!("bmi2").then(|| unsafe { _pdep_u64(bits, mask) })
}

pub(super) fn match_range(level: Level, array: &PackedArray<'_>, low: u64, high: u64, words: &mut Vec<u64>) {
    let (bytes, width, span) = (array.as_bytes(), array.get_width(), high - low);
    // SAFETY: `level` proves that the CPU has the features.
    unsafe {
        match level.0 {
            InstructionSet::Avx512 => match_range_avx512(bytes, width, low, span, words),
            InstructionSet::Avx2 => match_range_avx2(bytes, width, low, span, words),
            InstructionSet::Baseline => {}
        }
    }
}

/// The first `BYTE_COUNT` bytes of `set`.
fn create_table<const BYTE_COUNT: usize>(set: &Bitmap) -> [u8; BYTE_COUNT] {
    let mut table = [0; BYTE_COUNT];
    for (bytes, word) in table.as_chunks_mut().0.iter_mut().zip(set.as_words()) {
        *bytes = word.to_le_bytes();
    }
    table
}

pub(super) fn match_remainders(level: Level, array: &PackedArray<'_>, set: &Bitmap, words: &mut Vec<u64>) {
    let (bytes, table) = (array.as_bytes(), create_table(set));
    // SAFETY: `level` proves that the CPU has the features, and AVX-512 implies AVX2.
    unsafe {
        match (level.0, array.get_width()) {
            (InstructionSet::Baseline, _) => {}
            (_, 1) => match_u8_set_avx2(bytes, &table, words),
            (InstructionSet::Avx512, 2) => match_u16_set_avx512(bytes, &table, words),
            (InstructionSet::Avx512, width) => match_u32_remainders_avx512(bytes, width, &table, words),
            _ => {}
        }
    }
}

pub(super) fn match_set(level: Level, array: &PackedArray<'_>, set: &Bitmap, words: &mut Vec<u64>) {
    let table = create_table(set);
    let bytes = array.as_bytes();
    // SAFETY: `level` proves that the CPU has the features, and AVX-512 implies AVX2.
    unsafe {
        match (level.0, array.get_width()) {
            (InstructionSet::Baseline, _) => {}
            (_, 1) => match_u8_set_avx2(bytes, &table, words),
            (InstructionSet::Avx512, 2) if set.len() <= 1024 => match_u16_set_avx512(bytes, &table, words),
            (InstructionSet::Avx512, 2) if set.len() <= MAX_PERMUTED_SET_LENGTH => {
                match_u16_large_set_avx512(bytes, set.as_words(), words)
            }
            (_, 2) => match_u16_set_avx2(bytes, set.as_words(), words),
            _ => {}
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn load_128(bytes: &[u8]) -> __m128i {
    // SAFETY: the slice has 16 bytes.
    unsafe { _mm_loadu_si128(bytes[..16].as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "avx2")]
fn load_256(bytes: &[u8]) -> __m256i {
    // SAFETY: the slice has 32 bytes.
    unsafe { _mm256_loadu_si256(bytes[..32].as_ptr().cast()) }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn load_512(bytes: &[u8]) -> __m512i {
    // SAFETY: the slice has 64 bytes.
    unsafe { _mm512_loadu_si512(bytes[..64].as_ptr().cast()) }
}

/// Loads 8 values of 3 bytes as 32-bit lanes.
#[inline]
#[target_feature(enable = "avx2")]
fn load_u24_values(bytes: &[u8]) -> __m256i {
    // The low half loads bytes 0..16 and uses 0..12; the high half loads 8..24 and uses 12..24.
    const SHUFFLE: [u8; 32] = [
        0, 1, 2, 128, 3, 4, 5, 128, 6, 7, 8, 128, 9, 10, 11, 128, 4, 5, 6, 128, 7, 8, 9, 128, 10, 11, 12,
        128, 13, 14, 15, 128,
    ];
    _mm256_shuffle_epi8(_mm256_set_m128i(load_128(&bytes[8..]), load_128(bytes)), load_256(&SHUFFLE))
}

pub(super) fn widen_values(level: Level, bytes: &[u8], width: usize, output: &mut Vec<u32>) -> u32 {
    #[target_feature(enable = "avx2")]
    fn widen_with_avx2(bytes: &[u8], width: usize, output: &mut Vec<u32>) {
        macro_rules! widen_blocks {
            ($width:literal, |$block:ident| $lanes:expr) => {{
                let (blocks, start) = (bytes.as_chunks::<{ 8 * $width }>().0, output.len());
                output.resize(start + 8 * blocks.len(), 0);
                for (target, $block) in output[start..].as_chunks_mut::<8>().0.iter_mut().zip(blocks) {
                    prefetch_element($block, PREFETCH_DISTANCE);
                    let lanes = $lanes;
                    // SAFETY: `target` has 32 bytes.
                    unsafe { _mm256_storeu_si256(target.as_mut_ptr().cast(), lanes) };
                }
            }};
        }
        match width {
            1 => {
                widen_blocks!(1, |block| _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(i64::from_le_bytes(*block))))
            }
            2 => widen_blocks!(2, |block| _mm256_cvtepu16_epi32(load_128(block))),
            3 => widen_blocks!(3, |block| load_u24_values(block)),
            4 => widen_blocks!(4, |block| load_256(block)),
            _ => {}
        }
    }
    let start = output.len();
    if level.0 >= InstructionSet::Avx2 {
        // SAFETY: `level` proves that the CPU has AVX2.
        unsafe { widen_with_avx2(bytes, width, output) };
    }
    (output.len() - start) as u32
}

/// Counts a prefix of `array` by comparing it with each value, if those are few. Returns its length.
pub(super) fn count_values(level: Level, array: &PackedArray<'_>, counts: &mut [u32]) -> u32 {
    #[target_feature(enable = "avx2")]
    fn count_with_avx2(bytes: &[u8], counts: &mut [u32]) {
        // A lane of 8 bits can count the vectors of one block.
        for block in bytes.as_chunks::<32>().0.chunks(64) {
            super::prefetch_elements(
                bytes.get(block.as_ptr().addr() - bytes.as_ptr().addr() + 2_048..).unwrap_or_default(),
            );
            for (value, count) in (0..).zip(&mut *counts) {
                let sums = block.iter().fold(_mm256_setzero_si256(), |sums, vector| {
                    _mm256_sub_epi8(sums, _mm256_cmpeq_epi8(load_256(vector), _mm256_set1_epi8(value)))
                });
                let sums = _mm256_sad_epu8(sums, _mm256_setzero_si256());
                let sums = _mm_add_epi64(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums));
                *count += (_mm_cvtsi128_si64(sums) + _mm_extract_epi64::<1>(sums)) as u32;
            }
        }
    }
    if level.0 < InstructionSet::Avx2 || array.get_width() != 1 || counts.len() > 24 {
        return 0;
    }
    // SAFETY: `level` proves that the CPU has AVX2.
    unsafe { count_with_avx2(array.as_bytes(), counts) };
    array.len() / 32 * 32
}

/// Loads 16 values of 3 bytes as 32-bit lanes.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn load_u24_values_512(bytes: &[u8]) -> __m512i {
    const SHUFFLE: [u8; 64] = {
        let (mut shuffle, mut index) = ([0; 64], 0);
        while index < 64 {
            shuffle[index] = (index / 4 * 3 + index % 4) as u8;
            index += 1;
        }
        shuffle
    };
    // SAFETY: the mask selects the 48 bytes of the slice.
    let packed = unsafe { _mm512_maskz_loadu_epi8((1 << 48) - 1, bytes[..48].as_ptr().cast()) };
    _mm512_maskz_permutexvar_epi8(0x7777_7777_7777_7777, load_512(&SHUFFLE), packed)
}

/// Loads 8 values of `WIDTH` bytes, which is below 8, as 64-bit lanes.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn load_u64_values_512<const WIDTH: usize>(bytes: &[u8]) -> __m512i {
    let shuffle: [u8; 64] = std::array::from_fn(|index| (index / 8 * WIDTH + index % 8) as u8);
    // SAFETY: the mask selects the `8 * WIDTH` bytes of the slice.
    let packed =
        unsafe { _mm512_maskz_loadu_epi8((1 << (8 * WIDTH)) - 1, bytes[..8 * WIDTH].as_ptr().cast()) };
    _mm512_maskz_permutexvar_epi8(0x0101_0101_0101_0101 * ((1 << WIDTH) - 1), load_512(&shuffle), packed)
}

pub(super) fn compress_values(
    level: Level,
    bytes: &[u8],
    width: usize,
    words: &[u64],
    output: &mut Vec<u32>,
) -> bool {
    #[target_feature(enable = "avx512bw,avx512vbmi,popcnt")]
    fn compress_with_avx512(bytes: &[u8], width: usize, words: &[u64], output: &mut Vec<u32>) {
        let mut end = output.len();
        output.resize(end + words.iter().map(|word| word.count_ones() as usize).sum::<usize>() + 16, 0);
        macro_rules! compress_blocks {
            ($width:literal, |$vector:ident| $lanes:expr) => {
                for (block, word) in bytes.as_chunks::<{ 64 * $width }>().0.iter().zip(words) {
                    (0..$width).for_each(|line| prefetch_element(block, PREFETCH_DISTANCE + 64 * line));
                    for lane in (0..64).step_by(16) {
                        let ($vector, mask) = (&block[lane * $width..], (word >> lane) as u16);
                        let values = _mm512_maskz_compress_epi32(mask, $lanes);
                        // SAFETY: the slice has 64 bytes.
                        unsafe { _mm512_storeu_si512(output[end..end + 16].as_mut_ptr().cast(), values) };
                        end += mask.count_ones() as usize;
                    }
                }
            };
        }
        match width {
            1 => compress_blocks!(1, |vector| _mm512_cvtepu8_epi32(load_128(vector))),
            2 => compress_blocks!(2, |vector| _mm512_cvtepu16_epi32(load_256(vector))),
            3 => compress_blocks!(3, |vector| load_u24_values_512(vector)),
            _ => compress_blocks!(4, |vector| load_512(vector)),
        }
        output.truncate(end);
    }
    let is_supported =
        level.0 == InstructionSet::Avx512 && is_x86_feature_detected!("popcnt") && (1..=4).contains(&width);
    if is_supported {
        // SAFETY: `level` proves that the CPU has the other features.
        unsafe { compress_with_avx512(bytes, width, words, output) };
    }
    is_supported
}

pub(super) fn extract_labelled_rows(
    level: Level,
    label: u32,
    labels: &mut Vec<u32>,
    rows: &mut Vec<u32>,
    output: &mut Vec<u32>,
) -> bool {
    #[target_feature(enable = "avx512f,popcnt")]
    fn extract_with_avx512(label: u32, labels: &mut Vec<u32>, rows: &mut Vec<u32>, output: &mut Vec<u32>) {
        let length = labels.len().min(rows.len());
        labels.reserve(16);
        rows.reserve(16);
        output.reserve(length + 16);
        let (label_pointer, row_pointer) =
            (labels.as_mut_ptr().cast::<i32>(), rows.as_mut_ptr().cast::<i32>());
        let (output_pointer, mut output_end, mut kept_end) = (output.as_mut_ptr(), output.len(), 0);
        // SAFETY: a load reads only lanes below `length`. A store starts at most `start` elements after the list's first
        // free one, and 16 more are reserved. It overwrites only lanes that have been loaded.
        unsafe {
            let mut extract_block = |start: usize, lanes: u16| {
                let block_labels = _mm512_maskz_loadu_epi32(lanes, label_pointer.add(start));
                let block_rows = _mm512_maskz_loadu_epi32(lanes, row_pointer.add(start));
                let matches =
                    _mm512_mask_cmpeq_epi32_mask(lanes, block_labels, _mm512_set1_epi32(label as i32));
                let store_lanes = |target: *mut i32, mask, values| {
                    _mm512_storeu_si512(target.cast(), _mm512_mask_compress_epi32(values, mask, values))
                };
                store_lanes(output_pointer.add(output_end).cast(), matches, block_rows);
                store_lanes(label_pointer.add(kept_end), !matches, block_labels);
                store_lanes(row_pointer.add(kept_end), !matches, block_rows);
                output_end += matches.count_ones() as usize;
                kept_end += (lanes.count_ones() - matches.count_ones()) as usize;
            };
            for block in 0..length / 16 {
                extract_block(16 * block, u16::MAX);
            }
            extract_block(length / 16 * 16, (1 << (length % 16)) - 1);
            output.set_len(output_end);
        }
        labels.truncate(kept_end);
        rows.truncate(kept_end);
    }
    let is_supported = level.0 == InstructionSet::Avx512 && is_x86_feature_detected!("popcnt");
    if is_supported {
        // SAFETY: `level` proves that the CPU has the other feature.
        unsafe { extract_with_avx512(label, labels, rows, output) };
    }
    is_supported
}

pub(super) fn convert_keys(level: Level, keys: &[u32], linear_form: [f64; 3], output: &mut Vec<f64>) {
    #[target_feature(enable = "avx512f")]
    fn convert_with_avx512(keys: &[u32], linear_form: [f64; 3], output: &mut Vec<f64>) {
        let (divisor, reciprocal) = (linear_form[2], 1.0 / linear_form[2]);
        // Markstein's correction rounds as the division does, which takes ten times as long.
        super::convert_keys_with(keys, linear_form, output, |dividend| {
            let quotient = dividend * reciprocal;
            quotient.mul_add(-divisor, dividend).mul_add(reciprocal, quotient)
        });
    }
    #[target_feature(enable = "avx2")]
    fn convert_with_avx2(keys: &[u32], linear_form: [f64; 3], output: &mut Vec<f64>) {
        super::convert_keys_portably(keys, linear_form, output);
    }
    // SAFETY: `level` proves that the CPU has the features.
    unsafe {
        match level.0 {
            InstructionSet::Avx512 => convert_with_avx512(keys, linear_form, output),
            InstructionSet::Avx2 => convert_with_avx2(keys, linear_form, output),
            InstructionSet::Baseline => super::convert_keys_portably(keys, linear_form, output),
        }
    }
}

pub(super) fn append_ones(words: &[u64], first: u32, output: &mut Vec<u32>) -> bool {
    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    fn append_with_avx512(words: &[u64], mut first: u32, output: &mut Vec<u32>) {
        let mut end = output.len();
        output.resize(end + words.iter().map(|word| word.count_ones() as usize).sum::<usize>() + 16, 0);
        let bit_numbers = load_512(&std::array::from_fn::<u8, 64, _>(|index| index as u8));
        for &word in words {
            let mut numbers = _mm512_maskz_compress_epi8(word, bit_numbers);
            let mut start = end;
            end += word.count_ones() as usize;
            // Runs once even for an empty word, which spares sparse bitmaps a mispredicted branch.
            loop {
                let positions = _mm512_add_epi32(
                    _mm512_cvtepu8_epi32(_mm512_castsi512_si128(numbers)),
                    _mm512_set1_epi32(first as i32),
                );
                // SAFETY: the slice has 64 bytes.
                unsafe { _mm512_storeu_si512(output[start..start + 16].as_mut_ptr().cast(), positions) };
                start += 16;
                if start >= end {
                    break;
                }
                numbers = _mm512_alignr_epi32::<4>(numbers, numbers);
            }
            first += 64;
        }
        output.truncate(end);
    }
    let is_supported = is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("popcnt");
    if is_supported {
        // SAFETY: the features were detected.
        unsafe { append_with_avx512(words, first, output) };
    }
    is_supported
}

/// Appends a word for each block of 64 values. `$test` maps the bytes from a vector's start to the end of
/// the block to the match bits of `$lanes` values.
macro_rules! scan_blocks {
    ($bytes:expr, $words:expr, $width:literal, $lanes:literal, |$vector:ident| $test:expr) => {
        for block in $bytes.as_chunks::<{ 64 * $width }>().0 {
            (0..$width).for_each(|line| prefetch_element(block, PREFETCH_DISTANCE + 64 * line));
            let mut word = 0;
            for lane in (0..64).step_by($lanes) {
                let $vector = &block[lane * $width..];
                word |= u64::from($test) << lane;
            }
            $words.push(word);
        }
    };
}

#[target_feature(enable = "avx512bw,avx512vbmi")]
fn match_range_avx512(bytes: &[u8], width: usize, low: u64, span: u64, words: &mut Vec<u64>) {
    let test_u32 = |values| {
        _mm512_cmple_epu32_mask(
            _mm512_sub_epi32(values, _mm512_set1_epi32(low as i32)),
            _mm512_set1_epi32(span as i32),
        )
    };
    let test_u64 = |values| {
        _mm512_cmple_epu64_mask(
            _mm512_sub_epi64(values, _mm512_set1_epi64(low as i64)),
            _mm512_set1_epi64(span as i64),
        )
    };
    match width {
        1 => scan_blocks!(bytes, words, 1, 64, |vector| _mm512_cmple_epu8_mask(
            _mm512_sub_epi8(load_512(vector), _mm512_set1_epi8(low as i8)),
            _mm512_set1_epi8(span as i8)
        )),
        2 => scan_blocks!(bytes, words, 2, 32, |vector| _mm512_cmple_epu16_mask(
            _mm512_sub_epi16(load_512(vector), _mm512_set1_epi16(low as i16)),
            _mm512_set1_epi16(span as i16)
        )),
        3 => scan_blocks!(bytes, words, 3, 16, |vector| test_u32(load_u24_values_512(vector))),
        4 => scan_blocks!(bytes, words, 4, 16, |vector| test_u32(load_512(vector))),
        5 => scan_blocks!(bytes, words, 5, 8, |vector| test_u64(load_u64_values_512::<5>(vector))),
        6 => scan_blocks!(bytes, words, 6, 8, |vector| test_u64(load_u64_values_512::<6>(vector))),
        7 => scan_blocks!(bytes, words, 7, 8, |vector| test_u64(load_u64_values_512::<7>(vector))),
        8 => scan_blocks!(bytes, words, 8, 8, |vector| test_u64(load_512(vector))),
        _ => {}
    }
}

#[target_feature(enable = "avx2")]
fn match_range_avx2(bytes: &[u8], width: usize, low: u64, span: u64, words: &mut Vec<u64>) {
    let test_u16 = |vector: &[u8]| {
        let offsets = _mm256_sub_epi16(load_256(vector), _mm256_set1_epi16(low as i16));
        _mm256_cmpeq_epi16(_mm256_min_epu16(offsets, _mm256_set1_epi16(span as i16)), offsets)
    };
    let test_u32 = |values| {
        let offsets = _mm256_sub_epi32(values, _mm256_set1_epi32(low as i32));
        let matches = _mm256_cmpeq_epi32(_mm256_min_epu32(offsets, _mm256_set1_epi32(span as i32)), offsets);
        _mm256_movemask_ps(_mm256_castsi256_ps(matches)) as u8
    };
    match width {
        1 => scan_blocks!(bytes, words, 1, 32, |vector| {
            let offsets = _mm256_sub_epi8(load_256(vector), _mm256_set1_epi8(low as i8));
            let matches = _mm256_cmpeq_epi8(_mm256_min_epu8(offsets, _mm256_set1_epi8(span as i8)), offsets);
            _mm256_movemask_epi8(matches) as u32
        }),
        2 => scan_blocks!(bytes, words, 2, 32, |vector| {
            let packed = _mm256_packs_epi16(test_u16(vector), test_u16(&vector[32..]));
            _mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(packed)) as u32
        }),
        3 => scan_blocks!(bytes, words, 3, 8, |vector| test_u32(load_u24_values(vector))),
        4 => scan_blocks!(bytes, words, 4, 8, |vector| test_u32(load_256(vector))),
        _ => {}
    }
}

#[target_feature(enable = "avx2")]
fn match_u8_set_avx2(bytes: &[u8], table: &[u8; 128], words: &mut Vec<u64>) {
    let low_table = _mm256_broadcastsi128_si256(load_128(table));
    let high_table = _mm256_broadcastsi128_si256(load_128(&table[16..]));
    let bit_table = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64);
    scan_blocks!(bytes, words, 1, 32, |vector| {
        let values = load_256(vector);
        let byte_indexes = _mm256_and_si256(_mm256_srli_epi16::<3>(values), _mm256_set1_epi8(15));
        let set_bytes = _mm256_blendv_epi8(
            _mm256_shuffle_epi8(low_table, byte_indexes),
            _mm256_shuffle_epi8(high_table, byte_indexes),
            values,
        );
        let bits = _mm256_shuffle_epi8(bit_table, _mm256_and_si256(values, _mm256_set1_epi8(7)));
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_and_si256(set_bytes, bits), bits)) as u32
    });
}

#[target_feature(enable = "avx512bw,avx512vbmi")]
fn match_u16_set_avx512(bytes: &[u8], table: &[u8; 128], words: &mut Vec<u64>) {
    let (low_table, high_table) = (load_512(table), load_512(&table[64..]));
    scan_blocks!(bytes, words, 2, 32, |vector| {
        let values = load_512(vector);
        let set_words = _mm512_permutex2var_epi16(low_table, _mm512_srli_epi16::<4>(values), high_table);
        let bits = _mm512_sllv_epi16(_mm512_set1_epi16(1), _mm512_and_si512(values, _mm512_set1_epi16(15)));
        _mm512_test_epi16_mask(set_words, bits)
    });
}

#[target_feature(enable = "avx512bw,avx512vbmi")]
fn match_u16_large_set_avx512(bytes: &[u8], set_words: &[u64], words: &mut Vec<u64>) {
    let mut tables = vec![[[0_u8; 8]; 16]; set_words.len().div_ceil(16)];
    tables
        .as_flattened_mut()
        .iter_mut()
        .zip(set_words)
        .for_each(|(target, word)| *target = word.to_le_bytes());
    let low_byte_indexes = load_512(&std::array::from_fn::<u8, 64, _>(|index| 2 * index as u8));
    let bit_table = _mm512_set1_epi64(0x8040_2010_0804_0201_u64 as i64);
    scan_blocks!(bytes, words, 2, 64, |vector| {
        let halves = [load_512(vector), load_512(&vector[64..])];
        let pack_low_bytes =
            |[first, second]: [__m512i; 2]| _mm512_permutex2var_epi8(first, low_byte_indexes, second);
        let byte_indexes =
            pack_low_bytes([_mm512_srli_epi16::<3>(halves[0]), _mm512_srli_epi16::<3>(halves[1])]);
        let table_numbers =
            pack_low_bytes([_mm512_srli_epi16::<10>(halves[0]), _mm512_srli_epi16::<10>(halves[1])]);
        let (mut set_bytes, mut number) = (_mm512_setzero_si512(), _mm512_setzero_si512());
        for table in &tables {
            let table = table.as_flattened();
            let found = _mm512_permutex2var_epi8(load_512(table), byte_indexes, load_512(&table[64..]));
            set_bytes = _mm512_mask_mov_epi8(set_bytes, _mm512_cmpeq_epi8_mask(table_numbers, number), found);
            number = _mm512_add_epi8(number, _mm512_set1_epi8(1));
        }
        _mm512_test_epi8_mask(set_bytes, _mm512_permutexvar_epi8(pack_low_bytes(halves), bit_table))
    });
}

#[target_feature(enable = "avx512bw,avx512vbmi")]
fn match_u32_remainders_avx512(bytes: &[u8], width: usize, table: &[u8; 128], words: &mut Vec<u64>) {
    let (low_table, high_table) = (load_512(table), load_512(&table[64..]));
    let test_values = |values| {
        let set_words = _mm512_permutex2var_epi32(low_table, _mm512_srli_epi32::<5>(values), high_table);
        _mm512_test_epi32_mask(_mm512_rorv_epi32(set_words, values), _mm512_set1_epi32(1))
    };
    match width {
        3 => scan_blocks!(bytes, words, 3, 16, |vector| test_values(load_u24_values_512(vector))),
        4 => scan_blocks!(bytes, words, 4, 16, |vector| test_values(load_512(vector))),
        _ => {}
    }
}

#[target_feature(enable = "avx2")]
fn match_u16_set_avx2(bytes: &[u8], set_words: &[u64], words: &mut Vec<u64>) {
    let mut table = [0_u64; 1024];
    table.iter_mut().zip(set_words).for_each(|(target, word)| *target = *word);
    scan_blocks!(bytes, words, 2, 8, |vector| {
        let values = _mm256_cvtepu16_epi32(load_128(vector));
        // SAFETY: a 16-bit value shifted right by 5 is below 2,048, the number of 32-bit words in `table`.
        let set_words =
            unsafe { _mm256_i32gather_epi32::<4>(table.as_ptr().cast(), _mm256_srli_epi32::<5>(values)) };
        let sign_bits = _mm256_sllv_epi32(set_words, _mm256_andnot_si256(values, _mm256_set1_epi32(31)));
        _mm256_movemask_ps(_mm256_castsi256_ps(sign_bits)) as u8
    });
}
