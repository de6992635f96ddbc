//! Lists the paths of one segment, for [`crate::RequestKind::ListFields`].

use dunlin_segment::{SegmentReader, ValueType};

use crate::{PartialResult, TIMESTAMP_FIELD};

/// Reads only the footer.
pub(super) fn list_fields(segment: &SegmentReader, index_name: &str, result: &mut PartialResult) {
    // An index name has no `/`.
    let format_key = |path: &str| format!("{index_name}/{path}");
    result.fields.entry(format_key(TIMESTAMP_FIELD)).or_default().has_dates = true;
    for column in segment.list_columns() {
        let kinds = result.fields.entry(format_key(column.path)).or_default();
        match column.value_type {
            ValueType::Integer | ValueType::Unsigned => kinds.has_integers = true,
            ValueType::Float => kinds.has_floats = true,
            ValueType::Boolean => kinds.has_booleans = true,
            ValueType::String if column.has_only_dates => kinds.has_dates = true,
            ValueType::String => kinds.has_strings = true,
        }
    }
}
