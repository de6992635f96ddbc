//! The formats of the `date` processor, which read the times in log lines.

use dunlin_core::Result;
use jiff::tz::TimeZone;

use crate::DateFormat;

/// The TAI64 label of the Unix epoch, which is 10 s after that of TAI.
const TAI64_EPOCH_LABEL: i128 = (1 << 62) + 10;

/// `ISO8601`, `UNIX`, `UNIX_MS`, `TAI64N`, or any [`DateFormat`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogDateFormat {
    /// `None` for `TAI64N`.
    format: Option<DateFormat>,
}

impl LogDateFormat {
    pub fn parse(name: &str) -> Result<Self> {
        let text = match name {
            "TAI64N" => return Ok(Self { format: None }),
            "ISO8601" => "iso8601",
            "UNIX" => "epoch_second",
            "UNIX_MS" => "epoch_millis",
            _ => name,
        };
        Ok(Self { format: Some(DateFormat::parse(text)?) })
    }

    /// Nanoseconds since the epoch. All of `text` must match. `zone` and `default_year` apply if it lacks its own.
    pub fn parse_date(&self, text: &str, zone: &TimeZone, default_year: i16) -> Option<i128> {
        if let Some(format) = &self.format {
            return format.parse_in_year(text, zone, default_year);
        }
        let digits = text.strip_prefix('@').unwrap_or(text);
        let label = u128::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 24)? as i128;
        Some(((label >> 32) - TAI64_EPOCH_LABEL) * 1_000_000_000 + i128::from(label as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_read_the_same_instant() {
        for (name, text) in [
            ("ISO8601", "2026-10-10T13:55:36.5-07:00"),
            ("UNIX", "1791665736.5"),
            ("UNIX", "1.7916657365E9"),
            ("UNIX", "17916657365e-1"),
            ("UNIX_MS", "1791665736500"),
            ("UNIX_MS", "1.7916657365e+12"),
            ("EEE MMM d HH:mm:ss.S", "Mon Oct 10 20:55:36.5"),
            ("TAI64N", "@400000006acaa6521dcd6500"),
            ("MMM d HH:mm:ss.S", "Oct 10 20:55:36.5"),
        ] {
            let instant = LogDateFormat::parse(name).unwrap().parse_date(text, &TimeZone::UTC, 2026);
            assert_eq!(instant, Some(1_791_665_736_500_000_000), "{name}");
        }
    }
}
