//! Reads the values of `search_after` and of a composite aggregation's `after`.
//!
//! Invariant: every index of a search reads a returned value as the same [`Value`], whatever its own mapping. So the root
//! chooses one unit for each key, and records the fields whose types differ between the indexes.

use std::mem::discriminant;
use std::ops::Range;

use dunlin_core::{
    Result, convert_from_milliseconds, convert_from_nanoseconds, convert_to_milliseconds,
    convert_to_nanoseconds,
};
use dunlin_schema::FieldType;
use serde::{Deserialize, Serialize};

use crate::conversion::Conversion;
use crate::epoch::parse_scaled_epoch;
use crate::histogram_bounds::order_formatted_ranges;
use crate::plan::aggregation::convert_to_sort_value;
use crate::plan::field::{FieldClass, FieldResolver, KEYWORD, Usage};
use crate::*;

/// Epoch milliseconds from 1973 to 9999, which as nanoseconds are in the first three days of 1970.
const MILLISECOND_CURSORS: Range<i128> = 100_000_000_000..253_402_300_800_000;
/// Epoch nanoseconds from 1973 to 2255, which as milliseconds are no date.
const NANOSECOND_CURSORS: Range<i128> = 100_000_000_000_000_000..9_000_000_000_000_000_000;

/// Reads the unit of a cursor from its magnitude.
const MILLISECOND_TIMESTAMP: Conversion = Conversion::Timestamp { has_nanoseconds: false };

/// How the types of one field differ between the indexes of a search.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TypeConflict {
    #[default]
    None,
    /// A JSON number or boolean in a cursor is that exact value.
    WithoutKeywords,
    /// A string in a cursor is also that exact string, unless it is a date in the request's `format`.
    WithKeywords,
}

/// A date if `count` nanoseconds or milliseconds since the epoch is one, and otherwise the integer.
pub(crate) fn create_date_or_integer(count: i128, has_nanoseconds: bool) -> Value {
    let date = if has_nanoseconds {
        Value::DateNanos(convert_from_nanoseconds(count))
    } else {
        Value::Date(convert_from_milliseconds(count as i64))
    };
    if get_displayed_integer(&date) == Some(count) { date } else { Value::from_integer(count) }
}

/// The integer that a response shows for `value` without a `format`.
pub(crate) fn get_displayed_integer(value: &Value) -> Option<i128> {
    match *value {
        Value::Integer(integer) => Some(integer.into()),
        Value::Unsigned(integer) => Some(integer.into()),
        Value::Date(timestamp) => Some(convert_to_milliseconds(timestamp).into()),
        Value::DateNanos(timestamp) => Some(convert_to_nanoseconds(timestamp)),
        _ => None,
    }
}

impl Conversion {
    pub(crate) fn has_nanoseconds(&self) -> bool {
        match self {
            Self::Mixed(inner) | Self::Adjusted(inner, _) | Self::Formatted(inner, _) => {
                inner.has_nanoseconds()
            }
            Self::RawWithDates { has_nanoseconds }
            | Self::Timestamp { has_nanoseconds }
            | Self::Date { has_nanoseconds, .. } => *has_nanoseconds,
            _ => false,
        }
    }

    pub(crate) fn has_32_bit_floats(&self) -> bool {
        matches!(self, Self::Float | Self::Rounded(FieldType::HalfFloat))
    }

    /// Whether `200` and `"200"` both become that string.
    fn reads_numbers_as_text(&self) -> bool {
        self.get_number_text_conversion().is_some()
    }

    /// Whether both conversions read the values that either of them returns alike.
    fn has_same_type(&self, other: &Self) -> bool {
        match (self.has_32_bit_floats(), other.has_32_bit_floats()) {
            _ if self.reads_numbers_as_text() != other.reads_numbers_as_text() => false,
            (false, false) => self.is_date() && other.is_date() || discriminant(self) == discriminant(other),
            (left, right) => left && right,
        }
    }
}

/// Reads one value of a cursor in an index that reads the field with `conversion`.
pub(crate) fn read_cursor_value(
    conversion: &Conversion,
    conflict: TypeConflict,
    literal: &Literal,
) -> Result<Value> {
    let text = literal.text.as_str();
    if literal.is_string {
        return match (conflict, literal.get_formatted_time()) {
            (TypeConflict::None, _) | (TypeConflict::WithoutKeywords, None) => {
                conversion.convert_literal(literal)
            }
            (_, Some(timestamp)) => Ok(Value::DateNanos(timestamp)),
            (TypeConflict::WithKeywords, None) => KEYWORD.convert_literal(literal),
        };
    }
    let has_conflict = conflict != TypeConflict::None;
    let value = match text.parse() {
        _ if conversion.is_date() && literal.get_formatted_time().is_some() => None,
        _ if *conversion == MILLISECOND_TIMESTAMP && literal.read_scaled_epoch().is_some() => None,
        Ok(count) if conversion.is_date() || conversion.has_nanoseconds() => {
            Some(create_date_or_integer(count, conversion.has_nanoseconds()))
        }
        Ok(integer) if has_conflict => Some(Value::from_integer(integer)),
        // The shortest digits of a float identify it, but are not its decimal value.
        _ if has_conflict || conversion.is_date() => {
            let float = text.parse().ok().filter(|float: &f64| float.is_finite());
            float
                .map(Value::from_float)
                .or_else(|| text.parse().ok().filter(|_| has_conflict).map(Value::Boolean))
        }
        _ if conversion.has_32_bit_floats() => {
            text.parse().ok().filter(|float: &f32| float.is_finite()).map(|float| Value::Float(float.into()))
        }
        _ => None,
    };
    value.map_or_else(|| conversion.convert_literal(literal), Ok)
}

/// The conversion of `name`. It has an undeclared field's options only if they make its numbers strings.
fn resolve_key_conversion(name: &str, usage: Usage, schema: BoundSchema) -> Result<Conversion> {
    let mut resolver = FieldResolver::new(schema);
    let conversion = resolver.resolve_values(name, usage)?.get_conversion().clone();
    Ok(match resolver.resolve_name(name)?.first() {
        Some((_, FieldClass::Undeclared { options, .. })) if options.has_text_scalars => {
            conversion.apply_options(*options)
        }
        _ => conversion,
    })
}

/// How all indexes of a search read one key of a cursor.
pub struct CursorKey {
    /// Distinct, and empty for `_score` and `_doc`.
    conversions: Vec<Conversion>,
    conflict: TypeConflict,
    /// Only some of the indexes put the key in nanoseconds, so a cursor in [`MILLISECOND_CURSORS`] would change its unit.
    has_unit_conflict: bool,
}

impl CursorKey {
    fn new(conversions: Vec<Conversion>) -> Self {
        let conflict = if conversions.iter().all(|conversion| conversion.has_same_type(&conversions[0])) {
            TypeConflict::None
        } else if conversions.iter().any(Conversion::reads_numbers_as_text) {
            TypeConflict::WithKeywords
        } else {
            TypeConflict::WithoutKeywords
        };
        let has_unit_conflict =
            conversions.windows(2).any(|pair| pair[0].has_nanoseconds() != pair[1].has_nanoseconds());
        Self { conversions, conflict, has_unit_conflict }
    }

    /// Skips a mapping that refuses `name`, which fails the search when it is compiled.
    fn from_field(name: &str, usage: Usage, schemas: &[BoundSchema]) -> Self {
        let mut conversions = Vec::new();
        for schema in schemas {
            if let Ok(conversion) = resolve_key_conversion(name, usage, *schema)
                && !conversions.contains(&conversion)
            {
                conversions.push(conversion);
            }
        }
        Self::new(conversions)
    }

    /// The key is in nanoseconds if `numeric_type` says so, or if it is absent and any index declares `date_nanos`.
    fn from_sort_field(field: &SortField, schemas: &[BoundSchema]) -> Self {
        let SortKey::Field(name) = &field.key else { return Self::new(Vec::new()) };
        let mut key =
            Self::from_field(name, Usage::Sort { has_nanoseconds: field.nanosecond_override }, schemas);
        if key.has_nanoseconds() {
            key.conversions.iter_mut().for_each(|conversion| *conversion = conversion.with_precision(true));
        }
        key
    }

    /// The sort key of `request` at `index`. It keeps the unit of `search_after` if the first `date_nanos` index was
    /// created, or the last one deleted, after that cursor was returned.
    pub fn from_search_key(request: &SearchRequest, index: usize, schemas: &[BoundSchema]) -> Self {
        let field = &request.sort[index];
        let key = Self::from_sort_field(field, schemas);
        match key.find_earlier_unit(request, index) {
            None => key,
            nanosecond_override => {
                Self::from_sort_field(&SortField { nanosecond_override, ..field.clone() }, schemas)
            }
        }
    }

    /// If the cursor of `request` at `index` is in another unit than this key, whether that is nanoseconds.
    fn find_earlier_unit(&self, request: &SearchRequest, index: usize) -> Option<bool> {
        let literal = request.search_after.as_ref()?.get(index)?.as_ref()?;
        match request.exact_search_after.get(index) {
            _ if request.sort[index].nanosecond_override.is_some() => None,
            Some(Some(Value::Date(_))) => self.has_nanoseconds().then_some(false),
            Some(Some(Value::DateNanos(time))) => {
                self.find_other_unit(convert_to_nanoseconds(*time)).filter(|unit| *unit)
            }
            Some(Some(_)) => None,
            _ => self.find_literal_unit(literal),
        }
    }

    /// As [`Self::find_other_unit`]. A date in a `format` is in milliseconds unless it has further digits.
    fn find_literal_unit(&self, literal: &Literal) -> Option<bool> {
        self.find_other_unit(match literal.get_formatted_time().map(convert_to_nanoseconds) {
            Some(nanoseconds) if nanoseconds % 1_000_000 == 0 => nanoseconds / 1_000_000,
            Some(nanoseconds) => nanoseconds,
            None => literal.text.parse().ok()?,
        })
    }

    /// If the cursor value `count` looks like one in another unit than this key, whether that is nanoseconds.
    fn find_other_unit(&self, count: i128) -> Option<bool> {
        if self.has_unit_conflict && MILLISECOND_CURSORS.contains(&count) {
            return Some(false);
        }
        let has_only_dates = !self.conversions.is_empty() && self.conversions.iter().all(Conversion::is_date);
        (has_only_dates && !self.has_nanoseconds() && NANOSECOND_CURSORS.contains(&count)).then_some(true)
    }

    pub fn from_composite_source(source: &CompositeSource, schemas: &[BoundSchema]) -> Self {
        match source.kind.get_key_conversion() {
            Some(conversion) => Self::new(vec![conversion]),
            None => Self::from_field(&source.field, Usage::Keys, schemas),
        }
    }

    fn has_nanoseconds(&self) -> bool {
        self.conversions.iter().any(Conversion::has_nanoseconds)
    }

    /// Reads a sort's `missing` as an index does that declares a keyword, or else a date, or else any type.
    fn read_missing_value(&self, literal: &Literal) -> Option<Value> {
        if self.conflict == TypeConflict::WithKeywords {
            return KEYWORD.convert_literal(literal).ok();
        }
        let declared = self.conversions.iter().filter(|conversion| {
            !matches!(conversion, Conversion::Raw | Conversion::RawWithDates { .. } | Conversion::Mixed(_))
        });
        let conversion = declared.min_by_key(|conversion| !conversion.is_date())?;
        let mut value = read_cursor_value(conversion, self.conflict, literal).ok()?;
        convert_to_sort_value(&mut value);
        Some(value)
    }

    pub fn has_type_conflict(&self) -> bool {
        self.conflict != TypeConflict::None
    }

    /// Whether every index reads `value` back if it is written without a `format`. It spares most calls of
    /// [`Self::restores_value`].
    pub fn has_exact_type(&self, value: &Value) -> bool {
        let reads_strings =
            |conversion: &Conversion| matches!(conversion, Conversion::Keyword { .. } | Conversion::Ip);
        match value {
            Value::Missing => true,
            Value::String(_) => {
                self.conversions.iter().all(|conversion| matches!(conversion, Conversion::Keyword { .. }))
            }
            Value::Ip(_) => false,
            &Value::Date(time)
                if self.conversions.contains(&MILLISECOND_TIMESTAMP)
                    && parse_scaled_epoch(&convert_to_milliseconds(time).to_string()).is_some() =>
            {
                false
            }
            _ if get_displayed_integer(value).and_then(|count| self.find_other_unit(count)).is_some() => {
                false
            }
            _ => self.has_type_conflict() || !self.conversions.iter().any(reads_strings),
        }
    }

    /// Whether every index reads `literal` as `value`.
    pub fn restores_value(&self, literal: &Literal, value: &Value) -> bool {
        if self.find_literal_unit(literal).is_some() {
            return false;
        }
        // A field of another type than text reads a quoted number as a number or a date.
        if !self.conversions.is_empty()
            && !self.conversions.iter().any(Conversion::reads_numbers_as_text)
            && matches!(value, Value::String(text) if Value::parse_scalar(text).is_some())
        {
            return false;
        }
        self.conversions.iter().all(|conversion| {
            // A number in a sort in nanoseconds is a number of nanoseconds.
            read_cursor_value(conversion, self.conflict, literal).is_ok_and(|restored| {
                match [&restored, value].map(|value| matches!(value, Value::DateNanos(_))) {
                    [true, false] | [false, true] if self.has_nanoseconds() => {
                        get_displayed_integer(&restored) == get_displayed_integer(value)
                    }
                    _ => restored == *value,
                }
            })
        })
    }
}

impl CompositeSourceKind {
    /// Reads the keys of a histogram. The keys of `terms` have the field's type.
    pub(crate) fn get_key_conversion(&self) -> Option<Conversion> {
        match self {
            Self::Terms => None,
            Self::Histogram { .. } => Some(Conversion::Double),
            Self::DateHistogram(_) => Some(Conversion::Date { format: None, has_nanoseconds: false }),
        }
    }
}

type TypeConflicts = Vec<(String, TypeConflict)>;

fn unify_sort(sort: &mut [SortField], schemas: &[BoundSchema], conflicts: &mut TypeConflicts) {
    for field in sort {
        let key = CursorKey::from_sort_field(field, schemas);
        if key.has_nanoseconds() {
            field.nanosecond_override = Some(true);
        }
        if let (SortMissing::Value(literal), true) = (&field.missing, key.has_type_conflict())
            && let Some(value) = key.read_missing_value(literal)
        {
            field.missing = SortMissing::Exact(value);
        }
        if let (SortKey::Field(name), true) = (&field.key, key.has_type_conflict()) {
            conflicts.push((name.clone(), key.conflict));
        }
    }
}

fn unify_aggregations(
    aggregations: &mut [Aggregation],
    schemas: &[BoundSchema],
    conflicts: &mut TypeConflicts,
) {
    for aggregation in aggregations {
        match &mut aggregation.kind {
            AggregationKind::TopHits { sort, .. } => unify_sort(sort, schemas, conflicts),
            AggregationKind::DateHistogram(histogram) => histogram.apply_declared_format(schemas),
            AggregationKind::Range { source, range_type, ranges, bucket_order } => {
                *bucket_order = order_formatted_ranges(&source.field, *range_type, ranges, schemas)
            }
            AggregationKind::Composite(composite) => {
                for source in &composite.sources {
                    let key = CursorKey::from_composite_source(source, schemas);
                    conflicts.extend(key.has_type_conflict().then(|| (source.field.clone(), key.conflict)));
                }
            }
            _ => {}
        }
        unify_aggregations(&mut aggregation.children, schemas, conflicts);
    }
}

impl SearchRequest {
    /// Gives each sort key one unit for the indexes with `schemas`, fills `type_conflicts`, and reads histogram bounds in
    /// their declared format. `None` if that changes nothing.
    pub fn unify_key_types(&self, schemas: &[BoundSchema]) -> Option<Self> {
        let (mut sort, mut aggregations) = (self.sort.clone(), self.aggregations.clone());
        let mut type_conflicts = Vec::new();
        for (index, field) in sort.iter_mut().enumerate().filter(|_| self.search_after.is_some()) {
            let earlier_unit = CursorKey::from_sort_field(field, schemas).find_earlier_unit(self, index);
            field.nanosecond_override = earlier_unit.or(field.nanosecond_override);
        }
        unify_sort(&mut sort, schemas, &mut type_conflicts);
        unify_aggregations(&mut aggregations, schemas, &mut type_conflicts);
        (sort != self.sort || aggregations != self.aggregations || type_conflicts != self.type_conflicts)
            .then(|| Self { sort, aggregations, type_conflicts, ..self.clone() })
    }
}
