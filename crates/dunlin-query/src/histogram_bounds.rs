//! The `extended_bounds` and `hard_bounds` of a date histogram, whose text may be in the field's declared format.

use dunlin_core::{Mapping, Result, Timestamp, format_error};

use crate::conversion::Conversion;
use crate::plan::field::{FieldClass, FieldResolver};
use crate::{DateHistogramAggregation, HistogramBounds, Literal};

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

    /// Reads each bound in the first format that one of `mappings` declares for the field and that fits the bound.
    pub(crate) fn apply_declared_format(&mut self, mappings: &[&Mapping]) {
        let bounds = [&mut self.extended_bounds, &mut self.hard_bounds];
        let literals = bounds.into_iter().flat_map(|bounds| bounds.min.iter_mut().chain(&mut bounds.max));
        for literal in literals.filter(|literal| literal.default_format_zone.is_some()) {
            let unparsed = Literal { time_range: None, ..literal.clone() };
            let declared_range = mappings.iter().find_map(|mapping| {
                // Compilation reports a field that cannot be resolved.
                let mut resolver = FieldResolver::new(mapping);
                match resolver.resolve_name(&self.source.field).ok()?.first()? {
                    (_, FieldClass::Typed(conversion @ Conversion::Date { .. })) => {
                        conversion.read_time_range(&unparsed).ok()
                    }
                    (_, class) => {
                        resolver.resolve_class_template(class).ok()??.read_time_range(&unparsed).ok()
                    }
                }
            });
            literal.time_range = declared_range.or(literal.time_range);
        }
    }
}
