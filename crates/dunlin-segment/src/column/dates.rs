//! Dictionaries of ISO 8601 dates whose byte order is their order in time, to the second.
//!
//! That holds while the writers of a field use one offset. Within a second it often does not: `.1Z` follows `.15Z`.
//! A second here is 10^9 consecutive values of [`Timestamp`], which is longer for a distant date.

use dunlin_core::Timestamp;

use super::strings::Entries;
use crate::StringColumn;
use crate::document::timestamp_text::{parse_timestamp_bytes, starts_like_date};
use crate::packed::{StringTable, find_partition_point};

const NANOS_PER_SECOND: i64 = 1_000_000_000;

/// Parses a timestamp that starts with `yyyy-mm-dd` or `yyyy/mm/dd`.
pub(super) fn parse_full_date(string: &[u8]) -> Option<Timestamp> {
    starts_like_date(string).then(|| parse_timestamp_bytes(string))?
}

fn parse_second(string: &[u8]) -> Option<i64> {
    parse_full_date(string).map(|timestamp| timestamp.div_euclid(NANOS_PER_SECOND))
}

pub(super) fn are_ordered_dates<'a>(sorted_strings: impl Iterator<Item = &'a [u8]>) -> bool {
    let check_next = |previous, second: Option<i64>| second.filter(|&second| second >= previous);
    sorted_strings.map(parse_second).try_fold(i64::MIN, check_next).is_some()
}

#[derive(Clone, Copy)]
pub struct OrderedDates<'a>(StringTable<'a>);

impl<'a> StringColumn<'a> {
    pub fn get_ordered_dates(&self) -> Option<OrderedDates<'a>> {
        match self.entries {
            Entries::Plain(table) if self.has_ordered_dates => Some(OrderedDates(table)),
            _ => None,
        }
    }
}

impl OrderedDates<'_> {
    /// Whether a hyphen follows the day of any entry, as in `2026-01-02-13`. It takes one binary search for each day.
    pub fn has_hyphen_after_day(&self) -> bool {
        let get_prefix = |ordinal| self.0.get(ordinal).first_chunk::<11>();
        let mut start = 0;
        while start < self.0.len() {
            start = match get_prefix(start) {
                Some([.., b'-']) => return true,
                None => start + 1,
                prefix => {
                    find_partition_point(start + 1..self.0.len(), |ordinal| get_prefix(ordinal) == prefix)
                }
            };
        }
        false
    }

    /// The start of the second of an entry.
    pub fn get_second_start(&self, ordinal: u32) -> Option<Timestamp> {
        parse_second(self.0.get(ordinal))?.checked_mul(NANOS_PER_SECOND)
    }

    /// The ordinals of the entries in the second of `timestamp`. Earlier entries have earlier seconds.
    pub fn find_second(&self, timestamp: Timestamp) -> std::ops::Range<u32> {
        let (second, count) = (Some(timestamp.div_euclid(NANOS_PER_SECOND)), self.0.len());
        let read_second = |ordinal| parse_second(self.0.get(ordinal));
        // Most row groups lie wholly on one side of a search's bound.
        if read_second(0) > second {
            return 0..0;
        } else if read_second(count.saturating_sub(1)) < second {
            return count..count;
        }
        let start = find_partition_point(0..count, |ordinal| read_second(ordinal) < second);
        start..find_partition_point(start..count, |ordinal| read_second(ordinal) == second)
    }
}
