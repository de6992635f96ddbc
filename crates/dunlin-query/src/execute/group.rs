//! Reads the columns of one row group.
//!
//! Invariant: a read whose chunks are missing is recorded and the caller goes on, so that one pass names
//! every chunk of a round. Whatever is computed after a miss is discarded.

use std::rc::Rc;

use dunlin_core::{HashMap, Result};
use dunlin_segment::{
    ChunkSource, ColumnId, ColumnInfo, DictionaryId, MissingChunks, NumberColumn, NumberTexts, PackedArray,
    Postings, ReadError, ReadResult, RowGroup, SegmentReader, Shortcut, StringColumn, TemplateCodes,
    ValueIndex, ValueType,
};

use super::SegmentContext;
use super::rows::Rows;
use super::shared_dictionaries::SharedDictionaries;
use crate::Value;
use crate::conversion::Conversion;
use crate::plan::field::{Source, ValueField};

/// Keys below this are codes even in a tiny column, as those of status codes are.
const MIN_KEY_CODE_COUNT: u32 = 512;
const MAX_PREFETCHED_COLUMNS: usize = 16;
/// Any clause but a pattern, which has checks of its own, tests this many values within about 10 ms.
const CHECK_INTERVAL_ROWS: u32 = 65_536;
/// A group of few rows may have large ones.
const MIN_ROWS_PER_READ: u32 = 8_192;

pub(crate) struct GroupReader<'a> {
    pub context: &'a SegmentContext<'a>,
    pub segment: &'a SegmentReader,
    pub chunks: &'a dyn ChunkSource,
    pub dictionaries: &'a SharedDictionaries,
    pub group: RowGroup<'a>,
    /// For each of `SearchPlan::id_lists`, its rows of the segment.
    pub id_rows: &'a [Vec<u32>],
    pub id_lists: &'a [Vec<String>],
    /// Each value is read and tested. See [`super::row_scan`].
    pub scans_rows: bool,
    pub missing: MissingChunks,
    /// The number of reads that lacked chunks, in this and earlier groups.
    pub miss_count: usize,
    /// The rows of the columns that were read since the request's limits were last checked.
    pub unchecked_row_count: u32,
    /// What was opened since the last prefetch: a column or with `None` the timestamps, and whether its postings.
    pub opened_columns: Vec<(Option<ColumnId>, bool)>,
    /// A pattern visits fields in the order of their paths, so the search for the next one starts here.
    pub last_leaf_column: ColumnId,
    /// See [`crate::ReadStrategy::skips_missing_postings`].
    pub skips_missing_postings: bool,
    /// The first row of a group, and its [`RowGroup::list_irregular_number_columns`].
    pub irregular_columns: Option<(u32, Vec<ColumnId>)>,
    /// By the address of a selector with a pattern: the paths at which it may match.
    pub pattern_paths: HashMap<usize, Rc<[&'a str]>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FieldUsage {
    Values,
    /// The caller does most of its work once per code and dictionary.
    Codes {
        needs_postings: bool,
    },
}

#[derive(Clone, Copy)]
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation per column and row group")]
pub(crate) enum StoredColumn<'a> {
    Numbers(NumberColumn<'a>),
    Strings(StringColumn<'a>),
    /// One value for every row.
    Constant(&'a str),
}

impl StoredColumn<'_> {
    /// Whether `conversion` yields 32-bit floats, and a value may be beyond their range.
    pub fn may_overflow(&self, conversion: &Conversion) -> bool {
        conversion.has_32_bit_floats()
            && match self {
                Self::Numbers(column) => [0, column.get_max_key()]
                    .into_iter()
                    .any(|key| (column.decode_key(key).to_f64() as f32).is_infinite()),
                _ => true,
            }
    }
}

/// A column with the conversion that gives its values their meaning.
///
/// Each value has a code below `code_count`. Equal codes mean equal values, so work is done once per code.
#[derive(Clone)]
pub(crate) struct ValueColumn<'a> {
    pub stored: StoredColumn<'a>,
    pub conversion: &'a Conversion,
    pub code_count: u32,
    /// Only read for a caller that counts whole row groups.
    pub postings: Option<Postings<'a>>,
    /// For numbers: the code is the stored key, not the value's index.
    has_key_codes: bool,
    /// For numbers that are read as text, unless their values determine it. It comes with the conversion of that text.
    texts: Option<Rc<(NumberTexts<'a>, Conversion)>>,
    /// See [`Self::with_template_codes`].
    templates: Option<Rc<TemplateCodes<'a>>>,
}

impl<'a> GroupReader<'a> {
    pub fn record_read<T>(&mut self, result: ReadResult<T>) -> Result<Option<T>> {
        self.miss_count += usize::from(result.is_err());
        // Every clause and aggregation starts with a read, so this is where long searches stop.
        self.unchecked_row_count += self.group.get_row_count().max(MIN_ROWS_PER_READ);
        if self.unchecked_row_count >= CHECK_INTERVAL_ROWS {
            self.unchecked_row_count = 0;
            self.context.limits.check_interruption()?;
        }
        self.missing.record(result)
    }

    pub fn record_column(&mut self, column: Option<ColumnId>, includes_postings: bool) {
        // The only group of a small segment has no successor.
        if self.segment.get_group_count() > 2 && self.opened_columns.len() < MAX_PREFETCHED_COLUMNS {
            self.opened_columns.pop_if(|last| last.0 == column && includes_postings >= last.1);
            self.opened_columns.push((column, includes_postings));
        }
    }

    /// A search opens the same columns in every group, and each opening starts with a cache miss. This starts
    /// the misses of a later `group` now.
    pub fn prefetch_columns(&mut self, group: RowGroup) {
        for (column, includes_postings) in self.opened_columns.drain(..) {
            group.prefetch_column(column, includes_postings);
        }
    }

    pub fn read_postings(&mut self, column: ColumnId) -> Result<Option<Postings<'a>>> {
        if self.scans_rows {
            return Ok(None);
        }
        let postings = match self.group.read_postings(column) {
            Err(ReadError::NeedChunks(_)) if self.skips_missing_postings => None,
            result => self.record_read(result)?.flatten(),
        };
        Shortcut::StoredPostings.record_use_if(postings.is_some());
        self.record_column(Some(column), postings.is_some());
        Ok(postings)
    }

    pub fn read_timestamps(&mut self) -> Result<Option<NumberColumn<'a>>> {
        self.record_column(None, false);
        self.record_read(self.group.read_timestamps())
    }

    pub fn read_sequences(&mut self) -> Result<Option<NumberColumn<'a>>> {
        self.record_read(self.group.read_sequences())
    }

    /// The columns at `path` that this group has and that `conversion` can read.
    pub fn find_columns<'b>(
        &self,
        path: &str,
        conversion: &'b Conversion,
    ) -> impl Iterator<Item = ColumnInfo<'a>> + use<'a, 'b> {
        let group = self.group;
        self.segment
            .find_columns(path)
            .filter(move |column| conversion.accepts_some(column.value_type) && group.has_column(column.id))
    }

    pub fn read_column(&mut self, column: ColumnInfo) -> Result<Option<StoredColumn<'a>>> {
        self.record_column(Some(column.id), false);
        Ok(if column.value_type == ValueType::String {
            self.record_read(self.group.read_strings(column.id))?.flatten().map(StoredColumn::Strings)
        } else {
            self.record_read(self.group.read_numbers(column.id))?.flatten().map(StoredColumn::Numbers)
        })
    }

    /// Opens `column` for `conversion`. Every chunk that it lacks is recorded in one round.
    pub fn read_value_column<'b>(
        &mut self,
        column: ColumnInfo,
        conversion: &'b Conversion,
    ) -> Result<Option<ValueColumn<'b>>>
    where
        'a: 'b,
    {
        let values = self.read_column(column)?.map(|stored| ValueColumn::new(stored, conversion));
        let has_numbers = !matches!(column.value_type, ValueType::String | ValueType::Boolean);
        if let Some(text_conversion) = conversion.get_number_text_conversion().filter(|_| has_numbers)
            && self.has_irregular_numbers(column.id)?
            && let Some(values) = &values
        {
            let code_count = values.get_value_index().map_or(0, ValueIndex::get_value_count);
            let texts = self.record_read(self.group.read_number_texts(column.id, code_count))?;
            let texts = texts.map(|texts| Rc::new((texts, text_conversion)));
            return Ok(Some(ValueColumn {
                code_count,
                has_key_codes: false,
                texts,
                templates: None,
                ..*values
            }));
        }
        Ok(values)
    }

    fn has_irregular_numbers(&mut self, column: ColumnId) -> Result<bool> {
        let first_row = self.group.get_first_row();
        if self.irregular_columns.as_ref().is_none_or(|(row, _)| *row != first_row) {
            let columns = self.record_read(self.group.list_irregular_number_columns())?;
            self.irregular_columns = columns.map(|columns| (first_row, columns));
        }
        Ok(self.irregular_columns.as_ref().is_some_and(|(_, columns)| columns.binary_search(&column).is_ok()))
    }

    /// Replaces `columns` with those of `field`.
    pub fn read_field<'b>(&mut self, field: &'b ValueField, columns: &mut Vec<ValueColumn<'b>>) -> Result<()>
    where
        'a: 'b,
    {
        self.read_field_for(field, FieldUsage::Values, columns)
    }

    pub fn read_field_for<'b>(
        &mut self,
        field: &'b ValueField,
        usage: FieldUsage,
        columns: &mut Vec<ValueColumn<'b>>,
    ) -> Result<()>
    where
        'a: 'b,
    {
        columns.clear();
        for (source, conversion) in &field.parts {
            let create_column = |stored| ValueColumn::new(stored, conversion);
            match source {
                Source::IndexName => {
                    let names = self.record_read(self.group.read_index_names())?.flatten();
                    let constant = StoredColumn::Constant(self.context.index_name);
                    columns.push(create_column(names.map_or(constant, StoredColumn::Strings)))
                }
                Source::Constant(value) => columns.push(create_column(StoredColumn::Constant(value))),
                Source::Timestamp => {
                    columns.extend(self.read_timestamps()?.map(StoredColumn::Numbers).map(create_column))
                }
                Source::Columns(path) => {
                    for column in self.find_columns(path, conversion) {
                        if usage != FieldUsage::Values
                            && let Some(strings) = self.read_shared_strings(column)?
                        {
                            columns.push(create_column(StoredColumn::Strings(strings)));
                            continue;
                        }
                        let values = self.read_value_column(column, conversion)?;
                        let needs_postings = usage == FieldUsage::Codes { needs_postings: true };
                        let postings = if needs_postings { self.read_postings(column.id)? } else { None };
                        columns.extend(values.map(|values| ValueColumn { postings, ..values }));
                    }
                }
            }
        }
        Ok(())
    }
}

/// Calls `visit(row, value index)` for each value of each of `rows`, in order.
#[inline(always)]
pub(crate) fn visit_value_indexes(index: &ValueIndex, rows: Rows, mut visit: impl FnMut(u32, u32)) {
    if index.is_dense() {
        rows.visit_rows(|row| visit(row, row));
    } else {
        rows.visit_rows(|row| index.get_value_range(row).for_each(|value_index| visit(row, value_index)));
    }
}

/// Appends the element of `codes` for each of `rows`. `buffer` is scratch space.
pub(crate) fn gather_dense_codes(
    codes: PackedArray,
    rows: Rows,
    buffer: &mut Vec<u32>,
    output: &mut Vec<u32>,
) {
    match rows {
        Rows::Range { start, end } => codes.decode_u32(start..end, output),
        Rows::Masked { bitmap, start, end } => codes.gather_masked_u32(bitmap, start..end, buffer, output),
        Rows::List(rows) => codes.gather_u32(rows, output),
    }
}

/// Appends every value of `rows` to `output`. `buffer` is scratch space.
pub(crate) fn gather_floats(
    column: &NumberColumn,
    conversion: &Conversion,
    rows: Rows,
    buffer: &mut Vec<u32>,
    output: &mut Vec<f64>,
) {
    let (index, old_length) = (column.get_value_index(), output.len());
    match rows {
        Rows::Range { start, end } if start < end => {
            column.decode_f64(index.get_value_range(start).start..index.get_value_range(end - 1).end, output);
        }
        Rows::Masked { bitmap, start, end } if index.is_dense() => {
            column.gather_masked_f64(bitmap, start..end, buffer, output)
        }
        _ if index.is_dense() => column.gather_f64(rows.list_rows(buffer), output),
        _ => {
            buffer.clear();
            visit_value_indexes(index, rows, |_, value_index| buffer.push(value_index));
            column.gather_f64(buffer, output);
        }
    }
    conversion.narrow_floats(column.get_value_type(), &mut output[old_length..]);
}

impl<'a> ValueColumn<'a> {
    pub fn new(stored: StoredColumn<'a>, conversion: &'a Conversion) -> Self {
        let conversion =
            if stored.may_overflow(conversion) { conversion.exclude_overflows() } else { conversion };
        let (code_count, has_key_codes) = match &stored {
            StoredColumn::Constant(_) => (1, false),
            StoredColumn::Strings(column) => (column.get_entry_count(), false),
            StoredColumn::Numbers(column) => match column.get_value_index().get_value_count() {
                value_count if column.get_max_key() < value_count.max(MIN_KEY_CODE_COUNT).into() => {
                    (column.get_max_key() as u32 + 1, true)
                }
                value_count => (value_count, false),
            },
        };
        let column = Self {
            stored,
            conversion,
            code_count,
            postings: None,
            has_key_codes,
            texts: None,
            templates: None,
        };
        if conversion.yields_categories() { column.with_template_codes() } else { column }
    }

    /// For a caller that reads only the category of each value: texts with one template then share a code, which is read
    /// as any one of them.
    pub fn with_template_codes(self) -> Self {
        let StoredColumn::Strings(column) = &self.stored else { return self };
        let Some(templates) = column.compute_template_codes() else { return self };
        Self { code_count: templates.count_codes(), templates: Some(Rc::new(templates)), ..self }
    }

    pub fn get_value_index(&self) -> Option<&ValueIndex<'a>> {
        match &self.stored {
            StoredColumn::Numbers(column) => Some(column.get_value_index()),
            StoredColumn::Strings(column) => Some(column.get_value_index()),
            StoredColumn::Constant(_) => None,
        }
    }

    pub fn get_value_type(&self) -> ValueType {
        if let StoredColumn::Numbers(column) = &self.stored {
            column.get_value_type()
        } else {
            ValueType::String
        }
    }

    pub fn may_be_multi_valued(&self) -> bool {
        self.get_value_index().is_some_and(ValueIndex::may_be_multi_valued)
    }

    /// Whether the codes are the ordinals of a sorted dictionary, each of whose entries is its own `Value::String`.
    pub fn has_only_string_keys(&self) -> bool {
        let (StoredColumn::Strings(strings), None) = (&self.stored, &self.templates) else { return false };
        strings.is_sorted()
            && match self.conversion {
                Conversion::RawWithDates { .. } => !strings.may_have_dates(),
                conversion => strings
                    .find_length_bound()
                    .is_some_and(|length| conversion.keeps_strings_up_to(length as usize)),
            }
    }

    /// Equal for two columns whose codes have the same meaning.
    pub fn get_dictionary_id(&self) -> Option<DictionaryId<'a>> {
        if let StoredColumn::Strings(column) = &self.stored { column.get_dictionary_id() } else { None }
    }

    /// The codes by value index, or `None` if a value's code is its index.
    fn get_codes(&self) -> Option<PackedArray<'_>> {
        match &self.stored {
            _ if let Some(templates) = &self.templates => Some(templates.get_codes()),
            StoredColumn::Strings(column) => column.get_ordinals(),
            StoredColumn::Numbers(column) if self.has_key_codes => Some(column.get_keys()),
            _ => None,
        }
    }

    /// The codes by row, if every row has one value and equal values have equal codes.
    pub fn get_dense_codes(&self) -> Option<PackedArray<'_>> {
        let is_dense = self.get_value_index().is_some_and(ValueIndex::is_dense);
        self.get_codes().filter(|_| is_dense)
    }

    /// Whether equal values usually have equal codes.
    pub fn has_shared_codes(&self) -> bool {
        self.code_count == 1 || self.get_codes().is_some()
    }

    /// For a single-valued column: if it is cheaper than [`Self::gather_codes`], adds the number of `rows` with
    /// each code to `counts`, which has a last element for rows without a value, and returns true.
    pub fn count_codes(&self, rows: Rows, counts: &mut [u32]) -> bool {
        if let (Rows::Masked { bitmap, start, end }, Some(codes)) = (rows, self.get_dense_codes())
            && rows.count_rows() > (end - start) - (end - start) / 8
            && self.count_codes(Rows::Range { start, end }, counts)
        {
            // Subtracting the few excluded rows keeps the faster kernels in use.
            let (mut excluded, mut excluded_rows) = (bitmap.clone(), Vec::new());
            excluded.invert();
            excluded.append_ones(start..end, &mut excluded_rows);
            for row in excluded_rows {
                counts
                    .get_mut(codes.get(row) as usize)
                    .into_iter()
                    .for_each(|count| *count = count.saturating_sub(1));
            }
            return true;
        }
        let (Rows::Range { start, end }, Some(index), Some(codes), Some((missing_count, counts))) =
            (rows, self.get_value_index(), self.get_codes(), counts.split_last_mut())
        else {
            return false;
        };
        if counts.len() > 4 * (start..end).len() {
            return false;
        }
        let values = index.get_value_range(start).start..index.get_value_range(end.saturating_sub(1)).end;
        *missing_count += (end - start).saturating_sub(values.len() as u32);
        match self.postings.filter(|_| values.len() == codes.len() as usize && self.templates.is_none()) {
            Some(postings) => {
                counts.iter_mut().zip(postings.list_counts()).for_each(|(sum, count)| *sum += count)
            }
            None => codes.count_values(values, counts),
        }
        true
    }

    /// For a single-valued column: appends one code for each of `rows`, or `code_count` if it has no value.
    /// `buffer` is scratch space.
    pub fn gather_codes(&self, rows: Rows, buffer: &mut Vec<u32>, output: &mut Vec<u32>) {
        let Some(index) = self.get_value_index() else {
            return output.resize(output.len() + rows.count_rows() as usize, 0);
        };
        match self.get_codes() {
            None if index.is_dense() => rows.append_to(output),
            Some(codes) if index.is_dense() => gather_dense_codes(codes, rows, buffer, output),
            codes => rows.visit_rows(|row| {
                let read_code =
                    |value_index| codes.map_or(value_index, |codes| codes.get(value_index) as u32);
                output.push(index.get_value_range(row).next().map_or(self.code_count, read_code));
            }),
        }
    }

    /// Calls `visit(row, code)` for each value of each of `rows`, in order.
    #[inline(always)]
    pub fn visit_codes(&self, rows: Rows, mut visit: impl FnMut(u32, u32)) {
        // The minimum keeps a malformed column from causing an index out of bounds.
        let max_code = self.code_count.saturating_sub(1);
        match &self.stored {
            _ if self.code_count == 0 => {}
            StoredColumn::Constant(_) => rows.visit_rows(|row| visit(row, 0)),
            StoredColumn::Strings(column) => {
                let codes = self.get_codes();
                visit_value_indexes(column.get_value_index(), rows, |row, index| {
                    visit(row, codes.map_or(index, |codes| codes.get(index) as u32).min(max_code));
                })
            }
            StoredColumn::Numbers(column) => {
                let keys = column.get_keys();
                visit_value_indexes(column.get_value_index(), rows, |row, index| {
                    visit(row, if self.has_key_codes { keys.get(index) as u32 } else { index }.min(max_code));
                });
            }
        }
    }

    /// Sets `output` to the value of `code`, or to `Missing` if it does not fit the field.
    #[inline]
    pub fn read_value(&self, code: u32, buffer: &mut Vec<u8>, output: &mut Value) {
        match &self.stored {
            StoredColumn::Constant(text) => self.conversion.convert_string(text, output),
            StoredColumn::Strings(column) => {
                let entry =
                    self.templates.as_ref().map_or(code, |templates| templates.get_sample_entry(code));
                self.conversion.convert_string(column.get_entry(entry, buffer), output)
            }
            StoredColumn::Numbers(column) => {
                let number =
                    if self.has_key_codes { column.decode_key(code.into()) } else { column.get_number(code) };
                match self.texts.as_deref() {
                    Some((texts, conversion)) => {
                        conversion.convert_string(texts.get_text(code, number, buffer), output)
                    }
                    None => *output = self.conversion.convert_number(number),
                }
            }
        }
    }
}
