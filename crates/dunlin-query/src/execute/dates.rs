//! Binary searches in place of parsing every value, for a date field other than `@timestamp`.

use std::ops::{Bound, Range};

use dunlin_core::{Timestamp, convert_from_milliseconds, convert_to_milliseconds};
use dunlin_date::Rounding;
use dunlin_segment::{Bitmap, OrderedDates, Shortcut, StringColumn};

use super::group::{StoredColumn, ValueColumn};
use crate::Value;
use crate::conversion::Conversion;
use crate::plan::node::ValueRanges;

/// Finding the end of a bucket costs about as much as converting this many entries.
const ENTRIES_PER_BUCKET_SEARCH: usize = 32;

/// `None` unless `conversion` reads the entries of `column` as the dates that order them.
fn get_ordered_dates<'a>(column: &StringColumn<'a>, conversion: &Conversion) -> Option<OrderedDates<'a>> {
    use Conversion::{Date, IsoDates, Metric, RawWithDates};
    let reads_dates =
        matches!(conversion, IsoDates | Metric | RawWithDates { .. } | Date { format: None, .. });
    column.get_ordered_dates().filter(|dates| reads_dates && !dates.has_hyphen_after_day())
}

/// True only if every entry of `column` is an ISO 8601 date.
pub(super) fn has_only_dates(column: &StringColumn) -> bool {
    get_ordered_dates(column, &Conversion::IsoDates).is_some()
}

impl<'a> ValueColumn<'a> {
    pub fn get_ordered_dates(&self) -> Option<OrderedDates<'a>> {
        if let StoredColumn::Strings(column) = &self.stored {
            get_ordered_dates(column, self.conversion)
        } else {
            None
        }
    }
}

/// The entries of `column` whose values are in `values`, or `None` if every entry must be tested.
pub(crate) fn find_date_entries(
    column: &StringColumn,
    conversion: &Conversion,
    values: &ValueRanges,
) -> Option<Bitmap> {
    let entry_count = column.get_entry_count();
    let mut entries = Bitmap::new_empty(entry_count);
    // A range in milliseconds on an undeclared field also looks for numbers, and no date spells one.
    if *conversion == Conversion::Numbers {
        return column.get_ordered_dates().map(|_| entries);
    }
    if matches!(conversion, Conversion::DatePrefixedStrings { .. }) {
        return get_ordered_dates(column, &Conversion::IsoDates).map(|_| entries);
    }
    let dates = get_ordered_dates(column, conversion)?;
    Shortcut::OrderedDates.record_use();
    let (mut buffer, mut value) = (Vec::new(), Value::Missing);
    for (lower, upper) in values.list_ranges() {
        let find_bound = |bound, unbounded: u32| match bound {
            Bound::Unbounded => Some(unbounded..unbounded),
            Bound::Included(&(Value::Date(time) | Value::DateNanos(time)))
            | Bound::Excluded(&(Value::Date(time) | Value::DateNanos(time))) => Some(dates.find_second(time)),
            _ => None,
        };
        let (first_second, last_second) = (find_bound(lower, 0)?, find_bound(upper, entry_count)?);
        entries.union_with(&Bitmap::from_range(
            first_second.end..last_second.start.max(first_second.end),
            entry_count,
        ));
        for ordinal in first_second.chain(last_second) {
            conversion.convert_string(column.get_entry(ordinal, &mut buffer), &mut value);
            entries.insert_if(ordinal, values.contains(&value));
        }
    }
    Some(entries)
}

/// Runs of ordinals, from 0 on, whose entries share a bucket. It ends early if the runs are short, or if a bucket
/// ends within a second.
pub(crate) fn list_bucket_runs(
    dates: OrderedDates,
    entry_count: u32,
    rounding: &Rounding,
) -> Vec<Range<u32>> {
    let find_run = |start: u32| {
        let second_start: Timestamp = dates.get_second_start(start).filter(|_| start < entry_count)?;
        let end_time =
            convert_from_milliseconds(rounding.find_span(convert_to_milliseconds(second_start)).end);
        Some(start..dates.find_second(end_time).start).filter(|run| !run.is_empty())
    };
    let runs = std::iter::successors(find_run(0), |previous| find_run(previous.end));
    runs.take(entry_count as usize / ENTRIES_PER_BUCKET_SEARCH + 1).collect()
}
