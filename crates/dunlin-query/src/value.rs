//! Typed values: sort values and bucket keys.
//!
//! Invariant: values have one total order, `Missing < booleans < numbers < addresses < strings`. Numbers
//! compare exactly whatever their variant, and a date is its number of milliseconds.

use std::cmp::Ordering;
use std::net::{IpAddr, Ipv6Addr};

use dunlin_core::{Timestamp, convert_to_milliseconds, convert_to_nanoseconds, find_millisecond_start};
use dunlin_date::NANOSECONDS_PER_MILLISECOND;
use dunlin_segment::parse_large_integer_part;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const NUMBER_CLASS: u8 = 2;
const STRING_CLASS: u8 = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Value {
    /// The row has no value in the field.
    #[default]
    Missing,
    Boolean(bool),
    Integer(i64),
    /// Only above `i64::MAX`.
    Unsigned(u64),
    Float(f64),
    /// The start of a millisecond. Clients see milliseconds.
    Date(Timestamp),
    /// Clients see nanoseconds.
    DateNanos(Timestamp),
    Ip(IpAddr),
    String(String),
}

/// A number as an exact integer part and the fraction above it. `whole` saturates, so `rest` is the number
/// itself for a magnitude beyond 2^100.
#[derive(PartialEq, PartialOrd)]
struct SplitNumber {
    whole: i128,
    rest: f64,
}

pub(crate) fn convert_to_ipv6(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}

/// The hash of `Value::Integer(integer)`. XXH3 is a bijection on inputs of 8 bytes.
#[inline(always)]
pub(crate) fn hash_integer(integer: i64) -> u64 {
    xxh3_64_with_seed(&integer.to_le_bytes(), NUMBER_CLASS.into())
}

/// The hash of the `Value::String` with the bytes `text`.
#[inline]
pub(crate) fn hash_string(text: &[u8]) -> u64 {
    xxh3_64_with_seed(text, STRING_CLASS.into())
}

/// A `HashTable` takes its buckets from the low bits of a hash and its tags from the high ones.
#[inline]
pub(crate) fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Value {
    /// Truncates `timestamp` to milliseconds unless `has_nanoseconds`.
    pub(crate) fn from_timestamp(timestamp: Timestamp, has_nanoseconds: bool) -> Self {
        if has_nanoseconds {
            Self::DateNanos(timestamp)
        } else {
            Self::Date(find_millisecond_start(timestamp))
        }
    }

    /// Chooses between this value and the equal `other`, so that the shown type does not depend on the order of merges: a date
    /// before a float, and that before an integer.
    pub(crate) fn unify_type(&mut self, other: &Self) {
        let rank_type = |value: &Self| match value {
            Self::Date(_) => 3,
            Self::DateNanos(_) => 2,
            Self::Float(_) => 1,
            _ => 0,
        };
        if rank_type(other) > rank_type(self) {
            self.clone_from(other);
        }
    }

    pub(crate) fn from_integer(integer: i128) -> Self {
        match (i64::try_from(integer), u64::try_from(integer)) {
            (Ok(integer), _) => Self::Integer(integer),
            (_, Ok(integer)) => Self::Unsigned(integer),
            _ => Self::Float(integer as f64),
        }
    }

    /// An integer variant if `float` is a whole number, so that 7 and 7.0 give the same key.
    pub(crate) fn from_float(float: f64) -> Self {
        match float as i64 {
            _ if float.abs() >= 2e19 => Self::Float(float),
            // Every float of this magnitude is a whole number.
            _ if float.abs() >= 9e18 => Self::from_integer(float as i128),
            integer if integer as f64 == float => Self::Integer(integer),
            _ => Self::Float(float),
        }
    }

    /// Parses a finite decimal number. Integers of up to 64 bits are exact.
    pub fn parse_number(text: &str) -> Option<Self> {
        match text.parse() {
            Ok(integer) => Some(Self::from_integer(integer)),
            Err(_) => {
                let float = text.parse().ok().filter(|float: &f64| float.is_finite())?;
                let large_integer =
                    parse_large_integer_part(text, float).map(|part| Self::from_integer(part.0));
                Some(large_integer.unwrap_or_else(|| Self::from_float(float)))
            }
        }
    }

    /// Parses a number, `true` or `false`.
    pub(crate) fn parse_scalar(text: &str) -> Option<Self> {
        Self::parse_number(text).or_else(|| text.parse().ok().map(Self::Boolean))
    }

    /// Drops the zone of an IPv6 address such as `fe80::1%eth0`, as Elasticsearch does.
    pub fn parse_ip_address(text: &str) -> Option<Self> {
        let address = match text.split_once('%') {
            Some((address, _)) => address.parse().map(IpAddr::V6),
            None => text.parse(),
        };
        Some(Self::Ip(address.ok()?.to_canonical()))
    }

    /// The value in metrics: milliseconds for a date, and 0 or 1 for a boolean.
    pub fn to_f64(&self) -> Option<f64> {
        match *self {
            Self::Boolean(boolean) => Some(f64::from(u8::from(boolean))),
            Self::Integer(integer) => Some(integer as f64),
            Self::Unsigned(integer) => Some(integer as f64),
            Self::Float(float) => Some(float),
            Self::Date(timestamp) | Self::DateNanos(timestamp) => {
                Some(convert_to_milliseconds(timestamp) as f64)
            }
            Self::Missing | Self::Ip(_) | Self::String(_) => None,
        }
    }

    pub(crate) fn is_date(&self) -> bool {
        matches!(self, Self::Date(_) | Self::DateNanos(_))
    }

    /// Equal values have equal hashes, on every node.
    pub(crate) fn compute_hash(&self) -> u64 {
        let seed = u64::from(self.get_class());
        match self {
            Self::Missing => 0,
            Self::Boolean(boolean) => xxh3_64_with_seed(&[u8::from(*boolean)], seed),
            Self::Ip(address) => xxh3_64_with_seed(&convert_to_ipv6(*address).octets(), seed),
            Self::String(text) => hash_string(text.as_bytes()),
            Self::Integer(integer) => hash_integer(*integer),
            Self::Unsigned(integer) => xxh3_64_with_seed(&integer.to_le_bytes(), seed + 4),
            Self::Float(float) => match Self::from_float(*float) {
                Self::Float(_) => xxh3_64_with_seed(&float.to_le_bytes(), seed + 8),
                integer => integer.compute_hash(),
            },
            // Keys are whole milliseconds.
            Self::Date(timestamp) | Self::DateNanos(timestamp) => {
                Self::Integer(convert_to_milliseconds(*timestamp)).compute_hash()
            }
        }
    }

    /// Reuses the allocation if `self` is a string.
    pub(crate) fn assign_string(&mut self, text: &str) {
        match self {
            Self::String(buffer) => text.clone_into(buffer),
            _ => *self = Self::String(text.to_owned()),
        }
    }

    pub(crate) fn is_missing(&self) -> bool {
        matches!(self, Self::Missing)
    }

    pub(crate) fn get_heap_size(&self) -> usize {
        if let Self::String(text) = self { text.capacity() } else { 0 }
    }

    fn get_class(&self) -> u8 {
        match self {
            Self::Missing => 0,
            Self::Boolean(_) => 1,
            Self::Ip(_) => 3,
            Self::String(_) => STRING_CLASS,
            _ => NUMBER_CLASS,
        }
    }

    fn split_number(&self) -> SplitNumber {
        let (whole, rest) = match *self {
            Self::Integer(integer) => (integer.into(), 0.0),
            Self::Unsigned(integer) => (integer.into(), 0.0),
            Self::Float(float) if float.abs() > 1.2e30 => (float.signum() as i128 * i128::MAX, float),
            // The subtraction is exact, and the addition turns -0.0 into 0.0.
            Self::Float(float) => (float.trunc() as i128, float - float.trunc() + 0.0),
            Self::Date(timestamp) | Self::DateNanos(timestamp) => {
                let (nanoseconds, unit) =
                    (convert_to_nanoseconds(timestamp), i128::from(NANOSECONDS_PER_MILLISECOND));
                (nanoseconds / unit, (nanoseconds % unit) as f64 / unit as f64)
            }
            _ => (0, 0.0),
        };
        SplitNumber { whole, rest }
    }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::String(left), Self::String(right)) => left.cmp(right),
            (Self::Integer(left), Self::Integer(right))
            | (Self::Date(left) | Self::DateNanos(left), Self::Date(right) | Self::DateNanos(right)) => {
                left.cmp(right)
            }
            (Self::Float(left), Self::Float(right)) => (left + 0.0).total_cmp(&(right + 0.0)),
            // Rounding is monotonic, so it decides unless it gives equal floats.
            (&Self::Integer(left), Self::Float(right)) if left as f64 != *right => {
                (left as f64).total_cmp(right)
            }
            (Self::Float(left), &Self::Integer(right)) if *left != right as f64 => {
                left.total_cmp(&(right as f64))
            }
            (Self::Boolean(left), Self::Boolean(right)) => left.cmp(right),
            (Self::Ip(left), Self::Ip(right)) => convert_to_ipv6(*left).cmp(&convert_to_ipv6(*right)),
            _ => self.get_class().cmp(&other.get_class()).then_with(|| {
                self.split_number().partial_cmp(&other.split_number()).unwrap_or(Ordering::Equal)
            }),
        }
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl std::hash::Hash for Value {
    fn hash<Hasher: std::hash::Hasher>(&self, hasher: &mut Hasher) {
        hasher.write_u64(self.compute_hash());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_compare_exactly_across_variants() {
        let ascending = [
            Value::Float(-1e300),
            Value::Integer(i64::MIN),
            Value::Float(-0.5),
            Value::Integer(0),
            Value::DateNanos(1),
            Value::Float(0.5),
            Value::Date(1_000_000),
            Value::Float(9_007_199_254_740_992.0),
            Value::Integer(9_007_199_254_740_993),
            Value::Integer(i64::MAX),
            Value::Float(9_223_372_036_854_775_808.0),
            Value::Unsigned(u64::MAX),
            Value::Float(1e300),
        ];
        for (left_index, left) in ascending.iter().enumerate() {
            for (right_index, right) in ascending.iter().enumerate() {
                assert_eq!(left.cmp(right), left_index.cmp(&right_index), "{left:?} and {right:?}");
            }
        }
        assert_eq!(Value::Float(-0.0).compute_hash(), Value::Integer(0).compute_hash());
    }
}
