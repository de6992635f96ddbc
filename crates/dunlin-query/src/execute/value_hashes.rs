//! Computes [`Value::compute_hash`] for the values of a column: in bulk for integers, and otherwise once per code.

use dunlin_segment::{Number, ValueType};
use multiversion::multiversion;

use super::group::{StoredColumn, ValueColumn};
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

/// For a column that [`has_unshared_integers`]: replaces `output` with the bits of the value of each of `codes`.
pub(super) fn gather_integers(column: &ValueColumn, codes: &[u32], output: &mut Vec<u64>) {
    output.clear();
    let StoredColumn::Numbers(numbers) = &column.stored else { return };
    if let [Number::Integer(base), Number::Integer(next)] = [0, 1].map(|key| numbers.decode_key(key)) {
        let (keys, step) = (numbers.get_keys(), next.wrapping_sub(base) as u64);
        output.extend(
            codes.iter().map(move |&code| keys.get(code).wrapping_mul(step).wrapping_add(base as u64)),
        );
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
