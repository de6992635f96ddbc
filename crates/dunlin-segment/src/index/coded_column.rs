//! A single-valued column with one dictionary for the whole segment, and either a code for each row or the rows of each code.

use std::ops::Range;
use std::sync::Arc;

use dunlin_core::{HashMap, check_step};

use super::{CodePostings, HeapSize, IndexReader, PackedCodes, RowFilter};
use crate::analyzer::{convert_to_str, has_digit};
use crate::column::{TOKEN_SEPARATOR, WordEncoder};
use crate::interner::{Interner, StringList, invert_permutation};
use crate::packed::{Offsets, StringTable, find_partition_point};
use crate::{
    ColumnId, ColumnInfo, Number, PackedArray, ReadResult, RowGroup, StringColumn, ValueIndex, ValueType,
};

/// A dictionary of strings may have this many bytes for each row, in addition to `MIN_DICTIONARY_BYTES`.
const DICTIONARY_BYTES_PER_ROW: usize = 2;
const MIN_DICTIONARY_BYTES: usize = 64 << 10;
const NO_ID: u32 = u32::MAX;

/// For aggregations, which read the code of each row.
pub type ColumnCodes = CodedColumn<PackedCodes>;
/// For conditions, which read the rows of some codes.
pub type IndexedColumn = CodedColumn<CodePostings>;

pub struct CodedColumn<Rows> {
    /// Ascending values or token sequences. Empty for numbers.
    strings: StringList,
    /// The boundaries of `strings`, as a [`StringTable`] has them.
    string_offsets: Vec<u8>,
    /// Ascending results of `encode_number`.
    numbers: Vec<u64>,
    value_type: ValueType,
    /// The code after the dictionary's last means that the row has no value.
    pub(super) rows: Rows,
    /// For each code and the one after the last, the number of rows with a lower code.
    row_counts_below: Vec<u32>,
}

/// Preserves the order of the numbers of one type.
#[inline(always)]
fn encode_number(number: Number) -> u64 {
    match number {
        Number::Integer(integer) => integer as u64 ^ 1 << 63,
        Number::Unsigned(integer) => integer,
        Number::Boolean(boolean) => boolean.into(),
        Number::Float(float) if float.is_sign_negative() => !float.to_bits(),
        Number::Float(float) => float.to_bits() | 1 << 63,
    }
}

fn decode_number(bits: u64, value_type: ValueType) -> Number {
    match value_type {
        ValueType::Integer | ValueType::String => Number::Integer((bits ^ 1 << 63) as i64),
        ValueType::Unsigned => Number::Unsigned(bits),
        ValueType::Boolean => Number::Boolean(bits != 0),
        ValueType::Float => {
            Number::Float(f64::from_bits(if bits >> 63 == 0 { !bits } else { bits ^ 1 << 63 }))
        }
    }
}

/// Collects an id for each row, group by group. A row is only copied: ids are found and counted by stored code.
#[derive(Default)]
struct RowIds {
    /// By row, an index of `ids`, or `NO_ID`.
    id_indexes: Vec<u32>,
    /// By the stored codes of all groups.
    ids: Vec<u32>,
    /// By id.
    row_counts: Vec<u32>,
    /// By the stored code of the current group.
    code_counts: Vec<u32>,
}

impl RowIds {
    /// Returns `None` as soon as `add_group` returns false.
    fn collect_groups(
        reader: &IndexReader,
        column: ColumnInfo,
        mut add_group: impl FnMut(&mut Self, RowGroup, ColumnId) -> ReadResult<bool>,
    ) -> ReadResult<Option<Self>> {
        let mut rows = Self::default();
        rows.id_indexes.reserve_exact(reader.get_row_count() as usize);
        let visit_group = |group: RowGroup<'_>, first_row: u32, id| {
            rows.id_indexes.resize(first_row as usize, NO_ID);
            let is_added = add_group(&mut rows, group, id)?;
            // An interrupted step may have truncated the group's tokens, so this check must be due.
            check_step(usize::MAX >> 1)?;
            Ok(is_added && rows.id_indexes.len() <= (first_row + group.get_row_count()) as usize)
        };
        if !reader.source.visit_groups(column, |_| true, visit_group)? {
            return Ok(None);
        }
        rows.id_indexes.resize(reader.get_row_count() as usize, NO_ID);
        Ok(Some(rows))
    }

    /// Calls `find_id` once with each distinct code of `stored`, or without it with each value index. Returns false if a
    /// row may have several values, or the column is malformed.
    #[inline(always)]
    fn append_values(
        &mut self,
        value_index: &ValueIndex,
        stored: Option<(PackedArray, u32)>,
        mut find_id: impl FnMut(u32) -> u32,
    ) -> bool {
        let (start, first_index) = (self.id_indexes.len(), self.ids.len() as u32);
        let value_count = value_index.get_value_count();
        self.code_counts.clear();
        if let Some((codes, code_count)) = stored {
            self.code_counts.resize(code_count as usize, 0);
            codes.count_values(0..value_count, &mut self.code_counts);
            codes.decode_u32(0..value_count, &mut self.id_indexes);
            self.id_indexes[start..].iter_mut().for_each(|index| *index = index.wrapping_add(first_index));
        } else {
            self.code_counts.resize(value_count as usize, 1);
            self.id_indexes.extend(first_index..first_index + value_count);
        }
        if value_index.may_be_multi_valued() || self.code_counts.iter().sum::<u32>() != value_count {
            return false;
        }
        for (code, &row_count) in (0..).zip(&self.code_counts) {
            let id = if row_count > 0 { find_id(code) } else { NO_ID };
            self.ids.push(id);
            if row_count > 0 {
                self.row_counts.resize(self.row_counts.len().max(id as usize + 1), 0);
                self.row_counts[id as usize] += row_count;
            }
        }
        if !value_index.is_dense() {
            let mut indexes = self.id_indexes.split_off(start).into_iter();
            let rows = value_index.match_exists();
            self.id_indexes.resize(start + rows.len() as usize, NO_ID);
            rows.visit_ones(|row| self.id_indexes[start + row as usize] = indexes.next().unwrap_or(NO_ID));
            return rows.count_ones() == value_count;
        }
        true
    }
}

fn is_within_size_limit(interner: &Interner, reader: &IndexReader) -> bool {
    interner.strings.bytes.len()
        <= MIN_DICTIONARY_BYTES + DICTIONARY_BYTES_PER_ROW * reader.get_row_count() as usize
}

impl ColumnCodes {
    /// `order` lists the ids of `row_ids` by their code. The dictionary is left empty.
    fn from_ids(row_ids: RowIds, order: &[u32]) -> Self {
        let RowIds { id_indexes, ids: mut codes_by_index, row_counts, .. } = row_ids;
        let (codes_by_id, entry_count) = (invert_permutation(order), order.len() as u32);
        let convert_id = |id: u32| codes_by_id.get(id as usize).copied().unwrap_or(entry_count);
        codes_by_index.iter_mut().for_each(|id| *id = convert_id(*id));
        let mut row_counts_below = Vec::with_capacity(order.len() + 2);
        row_counts_below.push(0);
        row_counts_below.extend(order.iter().map(|&id| row_counts[id as usize]));
        row_counts_below.push(id_indexes.len() as u32 - row_counts.iter().sum::<u32>());
        let codes_by_index = &codes_by_index[..];
        let convert_index =
            move |index: u32| codes_by_index.get(index as usize).copied().unwrap_or(entry_count);
        let rows = PackedCodes::from_ids(&id_indexes, entry_count + 1, convert_index);
        (1..row_counts_below.len()).for_each(|code| row_counts_below[code] += row_counts_below[code - 1]);
        let (strings, string_offsets, numbers) = Default::default();
        let value_type = ValueType::String;
        Self { strings, string_offsets, numbers, value_type, rows, row_counts_below }
    }

    fn from_strings(row_ids: RowIds, strings: &StringList) -> Self {
        let order = strings.sort_ids();
        let mut column = Self::from_ids(row_ids, &order);
        column.strings.bytes.reserve_exact(strings.bytes.len());
        column.string_offsets.reserve_exact(4 * order.len() + 4);
        column.string_offsets.extend([0; 4]);
        for id in order {
            column.strings.bytes.extend_from_slice(strings.get(id));
            column.strings.end_string();
            column.string_offsets.extend((column.strings.bytes.len() as u32).to_le_bytes());
        }
        column
    }

    pub(super) fn from_values(reader: &IndexReader, column: ColumnInfo) -> ReadResult<Option<Self>> {
        if column.value_type != ValueType::String {
            return Self::from_numbers(reader, column);
        }
        let (mut interner, mut buffer) = (Interner::default(), Vec::new());
        let row_ids = RowIds::collect_groups(reader, column, |rows, group, id| {
            Ok(group.read_strings(id)?.is_none_or(|strings| {
                let Some(ordinals) = strings.get_ordinals() else { return false };
                let stored = Some((ordinals, strings.get_entry_count()));
                rows.append_values(strings.get_value_index(), stored, |ordinal| {
                    interner.intern(strings.get_entry_bytes(ordinal, &mut buffer))
                }) && is_within_size_limit(&interner, reader)
            }))
        })?;
        Ok(row_ids.map(|row_ids| Self::from_strings(row_ids, &interner.strings)))
    }

    fn from_numbers(reader: &IndexReader, column: ColumnInfo) -> ReadResult<Option<Self>> {
        let mut ids = HashMap::<u64, u32>::default();
        let row_ids = RowIds::collect_groups(reader, column, |rows, group, id| {
            Ok(group.read_numbers(id)?.is_none_or(|numbers| {
                let stored = (numbers.get_max_key() < group.get_row_count().into())
                    .then(|| (numbers.get_keys(), numbers.get_max_key() as u32 + 1));
                rows.append_values(numbers.get_value_index(), stored, |code| {
                    let number = if stored.is_some() {
                        numbers.decode_key(code.into())
                    } else {
                        numbers.get_number(code)
                    };
                    let next_id = ids.len() as u32;
                    *ids.entry(encode_number(number)).or_insert(next_id)
                })
            }))
        })?;
        Ok(row_ids.map(|row_ids| {
            let mut entries = Vec::from_iter(ids);
            entries.sort_unstable_by_key(|entry| entry.0);
            let (numbers, order): (_, Vec<_>) = entries.into_iter().unzip();
            Self { numbers, value_type: column.value_type, ..Self::from_ids(row_ids, &order) }
        }))
    }

    pub(super) fn from_words(reader: &IndexReader, column: ColumnInfo) -> ReadResult<Option<Self>> {
        let (mut interner, mut codes) = (Interner::default(), Vec::new());
        let row_ids = RowIds::collect_groups(reader, column, |rows, group, id| {
            Ok(group.read_strings_without_variables(id)?.is_none_or(|strings| {
                let (stored, mut words) =
                    (strings.compute_word_codes(&mut codes), WordEncoder::new(&strings));
                !strings.has_stale_tokens()
                    && rows.append_values(strings.get_value_index(), stored, |code| {
                        interner.intern(words.encode_words(code))
                    })
                    && is_within_size_limit(&interner, reader)
            }))
        })?;
        Ok(row_ids.map(|row_ids| Self::from_strings(row_ids, &interner.strings)))
    }

    pub(super) fn into_postings(self) -> dunlin_core::Result<IndexedColumn> {
        let rows = CodePostings::build(&self, self.value_type != ValueType::String)?;
        let Self { strings, numbers, value_type, row_counts_below, .. } = self;
        Ok(CodedColumn { strings, string_offsets: Vec::new(), numbers, value_type, rows, row_counts_below })
    }

    /// For the values of a string column: `rows` as a column with the whole dictionary. `None` if any row lacks a value.
    pub fn view_strings(&self, rows: Range<u32>) -> Option<StringColumn<'_>> {
        let entry_count = self.strings.len();
        let offsets = Offsets(PackedArray::new(
            self.string_offsets.get(..4 * entry_count as usize + 4)?,
            entry_count + 1,
            4,
        ));
        let table =
            StringTable { offsets, padded_bytes: &self.strings.bytes, byte_count: self.strings.bytes.len() };
        (entry_count > 0 && self.count_rows(&(entry_count..entry_count + 1)) == 0)
            .then(|| StringColumn::from_sorted_table(table, self.rows.get_array().slice(rows)))
    }
}

impl<Rows> CodedColumn<Rows> {
    /// The dictionary's entries, and one for the rows without a value.
    pub fn get_code_count(&self) -> u32 {
        self.row_counts_below.len() as u32 - 1
    }

    pub(super) fn count_rows(&self, codes: &Range<u32>) -> u32 {
        self.row_counts_below[codes.end as usize] - self.row_counts_below[codes.start as usize]
    }

    pub(super) fn get_row_count(&self) -> u32 {
        self.row_counts_below[self.row_counts_below.len() - 1]
    }
}

impl IndexedColumn {
    /// For the values of a string column: those equal to `text`.
    pub fn select_string(self: Arc<Self>, text: &str) -> RowFilter {
        let (strings, text) = (&self.strings, text.as_bytes());
        let code = find_partition_point(0..strings.len(), |code| strings.get(code) < text);
        let is_found = code < strings.len() && strings.get(code) == text;
        RowFilter::from_codes(self, is_found.then_some(code..code + 1).into_iter().collect())
    }

    /// For the values of a string column: those that satisfy `predicate`, which is called once for each.
    pub fn select_strings(self: Arc<Self>, mut predicate: impl FnMut(&str) -> bool) -> RowFilter {
        let codes = (0..self.strings.len()).filter(|&code| predicate(convert_to_str(self.strings.get(code))));
        let runs = codes.map(|code| code..code + 1).collect();
        RowFilter::from_codes(self, runs)
    }

    /// The minimum and the maximum of a number column.
    pub fn list_extremes(&self) -> impl Iterator<Item = Number> {
        let extremes = self.numbers.first().into_iter().chain(self.numbers.last());
        extremes.map(|&bits| decode_number(bits, self.value_type))
    }

    /// The numbers that are neither too low nor too high. Both predicates must be monotonic.
    pub fn select_numbers(
        self: Arc<Self>,
        is_too_low: impl Fn(Number) -> bool,
        is_too_high: impl Fn(Number) -> bool,
    ) -> RowFilter {
        let is_below_end = |&bits: &u64| !is_too_high(decode_number(bits, self.value_type));
        let is_below_start = |&bits: &u64| is_too_low(decode_number(bits, self.value_type));
        // Most ranges have one bound, and each step of a binary search is a cache miss.
        let find_bound = |is_below: &dyn Fn(&u64) -> bool| match &self.numbers[..] {
            [first, ..] if !is_below(first) => 0,
            [.., last] if is_below(last) => self.numbers.len() as u32,
            numbers => numbers.partition_point(is_below) as u32,
        };
        let codes = find_bound(&is_below_start)..find_bound(&is_below_end);
        RowFilter::from_codes(self, std::iter::once(codes).collect())
    }

    /// The argument of [`Self::select_phrase`] for consecutive analyzed `tokens`. `None` if one is empty or has a digit.
    pub fn encode_phrase<'a>(tokens: impl IntoIterator<Item = &'a str>) -> Option<Vec<u8>> {
        tokens.into_iter().try_fold(vec![TOKEN_SEPARATOR], |mut phrase, token| {
            phrase.extend(token.bytes().chain([TOKEN_SEPARATOR]));
            (!token.is_empty() && !has_digit(token.as_bytes())).then_some(phrase)
        })
    }

    /// For the words of a column: the values that contain `phrase`.
    pub fn select_phrase(self: Arc<Self>, phrase: &[u8]) -> RowFilter {
        let (strings, mut code) = (&self.strings, 0);
        let find_code = |offset| {
            code = find_partition_point(code..strings.len(), |code| strings.get_range(code).end <= offset);
            code..code + 1
        };
        let runs = memchr::memmem::find_iter(&strings.bytes, phrase).map(find_code).collect();
        RowFilter::from_codes(self, runs)
    }
}

impl<Rows: HeapSize> HeapSize for CodedColumn<Rows> {
    fn get_heap_size(&self) -> usize {
        self.strings.bytes.capacity()
            + 8 * (self.strings.len() as usize + self.numbers.capacity())
            + self.string_offsets.capacity()
            + self.rows.get_heap_size()
            + size_of_val(&self.row_counts_below[..])
    }
}
