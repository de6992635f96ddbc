//! Event time and monotonic time. Only [`MonotonicTime`] may decide a lease or a timeout.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An instant, in the order of time. From 1677-09-22 to 2262-04-09 it is nanoseconds since the Unix epoch. Each
/// value beyond those limits is one more millisecond, which covers the years 0 to 9999.
///
/// A timestamp from a document or a request is therefore converted with the functions below, never by division.
pub type Timestamp = i64;

const NANOSECONDS_PER_MILLISECOND: i64 = 1_000_000;
/// 1677-09-22T00:00:00Z and 2262-04-09T00:00:00Z. Both are part of the stored format.
const MIN_LINEAR_MILLISECONDS: i64 = -106_751 * 86_400_000;
const MAX_LINEAR_MILLISECONDS: i64 = 106_749 * 86_400_000;
const LINEAR_RANGE: TimeRange = TimeRange {
    start: MIN_LINEAR_MILLISECONDS * NANOSECONDS_PER_MILLISECOND,
    end: MAX_LINEAR_MILLISECONDS * NANOSECONDS_PER_MILLISECOND,
};

/// Milliseconds since the epoch, rounded down.
#[inline]
pub fn convert_to_milliseconds(timestamp: Timestamp) -> i64 {
    let linear_part = timestamp.clamp(LINEAR_RANGE.start, LINEAR_RANGE.end);
    linear_part.div_euclid(NANOSECONDS_PER_MILLISECOND) + (timestamp - linear_part)
}

/// Saturates, at instants outside the years 0 to 9999.
#[inline]
pub fn convert_from_milliseconds(milliseconds: i64) -> Timestamp {
    let linear_part = milliseconds.clamp(MIN_LINEAR_MILLISECONDS, MAX_LINEAR_MILLISECONDS);
    (linear_part * NANOSECONDS_PER_MILLISECOND).saturating_add(milliseconds - linear_part)
}

/// Nanoseconds since the epoch.
#[inline]
pub fn convert_to_nanoseconds(timestamp: Timestamp) -> i128 {
    if LINEAR_RANGE.contains(timestamp) {
        return timestamp.into();
    }
    i128::from(convert_to_milliseconds(timestamp)) * i128::from(NANOSECONDS_PER_MILLISECOND)
}

/// Rounds down to the resolution of [`Timestamp`], and saturates as [`convert_from_milliseconds`] does.
#[inline]
pub fn convert_from_nanoseconds(nanoseconds: i128) -> Timestamp {
    match i64::try_from(nanoseconds) {
        Ok(timestamp) if LINEAR_RANGE.contains(timestamp) => timestamp,
        _ => {
            let milliseconds = nanoseconds.div_euclid(NANOSECONDS_PER_MILLISECOND.into());
            convert_from_milliseconds(milliseconds.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
        }
    }
}

/// The first timestamp in the millisecond of `timestamp`.
#[inline]
pub fn find_millisecond_start(timestamp: Timestamp) -> Timestamp {
    let fraction = timestamp.rem_euclid(NANOSECONDS_PER_MILLISECOND);
    if LINEAR_RANGE.contains(timestamp) { timestamp - fraction } else { timestamp }
}

/// The last timestamp in the millisecond of `timestamp`.
#[inline]
pub fn find_millisecond_end(timestamp: Timestamp) -> Timestamp {
    (convert_from_milliseconds(convert_to_milliseconds(timestamp) + 1) - 1).max(timestamp)
}

/// A range of timestamps, inclusive at both ends. It is empty when `start > end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeRange {
    pub start: Timestamp,
    pub end: Timestamp,
}

impl TimeRange {
    pub const ALL: Self = Self { start: Timestamp::MIN, end: Timestamp::MAX };
    pub const EMPTY: Self = Self { start: Timestamp::MAX, end: Timestamp::MIN };

    /// The timestamps that are nanoseconds.
    pub const LINEAR: Self = LINEAR_RANGE;

    /// Release 0.1.0 stored nanoseconds beyond [`Self::LINEAR`], which a segment's reader converts to instants next to
    /// that range. So a stored range is extended to reach it.
    pub(crate) fn deserialize_extended<'de, D: serde::Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Self, D::Error> {
        let range = Self::deserialize(deserializer)?;
        let extended =
            Self { start: range.start.min(LINEAR_RANGE.end), end: range.end.max(LINEAR_RANGE.start) };
        Ok(if range.is_empty() { range } else { extended })
    }

    pub fn is_empty(self) -> bool {
        self.start > self.end
    }

    pub fn contains(self, timestamp: Timestamp) -> bool {
        self.start <= timestamp && timestamp <= self.end
    }

    pub fn covers(self, other: Self) -> bool {
        other.is_empty() || (self.start <= other.start && other.end <= self.end)
    }

    pub fn overlaps(self, other: Self) -> bool {
        !self.intersect(other).is_empty()
    }

    pub fn intersect(self, other: Self) -> Self {
        Self { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    /// The smallest range that covers both.
    pub fn extend(self, other: Self) -> Self {
        match (self.is_empty(), other.is_empty()) {
            (true, _) => other,
            (_, true) => self,
            _ => Self { start: self.start.min(other.start), end: self.end.max(other.end) },
        }
    }
}

/// A reading of one node's monotonic clock. It means nothing on another node, so it is not serializable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MonotonicTime(pub Duration);

impl Add<Duration> for MonotonicTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

/// Saturates at the clock's origin.
impl Sub<Duration> for MonotonicTime {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration))
    }
}

/// Saturates at zero.
impl Sub for MonotonicTime {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversions_are_monotonic_and_invertible_at_every_limit() {
        for limit in [Timestamp::MIN + 3, LINEAR_RANGE.start, 0, LINEAR_RANGE.end, Timestamp::MAX - 3] {
            for timestamp in limit - 3..limit + 3 {
                let nanoseconds = convert_to_nanoseconds(timestamp);
                let milliseconds = convert_to_milliseconds(timestamp);
                assert!(nanoseconds < convert_to_nanoseconds(timestamp + 1));
                assert_eq!(convert_from_nanoseconds(nanoseconds), timestamp);
                assert_eq!(i128::from(milliseconds), nanoseconds.div_euclid(1_000_000));
                assert_eq!(find_millisecond_start(timestamp), convert_from_milliseconds(milliseconds));
                assert_eq!(find_millisecond_end(timestamp) + 1, convert_from_milliseconds(milliseconds + 1));
            }
        }
        assert_eq!([i128::MIN, i128::MAX].map(convert_from_nanoseconds), [Timestamp::MIN, Timestamp::MAX]);
    }
}
