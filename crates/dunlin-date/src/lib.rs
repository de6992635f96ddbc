//! Elasticsearch's date formats, date math, time zones and histogram rounding.
//!
//! Invariants: zone rules come from the bundled database, so all nodes agree. A parsed instant outside the
//! range of [`dunlin_core::Timestamp`] saturates, so a distant query bound keeps its meaning.

mod format;
mod log_format;
mod log_timestamp;
mod math;
mod named_formats;
mod pattern;
mod read;
mod rounding;
mod write;
mod zone;

pub use format::DateFormat;
pub use jiff::tz::TimeZone;
pub use log_format::LogDateFormat;
pub use log_timestamp::parse_log_timestamp;
pub use rounding::{BucketSpan, CalendarUnit, Interval, Rounding};
pub use zone::{ZONE_OFFSETS, parse_time_zone};

pub const NANOSECONDS_PER_MILLISECOND: i64 = 1_000_000;

#[cfg(test)]
mod tests;
