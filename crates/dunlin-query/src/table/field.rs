//! How a stored field becomes a column: its type, and the reading of its values from segments and from sources.

use dunlin_core::{Result, Timestamp};
use dunlin_schema::{FieldResolution, FieldType, IndexSchema, JsonTypes, KEYWORD_SUFFIX, TypeOrigin};
use dunlin_segment::Number;

use super::{Cell, DataType, InputField, convert_value};
use crate::conversion::Conversion;
use crate::plan::field::{FieldClass, FieldResolver, Source, Usage, ValueField};
use crate::{BoundSchema, Value};

/// How a query clause compares whole values as an expression does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Comparison {
    /// The clause names the field's `.keyword`.
    pub uses_keyword_suffix: bool,
    /// The clause misses strings that are longer, although the column has them.
    pub max_length: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ColumnDescription {
    /// `None` if the values cannot be read, or have no stored type.
    pub data_type: Option<DataType>,
    /// A sort or a `terms` aggregation may yield values that the column lacks, because they do not fit its type.
    pub may_have_other_types: bool,
    pub comparison: Option<Comparison>,
}

fn create_resolver(schema: &IndexSchema) -> FieldResolver<'_> {
    FieldResolver::new(BoundSchema { mapping: &schema.mapping, kinds: Some(&schema.kinds) })
}

/// `None` if the index lacks the field `name`.
pub fn describe_column(schema: &IndexSchema, name: &str) -> Option<ColumnDescription> {
    let mut resolver = create_resolver(schema);
    let has_parent = || {
        name.strip_suffix(KEYWORD_SUFFIX).is_some_and(|path| schema.resolve_path(path).into_typed().is_some())
    };
    let unsupported = ColumnDescription { data_type: None, may_have_other_types: true, comparison: None };
    let (field_type, is_inferred, is_indexed) = match schema.resolve_path(name) {
        FieldResolution::Typed(field) => {
            (field.mapping.field_type, field.origin == TypeOrigin::Inferred, field.mapping.is_indexed)
        }
        _ if has_parent() => (FieldType::Keyword, false, true),
        FieldResolution::Untyped => return Some(unsupported),
        FieldResolution::Absent | FieldResolution::Excluded(_) => return None,
    };
    let Ok(values) = resolver.resolve_values(name, Usage::Keys) else { return Some(unsupported) };
    let data_type = match field_type {
        FieldType::Text => DataType::Text,
        FieldType::Keyword => DataType::Keyword,
        FieldType::Long => DataType::Long,
        FieldType::Double | FieldType::Float | FieldType::HalfFloat | FieldType::ScaledFloat { .. } => {
            DataType::Double
        }
        FieldType::Date => DataType::Date,
        FieldType::DateNanos => DataType::DateNanos,
        FieldType::Ip => DataType::Ip,
        FieldType::Boolean => DataType::Boolean,
    };
    let comparison = match field_type {
        _ if !is_indexed => None,
        // A clause rounds its literal to the field's precision.
        FieldType::Float | FieldType::HalfFloat | FieldType::ScaledFloat { .. } => None,
        FieldType::Text | FieldType::Keyword if is_inferred || field_type == FieldType::Text => {
            match resolver.resolve_name(&format!("{name}{KEYWORD_SUFFIX}")).as_deref() {
                Ok([(source, FieldClass::Typed(Conversion::Keyword { ignore_above })), ..])
                    if values.parts[0] == (source.clone(), Conversion::Keyword { ignore_above: None }) =>
                {
                    Some(Comparison { uses_keyword_suffix: true, max_length: *ignore_above })
                }
                _ => (field_type == FieldType::Keyword)
                    .then_some(Comparison { uses_keyword_suffix: false, max_length: None }),
            }
        }
        _ => Some(Comparison { uses_keyword_suffix: false, max_length: None }),
    };
    let has_only_numbers = data_type.is_number()
        && schema.kinds.find_kind(name).is_some_and(|kind| {
            !kind.json_types.contains(JsonTypes::STRING) && !kind.json_types.contains(JsonTypes::BOOLEAN)
        });
    Some(ColumnDescription {
        data_type: Some(data_type),
        may_have_other_types: is_inferred && !data_type.is_string() && !has_only_numbers,
        comparison,
    })
}

impl InputField {
    pub(crate) fn resolve_values(&self, resolver: &mut FieldResolver) -> Result<ValueField> {
        let has_nanoseconds = Some(self.data_type == DataType::DateNanos);
        resolver.resolve_values(
            &self.name,
            if self.data_type.is_date() { Usage::Sort { has_nanoseconds } } else { Usage::Keys },
        )
    }
}

impl DataType {
    /// The stored `value` as one of this type, or `Missing` if it does not fit.
    #[inline]
    pub fn coerce_value(self, value: Value) -> Value {
        match (self, &value) {
            (Self::Keyword | Self::Text, Value::String(_))
            | (Self::Long | Self::Integer, Value::Integer(_) | Value::Unsigned(_))
            | (Self::Double, Value::Float(_))
            | (Self::Boolean, Value::Boolean(_))
            | (Self::Date, Value::Date(_))
            | (Self::Ip, Value::Ip(_)) => value,
            // Clauses, sorts and aggregations read a number beyond 64 bits, so the column has it too.
            (Self::Long, Value::Float(float)) if float.abs() >= -(i64::MIN as f64) => value,
            (Self::Keyword | Self::Text, _)
            | (Self::Double, Value::Integer(_) | Value::Unsigned(_))
            | (Self::Date | Self::DateNanos, Value::Date(_) | Value::DateNanos(_)) => {
                convert_value(&value, self).unwrap_or_default()
            }
            _ => Value::Missing,
        }
    }
}

/// A scalar of a document.
pub struct SourceValue<'a> {
    /// A string's content, or the JSON text of a number or a boolean.
    pub text: std::borrow::Cow<'a, str>,
    pub is_string: bool,
}

/// Reads a field from fetched documents, with the result that its stored columns give.
pub struct SourceReader {
    values: ValueField,
    data_type: DataType,
}

impl SourceReader {
    pub fn new(schema: &IndexSchema, field: &InputField) -> Result<Self> {
        Ok(Self { values: field.resolve_values(&mut create_resolver(schema))?, data_type: field.data_type })
    }

    /// The dotted paths that [`Self::read_cell`] asks for.
    pub fn list_paths(&self) -> impl Iterator<Item = &str> {
        self.values.parts.iter().filter_map(|(source, _)| {
            if let Source::Columns(path) = source { Some(path.as_str()) } else { None }
        })
    }

    pub fn read_cell<'a>(
        &self,
        index_name: &str,
        timestamp: Timestamp,
        find_values: impl Fn(&str) -> &'a [SourceValue<'a>],
    ) -> Cell {
        if let [(Source::Columns(path), conversion)] = &self.values.parts[..]
            && let [scalar] = find_values(path)
        {
            return self
                .data_type
                .coerce_value(convert_scalar(conversion.exclude_overflows(), scalar))
                .into();
        }
        let values = self.values.parts.iter().flat_map(|(source, conversion)| {
            let (value, scalars) = match source {
                Source::Columns(path) => (Value::Missing, find_values(path)),
                Source::Timestamp => (conversion.convert_number(Number::Integer(timestamp)), &[][..]),
                Source::IndexName => (convert_text(conversion, index_name), &[][..]),
                Source::Constant(text) => (convert_text(conversion, text), &[][..]),
            };
            scalars.iter().map(|scalar| convert_scalar(conversion.exclude_overflows(), scalar)).chain([value])
        });
        values.map(|value| self.data_type.coerce_value(value)).collect()
    }
}

fn convert_text(conversion: &Conversion, text: &str) -> Value {
    let mut value = Value::Missing;
    conversion.convert_string(text, &mut value);
    value
}

fn convert_scalar(conversion: &Conversion, SourceValue { text, is_string }: &SourceValue) -> Value {
    if *is_string {
        return convert_text(conversion, text);
    }
    if let Some(conversion) = conversion.get_number_text_conversion() {
        return convert_text(&conversion, text);
    }
    conversion.convert_number(match Value::parse_scalar(text) {
        Some(Value::Integer(integer)) => Number::Integer(integer),
        Some(Value::Unsigned(integer)) => Number::Unsigned(integer),
        Some(Value::Float(float)) => Number::Float(float),
        Some(Value::Boolean(boolean)) => Number::Boolean(boolean),
        _ => return Value::Missing,
    })
}
