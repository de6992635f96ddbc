//! Discards the rows whose key an earlier pass did not select, before any key is converted or any row is sorted.

use dunlin_segment::Bitmap;

use super::group::{StoredColumn, ValueColumn};
use super::partition::Partition;
use super::rows::Rows;
use super::value_hashes::{
    CodeHashes, MISSING_HASH, gather_integers, get_base_and_step, has_only_integers, has_unshared_integers,
    hash_integers,
};
use crate::Value;
use crate::request::nested_terms::extend_path_by_hash;

/// Looking a key up costs about as much as hashing this many rows.
const MIN_SCANNED_ROWS_PER_KEY: usize = 16;
const FILTER_LENGTH: usize = 4_096;

#[derive(Clone, Copy, PartialEq)]
enum CodeState {
    Discarded,
    Retained,
    Unknown,
}

pub(super) struct KeySelection<'a> {
    /// Ascending.
    path_hashes: &'a [u64],
    /// Whether any of `path_hashes` has this remainder.
    filter: [bool; FILTER_LENGTH],
    code_hashes: CodeHashes,
    /// By code. Whether a code is retained depends on `parent_hash`.
    code_states: Vec<CodeState>,
    known_codes: Vec<u32>,
    /// Parallel to `path_hashes`: the code that stands for all equal integers in the current row group.
    integer_codes: Vec<Option<u32>>,
    hashes: Vec<u64>,
}

/// A superset of those of `rows` whose value in `column` is one of `keys`, if one vector scan finds it and every row has
/// a key.
pub(super) fn find_candidate_rows(column: &ValueColumn, keys: &[Value], rows: Rows) -> Option<Bitmap> {
    let span =
        rows.get_span().filter(|_| rows.count_rows() as usize >= MIN_SCANNED_ROWS_PER_KEY * keys.len())?;
    column.get_value_index().filter(|index| index.is_dense())?;
    let (stored_codes, codes) = match &column.stored {
        StoredColumn::Strings(strings) if column.has_only_string_keys() => {
            let mut buffer = Vec::new();
            let find_code = |key: &Value| match key {
                Value::String(text) => strings.find_sorted_entry(text.as_bytes(), &mut buffer).map(u64::from),
                _ => None,
            };
            let ordinals = strings.get_ordinals()?;
            (ordinals, keys.iter().filter_map(find_code).collect::<Vec<_>>())
        }
        StoredColumn::Numbers(numbers) if has_only_integers(column) => {
            let (base, step) = get_base_and_step(numbers);
            let find_code = |key: &Value| match key {
                Value::Integer(integer) => (*integer as u64).wrapping_sub(base).checked_div(step),
                _ => None,
            };
            (numbers.get_keys(), keys.iter().map(find_code).collect::<Option<_>>()?)
        }
        _ => return None,
    };
    let mut candidates = stored_codes.match_remainders(span, codes.into_iter());
    rows.restrict_bitmap(&mut candidates);
    Some(candidates)
}

/// Retains the rows for which `is_retained(index, label)` is true, without a branch on its result.
#[inline(always)]
fn retain_rows(partition: &mut Partition, mut is_retained: impl FnMut(usize, &mut u32) -> bool) {
    let length = partition.labels.len().min(partition.rows.len());
    let (labels, rows, mut count) = (&mut partition.labels[..length], &mut partition.rows[..length], 0);
    for index in 0..length {
        let mut label = labels[index];
        let increment = usize::from(is_retained(index, &mut label));
        (labels[count], rows[count]) = (label, rows[index]);
        count += increment;
    }
    partition.labels.truncate(count);
    partition.rows.truncate(count);
}

impl<'a> KeySelection<'a> {
    pub fn new(path_hashes: &'a [u64]) -> Self {
        let mut filter = [false; FILTER_LENGTH];
        path_hashes.iter().for_each(|&hash| filter[hash as usize % FILTER_LENGTH] = true);
        let (code_hashes, code_states, known_codes, integer_codes, hashes) = Default::default();
        Self { path_hashes, filter, code_hashes, code_states, known_codes, integer_codes, hashes }
    }

    pub fn start_group(&mut self) {
        self.code_hashes.clear_hashes();
        self.integer_codes.clear();
    }

    /// `partition` has rows, labelled with their codes in the single-valued `column`. Retains those with a selected
    /// key or with no value.
    pub fn retain_selected_rows(
        &mut self,
        column: &ValueColumn,
        parent_hash: u64,
        partition: &mut Partition,
    ) {
        let Self { path_hashes, filter, code_hashes, code_states, known_codes, integer_codes, hashes } = self;
        let get_path_hash = |hash: u64| extend_path_by_hash(parent_hash, hash);
        let may_be_selected = |hash: u64| filter[get_path_hash(hash) as usize % FILTER_LENGTH];
        let code_count = column.code_count;
        if has_unshared_integers(column) {
            let hash_rows = |partition: &Partition, hashes: &mut Vec<u64>| {
                gather_integers(column, &partition.labels, hashes);
                hash_integers(hashes);
            };
            hash_rows(partition, hashes);
            retain_rows(partition, |index, code| may_be_selected(hashes[index]) | (*code >= code_count));
            hash_rows(partition, hashes);
            integer_codes.resize(path_hashes.len(), None);
            // `hash_integer` is a bijection, so equal hashes under one parent mean equal integers.
            return retain_rows(partition, |index, code| {
                *code >= code_count
                    || (path_hashes.binary_search(&get_path_hash(hashes[index])))
                        .map(|position| *code = *integer_codes[position].get_or_insert(*code))
                        .is_ok()
            });
        }
        code_states.resize(code_count as usize + 1, CodeState::Unknown);
        let code_states = &mut code_states[..=code_count as usize];
        retain_rows(partition, |_, code| {
            let code = code_count.min(*code);
            let state = &mut code_states[code as usize];
            if *state == CodeState::Unknown {
                let hash = code_hashes.get_hash(column, code);
                let is_retained = hash == MISSING_HASH
                    || may_be_selected(hash) && path_hashes.binary_search(&get_path_hash(hash)).is_ok();
                *state = if is_retained { CodeState::Retained } else { CodeState::Discarded };
                known_codes.push(code);
            }
            *state == CodeState::Retained
        });
        known_codes.drain(..).for_each(|code| code_states[code as usize] = CodeState::Unknown);
    }
}
