//! Reports the kinds of values that one segment holds at some paths. See [`crate::inspection`].

use std::ops::Range;

use dunlin_core::{Result, matches_wildcard};
use dunlin_date::DateFormat;
use dunlin_schema::{FieldType, TIMESTAMP_FIELD};
use dunlin_segment::{ChunkSource, ColumnInfo, RowGroup, SegmentReader, ValueType};

use super::group::GroupReader;
use crate::conversion::Conversion;
use crate::matcher::TermMatcher;
use crate::plan::field::FieldResolver;
use crate::plan::node::Leaf;
use crate::plan::tokenless::format_field_key;
use crate::template_choice::has_template_choice;
use crate::{InspectedPath, PartialResult, SearchPlan, ValueKinds};

impl ValueKinds {
    /// What the footer says of `column`.
    pub(super) fn add_column(&mut self, column: ColumnInfo) {
        match column.value_type {
            ValueType::Integer | ValueType::Unsigned => self.has_integers = true,
            ValueType::Float => self.has_floats = true,
            ValueType::Boolean => self.has_booleans = true,
            ValueType::String if column.has_only_dates => self.has_dates = true,
            ValueType::String => self.has_strings = true,
        }
    }
}

fn select_columns<'a>(segment: &'a SegmentReader, pattern: &'a str) -> impl Iterator<Item = ColumnInfo<'a>> {
    let (named, others) = match pattern.contains('*') {
        true => (None, Some(segment.list_columns().filter(|column| matches_wildcard(pattern, column.path)))),
        false => (Some(segment.find_columns(pattern)), None),
    };
    named.into_iter().flatten().chain(others.into_iter().flatten())
}

/// Matches the strings that are no placeholder, number, boolean or date. `format` is that of the field's template for dates.
fn create_word_leaf(format: Option<&DateFormat>) -> Leaf {
    match format {
        Some(_) => Leaf::Pattern(Conversion::Words.apply_format(format), TermMatcher::from_prefix("")),
        None => Leaf::Exists(Conversion::Words),
    }
}

/// The row groups of a segment that overlap the time range.
pub(super) struct SegmentInspector<'a, 'b> {
    pub plan: &'a SearchPlan,
    pub reader: &'b mut GroupReader<'a>,
    pub chunks: &'a dyn ChunkSource,
    pub group_range: Range<usize>,
}

impl<'a> SegmentInspector<'a, '_> {
    /// Reads no chunk.
    pub fn inspect_footer(&self, result: &mut PartialResult) {
        let segment = self.reader.segment;
        result.inspected_paths.clone_from(&self.plan.inspected_paths);
        for (path, usage) in &self.plan.inspected_paths {
            for column in select_columns(segment, path).filter(|_| usage.is_pattern) {
                let entry = result.inspected_paths.entry(column.path.to_owned()).or_default();
                entry.affects_scalars = true;
                entry.affects_dates |= usage.affects_dates;
                entry.kinds.add_column(column);
            }
            let entry = result.inspected_paths.entry(path.clone()).or_default();
            for column in segment.find_columns(path) {
                entry.kinds.add_column(column);
                entry.kinds.has_integers |= usage.is_declared_scalar;
                entry.has_live_values |= usage.is_ambiguous && self.has_live_group(column);
            }
        }
    }

    /// For [`crate::RequestKind::InspectRows`].
    pub fn inspect_rows(&mut self, result: &mut PartialResult) -> Result<()> {
        for (path, usage) in &self.plan.inspected_paths {
            let mut kinds = self.find_live_kinds(self.reader.segment.find_columns(path))?;
            let (has_live_values, mut has_words) = (kinds != ValueKinds::default(), false);
            kinds.has_integers |= usage.is_declared_scalar && has_live_values;
            if kinds.has_strings && (usage.affects_scalars || usage.affects_dates) {
                let words = create_word_leaf(self.plan.inspected_formats.get(path));
                for column in self.reader.segment.find_columns(path) {
                    has_words |=
                        column.value_type == ValueType::String && self.has_live_match(column, &words)?;
                }
            }
            if usage.affects_dates && has_live_values {
                let key = format_field_key(self.reader.context.index_name, path);
                result.fields.insert(key, ValueKinds { has_strings: has_words, ..kinds });
            }
            let mut entry = InspectedPath { kinds, has_live_values, has_words, ..*usage };
            let needs_dates = usage.has_numeric_date_literal || usage.has_invalid_date_literal && !has_words;
            for column in self.reader.segment.find_columns(path).filter(|_| needs_dates) {
                entry.has_live_dates |= self.has_live_date(column, self.plan.inspected_formats.get(path))?;
                entry.has_live_numbers |= self.has_live_value(column, Conversion::Numbers)?;
            }
            result.inspected_paths.insert(path.clone(), entry);
        }
        Ok(())
    }

    /// For [`crate::RequestKind::InspectTemplates`].
    pub fn inspect_template_paths(&mut self, result: &mut PartialResult) -> Result<()> {
        let mapping = &self.plan.inspected_mapping;
        let (segment, patterns) = (self.reader.segment, self.plan.inspected_paths.keys());
        for column in patterns.flat_map(|pattern| select_columns(segment, pattern)) {
            dunlin_core::check_step(mapping.rules.len())?;
            if has_template_choice(mapping, column.path) {
                let kinds = self.find_live_kinds([column].into_iter())?;
                let key = format_field_key(self.reader.context.index_name, column.path);
                result.fields.entry(key).or_default().merge(kinds);
            }
        }
        Ok(())
    }

    /// For [`crate::RequestKind::InspectScalars`]. For a field of strings only, it reads no chunk.
    pub fn inspect_scalars(&mut self, result: &mut PartialResult) -> Result<()> {
        for path in self.plan.inspected_paths.keys() {
            let columns = self.reader.segment.find_columns(path);
            let kinds =
                self.find_live_kinds(columns.filter(|column| column.value_type != ValueType::String))?;
            if kinds.has_scalars() {
                result.fields.insert(format_field_key(self.reader.context.index_name, path), kinds);
            }
        }
        Ok(())
    }

    /// For [`crate::RequestKind::InspectFields`]. A path of a pattern is reported by itself if a dynamic template gives it a
    /// type other than text or keyword: one path for each such template. For a deletion, so is a path that has dates and a
    /// template with a `format`.
    pub fn inspect_fields(&mut self, result: &mut PartialResult) -> Result<()> {
        for (pattern, usage) in &self.plan.inspected_paths {
            let (mapping, mut columns, mut templates) =
                (&self.plan.inspected_mapping, Vec::new(), Vec::new());
            let mut date_classes = Vec::new();
            for column in select_columns(self.reader.segment, pattern) {
                if usage.needs_dates
                    && column.path != pattern
                    && let Some(kinds) = self.find_formatted_date_kinds(column)?
                {
                    let class = (mapping.find_value_options(column.path), kinds);
                    if !date_classes.contains(&class) {
                        date_classes.push(class);
                        let key = format_field_key(self.reader.context.index_name, column.path);
                        result.fields.entry(key).or_default().merge(kinds);
                    }
                    continue;
                }
                let template = mapping.find_field(column.path).filter(|field| {
                    !matches!(field.field_type, FieldType::Text | FieldType::Keyword)
                        && column.path != pattern
                        && !mapping.fields.contains_key(column.path)
                });
                if template.is_none() {
                    columns.push(column);
                } else if !templates.contains(&template) {
                    let kinds = self.find_live_kinds([column].into_iter())?;
                    if kinds != ValueKinds::default() {
                        templates.push(template);
                        result
                            .fields
                            .insert(format_field_key(self.reader.context.index_name, column.path), kinds);
                    }
                }
            }
            let mut kinds = self.find_live_kinds(columns.iter().copied())?;
            if usage.needs_dates {
                let has_footer_dates = std::mem::take(&mut kinds.has_dates);
                for column in columns {
                    let format = self.plan.inspected_formats.get(column.path);
                    kinds.has_dates = kinds.has_dates || self.has_live_date(column, format)?;
                }
                // See `Conversion::FooterStrings`.
                kinds.has_strings |= has_footer_dates && !kinds.has_dates;
            }
            result.fields.insert(format_field_key(self.reader.context.index_name, pattern), kinds);
        }
        Ok(())
    }

    /// The kinds of the live values of `column`, if one is a date and its template in `inspected_mapping` has a `format`.
    fn find_formatted_date_kinds(&mut self, column: ColumnInfo<'a>) -> Result<Option<ValueKinds>> {
        let format = FieldResolver::new(&self.plan.inspected_mapping).resolve_template_format(column.path)?;
        if format.is_none() || !self.has_live_date(column, format.as_ref())? {
            return Ok(None);
        }
        Ok(Some(ValueKinds { has_dates: true, ..self.find_live_kinds([column].into_iter())? }))
    }

    fn has_live_date(&mut self, column: ColumnInfo<'a>, format: Option<&DateFormat>) -> Result<bool> {
        Ok(column.value_type == ValueType::String
            && self.has_live_value(column, Conversion::IsoDates.apply_format(format))?)
    }

    /// For [`crate::RequestKind::ListFields`] without candidate paths. It reads chunks only of an old segment's dates.
    pub fn list_fields(&mut self, result: &mut PartialResult) -> Result<()> {
        let (segment, index_name) = (self.reader.segment, self.reader.context.index_name);
        result.fields.entry(format_field_key(index_name, TIMESTAMP_FIELD)).or_default().has_dates = true;
        for mut column in segment.list_columns() {
            if column.value_type == ValueType::String
                && column.has_only_dates
                && column.path != TIMESTAMP_FIELD
                && segment.counts_day_suffixes_as_dates()
            {
                column.has_only_dates =
                    self.has_live_date(column, None)? || !self.has_live_value(column, Conversion::Raw)?;
            }
            result.fields.entry(format_field_key(index_name, column.path)).or_default().add_column(column);
        }
        Ok(())
    }

    /// For [`crate::RequestKind::ListFields`] with candidate paths.
    pub fn list_paths_with_words(&mut self, result: &mut PartialResult) -> Result<()> {
        let booleans = Leaf::Pattern(Conversion::Strings, TermMatcher::from_regexp("true|false", false)?);
        let fractions =
            Leaf::Pattern(Conversion::Strings, TermMatcher::from_regexp(r"-?[0-9]+\.0*[1-9][0-9]*", false)?);
        for column in self.plan.inspected_paths.keys().flat_map(|path| self.reader.segment.find_columns(path))
        {
            if column.value_type == ValueType::String {
                let key = format_field_key(self.reader.context.index_name, column.path);
                let kinds = result.fields.entry(key).or_default();
                let format = self.plan.inspected_formats.get(column.path);
                let has_words = self.has_live_match(column, &create_word_leaf(format))?;
                kinds.has_strings = match self.plan.epoch_formats.get(column.path) {
                    Some(format) if has_words => {
                        self.has_live_match(column, &create_word_leaf(Some(format)))?
                    }
                    _ => has_words,
                };
                let needs_dates =
                    self.plan.inspected_paths.get(column.path).is_some_and(|usage| usage.needs_dates);
                kinds.has_dates = !kinds.has_strings && needs_dates && self.has_live_date(column, format)?;
                kinds.has_booleans = !kinds.has_strings && self.has_live_match(column, &booleans)?;
                // A date that only `epoch_formats` reads counts as a quoted number: it is text without plain numbers.
                kinds.has_integers =
                    !kinds.has_strings && (has_words || self.has_live_value(column, Conversion::Numbers)?);
                kinds.has_floats = kinds.has_integers && self.has_live_match(column, &fractions)?;
            }
        }
        Ok(())
    }

    /// The kinds of the values of the live rows in the time range. Beside other strings, dates may be left out.
    fn find_live_kinds(&mut self, columns: impl Iterator<Item = ColumnInfo<'a>>) -> Result<ValueKinds> {
        let mut kinds = ValueKinds::default();
        for column in columns {
            let mut extended = kinds;
            extended.add_column(column);
            if extended == kinds {
                continue;
            }
            // The footer's `has_only_dates` may be false because of rows that a merge has dropped.
            if column.value_type != ValueType::String || column.has_only_dates {
                if self.has_live_group(column) || self.has_live_value(column, Conversion::Raw)? {
                    kinds = extended;
                }
            } else if self.has_live_value(column, Conversion::FooterStrings)? {
                kinds = extended;
            } else if self.reader.miss_count == 0 {
                kinds.has_dates |= self.has_live_value(column, Conversion::Raw)?;
            }
        }
        Ok(kinds)
    }

    fn list_groups(&self, column: ColumnInfo<'a>) -> impl Iterator<Item = RowGroup<'a>> + use<'a> {
        let (segment, chunks) = (self.reader.segment, self.chunks);
        let groups = self.group_range.clone().map(move |index| segment.get_group(index, chunks));
        groups.filter(move |group| group.has_column(column.id))
    }

    /// Whether `column` is in a row group whose rows are all live and in the time range. Reads no chunk.
    fn has_live_group(&self, column: ColumnInfo<'a>) -> bool {
        let context = self.reader.context;
        let time_range = self.plan.time_range.intersect(context.time_range);
        self.list_groups(column).any(|group| {
            let rows = group.get_first_row()..group.get_first_row() + group.get_row_count();
            time_range.covers(group.get_time_range())
                && context.deletes.is_none_or(|deletes| deletes.range_cardinality(rows) == 0)
        })
    }

    fn has_live_value(&mut self, column: ColumnInfo<'a>, conversion: Conversion) -> Result<bool> {
        self.has_live_match(column, &Leaf::Exists(conversion))
    }

    /// Whether a live row in the time range has a value of `column` that matches `leaf`. The first row group usually
    /// has one, so the chunks of the others are requested only after it was read.
    fn has_live_match(&mut self, column: ColumnInfo<'a>, leaf: &Leaf) -> Result<bool> {
        let old_miss_count = self.reader.miss_count;
        for (position, group) in self.list_groups(column).enumerate() {
            self.reader.group = group;
            let ((live_rows, _), mut matches) = (self.plan.find_live_rows(self.reader)?, None);
            if live_rows.has_ones() {
                self.reader.add_column_matches(leaf, column, &live_rows, &mut matches)?;
            }
            match self.reader.miss_count == old_miss_count {
                true if matches.is_some_and(|rows| rows.has_ones()) => return Ok(true),
                false if position == 0 => break,
                _ => {}
            }
        }
        Ok(false)
    }
}
