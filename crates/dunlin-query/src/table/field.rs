//! How the stored values of a field become those of a column, from segments and from sources.

use dunlin_core::Timestamp;
use dunlin_schema::IndexSchema;
use dunlin_segment::Number;

use super::description::{create_resolver, resolve_field};
use super::numbers::exceeds_exact_integers;
use super::{Cell, DataType, InputField, convert_value};
use crate::Value;
use crate::conversion::Conversion;
use crate::plan::field::Source;

/// Turns the values that one index has in a field into those of its column.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ValueReader {
    data_type: DataType,
    /// The type of the field in this index.
    own_type: Option<DataType>,
    reads_misfits: bool,
}

impl ValueReader {
    pub fn new(field: &InputField, own_type: Option<DataType>) -> Self {
        Self { data_type: field.data_type, own_type, reads_misfits: field.reads_misfits }
    }

    #[inline]
    pub fn read_value(self, value: Value) -> Value {
        if self.reads_misfits || self.data_type == DataType::Mixed {
            return self.read_possible_misfit(value);
        }
        self.data_type.coerce_value(value)
    }

    #[inline(never)]
    fn read_possible_misfit(self, value: Value) -> Value {
        let data_type = if self.reads_misfits { Some(self.data_type) } else { self.own_type };
        match data_type.map_or(Value::Missing, |data_type| data_type.coerce_value(value.clone())) {
            Value::Missing => value,
            _ if self.reads_misfits => Value::Missing,
            coerced => coerced,
        }
    }
}

impl DataType {
    /// The stored `value` as one of this type, or `Missing` if it does not fit.
    #[inline]
    pub fn coerce_value(self, value: Value) -> Value {
        match (self, &value) {
            (Self::Mixed, _)
            | (Self::Keyword | Self::Text, Value::String(_))
            | (Self::Long | Self::Integer, Value::Integer(_) | Value::Unsigned(_))
            | (Self::Double, Value::Float(_))
            | (Self::Boolean, Value::Boolean(_))
            | (Self::Date, Value::Date(_))
            | (Self::Ip, Value::Ip(_)) => value,
            // A number beyond 64 bits, or a fraction in an index that has no stored kind for the field.
            (Self::Long, Value::Float(_)) => value,
            // A double would round it.
            (Self::Double, Value::Integer(_) | Value::Unsigned(_)) if exceeds_exact_integers(&value) => value,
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
    parts: Vec<(Source, Conversion)>,
    reader: ValueReader,
}

impl SourceReader {
    pub fn new(schema: &IndexSchema, field: &InputField) -> Self {
        let stored = resolve_field(&mut create_resolver(schema), &field.name, field.data_type);
        Self { parts: stored.parts, reader: ValueReader::new(field, stored.description.data_type) }
    }

    /// The dotted paths that [`Self::read_cell`] asks for.
    pub fn list_paths(&self) -> impl Iterator<Item = &str> {
        self.parts.iter().filter_map(|(source, _)| {
            if let Source::Columns(path) = source { Some(path.as_str()) } else { None }
        })
    }

    pub fn read_cell<'a>(
        &self,
        index_name: &str,
        timestamp: Timestamp,
        find_values: impl Fn(&str) -> &'a [SourceValue<'a>],
        misfit_count: &mut u64,
    ) -> Cell {
        let mut read_value = |stored: Value| {
            let is_stored = !stored.is_missing();
            let value = self.reader.read_value(stored);
            *misfit_count += u64::from(is_stored && value.is_missing());
            value
        };
        if let [(Source::Columns(path), conversion)] = &self.parts[..]
            && let [scalar] = find_values(path)
        {
            return read_value(convert_scalar(conversion.exclude_overflows(), scalar)).into();
        }
        let values = self.parts.chunk_by(|left, right| left.0 == right.0).flat_map(|parts| {
            let (source, conversion) = &parts[0];
            let (value, scalars) = match source {
                Source::Columns(path) => (Value::Missing, find_values(path)),
                Source::Timestamp => (conversion.convert_number(Number::Integer(timestamp)), &[][..]),
                Source::IndexName => (convert_text(conversion, index_name), &[][..]),
                Source::Constant(text) => (convert_text(conversion, text), &[][..]),
            };
            let convert_parts =
                |scalar| parts.iter().map(move |part| convert_scalar(part.1.exclude_overflows(), scalar));
            scalars.iter().flat_map(convert_parts).chain([value])
        });
        values.map(read_value).collect()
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
        // A segment stores a number that overflows a double as the nearest finite one.
        _ => match text.parse::<f64>() {
            Ok(float) => Number::Float(float.clamp(f64::MIN, f64::MAX)),
            Err(_) => return Value::Missing,
        },
    })
}
