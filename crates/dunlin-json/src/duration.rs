//! Elasticsearch's time values.

use std::time::Duration;

use dunlin_core::{Result, format_error};

use crate::Node;

/// Parses one of Elasticsearch's time values, such as `500ms`, `30s`, `5m`, `2h` or `7d`.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let (count, unit) = text.trim().split_at(text.trim().bytes().take_while(u8::is_ascii_digit).count());
    let unit_nanoseconds: Option<u64> = match unit.trim_start() {
        "" if count == "0" => Some(0),
        "nanos" => Some(1),
        "micros" => Some(1_000),
        "ms" | "MS" => Some(1_000_000),
        "s" | "S" => Some(1_000_000_000),
        "m" => Some(60_000_000_000),
        "h" | "H" => Some(3_600_000_000_000),
        "d" | "D" => Some(86_400_000_000_000),
        _ => None,
    };
    let nanoseconds = unit_nanoseconds.and_then(|unit| count.parse::<u64>().ok()?.checked_mul(unit));
    nanoseconds.map(Duration::from_nanos).ok_or_else(|| {
        format_error!(
            InvalidArgument,
            "failed to parse [{text}] as a time value: expected an integer followed by d, h, m, s, ms, micros or nanos, of at most 584 years"
        )
    })
}

pub fn read_duration(node: Node) -> Result<Duration> {
    node.locate_error(parse_duration(node.read_text()?))
}
