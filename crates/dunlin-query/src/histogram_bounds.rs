//! The bounds of date histograms and range aggregations, whose text may be in the field's declared format.

use std::cell::LazyCell;

use dunlin_core::{Result, TimeRange, Timestamp, format_error};

use crate::conversion::Conversion;
use crate::plan::field::{FieldClass, FieldResolver};
use crate::{BoundSchema, BucketRange, DateHistogramAggregation, HistogramBounds, Literal, RangeType, Value};

fn read_bounds(key: &str, bounds: &HistogramBounds<Literal>) -> Result<[Option<Timestamp>; 2]> {
    let read_bound = |literal: &Literal| {
        literal.time_range.map(|range| range.start).ok_or_else(|| {
            format_error!(
                InvalidArgument,
                "[{key}]: failed to parse [{}] as a date in the expected format",
                literal.text
            )
        })
    };
    let (min, max) =
        (bounds.min.as_ref().map(read_bound).transpose()?, bounds.max.as_ref().map(read_bound).transpose()?);
    if max.is_some() && min > max {
        return Err(format_error!(InvalidArgument, "[{key}.min] cannot be greater than [{key}.max]"));
    }
    Ok([min, max])
}

impl DateHistogramAggregation {
    /// Returns `min` and `max`.
    pub(crate) fn read_extended_bounds(&self) -> Result<[Option<Timestamp>; 2]> {
        read_bounds("extended_bounds", &self.extended_bounds)
    }

    /// Returns `min` and `max`.
    pub(crate) fn read_hard_bounds(&self) -> Result<[Option<Timestamp>; 2]> {
        read_bounds("hard_bounds", &self.hard_bounds)
    }

    /// Reads each bound in the first format that one of `schemas` declares for the field and that fits the bound.
    pub(crate) fn apply_declared_format(&mut self, schemas: &[BoundSchema]) {
        let bounds = [&mut self.extended_bounds, &mut self.hard_bounds];
        let literals = bounds.into_iter().flat_map(|bounds| bounds.min.iter_mut().chain(&mut bounds.max));
        let conversions = LazyCell::new(|| list_date_conversions(&self.source.field, schemas));
        for literal in literals.filter(|literal| literal.default_format_zone.is_some()) {
            let is_scaled_epoch = self.source.field == crate::TIMESTAMP_FIELD
                && schemas.iter().all(|schema| literal.read_scaled_epoch_in(schema.mapping).is_some());
            if !is_scaled_epoch {
                literal.time_range = read_declared_range(literal, &conversions).or(literal.time_range);
            }
        }
    }
}

/// The distinct conversions that declarations and dynamic templates in `schemas` give to the dates of the field `name`.
fn list_date_conversions(name: &str, schemas: &[BoundSchema]) -> Vec<Conversion> {
    let find_conversion = |schema: &BoundSchema| {
        // Compilation reports a field that cannot be resolved.
        let mut resolver = FieldResolver::new(*schema);
        match resolver.resolve_name(name).ok()?.first()? {
            (_, FieldClass::Typed(conversion @ Conversion::Date { .. })) => Some(conversion.clone()),
            (_, class) => resolver.resolve_class_template(class).ok()?,
        }
    };
    let mut conversions = Vec::new();
    for conversion in schemas.iter().filter_map(find_conversion) {
        if !conversions.contains(&conversion) {
            conversions.push(conversion);
        }
    }
    conversions
}

/// `literal` in the first format of `conversions` that fits it, unless the request has its own format.
fn read_declared_range(literal: &Literal, conversions: &[Conversion]) -> Option<TimeRange> {
    let unparsed = Literal { time_range: None, ..literal.clone() };
    conversions.iter().find_map(|conversion| conversion.read_time_range(&unparsed).ok())
}

/// The indexes of `ranges`, ascending by their bounds. Empty unless a bound is in the date format of the field `name`.
pub(crate) fn order_formatted_ranges(
    name: &str,
    range_type: RangeType,
    ranges: &[BucketRange],
    schemas: &[BoundSchema],
) -> Vec<u32> {
    let conversions = list_date_conversions(name, schemas);
    let is_declared =
        !conversions.is_empty() && schemas.iter().any(|schema| schema.mapping.fields.contains_key(name));
    let find_formatted_time = |bound: &Literal| {
        // In `range`, no format applies to a JSON number, nor to a quoted one if the field may hold numbers.
        let is_formatted = range_type == RangeType::Date
            || range_type == RangeType::Number
                && bound.is_string
                && (is_declared || Value::parse_number(&bound.text).is_none());
        read_declared_range(bound, &conversions).filter(|_| is_formatted)
    };
    let mut bounds = ranges.iter().flat_map(|range| range.from.iter().chain(&range.to));
    if bounds.all(|bound| find_formatted_time(bound).is_none()) {
        return Vec::new();
    }
    let mut order = Vec::from_iter(0..ranges.len() as u32);
    order.sort_by_cached_key(|&index| {
        let BucketRange { from, to } = &ranges[index as usize];
        let [from, to] = [from, to].map(|bound| {
            bound
                .as_ref()
                .and_then(|bound| find_formatted_time(bound).or(bound.time_range))
                .map(|range| range.start)
        });
        (from, to.is_none(), to)
    });
    order
}
