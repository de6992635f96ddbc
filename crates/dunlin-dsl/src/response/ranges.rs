//! The keys and bounds of the buckets of `range`, `date_range` and `ip_range`.

use dunlin_core::{convert_from_milliseconds, convert_to_milliseconds};
use dunlin_date::DateFormat;
use dunlin_query::{Literal, RangeType};
use dunlin_schema::FieldType;

use crate::aggregation::{AggregationFormat, Layout, NamedRange};
use crate::json::{JsonWriter, format_double};
use crate::value_format::{format_date, is_date_type};

enum Bound {
    /// With its text, if it has a format.
    Number(f64, Option<String>),
    Text(String),
}

fn find_range<'a>(
    format: &'a AggregationFormat,
    index: u32,
    date_format: &DateFormat,
    field_type: Option<FieldType>,
) -> Option<(&'a NamedRange, [Option<Bound>; 2])> {
    let Layout::Ranges { range_type, ranges, .. } = &format.layout else { return None };
    let range = ranges.get(index as usize)?;
    let zone = &format.value_format.zone;
    let is_date_field = is_date_type(field_type);
    let convert_literal = |literal: &Literal| {
        if *range_type != RangeType::Date
            && !(is_date_field && literal.is_string)
            && let Ok(number) = literal.text.parse::<f64>()
        {
            if is_date_field {
                let scaled_range =
                    literal.read_scaled_epoch().filter(|range| literal.time_range == Some(*range));
                let time = scaled_range.map_or(convert_from_milliseconds(number as i64), |range| range.start);
                return Bound::Number(number, Some(format_date(date_format, time, zone)));
            }
            return Bound::Number(
                number,
                format
                    .value_format
                    .select_number_format(field_type)
                    .map(|format| format.format_number(number)),
            );
        }
        // The field's declared format, if the request has none, is `date_format`.
        let is_declared = literal.default_format_zone.is_some() && *date_format != DateFormat::default();
        let declared_time =
            is_declared.then(|| date_format.evaluate_date_math(&literal.text, 0, zone, false).ok()).flatten();
        match declared_time.or(literal.time_range.map(|range| range.start)) {
            Some(time) => Bound::Number(
                convert_to_milliseconds(time) as f64,
                Some(format_date(date_format, time, zone)),
            ),
            None => Bound::Text(literal.text.clone()),
        }
    };
    Some((range, [&range.bounds.from, &range.bounds.to].map(|literal| literal.as_ref().map(convert_literal))))
}

pub(super) fn format_key(
    text: &mut String,
    format: &AggregationFormat,
    index: u32,
    date_format: &DateFormat,
    field_type: Option<FieldType>,
) {
    let Some((range, bounds)) = find_range(format, index, date_format, field_type) else { return };
    let format_bound = |bound| match bound {
        Some(Bound::Number(_, Some(text)) | Bound::Text(text)) => text,
        Some(Bound::Number(number, None)) => format_double(number),
        None => "*".to_owned(),
    };
    *text = range.key.clone().unwrap_or_else(|| bounds.map(format_bound).join("-"));
}

/// Writes nothing unless `format` is that of a range aggregation.
pub(super) fn write_bounds(
    json: &mut JsonWriter,
    format: &AggregationFormat,
    index: u32,
    date_format: &DateFormat,
    field_type: Option<FieldType>,
) {
    let Some((_, bounds)) = find_range(format, index, date_format, field_type) else { return };
    for (bound, (key, text_key)) in
        bounds.into_iter().zip([("from", "from_as_string"), ("to", "to_as_string")])
    {
        match bound {
            Some(Bound::Number(number, Some(text))) => {
                json.write_key(key).write_double(number).write_key(text_key).write_string(&text)
            }
            Some(Bound::Number(number, None)) => json.write_key(key).write_double(number),
            Some(Bound::Text(text)) => json.write_key(key).write_string(&text),
            None => json,
        };
    }
}
