//! Evaluates one leaf on the columns of one field.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::Bound;

use dunlin_core::{RequestLimits, Result, is_step_interrupted};
use dunlin_segment::{Bitmap, ColumnInfo, NumberColumn, Postings, Selection, ValueType};

use super::dates::find_date_entries;
use super::evaluate::{Matches, ScoreMode};
use super::group::{GroupReader, StoredColumn, ValueColumn};
use super::rows::Rows;
use crate::Value;
use crate::conversion::Conversion;
use crate::matcher::EMPTY_PREFIX;
use crate::plan::field::{KEYWORD, Source};
use crate::plan::node::{BoundField, Leaf, Node, ValueRanges};

/// Up to this many ranges are one vector scan each. More are tested once for each distinct value.
const MAX_SCAN_COUNT: usize = 8;
/// The slowest regular expressions match this many bytes in a few milliseconds.
const CHECK_INTERVAL_BYTES: usize = 32 << 10;

/// Lets the scan of a dictionary skip its remaining entries once the request is interrupted.
struct ScanInterruption<'a> {
    limits: &'a RequestLimits,
    unchecked_bytes: Cell<usize>,
    is_interrupted: Cell<bool>,
}

impl<'a> ScanInterruption<'a> {
    fn new(limits: &'a RequestLimits) -> Self {
        Self { limits, unchecked_bytes: Cell::new(0), is_interrupted: Cell::new(false) }
    }

    #[inline]
    fn admit_entry(&self, text: &str) -> bool {
        self.unchecked_bytes.set(self.unchecked_bytes.get() + text.len());
        if self.unchecked_bytes.get() >= CHECK_INTERVAL_BYTES && !self.is_interrupted.get() {
            self.unchecked_bytes.set(0);
            self.is_interrupted.set(self.limits.check_interruption().is_err());
        }
        !self.is_interrupted.get()
    }

    /// Fails if an entry was skipped, since an interruption is permanent.
    fn check_completeness(&self) -> Result<()> {
        if self.is_interrupted.get() { self.limits.check_interruption() } else { Ok(()) }
    }
}

impl Leaf {
    pub fn get_conversion(&self) -> &Conversion {
        match self {
            Self::Exists(conversion)
            | Self::Pattern(conversion, _)
            | Self::Values(conversion, _)
            | Self::Keyword { conversion, .. } => conversion,
            Self::Phrase(_) => &KEYWORD,
        }
    }

    /// Whether a column of `value_type` can have a matching value.
    pub fn reads_type(&self, value_type: ValueType) -> bool {
        match (self, value_type) {
            (_, ValueType::String) => self.get_conversion().accepts_some(value_type),
            (Self::Phrase(_) | Self::Keyword { conversion: Conversion::Strings, .. }, _) => false,
            (Self::Keyword { text, .. }, ValueType::Boolean) => text.parse::<bool>().is_ok(),
            (Self::Keyword { text, .. }, _) => {
                text.ends_with(|last: char| last.is_ascii_digit()) && text.parse::<f64>().is_ok()
            }
            (Self::Values(Conversion::Scalars, values), _) => {
                let is_boolean = value_type == ValueType::Boolean;
                // Booleans sort before numbers, and a range of scalars is one of booleans.
                let is_boolean_point =
                    |point: Option<&Value>| point.is_none_or(|point| matches!(point, Value::Boolean(_)));
                is_boolean
                    == is_boolean_point(if is_boolean { values.points.first() } else { values.points.last() })
            }
            _ => self.get_conversion().accepts_some(value_type),
        }
    }

    /// For every leaf but a phrase.
    pub(super) fn matches_value(&self, value: &Value) -> bool {
        match (self, value) {
            (Self::Exists(_), _) => !value.is_missing(),
            (Self::Values(_, values), _) => values.contains(value),
            (Self::Keyword { text, .. }, Value::String(value)) => text == value,
            (Self::Pattern(_, matcher), Value::String(value)) => matcher.matches_term(value),
            _ => false,
        }
    }
}

fn add_rows(union: &mut Option<Bitmap>, rows: Bitmap) {
    match union {
        Some(union) => union.union_with(&rows),
        None => *union = Some(rows),
    }
}

/// `all_rows` has every row of the group.
fn count_union(selections: Vec<Selection>, all_rows: &Bitmap) -> u32 {
    if let [selection] = &selections[..]
        && let Some(count) = selection.count_rows()
    {
        return count;
    }
    let mut union = None;
    selections.into_iter().for_each(|selection| add_rows(&mut union, selection.find_rows(all_rows)));
    union.map_or(0, |rows| rows.count_ones())
}

/// Converts and tests each distinct value of the candidates.
pub(super) fn match_converted(leaf: &Leaf, column: ValueColumn, candidates: &Bitmap) -> Bitmap {
    let mut outcomes = vec![None; column.code_count as usize];
    let (mut rows, mut buffer, mut value) = (Bitmap::new_empty(candidates.len()), Vec::new(), Value::Missing);
    column.visit_codes(Rows::Masked { bitmap: candidates, start: 0, end: candidates.len() }, |row, code| {
        let test_code = || {
            column.read_value(code, &mut buffer, &mut value);
            !is_step_interrupted(1 + value.get_heap_size()) && leaf.matches_value(&value)
        };
        if *outcomes[code as usize].get_or_insert_with(test_code) {
            rows.insert(row);
        }
    });
    rows
}

/// Whether `value` lies on the `outside` of `bound`.
pub(super) fn is_outside(bound: Bound<&Value>, value: &Value, outside: Ordering) -> bool {
    match bound {
        Bound::Unbounded => false,
        Bound::Included(bound) => value.cmp(bound) == outside,
        Bound::Excluded(bound) => value.cmp(bound) != outside.reverse(),
    }
}

fn select_number_ranges<'a>(
    (column, postings): (&NumberColumn<'a>, Option<Postings<'a>>),
    conversion: &Conversion,
    values: &ValueRanges,
    visit: &mut dyn FnMut(Selection<'a>),
) {
    for (lower, upper) in values.list_ranges() {
        visit(column.select_range(
            postings,
            |number| is_outside(lower, &conversion.convert_number(number), Ordering::Less),
            |number| is_outside(upper, &conversion.convert_number(number), Ordering::Greater),
        ));
    }
}

/// Calls `visit` with selections whose union is the values that match `leaf`. Returns false, having visited
/// nothing, if the values of the candidates must be tested one by one instead.
fn select_stored<'a>(
    leaf: &Leaf,
    (stored, postings): (&StoredColumn<'a>, Option<Postings<'a>>),
    candidates: &Bitmap,
    interruption: Option<&ScanInterruption>,
    visit: &mut dyn FnMut(Selection<'a>),
) -> bool {
    if let (StoredColumn::Strings(strings), Leaf::Values(conversion, values)) = (stored, leaf)
        && values.points.len() + values.ranges.len() <= MAX_SCAN_COUNT
        && let Some(entries) = find_date_entries(strings, conversion, values)
    {
        visit(strings.select_entries(postings, entries));
        return true;
    }
    match (stored, leaf) {
        (StoredColumn::Strings(strings), Leaf::Exists(Conversion::NonDateStrings))
            if super::dates::has_only_dates(strings) => {}
        (StoredColumn::Strings(strings), Leaf::Keyword { text, .. }) => {
            visit(strings.select_exact(postings, text))
        }
        (StoredColumn::Strings(strings), Leaf::Pattern(conversion, matcher))
            if conversion.accepts_all(ValueType::String)
                && strings.get_entry_count() <= 4 * candidates.count_ones() =>
        {
            visit(strings.select_pattern(
                postings,
                (matcher.get_prefix(), matcher.get_substrings()),
                |text| interruption.is_none_or(|scan| scan.admit_entry(text)) && matcher.matches_term(text),
            ))
        }
        (StoredColumn::Strings(strings), Leaf::Values(conversion, values))
            if strings.is_sorted()
                && values.points.len() + values.ranges.len() <= MAX_SCAN_COUNT
                && match conversion {
                    Conversion::RawWithDates { .. } => !strings.may_have_dates(),
                    Conversion::Adjusted(..) | Conversion::Formatted(..) => false,
                    _ => conversion.accepts_all(ValueType::String),
                } =>
        {
            for (lower, upper) in values.list_ranges() {
                visit(strings.select_range(
                    postings,
                    |text| is_outside(lower, &Value::String(text.to_owned()), Ordering::Less),
                    |text| is_outside(upper, &Value::String(text.to_owned()), Ordering::Greater),
                ));
            }
        }
        (StoredColumn::Numbers(numbers), Leaf::Values(conversion, values))
            if conversion.preserves_order()
                && !stored.may_overflow(conversion)
                && values.points.len() + values.ranges.len() <= MAX_SCAN_COUNT =>
        {
            select_number_ranges((numbers, postings), conversion, values, visit)
        }
        _ => return false,
    }
    true
}

/// For every leaf but a phrase.
pub(crate) fn match_stored(leaf: &Leaf, column: ValueColumn, candidates: &Bitmap) -> Option<Bitmap> {
    let mut union = None;
    let mut add_selection = |selection: Selection| add_rows(&mut union, selection.find_rows(candidates));
    if select_stored(leaf, (&column.stored, None), candidates, None, &mut add_selection) {
        return union;
    }
    Some(match_converted(leaf, column, candidates))
}

impl<'a> GroupReader<'a> {
    pub fn evaluate_leaf(
        &mut self,
        leaf: &Leaf,
        field: BoundField,
        candidates: &Bitmap,
        mode: ScoreMode,
    ) -> Result<Matches> {
        let rows = self.match_leaf(leaf, field.source, candidates)?;
        match mode {
            ScoreMode::Enabled(Some(statistics)) if leaf.uses_statistics() && rows.has_ones() => {
                self.score_leaf(leaf, field, rows, statistics)
            }
            _ => Ok(Matches::with_score(rows, 1.0, mode)),
        }
    }

    pub fn match_leaf(&mut self, leaf: &Leaf, source: Source<&str>, candidates: &Bitmap) -> Result<Bitmap> {
        let (mut union, miss_count) = (None, self.miss_count);
        match (source, leaf) {
            (Source::Timestamp, Leaf::Values(_, values)) if self.scans_rows => {
                union = Some(self.scan_timestamps(values, candidates)?)
            }
            (Source::Columns(path), _) if self.scans_rows => {
                union = Some(self.scan_path(leaf, path, candidates)?)
            }
            (Source::Timestamp, Leaf::Values(_, values)) => {
                for time_range in values.list_time_ranges() {
                    if let Some(range) = self.record_read(self.group.find_row_range(time_range))? {
                        let mut rows = candidates.clone();
                        rows.retain_range(range);
                        add_rows(&mut union, rows);
                    }
                }
            }
            (Source::Timestamp, _) => return Ok(candidates.clone()),
            (Source::Constant(value), _) => {
                union = leaf.matches_value(&Value::String(value.to_string())).then(|| candidates.clone());
            }
            (Source::IndexName, _) => {
                let matches_name = |name: &str| leaf.matches_value(&Value::String(name.to_owned()));
                union = match self.record_read(self.group.read_index_names())?.flatten() {
                    None => matches_name(self.context.index_name).then(|| candidates.clone()),
                    Some(names) => {
                        let mut buffer = Vec::new();
                        let matches_entry = |entry| matches_name(names.get_entry(entry, &mut buffer));
                        let entries = Bitmap::from_predicate(names.get_entry_count(), matches_entry);
                        Some(names.select_entries(None, entries).find_rows(candidates))
                    }
                };
            }
            (Source::Columns(path), _) => {
                for column in self.find_leaf_columns(leaf, path) {
                    self.add_column_matches(leaf, column, candidates, &mut union)?;
                }
            }
        }
        Ok(match union {
            _ if self.miss_count > miss_count => candidates.clone(),
            Some(rows) => rows,
            None => Bitmap::new_empty(candidates.len()),
        })
    }

    /// Adds those of `candidates` whose values in `column` match `leaf` to `union`.
    pub fn add_column_matches(
        &mut self,
        leaf: &Leaf,
        column: ColumnInfo,
        candidates: &Bitmap,
        union: &mut Option<Bitmap>,
    ) -> Result<()> {
        let mut add_selection = |selection: Selection| {
            if !selection.is_empty() {
                add_rows(union, selection.find_rows(candidates));
            }
        };
        if !self.select_values(leaf, column, candidates, &mut add_selection)?
            && let Some(rows) = self.match_candidates(leaf, column, candidates)?
        {
            add_rows(union, rows);
        }
        Ok(())
    }

    fn find_leaf_columns<'b>(
        &mut self,
        leaf: &'b Leaf,
        path: &str,
    ) -> impl Iterator<Item = ColumnInfo<'a>> + use<'a, 'b> {
        let group = self.group;
        let mut columns = self.segment.find_columns_near(path, self.last_leaf_column).peekable();
        self.last_leaf_column = columns.peek().map_or(self.last_leaf_column, |column| column.id);
        columns.filter(move |column| leaf.reads_type(column.value_type) && group.has_column(column.id))
    }

    /// See [`select_stored`].
    fn select_values(
        &mut self,
        leaf: &Leaf,
        column: ColumnInfo,
        candidates: &Bitmap,
        visit: &mut dyn FnMut(Selection<'a>),
    ) -> Result<bool> {
        let selection = match leaf {
            Leaf::Exists(conversion) if conversion.accepts_all(column.value_type) => {
                if conversion.has_32_bit_floats()
                    && self.read_column(column)?.is_some_and(|stored| stored.may_overflow(conversion))
                {
                    return Ok(false);
                }
                self.group.select_all(column.id)
            }
            Leaf::Exists(Conversion::NonDateStrings)
                if column.has_only_dates && !self.segment.counts_day_suffixes_as_dates() =>
            {
                return Ok(true);
            }
            Leaf::Exists(_) => return Ok(false),
            Leaf::Phrase(phrase) if phrase.slop > 0 => return Ok(false),
            Leaf::Phrase(phrase) => {
                let postings = self.read_postings(column.id)?;
                let selection = phrase
                    .call_with_matchers(|matchers| self.group.select_phrase(column.id, postings, matchers));
                if let Some(unsplit) = &phrase.unsplit
                    && let Some(strings) =
                        self.record_read(self.group.read_split_strings(column.id))?.flatten()
                {
                    visit(
                        strings.select_pattern(postings, (EMPTY_PREFIX, &[]), |text| {
                            unsplit.has_occurrence(text)
                        }),
                    );
                }
                selection
            }
            _ if column.value_type != ValueType::String
                && leaf.get_conversion().get_number_text_conversion().is_some() =>
            {
                return Ok(false);
            }
            _ => {
                let (stored, postings) = (self.read_column(column)?, self.read_postings(column.id)?);
                let interruption = ScanInterruption::new(self.context.limits);
                let is_selected = stored.is_none_or(|stored| {
                    select_stored(leaf, (&stored, postings), candidates, Some(&interruption), visit)
                });
                return interruption.check_completeness().map(|()| is_selected);
            }
        };
        self.record_read(selection)?.flatten().into_iter().for_each(visit);
        Ok(true)
    }

    /// For a leaf that [`Self::select_values`] cannot evaluate.
    fn match_candidates(
        &mut self,
        leaf: &Leaf,
        column: ColumnInfo,
        candidates: &Bitmap,
    ) -> Result<Option<Bitmap>> {
        match leaf {
            Leaf::Phrase(phrase) => self.match_sloppy_phrase(phrase, column, candidates),
            _ => Ok(self
                .read_value_column(column, leaf.get_conversion())?
                .map(|values| match_converted(leaf, values, candidates))),
        }
    }

    /// The number of rows of the group that match `node`, if it is one condition or a union of them. Postings
    /// then often have the count, and no row is read. `all_rows` has every row of the group.
    pub fn count_matches(&mut self, node: &Node, all_rows: &Bitmap) -> Result<Option<u32>> {
        let mut selections = Vec::new();
        let is_complete = self.collect_selections(node, BoundField::NONE, all_rows, &mut selections)?;
        Ok(is_complete.then(|| count_union(selections, all_rows)))
    }

    /// The number of `rows` that match `leaf`.
    pub fn count_leaf_rows(
        &mut self,
        leaf: &Leaf,
        source: Source<&str>,
        rows: &Bitmap,
        is_whole_group: bool,
    ) -> Result<u64> {
        let mut selections = Vec::new();
        let row_count =
            if is_whole_group && self.collect_leaf_selections(leaf, source, rows, &mut selections)? {
                count_union(selections, rows)
            } else {
                self.match_leaf(leaf, source, rows)?.count_ones()
            };
        Ok(row_count.into())
    }

    /// See [`Self::collect_selections`].
    fn collect_leaf_selections(
        &mut self,
        leaf: &Leaf,
        source: Source<&str>,
        all_rows: &Bitmap,
        output: &mut Vec<Selection<'a>>,
    ) -> Result<bool> {
        let (Source::Columns(path), false) = (source, self.scans_rows) else { return Ok(false) };
        let mut add_selection =
            |selection: Selection<'a>| output.extend((!selection.is_empty()).then_some(selection));
        for column in self.find_leaf_columns(leaf, path) {
            if !self.select_values(leaf, column, all_rows, &mut add_selection)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Appends selections whose union matches `node`. Returns false if there are no such selections.
    fn collect_selections(
        &mut self,
        node: &Node,
        field: BoundField,
        all_rows: &Bitmap,
        output: &mut Vec<Selection<'a>>,
    ) -> Result<bool> {
        let mut is_complete = true;
        match node {
            Node::Leaf(leaf) => {
                is_complete = self.collect_leaf_selections(leaf, field.source, all_rows, output)?
            }
            Node::Fields { selectors, .. } => {
                for selector in selectors {
                    self.visit_matching_fields(selector, |reader, field, node| {
                        is_complete =
                            is_complete && reader.collect_selections(node, field, all_rows, output)?;
                        Ok(())
                    })?;
                }
            }
            // A comparison of a piped query, and the test that its field is single-valued.
            Node::Bool(inner)
                if let ([clause, Node::Computed(plan)], 0) =
                    (&inner.filter[..], inner.must.len() + inner.should.len() + inner.must_not.len())
                    && plan.request.regular_outcome == Some(true) =>
            {
                is_complete = self.evaluate_computed_filter(plan, all_rows)? == *all_rows
                    && self.collect_selections(clause, field, all_rows, output)?;
            }
            _ if node.is_union_of_children() => {
                for node in node.list_positive_children() {
                    is_complete = is_complete && self.collect_selections(node, field, all_rows, output)?;
                }
            }
            _ => return Ok(false),
        }
        Ok(is_complete && output.len() <= MAX_SCAN_COUNT)
    }
}
