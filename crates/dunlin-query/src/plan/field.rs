//! Resolves field names against a mapping.

use std::hash::Hash;

use dunlin_core::{Result, format_error};
use dunlin_date::DateFormat;
pub(crate) use dunlin_schema::KEYWORD_SUFFIX;
use dunlin_schema::{FieldMapping, FieldType, Mapping, ValueOptions};
use dunlin_segment::parse_template_date;
use xxhash_rust::xxh3::Xxh3Default;

use super::inferred::InferredType;
use crate::conversion::Conversion;
use crate::{BoundSchema, Literal, TIMESTAMP_FIELD, Value};

pub(crate) const KEYWORD: Conversion = Conversion::Keyword { ignore_above: None };
pub(super) const UNSUPPORTED_METADATA_FIELDS: [&str; 7] =
    ["_id", "_seq_no", "_version", "_routing", "_source", "_field_names", "_ignored"];

/// Where the values of a field are stored.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Source<Path = String> {
    Columns(Path),
    Timestamp,
    IndexName,
    /// The `value` of a `constant_keyword`, which every row has.
    Constant(Path),
}

impl Source {
    pub fn borrow_path(&self) -> Source<&str> {
        match self {
            Self::Columns(path) => Source::Columns(path),
            Self::Timestamp => Source::Timestamp,
            Self::IndexName => Source::IndexName,
            Self::Constant(value) => Source::Constant(value),
        }
    }
}

/// How the values of a field are searched.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum FieldClass {
    /// With `has_keyword_strings`, a query compares strings as a whole instead of by their tokens.
    Undeclared {
        has_keyword_strings: bool,
        /// False for a field that a pattern selects.
        is_named: bool,
        options: ValueOptions,
    },
    Text {
        is_indexed: bool,
    },
    Typed(Conversion),
    /// A keyword with a `normalizer` that a pattern selects.
    CaselessKeyword {
        ignore_above: Option<u32>,
    },
}

impl FieldClass {
    /// If this class converts its values, the conversion of those that do not fit.
    pub fn create_unconverted(&self) -> Option<Conversion> {
        match self {
            Self::Typed(Conversion::Keyword { .. }) => None,
            Self::Typed(conversion) => {
                Some(Conversion::Unconverted(Box::new(conversion.exclude_overflows().clone())))
            }
            _ => None,
        }
    }
}

/// What an aggregation or a sort does with values.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Usage {
    Keys,
    Sort { has_nanoseconds: Option<bool> },
    Numbers,
    Dates,
}

/// The values that an aggregation or a sort reads. An undeclared `a.keyword` has two parts: the path `a` as a keyword, and
/// the path `a.keyword` itself. A type that a dynamic template infers has a second part for the values that do not fit.
#[derive(Clone, Debug)]
pub(crate) struct ValueField {
    /// Never empty. The first part reads literals.
    pub parts: Vec<(Source, Conversion)>,
}

impl ValueField {
    /// The kind of the field's values, without an undeclared field's options. Stored values are read through `parts`.
    pub fn get_conversion(&self) -> &Conversion {
        self.parts[0].1.get_unadjusted()
    }

    /// The date that `literal` is in the `format` of the field's dynamic template, unless the request has its own format.
    pub fn read_template_date(&self, literal: &Literal) -> Option<Value> {
        let Conversion::Formatted(inner, format) = &self.parts[0].1 else { return None };
        parse_template_date(format, &literal.text)?;
        let template = Conversion::Date { format: Some(format.clone()), has_nanoseconds: true };
        let time = template.read_time_range(literal).ok()?.start;
        Some(Value::from_timestamp(time, inner.has_nanoseconds()))
    }

    /// Reads the `missing` of a sort or an aggregation.
    pub fn read_missing_value(&self, literal: &Literal) -> Result<Value> {
        self.read_template_date(literal).map_or_else(|| self.get_conversion().convert_literal(literal), Ok)
    }

    pub fn is_timestamp(&self) -> bool {
        self.parts[0].0 == Source::Timestamp
    }
}

pub(super) fn create_option_error(name: &str, option: &str) -> dunlin_core::Error {
    format_error!(Unsupported, "field [{name}] is declared with [{option}], which is not supported")
}

/// Whether a search compares the strings of the field `name` by their tokens. Fails unless it is text or a keyword.
pub fn is_tokenized_field(mapping: &Mapping, name: &str) -> Result<bool> {
    match FieldResolver::new(mapping).resolve_name(name)?.first().map(|(_, class)| class) {
        Some(FieldClass::Undeclared { has_keyword_strings, .. }) => Ok(!has_keyword_strings),
        Some(FieldClass::Text { .. }) => Ok(true),
        Some(FieldClass::Typed(Conversion::Keyword { .. })) => Ok(false),
        _ => Err(format_error!(InvalidArgument, "field [{name}] is not a searchable text or keyword field")),
    }
}

/// Tests whether values fit the type of one declared field.
pub struct ValueCheck(Conversion);

impl ValueCheck {
    pub fn new(field: &FieldMapping) -> Result<Self> {
        Ok(match FieldResolver::new(&Mapping::default()).resolve_declared("", field)?.1 {
            FieldClass::Typed(conversion) if field.field_type != FieldType::Keyword => Self(conversion),
            _ => Self(KEYWORD),
        })
    }

    /// `text` is a string's content, or the JSON text of a number or boolean.
    pub fn accepts_value(&self, text: &str) -> bool {
        let mut value = crate::Value::Missing;
        self.0.convert_string(text, &mut value);
        if let crate::Value::DateNanos(timestamp) = value {
            return (0..=dunlin_core::convert_from_nanoseconds(i64::MAX.into())).contains(&timestamp);
        }
        // In a numeric field, Elasticsearch reads an empty string as null.
        !value.is_missing() || text.is_empty() && !self.0.is_date() && self.0 != Conversion::Ip
    }
}

pub(crate) struct FieldResolver<'a> {
    pub schema: BoundSchema<'a>,
    /// Receives every declaration and kind that was used, for the cache key.
    pub hasher: Xxh3Default,
}

impl<'a> FieldResolver<'a> {
    pub fn new(schema: impl Into<BoundSchema<'a>>) -> Self {
        Self { schema: schema.into(), hasher: Xxh3Default::new() }
    }

    pub fn get_mapping(&self) -> &'a Mapping {
        self.schema.mapping
    }

    /// Whether `path` is undeclared, and no row has a value in it.
    pub fn is_absent(&mut self, path: &str) -> bool {
        let is_absent = self.schema.kinds.is_some_and(|kinds| !kinds.may_omit_path(path))
            && self.schema.find_kind(path).is_none()
            && !self.schema.mapping.fields.contains_key(path);
        is_absent.hash(&mut self.hasher);
        is_absent
    }

    pub fn resolve_declared(&mut self, name: &str, field: &FieldMapping) -> Result<(Source, FieldClass)> {
        (name, field).hash(&mut self.hasher);
        let has_nanoseconds = field.field_type == FieldType::DateNanos;
        let path = field.source_path.as_deref().unwrap_or(name);
        let parse_format = || field.date_format.as_deref().map(DateFormat::parse).transpose();
        let conversion = match field.field_type {
            _ if path == TIMESTAMP_FIELD => {
                let conversion = Conversion::Date { format: parse_format()?, has_nanoseconds };
                return Ok((Source::Timestamp, FieldClass::Typed(conversion)));
            }
            FieldType::Text => {
                return Ok((
                    Source::Columns(path.to_owned()),
                    FieldClass::Text { is_indexed: field.is_indexed },
                ));
            }
            FieldType::Keyword => Conversion::Keyword { ignore_above: field.ignore_above },
            FieldType::Long => Conversion::Long,
            FieldType::Double => Conversion::Double,
            FieldType::Float => Conversion::Float,
            FieldType::HalfFloat | FieldType::ScaledFloat { .. } => Conversion::Rounded(field.field_type),
            FieldType::Date | FieldType::DateNanos => {
                Conversion::Date { format: parse_format()?, has_nanoseconds }
            }
            FieldType::Ip => Conversion::Ip,
            FieldType::Boolean => Conversion::Boolean,
        };
        Ok((Source::Columns(path.to_owned()), FieldClass::Typed(conversion)))
    }

    /// The conversion of a field that is declared as the template `options.date_template` declares it.
    pub fn resolve_date_template(&mut self, options: &ValueOptions) -> Result<Option<Conversion>> {
        let template = options
            .date_template
            .and_then(|position| self.schema.mapping.list_date_templates().nth(position));
        let Some((_, field)) = template else { return Ok(None) };
        field.hash(&mut self.hasher);
        let format = field.date_format.as_deref().map(DateFormat::parse).transpose()?;
        Ok(Some(Conversion::Date { format, has_nanoseconds: field.field_type == FieldType::DateNanos }))
    }

    /// [`Self::resolve_date_template`] for `class`, if it is undeclared and has dates.
    pub fn resolve_class_template(&mut self, class: &FieldClass) -> Result<Option<Conversion>> {
        match class {
            FieldClass::Undeclared { options, .. } if !options.has_text_dates => {
                self.resolve_date_template(options)
            }
            _ => Ok(None),
        }
    }

    /// The `format` of the dynamic template for the dates at the undeclared `path`.
    pub fn resolve_template_format(&mut self, path: &str) -> Result<Option<DateFormat>> {
        Ok(match self.resolve_date_template(&self.schema.mapping.find_value_options(path))? {
            Some(Conversion::Date { format, .. }) => format,
            _ => None,
        })
    }

    fn resolve_supported(&mut self, name: &str, field: &FieldMapping) -> Result<(Source, FieldClass)> {
        if let Some(value) = field.get_constant_value() {
            (name, field).hash(&mut self.hasher);
            return Ok((Source::Constant(value.to_owned()), FieldClass::Typed(KEYWORD)));
        }
        match &field.unsupported_option {
            Some(option) => Err(create_option_error(name, option)),
            None => self.resolve_declared(name, field),
        }
    }

    /// Returns one or two parts, as in [`ValueField`], or none if the mapping keeps `name` only in `_source`.
    pub fn resolve_name(&mut self, name: &str) -> Result<Vec<(Source, FieldClass)>> {
        let mapping = self.schema.mapping;
        let declared = mapping.fields.get(name);
        match mapping.find_excluding_option(name, declared.is_some()) {
            _ if name == TIMESTAMP_FIELD
                || name == "_index"
                || UNSUPPORTED_METADATA_FIELDS.contains(&name) => {}
            Some(option @ "type: nested") => return Err(create_option_error(name, option)),
            Some(option) => {
                (name, option).hash(&mut self.hasher);
                return Ok(Vec::new());
            }
            None => {}
        }
        if let Some(field) = declared {
            return Ok(vec![self.resolve_supported(name, field)?]);
        }
        let multi_field = name.rfind('.').map(|offset| name.split_at(offset)).and_then(|(path, suffix)| {
            let field = self.schema.find_template(path)?.multi_fields.get(suffix)?;
            (!mapping.fields.contains_key(path)).then_some((path, field))
        });
        let multi_field = multi_field.map(|(path, field)| self.resolve_supported(path, field)).transpose()?;
        let has_nanoseconds = mapping.has_nanosecond_dates(name);
        let inferred = self.schema.find_inferred_field(name);
        (has_nanoseconds, inferred).hash(&mut self.hasher);
        let part = match name {
            TIMESTAMP_FIELD => {
                (Source::Timestamp, FieldClass::Typed(Conversion::Date { format: None, has_nanoseconds }))
            }
            "_index" => (Source::IndexName, FieldClass::Typed(KEYWORD)),
            _ if UNSUPPORTED_METADATA_FIELDS.contains(&name) => {
                return Err(format_error!(
                    Unsupported,
                    "this use of the metadata field [{name}] is not supported"
                ));
            }
            _ => match (self.schema.find_declaration(name), inferred) {
                (Some(field), _) => self.resolve_supported(name, field)?,
                (None, Some(field)) => (Source::Columns(name.to_owned()), field.create_value_class(true)),
                (None, None) => {
                    let has_keyword_strings = self.schema.mapping.has_keyword_strings(name);
                    let options = mapping.find_value_options(name);
                    (has_keyword_strings, options).hash(&mut self.hasher);
                    (
                        Source::Columns(name.to_owned()),
                        FieldClass::Undeclared { has_keyword_strings, is_named: true, options },
                    )
                }
            },
        };
        let keyword = name
            .strip_suffix(KEYWORD_SUFFIX)
            .map(|path| (Source::Columns(path.to_owned()), FieldClass::Typed(KEYWORD)));
        Ok(multi_field.or(keyword).into_iter().chain([part]).collect())
    }

    /// The conversion of the undeclared `path`, which has `options`.
    pub fn resolve_undeclared_values(
        &mut self,
        path: &str,
        options: ValueOptions,
        usage: Usage,
    ) -> Result<Conversion> {
        let mut conversion = match usage {
            Usage::Sort { has_nanoseconds } if !options.has_text_dates => Conversion::RawWithDates {
                has_nanoseconds: has_nanoseconds
                    .unwrap_or_else(|| self.schema.mapping.has_nanosecond_dates(path)),
            },
            Usage::Keys | Usage::Sort { .. } => Conversion::Raw,
            Usage::Numbers => Conversion::Metric,
            Usage::Dates => Conversion::Date { format: None, has_nanoseconds: false },
        };
        let mut value_options = ValueOptions { has_text_dates: false, ..options };
        match (usage, self.schema.find_inferred_field(path).map(|field| field.inferred_type)) {
            (Usage::Dates, _) => value_options = ValueOptions::default(),
            (Usage::Numbers, _) => {
                (value_options.has_text_scalars, value_options.ignore_above) = (false, None)
            }
            (_, Some(InferredType::Text)) => {
                return Ok(Conversion::Keyword { ignore_above: options.ignore_above });
            }
            (_, Some(InferredType::Scalar)) => conversion = Conversion::Mixed(Box::new(conversion)),
            _ => {}
        }
        let conversion = conversion.apply_options(value_options);
        Ok(match self.resolve_date_template(&options)? {
            Some(Conversion::Date { format, .. }) if usage != Usage::Keys => {
                conversion.apply_format(format.as_ref())
            }
            _ => conversion,
        })
    }

    pub fn resolve_values(&mut self, name: &str, usage: Usage) -> Result<ValueField> {
        let mut parts = Vec::new();
        for (source, class) in self.resolve_name(name)? {
            let is_inferred = |_: &_| self.schema.find_inferred_field(name).is_some();
            let unconverted = class.create_unconverted().filter(|_| usage == Usage::Keys).filter(is_inferred);
            let conversion = match (&source, class) {
                (Source::Timestamp, FieldClass::Typed(Conversion::Date { has_nanoseconds, .. })) => {
                    Conversion::Timestamp { has_nanoseconds }
                }
                (_, FieldClass::Undeclared { options, .. }) => {
                    parts.push((source, self.resolve_undeclared_values(name, options, usage)?));
                    continue;
                }
                (_, FieldClass::Text { .. } | FieldClass::CaselessKeyword { .. }) => KEYWORD,
                (_, FieldClass::Typed(conversion)) => conversion,
            };
            let conversion = match (usage, conversion) {
                (Usage::Numbers | Usage::Dates, Conversion::Keyword { .. } | Conversion::Ip) => {
                    return Err(format_error!(
                        InvalidArgument,
                        "Field [{name}] of type keyword, text or ip is not supported for an aggregation on numbers or dates"
                    ));
                }
                (Usage::Sort { has_nanoseconds: Some(has_nanoseconds) }, conversion) => {
                    conversion.with_precision(has_nanoseconds)
                }
                (Usage::Sort { .. }, conversion) => conversion,
                (_, conversion) => conversion.with_precision(false),
            };
            parts.push((source.clone(), conversion));
            parts.extend(unconverted.map(|conversion| (source, conversion)));
        }
        if parts.is_empty() {
            let option = self.schema.mapping.find_excluding_option(name, false).unwrap_or_default();
            return Err(format_error!(
                Unsupported,
                "field [{name}] cannot be sorted or aggregated, because its object has [{option}]"
            ));
        }
        Ok(ValueField { parts })
    }
}
