//! Answers a date histogram from a row group's stored counts by minute, without reading its columns.
//!
//! Invariant: the counts are used only if whether a row matches follows from its value in one counted column.

use dunlin_core::{Result, SegmentSummary, convert_to_milliseconds};
use dunlin_date::Rounding;
use dunlin_segment::{ColumnInfo, CountedValue, MINUTE_MILLISECONDS, RowGroup, SegmentReader};

use crate::Value;
use crate::plan::field::Source;
use crate::plan::node::{Leaf, Node, SelectedFields};

/// A query on one group, as a function of a row's value in one column.
enum ValueTest<'a> {
    Constant(bool),
    Leaf(&'a Leaf),
    /// At least this many of the tests pass.
    AtLeast(usize, Vec<Self>),
    Not(Box<Self>),
}

impl ValueTest<'_> {
    /// `value` is `None` for a row without one.
    fn matches_row(&self, value: Option<CountedValue>) -> bool {
        match (self, value) {
            (Self::Constant(is_match), _) => *is_match,
            (Self::AtLeast(count, tests), _) => {
                tests.iter().filter(|test| test.matches_row(value)).count() >= *count
            }
            (Self::Not(test), _) => !test.matches_row(value),
            (Self::Leaf(_), None) => false,
            (Self::Leaf(Leaf::Phrase(phrase)), Some(value)) => {
                matches!(value, CountedValue::String(text) if phrase.has_occurrence(text))
            }
            (Self::Leaf(leaf), Some(CountedValue::Number(number))) => {
                leaf.matches_value(&leaf.get_conversion().convert_number(number))
            }
            (Self::Leaf(leaf), Some(CountedValue::String(text))) => {
                let mut value = Value::Missing;
                leaf.get_conversion().convert_string(text, &mut value);
                leaf.matches_value(&value)
            }
        }
    }
}

struct TestBuilder<'a> {
    segment: &'a SegmentReader,
    group: RowGroup<'a>,
    /// The one column of the group that the leaves read.
    column: Option<ColumnInfo<'a>>,
}

impl<'a> TestBuilder<'a> {
    fn build_threshold(
        &mut self,
        count: usize,
        nodes: impl Iterator<Item = &'a Node>,
        path: Option<&str>,
    ) -> Option<ValueTest<'a>> {
        Some(ValueTest::AtLeast(count, nodes.map(|node| self.build_test(node, path)).collect::<Option<_>>()?))
    }

    /// `path` is that of the nearest [`Node::Fields`] above. `None` if `node` needs more than one column's values.
    fn build_test(&mut self, node: &'a Node, path: Option<&str>) -> Option<ValueTest<'a>> {
        match node {
            Node::All(_) | Node::None => Some(ValueTest::Constant(matches!(node, Node::All(_)))),
            Node::ConstantScore(_) | Node::Boost(..) | Node::DisMax { .. } => {
                self.build_threshold(1, node.list_positive_children(), path)
            }
            Node::Bool(node) => {
                let tests = vec![
                    self.build_threshold(
                        node.must.len() + node.filter.len(),
                        node.must.iter().chain(&node.filter),
                        path,
                    )?,
                    self.build_threshold(node.min_should_count, node.should.iter(), path)?,
                    ValueTest::Not(Box::new(self.build_threshold(1, node.must_not.iter(), path)?)),
                ];
                Some(ValueTest::AtLeast(tests.len(), tests))
            }
            Node::Fields { selectors, .. } => {
                let tests = selectors.iter().map(|selector| match &selector.fields {
                    SelectedFields::One { source: Source::Columns(path), node, .. } => {
                        self.build_test(node, Some(path))
                    }
                    _ => None,
                });
                Some(ValueTest::AtLeast(1, tests.collect::<Option<_>>()?))
            }
            Node::Leaf(leaf) => self.build_leaf_test(leaf, path?),
            Node::Computed(plan) => {
                let (segment, group) = (self.segment, self.group);
                let find_columns = |path: &str| {
                    Vec::from_iter(segment.find_columns(path).filter(|column| group.has_column(column.id)))
                };
                // The counts are used only if they have this column, which is then single-valued.
                let is_counted = |column: ColumnInfo<'a>| self.column.get_or_insert(column).id == column.id;
                plan.matches_all_rows(find_columns, is_counted).then_some(ValueTest::Constant(true))
            }
            _ => None,
        }
    }

    fn build_leaf_test(&mut self, leaf: &'a Leaf, path: &str) -> Option<ValueTest<'a>> {
        let (group, conversion) = (self.group, leaf.get_conversion());
        let mut test = ValueTest::Constant(false);
        for column in self.segment.find_columns(path) {
            if leaf.reads_type(column.value_type) && group.has_column(column.id) {
                // Counts keep neither the spelling of a number nor whether it overflows a 32-bit float.
                let needs_more_than_value = conversion.has_32_bit_floats()
                    || column.value_type != dunlin_segment::ValueType::String
                        && conversion.get_number_text_conversion().is_some();
                if needs_more_than_value || self.column.get_or_insert(column).id != column.id {
                    return None;
                }
                test = ValueTest::Leaf(leaf);
            }
        }
        Some(test)
    }
}

/// False for a segment without counts, and for buckets that are shorter than a minute.
pub(super) fn may_use_counts(rounding: &Rounding, summary: &SegmentSummary) -> bool {
    let time = convert_to_milliseconds(summary.time_range.start);
    summary.filter_chunk_count > 0
        && rounding.next_bucket(time).saturating_sub(rounding.round_down(time)) >= MINUTE_MILLISECONDS
}

/// The start of each bucket that has a match of `root` in `group`, with the count. A bucket may repeat. `None` if the
/// stored counts do not determine them. All rows of the group must be live and in the search's time range.
pub(super) fn read_bucket_counts(
    root: &Node,
    rounding: &Rounding,
    (segment, group): (&SegmentReader, RowGroup<'_>),
) -> Result<Option<Vec<(i64, u64)>>> {
    let Some(counts) = group.read_minute_counts()? else { return Ok(None) };
    let [first_time, last_time] =
        [group.get_time_range().start, group.get_time_range().end].map(convert_to_milliseconds);
    let find_bucket = |minute: &i64| {
        let start = minute.saturating_mul(MINUTE_MILLISECONDS);
        let (start, end) =
            (start.max(first_time), start.saturating_add(MINUTE_MILLISECONDS - 1).min(last_time));
        Some(rounding.find_span(start)).filter(|span| end < span.end).map(|span| span.key)
    };
    let Some(buckets) = counts.minutes.iter().map(find_bucket).collect::<Option<Vec<_>>>() else {
        return Ok(None);
    };
    let mut builder = TestBuilder { segment, group, column: None };
    let Some(test) = builder.build_test(root, None) else { return Ok(None) };
    // The rows whose outcome differs from that of a row without a value.
    let (matches_absent, mut other_counts) = (test.matches_row(None), vec![0_u64; buckets.len()]);
    let add_value = |value, value_counts: &[u32]| {
        if test.matches_row(Some(value)) != matches_absent {
            other_counts.iter_mut().zip(value_counts).for_each(|(sum, &count)| *sum += u64::from(count));
        }
    };
    if let Some(column) = builder.column
        && !group.visit_counted_values(&counts, column, add_value)?
    {
        return Ok(None);
    }
    let match_counts = other_counts.into_iter().zip(&counts.row_counts).map(|(other_count, &row_count)| {
        if matches_absent { u64::from(row_count).saturating_sub(other_count) } else { other_count }
    });
    Ok(Some(buckets.into_iter().zip(match_counts).filter(|bucket| bucket.1 > 0).collect()))
}
