//! Computes [`Value::compute_hash`] for the values of a column: in bulk for integers, and otherwise once per code.

use dunlin_segment::{Number, NumberColumn, PackedArray, ValueType};
use multiversion::multiversion;

use super::group::{StoredColumn, ValueColumn, gather_dense_codes};
use super::rows::Rows;
use crate::Value;
use crate::conversion::Conversion;
use crate::value::{hash_integer, hash_string};

/// The hash of `Value::Missing`.
pub(super) const MISSING_HASH: u64 = 0;
/// A value that has this hash is only hashed repeatedly.
const UNKNOWN_HASH: u64 = 1;

/// Whether `conversion` yields `Value::Integer` of every stored integer.
fn keeps_integers(conversion: &Conversion) -> bool {
    use Conversion::*;
    matches!(conversion, Raw | RawWithDates { .. } | Mixed(_) | Scalars | Long | Numbers | PlainNumbers)
}

/// Whether every value of `column` is a `Value::Integer`.
pub(super) fn has_only_integers(column: &ValueColumn) -> bool {
    column.get_value_type() == ValueType::Integer && keeps_integers(column.conversion)
}

/// Whether `column` has only integers, and a code for each value.
pub(super) fn has_unshared_integers(column: &ValueColumn) -> bool {
    has_only_integers(column) && !column.has_shared_codes()
}

/// The stored key of each row, if `column` [`has_unshared_integers`], each row has one value, and keys fit 32 bits.
pub(super) fn get_unshared_integer_keys<'a>(column: &ValueColumn<'a>) -> Option<PackedArray<'a>> {
    let StoredColumn::Numbers(numbers) = &column.stored else { return None };
    let is_narrow = numbers.get_value_index().is_dense() && numbers.get_max_key() <= u32::MAX.into();
    (is_narrow && has_unshared_integers(column)).then(|| numbers.get_keys())
}

/// For a column that [`has_unshared_integers`]: replaces `output` with the bits of the value of each of `codes`.
pub(super) fn gather_integers(column: &ValueColumn, codes: &[u32], output: &mut Vec<u64>) {
    output.clear();
    let StoredColumn::Numbers(numbers) = &column.stored else { return };
    let (keys, (base, step)) = (numbers.get_keys(), get_base_and_step(numbers));
    output.extend(codes.iter().map(move |&code| keys.get(code).wrapping_mul(step).wrapping_add(base)));
}

/// For a column that [`has_unshared_integers`]: replaces `output` with the bits of every value of `rows`.
pub(super) fn gather_row_integers(
    column: &ValueColumn,
    rows: Rows,
    [row_buffer, keys]: [&mut Vec<u32>; 2],
    output: &mut Vec<u64>,
) {
    let StoredColumn::Numbers(numbers) = &column.stored else { return output.clear() };
    keys.clear();
    if !numbers.get_value_index().is_dense() {
        column.visit_codes(rows, |_, code| keys.push(code));
        return gather_integers(column, keys, output);
    } else if numbers.get_max_key() > u32::MAX.into() {
        return gather_integers(column, rows.list_rows(keys), output);
    }
    gather_dense_codes(numbers.get_keys(), rows, row_buffer, keys);
    let (base, step) = get_base_and_step(numbers);
    output.resize(keys.len(), 0);
    decode_keys(keys, base, step, output);
}

#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
fn decode_keys(keys: &[u32], base: u64, step: u64, output: &mut [u64]) {
    for (bits, &key) in output.iter_mut().zip(keys) {
        *bits = u64::from(key).wrapping_mul(step).wrapping_add(base);
    }
}

/// For an integer column: the bits of a value are `base + key * step`.
pub(super) fn get_base_and_step(numbers: &NumberColumn) -> (u64, u64) {
    match [0, 1].map(|key| numbers.decode_key(key)) {
        [Number::Integer(base), Number::Integer(next)] => (base as u64, next.wrapping_sub(base) as u64),
        _ => (0, 1),
    }
}

/// Replaces the bits of each integer with its hash.
#[multiversion(targets("x86_64+avx512f+avx512dq", "x86_64+avx2"))]
pub(super) fn hash_integers(values: &mut [u64]) {
    for value in values {
        *value = hash_integer(*value as i64);
    }
}

/// The hashes of one column of one row group.
#[derive(Default)]
pub(super) struct CodeHashes {
    /// By code. Empty until the first look-up.
    hashes: Vec<u64>,
    value: Value,
    buffer: Vec<u8>,
}

impl CodeHashes {
    pub fn clear_hashes(&mut self) {
        self.hashes.clear();
    }

    /// [`MISSING_HASH`] if `code` is out of range, or its value does not fit the field.
    #[inline(always)]
    pub fn get_hash(&mut self, column: &ValueColumn, code: u32) -> u64 {
        match self.hashes.get(code as usize) {
            Some(&hash) if hash != UNKNOWN_HASH => hash,
            _ => self.compute_hash(column, code),
        }
    }

    /// Appends [`Self::get_hash`] of each of `codes`.
    pub fn append_hashes(&mut self, column: &ValueColumn, codes: &[u32], output: &mut Vec<u64>) {
        // Hashing a whole dictionary in order costs about as much as hashing a quarter of it on demand.
        if let StoredColumn::Strings(strings) = &column.stored
            && strings.is_sorted()
            && self.hashes.is_empty()
            && 4 * codes.len() >= column.code_count as usize
        {
            self.hashes.reserve(column.code_count as usize);
            strings.visit_entries(|term| {
                self.hashes.push(if column.conversion.keeps_string(term) {
                    hash_string(term)
                } else {
                    UNKNOWN_HASH
                })
            });
        }
        output.extend(codes.iter().map(|&code| self.get_hash(column, code)));
    }

    #[inline(never)]
    fn compute_hash(&mut self, column: &ValueColumn, code: u32) -> u64 {
        if code >= column.code_count {
            return MISSING_HASH;
        }
        let hash = if let StoredColumn::Strings(strings) = &column.stored
            && let term = strings.get_entry_bytes(code, &mut self.buffer)
            && column.conversion.keeps_string(term)
        {
            hash_string(term)
        } else {
            column.read_value(code, &mut self.buffer, &mut self.value);
            self.value.compute_hash()
        };
        if self.hashes.len() <= code as usize {
            self.hashes.resize(column.code_count as usize, UNKNOWN_HASH);
        }
        self.hashes[code as usize] = hash;
        hash
    }
}
