//! Collects one column of a row group, from documents or from the columns of other groups, and chooses its
//! encoding.

use std::ops::Range;

use super::dates::{are_ordered_dates, parse_full_date};
use super::hex::{HexLayout, write_hex_entries};
use super::numbers::write_numbers;
use super::postings::write_postings;
use super::strings::{Entries, HEX, ORDERED_DATES, PLAIN, TEXT, TEXT_PER_VALUE};
use super::text_builder::TextBuilder;
use super::value_index::write_value_index;
use crate::filter::{append_token_hashes, hash_number, is_short_number, remove_repeated_hashes};
use crate::footer::COLUMN_SECTION_COUNT;
use crate::interner::{BATCH_LENGTH, Interner, StringList, invert_permutation, translate_ids};
use crate::minute_counts::{MAX_COUNTED_STRING_BYTES, MAX_COUNTED_VALUE_COUNT, MinuteCountsBuilder};
use crate::section::{SectionWriter, WrittenArray, write_varint};
use crate::{Number, NumberColumn, StringColumn, ValueIndex, ValueType};

/// A smaller dictionary is searched by substring, which costs less than building its templates.
const MIN_TEXT_BYTES: usize = 8 << 10;
/// Strings without spaces count as text from this average length, as URLs do.
const MIN_AVERAGE_TEXT_LENGTH: usize = 48;

pub(crate) struct EncodeOptions<'a> {
    pub row_count: u32,
    pub allows_text: bool,
    pub allows_postings: bool,
    /// Receives the hashes for the identifier filter, if the segment has one.
    pub identifier_hashes: Option<&'a mut Vec<u64>>,
}

/// Integers that differ by less are counted in an array, as HTTP status codes and numeric levels are.
const MAX_COUNTED_INTEGER_SPAN: u64 = 1_024;

pub(crate) struct ColumnBuilder {
    pub value_type: ValueType,
    /// The row of each value.
    rows: Vec<u16>,
    /// Ordered bits for numbers. For strings, ids in `text` if it is present, otherwise in `entries`.
    values: Vec<u64>,
    entries: Interner,
    /// The strings of the last rows, which are not yet in `values`.
    pending_strings: StringList,
    text: Option<Box<TextBuilder>>,
}

impl ColumnBuilder {
    pub fn new(value_type: ValueType, capacity: usize) -> Self {
        let (rows, values) = (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        Self {
            value_type,
            rows,
            values,
            entries: Interner::default(),
            pending_strings: StringList::default(),
            text: None,
        }
    }

    pub fn get_value_count(&self) -> u32 {
        self.rows.len() as u32
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    #[inline(always)]
    pub fn push_number(&mut self, row: u16, number: Number) {
        self.rows.push(row);
        self.values.push(number.to_ordered_bits());
    }

    #[inline(always)]
    pub fn push_string(&mut self, row: u16, source: &[u8], range: Range<usize>) {
        self.rows.push(row);
        if (self.entries.len() as usize) < BATCH_LENGTH {
            self.values.push(self.entries.intern(&source[range]).into());
        } else if self.pending_strings.push_to_batch(source, range) {
            self.flush_strings();
        }
    }

    /// Gives each of `rows` the value `string`. The column must have no pending strings.
    pub fn push_repeated_string(&mut self, rows: &[u16], string: &[u8]) {
        self.rows.extend_from_slice(rows);
        self.values.resize(self.rows.len(), self.entries.intern(string).into());
    }

    /// Must follow the last [`Self::push_string`].
    pub fn flush_strings(&mut self) {
        self.entries.intern_batch(&mut self.pending_strings, |id| self.values.push(id.into()));
    }

    /// Whether the column has strings, and each is a timestamp that starts with `yyyy-mm-dd`.
    pub fn has_only_dates(&self) -> bool {
        let is_date = |string| parse_full_date(string).is_some() && !crate::has_day_suffix(string);
        self.entries.len() > 0 && self.get_distinct_strings().all(is_date)
    }

    /// Appends the filter keys of a column of numbers to `hashes`. Returns whether it has only short numbers.
    pub fn append_number_hashes(&self, hashes: &mut Vec<u64>) -> bool {
        let decode_bits = |bits| Number::from_ordered_bits(self.value_type, bits);
        let (min, max) = self.find_value_bounds();
        if is_short_number(decode_bits(min)) && is_short_number(decode_bits(max)) {
            return true;
        }
        let start = hashes.len();
        hashes.extend(self.values.iter().filter_map(|&bits| hash_number(decode_bits(bits))));
        remove_repeated_hashes(hashes, start);
        false
    }

    /// Adds the column, which is at `position` in its group, if it has few strings, integers or booleans.
    pub fn add_minute_counts(&self, position: usize, counts: &mut MinuteCountsBuilder) {
        let strings = &self.entries.strings;
        match self.value_type {
            ValueType::String
                if self.text.is_none()
                    && strings.len() as usize <= MAX_COUNTED_VALUE_COUNT
                    && strings.iter().all(|string| string.len() <= MAX_COUNTED_STRING_BYTES) =>
            {
                let write_value = |code: usize, output: &mut Vec<u8>| {
                    write_varint(output, strings.get(code as u32).len() as u64);
                    output.extend_from_slice(strings.get(code as u32));
                };
                let get_code = |index: usize| self.values[index] as usize;
                counts.add_column(position, (&self.rows, strings.len() as usize), get_code, write_value)
            }
            ValueType::Integer | ValueType::Boolean => {
                let (min, max) = self.find_value_bounds();
                if max - min < MAX_COUNTED_INTEGER_SPAN {
                    let write_value = |code: usize, output: &mut Vec<u8>| {
                        write_varint(output, (min + code as u64) ^ 1 << 63)
                    };
                    let get_code = |index: usize| (self.values[index] - min) as usize;
                    counts.add_column(position, (&self.rows, (max - min) as usize + 1), get_code, write_value)
                }
            }
            _ => {}
        }
    }

    fn find_value_bounds(&self) -> (u64, u64) {
        self.values.iter().fold((u64::MAX, 0), |(min, max), &bits| (min.min(bits), max.max(bits)))
    }

    /// The row of each value.
    pub fn get_rows(&self) -> &[u16] {
        &self.rows
    }

    /// The rows of the strings that `is_selected` accepts, in a column that was filled by [`Self::push_string`].
    pub fn select_string_rows(&self, is_selected: impl Fn(&[u8]) -> bool) -> impl Iterator<Item = u16> {
        let selection =
            smallvec::SmallVec::<[bool; 16]>::from_iter(self.get_distinct_strings().map(is_selected));
        let rows = if selection.contains(&true) { &self.rows[..] } else { &[] };
        rows.iter().zip(&self.values).filter(move |(_, id)| selection[**id as usize]).map(|(&row, _)| row)
    }

    pub fn get_distinct_strings(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.entries.strings.iter()
    }

    /// Appends the selected rows of a source column, with `get_value(value index)` as their values. Returns
    /// the index of the first appended value.
    #[inline(always)]
    fn copy_values(
        &mut self,
        value_index: &ValueIndex<'_>,
        selection: &RowSelection,
        get_value: impl Fn(u32) -> u64,
    ) -> usize {
        let start = self.values.len();
        if let Some(rows) = selection.contiguous_rows.clone().filter(|_| value_index.is_dense()) {
            self.rows.extend_from_slice(&selection.output_rows[rows.start as usize..rows.end as usize]);
            self.values.extend(rows.map(get_value));
            return start;
        }
        value_index.visit_values(&selection.rows, |row, value| {
            self.rows.push(selection.output_rows[row as usize]);
            self.values.push(get_value(value));
        });
        start
    }

    pub fn copy_numbers(&mut self, source: &NumberColumn<'_>, selection: &RowSelection) {
        let source = *source;
        self.copy_values(source.get_value_index(), selection, move |value| {
            source.get_number(value).to_ordered_bits()
        });
    }

    /// Makes [`Self::copy_strings`] keep the templates and variables of its sources instead of tokenizing
    /// their strings again. Call it before any value is added.
    pub fn keep_templates(&mut self) {
        self.text = Some(Box::default());
    }

    pub fn copy_strings(&mut self, source: &StringColumn<'_>, selection: &RowSelection) {
        let start =
            self.copy_values(source.get_value_index(), selection, |value| source.get_ordinal(value).into());
        let (values, mut buffer) = (&mut self.values[start..], Vec::new());
        let entry_count = source.get_entry_count();
        match (&mut self.text, &source.entries) {
            (Some(text), Entries::Text(source_text)) => text.copy_entries(source_text, values),
            (Some(text), _) => translate_ids(values, entry_count, |ordinal| {
                text.add_entry(source.get_entry_bytes(ordinal, &mut buffer))
            }),
            (None, _) => translate_ids(values, entry_count, |ordinal| {
                self.entries.intern(source.get_entry_bytes(ordinal, &mut buffer))
            }),
        }
    }

    /// Restores row order after values were copied from sources that overlap in time.
    pub fn sort_by_row(&mut self, row_count: u32) {
        if self.rows.is_sorted() {
            return;
        }
        if self.rows.len() == row_count as usize {
            // If every row has one value, each value's row is its position.
            let (mut values, mut has_value) = (vec![0; self.rows.len()], vec![false; self.rows.len()]);
            for (&row, &value) in self.rows.iter().zip(&self.values) {
                (values[usize::from(row)], has_value[usize::from(row)]) = (value, true);
            }
            if !has_value.contains(&false) {
                self.rows.iter_mut().enumerate().for_each(|(index, row)| *row = index as u16);
                return self.values = values;
            }
        }
        if self.rows.len() * 16 < row_count as usize {
            let mut pairs: Vec<_> = self.rows.iter().copied().zip(self.values.iter().copied()).collect();
            pairs.sort_by_key(|&(row, _)| row);
            return (self.rows, self.values) = pairs.into_iter().unzip();
        }
        let mut positions = vec![0_u32; row_count as usize];
        self.rows.iter().for_each(|&row| positions[usize::from(row)] += 1);
        positions.iter_mut().fold(0, |start, position| start + std::mem::replace(position, start));
        let (mut rows, mut values) = (vec![0; self.rows.len()], vec![0; self.rows.len()]);
        for (&row, &value) in self.rows.iter().zip(&self.values) {
            let position = &mut positions[usize::from(row)];
            (rows[*position as usize], values[*position as usize]) = (row, value);
            *position += 1;
        }
        (self.rows, self.values) = (rows, values);
    }

    /// Appends the main section and then the variables and the postings, which may be empty, and returns their
    /// ranges. The column must have a value.
    pub fn encode(
        &mut self,
        options: EncodeOptions<'_>,
        output: &mut SectionWriter,
    ) -> [Range<usize>; COLUMN_SECTION_COUNT] {
        write_value_index(&self.rows, options.row_count, output);
        // A scan of a sparse column reads few bytes anyway.
        let allows_postings = options.allows_postings && self.rows.len() * 4 >= options.row_count as usize;
        let end_column =
            |[main, variables]: [Range<usize>; 2], codes: WrittenArray, output: &mut SectionWriter| {
                [main, variables, if allows_postings { write_postings(codes, output) } else { 0..0 }]
            };
        if self.value_type != ValueType::String {
            let keys = write_numbers(self.value_type, &self.values, output);
            return end_column([output.end_section(), 0..0], keys, output);
        }
        let strings = &self.entries.strings;
        let hex_layout = HexLayout::detect(strings);
        let is_text = || {
            strings.bytes.len() >= MIN_TEXT_BYTES
                && (strings.bytes.len() >= MIN_AVERAGE_TEXT_LENGTH * strings.len() as usize
                    || memchr::memchr_iter(b' ', &strings.bytes).nth(strings.len() as usize).is_some())
        };
        if self.text.is_none() && options.allows_text && hex_layout.is_none() && is_text() {
            let text = self.text.insert(Box::default());
            strings.iter().for_each(|string| _ = text.add_entry(string));
        }
        if let Some(mut text) = self.text.take() {
            let is_per_value = text.get_entry_count() as usize * 4 > self.values.len() * 3;
            output.write_varint(if is_per_value { TEXT_PER_VALUE } else { TEXT });
            let ordinals = (!is_per_value).then(|| {
                output.write_values(u64::from(text.get_entry_count() - 1), self.values.iter().copied())
            });
            let (sections, template_ids) =
                text.encode(&self.values, is_per_value, options.identifier_hashes, output);
            return end_column(sections, ordinals.unwrap_or(template_ids), output);
        }
        if let Some(hashes) = options.identifier_hashes {
            let start = hashes.len();
            strings.iter().for_each(|string| append_token_hashes(string, hashes));
            if hex_layout.is_none() {
                remove_repeated_hashes(hashes, start);
            }
        }
        let order = strings.sort_ids();
        let ordinals = invert_permutation(&order);
        output.write_varint(match hex_layout {
            Some(_) => HEX,
            None if are_ordered_dates(order.iter().map(|&id| strings.get(id))) => ORDERED_DATES,
            None => PLAIN,
        });
        let codes = output.write_values(
            u64::from(strings.len() - 1),
            self.values.iter().map(|&id| ordinals[id as usize].into()),
        );
        match hex_layout {
            Some(layout) => write_hex_entries(layout, strings, &order, output),
            None => strings.write_in_order(&order, output),
        }
        end_column([output.end_section(), 0..0], codes, output)
    }
}

/// The rows of one source group that go into the group being built.
pub(crate) struct RowSelection {
    pub rows: crate::Bitmap,
    /// The same rows, if they are one range.
    pub contiguous_rows: Option<Range<u32>>,
    /// By source row.
    pub output_rows: Vec<u16>,
}
