//! Number and boolean columns. A value is `base + key * step` in a domain that preserves order: shifted
//! integers, decimal mantissas, or the bits of floats.

use std::ops::Range;

use dunlin_core::Result;

use super::Postings;
use super::value_index::write_dense_index;
use crate::document::number_text::{MAX_DECIMAL_SCALE, POWERS_OF_TEN, convert_to_mantissa};
use crate::packed::{find_partition_point, find_partition_point_near};
use crate::section::{Section, SectionWriter, WrittenArray};
use crate::{Bitmap, PackedArray, Selection, ValueIndex, ValueType, kernels};

const SIGN_BIT: u64 = 1 << 63;
/// Keys are decoded in blocks that stay in the first-level cache.
const DECODE_BLOCK_LENGTH: usize = 1_024;
/// An ascending column repeats one key in this many at its end, where a search finds them in few cache lines.
const SAMPLE_INTERVAL: u32 = 256;
/// The scale of a column that holds no decimal mantissas.
const UNSCALED: u64 = 127;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Number {
    Integer(i64),
    Unsigned(u64),
    Float(f64),
    Boolean(bool),
}

impl Number {
    #[inline]
    pub fn get_type(self) -> ValueType {
        match self {
            Self::Integer(_) => ValueType::Integer,
            Self::Unsigned(_) => ValueType::Unsigned,
            Self::Float(_) => ValueType::Float,
            Self::Boolean(_) => ValueType::Boolean,
        }
    }

    /// Booleans are 0 and 1.
    #[inline]
    pub fn to_f64(self) -> f64 {
        match self {
            Self::Integer(value) => value as f64,
            Self::Unsigned(value) => value as f64,
            Self::Float(value) => value,
            Self::Boolean(value) => f64::from(value),
        }
    }

    /// The inverse of [`Self::to_ordered_bits`].
    #[inline]
    pub(crate) fn from_ordered_bits(value_type: ValueType, bits: u64) -> Self {
        match value_type {
            ValueType::Unsigned => Self::Unsigned(bits),
            ValueType::Float => Self::Float(convert_to_float(bits)),
            ValueType::Boolean => Self::Boolean(bits != SIGN_BIT),
            ValueType::Integer | ValueType::String => Self::Integer((bits ^ SIGN_BIT) as i64),
        }
    }

    /// An integer with the same order as the numbers of this type.
    #[inline]
    pub(crate) fn to_ordered_bits(self) -> u64 {
        match self {
            Self::Integer(value) => value as u64 ^ SIGN_BIT,
            Self::Unsigned(value) => value,
            Self::Float(value) => value.to_bits() ^ ((value.to_bits() as i64 >> 63) as u64 | SIGN_BIT),
            Self::Boolean(value) => u64::from(value) ^ SIGN_BIT,
        }
    }
}

#[inline]
fn convert_to_float(ordered_bits: u64) -> f64 {
    f64::from_bits(ordered_bits ^ ((!ordered_bits as i64 >> 63) as u64 | SIGN_BIT))
}

/// The smallest scale at which every value is a decimal, and the mantissas as ordered bits.
fn convert_to_decimals(values: &[u64]) -> Option<(u64, Vec<u64>)> {
    let mut mantissas = Vec::with_capacity(values.len());
    let mut scale = 0;
    while let Some(&bits) = values.get(mantissas.len()) {
        let value = convert_to_float(bits);
        match convert_to_mantissa(value, scale) {
            Some(mantissa) => mantissas.push(mantissa as u64 ^ SIGN_BIT),
            None => {
                scale = (scale + 1..=MAX_DECIMAL_SCALE)
                    .find(|&scale| convert_to_mantissa(value, scale).is_some())?;
                mantissas.clear();
            }
        }
    }
    Some((scale as u64, mantissas))
}

/// `values` are ordered bits, at least one. Returns the keys.
pub(super) fn write_numbers(
    value_type: ValueType,
    values: &[u64],
    output: &mut SectionWriter,
) -> WrittenArray {
    let decimals = if value_type == ValueType::Float { convert_to_decimals(values) } else { None };
    let (scale, values) =
        decimals.as_ref().map_or((UNSCALED, values), |(scale, mantissas)| (*scale, mantissas));
    let (min, max) = values.iter().fold((u64::MAX, 0), |(min, max), &value| (min.min(value), max.max(value)));
    output.write_varint(scale);
    // The zigzag code of the base keeps small signed values short.
    let signed_base = (min ^ SIGN_BIT) as i64;
    output.write_varint((signed_base << 1 ^ signed_base >> 63) as u64);
    if has_step::<1_000_000_000>(values, min, max) {
        write_keys::<1_000_000_000>(values, min, max, output)
    } else if has_step::<1_000_000>(values, min, max) {
        write_keys::<1_000_000>(values, min, max, output)
    } else if has_step::<1_000>(values, min, max) {
        write_keys::<1_000>(values, min, max, output)
    } else {
        write_keys::<1>(values, min, max, output)
    }
}

fn has_step<const STEP: u64>(values: &[u64], min: u64, max: u64) -> bool {
    max - min >= STEP && values.iter().all(|value| (value - min).is_multiple_of(STEP))
}

/// All values are multiples of `STEP` apart.
fn write_keys<const STEP: u64>(
    values: &[u64],
    min: u64,
    max: u64,
    output: &mut SectionWriter,
) -> WrittenArray {
    output.write_varint(STEP);
    output.write_varint((max - min) / STEP);
    output.write_values((max - min) / STEP, values.iter().map(|value| (value - min) / STEP))
}

/// Writes a dense Integer column as a whole section. If it `is_ascending`, it gets samples for searches.
pub(crate) fn write_integers(
    values: impl Iterator<Item = i64>,
    is_ascending: bool,
    output: &mut SectionWriter,
) -> Range<usize> {
    write_dense_index(output);
    let values: Vec<u64> = values.map(|value| Number::Integer(value).to_ordered_bits()).collect();
    let keys = write_numbers(ValueType::Integer, &values, output);
    if is_ascending && keys.length > SAMPLE_INTERVAL as usize {
        let array = output.read_array(keys);
        let samples: Vec<u64> =
            (0..array.len()).step_by(SAMPLE_INTERVAL as usize).map(|index| array.get(index)).collect();
        output.write_values(keys.max_value, samples.into_iter());
    }
    output.end_section()
}

/// Each value is stored as a key in `0..=get_max_key()`, and `decode_key` is strictly increasing.
#[derive(Clone, Copy)]
pub struct NumberColumn<'a> {
    value_index: ValueIndex<'a>,
    value_type: ValueType,
    /// `10^scale` for decimal mantissas, otherwise 0.
    divisor: f64,
    base: u64,
    step: u64,
    max_key: u64,
    keys: PackedArray<'a>,
    /// Every `SAMPLE_INTERVAL`-th key, or none.
    samples: PackedArray<'a>,
}

impl<'a> NumberColumn<'a> {
    pub(crate) fn read(section: Section<'a>, value_type: ValueType, row_count: u32) -> Result<Self> {
        let mut reader = section.open_reader()?;
        let value_index = ValueIndex::read(&mut reader, row_count)?;
        let divisor = POWERS_OF_TEN.get(reader.trailer.read_u32()? as usize).map_or(0.0, |&power| power);
        let zigzag = reader.trailer.read_u64()?;
        let base = zigzag >> 1 ^ (zigzag & 1).wrapping_neg() ^ SIGN_BIT;
        let (step, max_key) = (reader.trailer.read_u64()?, reader.trailer.read_u64()?);
        let keys = reader.read_values(value_index.get_value_count())?;
        let samples = match reader.trailer.0 {
            [] => PackedArray::default(),
            _ => reader.read_values(keys.len().div_ceil(SAMPLE_INTERVAL))?,
        };
        Ok(Self { value_index, value_type, divisor, base, step, max_key, keys, samples })
    }

    #[inline]
    pub fn get_value_index(&self) -> &ValueIndex<'a> {
        &self.value_index
    }

    #[inline]
    pub fn get_value_type(&self) -> ValueType {
        self.value_type
    }

    /// The keys by value index. Key 0 is the column's minimum and `get_max_key()` its maximum.
    #[inline]
    pub fn get_keys(&self) -> PackedArray<'a> {
        self.keys
    }

    #[inline]
    pub fn get_max_key(&self) -> u64 {
        self.max_key
    }

    #[inline(always)]
    fn decode_bits(&self, key: u64) -> u64 {
        self.base.wrapping_add(key.wrapping_mul(self.step))
    }

    #[inline(always)]
    fn decode_integer(&self, key: u64) -> i64 {
        (self.decode_bits(key) ^ SIGN_BIT) as i64
    }

    #[inline(always)]
    pub fn decode_key(&self, key: u64) -> Number {
        match self.value_type {
            ValueType::Integer | ValueType::String => Number::Integer(self.decode_integer(key)),
            ValueType::Unsigned => Number::Unsigned(self.decode_bits(key)),
            ValueType::Boolean => Number::Boolean(self.decode_integer(key) != 0),
            ValueType::Float if self.divisor == 0.0 => Number::Float(convert_to_float(self.decode_bits(key))),
            ValueType::Float => Number::Float(self.decode_integer(key) as f64 / self.divisor),
        }
    }

    #[inline(always)]
    pub fn get_number(&self, value_index: u32) -> Number {
        self.decode_key(self.keys.get(value_index))
    }

    /// For Integer and Boolean (0 or 1) columns.
    #[inline(always)]
    pub fn get_i64(&self, value_index: u32) -> i64 {
        self.decode_integer(self.keys.get(value_index))
    }

    /// For every type.
    #[inline(always)]
    pub fn get_f64(&self, value_index: u32) -> f64 {
        self.get_number(value_index).to_f64()
    }

    /// The constants of `(base + key * step) / divisor`, if keys fit 31 bits and the sum is exact in floats.
    fn get_linear_form(&self) -> Option<[f64; 3]> {
        let is_linear = match self.value_type {
            ValueType::Unsigned => false,
            ValueType::Float => self.divisor != 0.0,
            _ => true,
        };
        let is_exact = |key| self.decode_integer(key).unsigned_abs() < 1 << 52;
        (is_linear && self.max_key < 1 << 31 && is_exact(0) && is_exact(self.max_key))
            .then(|| [self.decode_integer(0) as f64, self.step as f64, self.divisor.max(1.0)])
    }

    /// Appends the values at `value_indexes`, for every type.
    pub fn decode_f64(&self, value_indexes: Range<u32>, output: &mut Vec<f64>) {
        let value_indexes = value_indexes.start..value_indexes.end.min(self.keys.len());
        let Some(linear_form) = self.get_linear_form() else {
            let column = *self;
            return output.extend(value_indexes.map(move |index| column.get_f64(index)));
        };
        let mut keys = Vec::with_capacity(value_indexes.len().min(DECODE_BLOCK_LENGTH));
        output.reserve(value_indexes.len());
        for start in value_indexes.clone().step_by(DECODE_BLOCK_LENGTH) {
            keys.clear();
            self.keys.decode_u32(
                start..start.saturating_add(DECODE_BLOCK_LENGTH as u32).min(value_indexes.end),
                &mut keys,
            );
            kernels::convert_keys(&keys, linear_form, output);
        }
    }

    /// Appends the values at those of `value_indexes` that are in `mask`. `buffer` is scratch space.
    pub fn gather_masked_f64(
        &self,
        mask: &Bitmap,
        value_indexes: Range<u32>,
        buffer: &mut Vec<u32>,
        output: &mut Vec<f64>,
    ) {
        if let Some(linear_form) = self.get_linear_form().filter(|_| value_indexes.len() >= 256) {
            let mut keys = Vec::new();
            self.keys.gather_masked_u32(mask, value_indexes, buffer, &mut keys);
            return kernels::convert_keys(&keys, linear_form, output);
        }
        buffer.clear();
        mask.append_ones(value_indexes, buffer);
        self.gather_f64(buffer, output);
    }

    /// Appends the value at each of `value_indexes`, for every type.
    pub fn gather_f64(&self, value_indexes: &[u32], output: &mut Vec<f64>) {
        let Some(linear_form) = self.get_linear_form().filter(|_| value_indexes.len() > 32) else {
            let column = *self;
            return output.extend(value_indexes.iter().map(move |&index| column.get_f64(index)));
        };
        let mut keys = Vec::with_capacity(value_indexes.len().min(DECODE_BLOCK_LENGTH));
        for block in value_indexes.chunks(DECODE_BLOCK_LENGTH) {
            keys.clear();
            self.keys.gather_u32(block, &mut keys);
            kernels::convert_keys(&keys, linear_form, output);
        }
    }

    /// Interpolates the number of values below `bound` between the two samples around it.
    fn estimate_count_below(&self, bound: i64) -> u32 {
        let sample_count = self.samples.len();
        let next = find_partition_point(0..sample_count, |index| {
            self.decode_integer(self.samples.get(index)) < bound
        });
        let (start, low_key) =
            next.checked_sub(1).map_or((0, 0), |index| (index * SAMPLE_INTERVAL, self.samples.get(index)));
        let (end, high_key) = if next < sample_count {
            (next * SAMPLE_INTERVAL, self.samples.get(next))
        } else {
            (self.keys.len(), self.max_key)
        };
        let (low, high) = (self.decode_integer(low_key), self.decode_integer(high_key));
        let fraction = bound.saturating_sub(low) as f64 / high.abs_diff(low) as f64;
        start.saturating_add((fraction * f64::from(end - start)) as u32).min(end)
    }

    /// Prefetches what [`Self::count_values_below`] is likely to read.
    pub fn prefetch_bound(&self, bound: i64) {
        let guess = self.estimate_count_below(bound);
        self.keys.prefetch_range(guess.saturating_sub(12)..guess.saturating_add(12));
    }

    /// In an ascending Integer column such as the timestamps, the number of values below `bound`.
    pub fn count_values_below(&self, bound: i64) -> u32 {
        let (min, max) = (self.decode_integer(0), self.decode_integer(self.max_key));
        if bound <= min || bound > max {
            return if bound <= min { 0 } else { self.keys.len() };
        }
        let guess = self.estimate_count_below(bound);
        find_partition_point_near(0..self.keys.len(), guess, |index| self.get_i64(index) < bound)
    }

    /// The values that are neither too low nor too high. Both predicates must be monotonic: they are called
    /// on a few numbers to find the key range.
    pub fn select_range(
        &self,
        postings: Option<Postings<'a>>,
        is_too_low: impl Fn(Number) -> bool,
        is_too_high: impl Fn(Number) -> bool,
    ) -> Selection<'a> {
        // The first key for which `is_before` is false; it is false for `max_key`.
        let find_key = |is_before: &dyn Fn(Number) -> bool| {
            let (mut start, mut end) = (0, if is_before(self.decode_key(0)) { self.max_key } else { 0 });
            while start < end {
                let middle = start + (end - start) / 2;
                if is_before(self.decode_key(middle)) { start = middle + 1 } else { end = middle }
            }
            start
        };
        let (min, max) = (self.decode_key(0), self.decode_key(self.max_key));
        if is_too_low(max) || is_too_high(min) {
            return Selection::create_empty(self.value_index);
        }
        let high = if is_too_high(max) {
            find_key(&|number| !is_too_high(number)).saturating_sub(1)
        } else {
            u64::MAX
        };
        let column = (self.value_index, self.keys, postings);
        Selection::from_code_range(column, (find_key(&is_too_low), high), self.max_key)
    }
}
