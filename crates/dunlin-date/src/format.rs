//! A date format: alternatives that are tried in order when parsing. The first one formats.

use std::sync::{Arc, LazyLock};

use dunlin_core::{Result, Timestamp, convert_from_nanoseconds, convert_to_nanoseconds, format_error};
use jiff::tz::TimeZone;

use crate::named_formats::find_named_format;
use crate::pattern::{Item, Syntax, compile_pattern};
use crate::{math, read, write};

const MAX_FORMAT_BYTES: usize = 1_024;

#[derive(Debug, PartialEq, Eq)]
enum Alternative {
    /// A count of units of `10^unit_digits` nanoseconds since the epoch.
    Epoch {
        unit_digits: u32,
    },
    Pattern(Vec<Item>),
}

/// Cheap to clone. The default is `strict_date_optional_time||epoch_millis`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DateFormat {
    text: Arc<str>,
    /// Never empty.
    alternatives: Arc<[Alternative]>,
}

impl Default for DateFormat {
    fn default() -> Self {
        static DEFAULT: LazyLock<DateFormat> = LazyLock::new(|| {
            DateFormat::parse("strict_date_optional_time||epoch_millis").expect("both formats are built in")
        });
        DEFAULT.clone()
    }
}

impl DateFormat {
    /// Compiles built-in format names and Java patterns, separated by `||`.
    pub fn parse(text: &str) -> Result<Self> {
        if text.len() > MAX_FORMAT_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "a date format is longer than {MAX_FORMAT_BYTES} bytes"
            ));
        }
        let compile_alternative = |alternative| match alternative {
            "" => Err("a format is empty".to_owned()),
            "epoch_second" => Ok(Alternative::Epoch { unit_digits: 9 }),
            "epoch_millis" => Ok(Alternative::Epoch { unit_digits: 6 }),
            "epoch_micros" => Ok(Alternative::Epoch { unit_digits: 3 }),
            _ => {
                let (pattern, syntax) =
                    find_named_format(alternative).unwrap_or((alternative, Syntax::Custom));
                compile_pattern(pattern, syntax).map(Alternative::Pattern)
            }
        };
        let alternatives = text
            .split("||")
            .map(compile_alternative)
            .collect::<Result<_, _>>()
            .map_err(|cause| format_error!(InvalidArgument, "invalid date format [{text}]: {cause}"))?;
        Ok(Self { text: text.into(), alternatives })
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Parses a date without date math. `zone` applies when `text` has no offset. With `round_up`, as for
    /// `gt` and `lte`, a missing hour, minute, second or fraction takes its highest value.
    pub fn parse_date(&self, text: &str, zone: &TimeZone, round_up: bool) -> Option<Timestamp> {
        self.parse_nanoseconds(text, zone, round_up).map(convert_from_nanoseconds)
    }

    /// Whether `text` fits a pattern that does not also read ISO 8601 times.
    pub fn reads_without_iso_8601(&self, text: &str) -> bool {
        self.alternatives.iter().any(|alternative| {
            let Alternative::Pattern(items) = alternative else { return false };
            let is_date = |text| read::read_date(items, text, &TimeZone::UTC, false).is_some();
            is_date(text) && !is_date("2000-01-01T00")
        })
    }

    /// Evaluates a date, `now-1h/m` or `2026-01-02||+1M/d`. With `round_up`, rounding gives the last
    /// nanosecond of the unit.
    pub fn evaluate_date_math(
        &self,
        text: &str,
        now: Timestamp,
        zone: &TimeZone,
        round_up: bool,
    ) -> Result<Timestamp> {
        self.evaluate_unbounded_date_math(text, now, zone, round_up).map(convert_from_nanoseconds)
    }

    /// As [`Self::evaluate_date_math`], with no saturation and in nanoseconds since the epoch.
    pub fn evaluate_unbounded_date_math(
        &self,
        text: &str,
        now: Timestamp,
        zone: &TimeZone,
        round_up: bool,
    ) -> Result<i128> {
        let parse_anchor = |anchor, round_up| {
            self.parse_nanoseconds(anchor, zone, round_up).ok_or_else(|| {
                format_error!(
                    InvalidArgument,
                    "failed to parse date field [{anchor:.200}] with format [{}]",
                    self.text
                )
            })
        };
        let (anchor, operations) = match (text.strip_prefix("now"), text.split_once("||")) {
            (Some(operations), _) => (now.into(), operations),
            (None, Some((anchor, operations))) => (parse_anchor(anchor, false)?, operations),
            (None, None) => return parse_anchor(text, round_up),
        };
        math::apply_operations(anchor, operations, zone, round_up)
            .map_err(|cause| format_error!(InvalidArgument, "invalid date math [{text:.200}]: {cause}"))
    }

    /// Appends `timestamp`, as a local time of `zone`.
    pub fn write_date(&self, output: &mut String, timestamp: Timestamp, zone: &TimeZone) {
        self.write_nanoseconds(output, convert_to_nanoseconds(timestamp), zone);
    }

    /// As [`Self::write_date`], for the instant `nanoseconds` after the epoch.
    pub fn write_nanoseconds(&self, output: &mut String, nanoseconds: i128, zone: &TimeZone) {
        match &self.alternatives[0] {
            Alternative::Epoch { unit_digits } => write::write_epoch(output, nanoseconds, *unit_digits),
            Alternative::Pattern(items) => write::write_date(output, items, nanoseconds, zone),
        }
    }

    /// Whether dates are written as a count of units since the epoch.
    pub fn writes_epoch_number(&self) -> bool {
        matches!(self.alternatives[0], Alternative::Epoch { .. })
    }

    pub(crate) fn parse_in_year(&self, text: &str, zone: &TimeZone, default_year: i16) -> Option<i128> {
        self.alternatives.iter().find_map(|alternative| match alternative {
            Alternative::Epoch { unit_digits } => read::read_epoch(text, *unit_digits, false)
                .or_else(|| read::read_scientific_epoch(text, *unit_digits)),
            Alternative::Pattern(items) => read::read_date_in_year(items, text, zone, false, default_year),
        })
    }

    fn parse_nanoseconds(&self, text: &str, zone: &TimeZone, round_up: bool) -> Option<i128> {
        self.alternatives.iter().find_map(|alternative| match alternative {
            Alternative::Epoch { unit_digits } => read::read_epoch(text, *unit_digits, round_up),
            Alternative::Pattern(items) => read::read_date(items, text, zone, round_up),
        })
    }
}
