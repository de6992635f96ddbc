//! The `format` of an aggregation or a field. Only the result tells whether it formats dates or numbers.

use std::sync::LazyLock;

use dunlin_core::{Result, Timestamp};
use dunlin_date::{DateFormat, TimeZone};
use dunlin_schema::{FieldMapping, FieldType};

use crate::json::ObjectReader;
use crate::literal::DateOptions;
use crate::number_format::NumberFormat;

static NANOSECOND_FORMAT: LazyLock<DateFormat> =
    LazyLock::new(|| DateFormat::parse("strict_date_optional_time_nanos").expect("the format is built in"));

#[derive(Clone, Debug)]
pub(crate) struct ValueFormat {
    /// The field whose declared date format is the default.
    pub field: String,
    pub date_format: Option<DateFormat>,
    pub number_format: Option<NumberFormat>,
    /// How a date pattern formats numbers.
    pub prefix_format: Option<Box<NumberFormat>>,
    pub zone: TimeZone,
}

/// Outside quotes, a date pattern has no `#`. If a `0` precedes its first letter, it has `yy`, `MM` or `dd`.
fn is_number_pattern(pattern: &str) -> bool {
    let unquoted: String = pattern.split('\'').step_by(2).collect();
    unquoted.contains('#')
        || unquoted.chars().find(char::is_ascii_alphanumeric) == Some('0')
            && !["yy", "MM", "dd"].iter().any(|part| unquoted.contains(part))
}

impl ValueFormat {
    pub fn new(field: &str) -> Self {
        Self {
            field: field.to_owned(),
            date_format: None,
            number_format: None,
            prefix_format: None,
            zone: TimeZone::UTC,
        }
    }

    /// Reads `format`, which must be valid for dates or for numbers.
    pub fn take_pattern(mut self, object: &mut ObjectReader) -> Result<Self> {
        if let Some(node) =
            object.take_node("format").filter(|node| node.read_text() != Ok("use_field_mapping"))
        {
            self.number_format = NumberFormat::parse(node.read_text()?);
            if self.number_format.is_none() && is_number_pattern(node.read_text()?) {
                return Err(
                    node.create_unsupported_error(format_args!("the number format [{}]", node.read_text()?))
                );
            }
            if self.number_format.is_none() {
                self.prefix_format = NumberFormat::parse_prefix(node.read_text()?).map(Box::new);
            }
            self.date_format = match node.locate_error(DateFormat::parse(node.read_text()?)) {
                Err(_) if self.number_format.is_some() => None,
                date_format => Some(date_format?),
            };
        }
        Ok(self)
    }

    /// Reads `format` and `time_zone`, which also apply to the dates in the request, as returned.
    pub fn take_from(
        field: &str,
        object: &mut ObjectReader,
        dates: &DateOptions,
    ) -> Result<(Self, DateOptions)> {
        let mut dates = dates.clone().take_time_zone(object)?;
        let mut format = Self::new(field).take_pattern(object)?;
        format.zone = dates.zone.clone();
        dates.format = format.date_format.clone().filter(|_| format.number_format.is_none());
        Ok((format, dates))
    }

    /// The format of a number. In a date field or an undeclared one, it may be an epoch time, which takes no `prefix_format`.
    pub fn select_number_format(&self, field_type: Option<FieldType>) -> Option<&NumberFormat> {
        // A pipeline aggregation has no field.
        let may_be_date = is_date_type(field_type) || (field_type.is_none() && !self.field.is_empty());
        self.number_format.as_ref().or(self.prefix_format.as_deref().filter(|_| !may_be_date))
    }

    /// The requested date format, else the declared one, else the default.
    pub fn select_date_format(&self, declared: Option<&FieldMapping>) -> DateFormat {
        let find_declared = || match declared? {
            FieldMapping { date_format: Some(format), .. } => DateFormat::parse(format).ok(),
            FieldMapping { field_type: FieldType::DateNanos, .. } => Some(NANOSECOND_FORMAT.clone()),
            _ => None,
        };
        self.date_format.clone().or_else(find_declared).unwrap_or_default()
    }
}

pub(crate) fn is_date_type(field_type: Option<FieldType>) -> bool {
    matches!(field_type, Some(FieldType::Date | FieldType::DateNanos))
}

pub(crate) fn format_date(format: &DateFormat, timestamp: Timestamp, zone: &TimeZone) -> String {
    let mut text = String::with_capacity(32);
    format.write_date(&mut text, timestamp, zone);
    text
}
