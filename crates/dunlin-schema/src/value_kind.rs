//! What is stored about one value, from which a mapping derives its field's type.

use serde::{Deserialize, Serialize};

/// Variants are stored by position: append new ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ValueKind {
    /// A string that [`is_placeholder`] accepts. It types its field as `Text` does, until a value of another kind arrives.
    Placeholder,
    /// A string of no other kind.
    Text,
    /// A string that spells a 64-bit integer. It is a number only with `numeric_detection`.
    QuotedInteger,
    /// As `QuotedInteger`, for any other finite number.
    QuotedFloat,
    /// An ISO 8601 or `yyyy/MM/dd` string.
    Date,
    /// Another string in the `format` of the dynamic template for its path's dates.
    FormattedDate,
    Integer,
    Float,
    Boolean,
}

impl ValueKind {
    pub const ALL: [Self; 9] = [
        Self::Placeholder,
        Self::Text,
        Self::QuotedInteger,
        Self::QuotedFloat,
        Self::Date,
        Self::FormattedDate,
        Self::Integer,
        Self::Float,
        Self::Boolean,
    ];

    pub fn get_json_type(self) -> JsonTypes {
        match self {
            Self::Integer => JsonTypes::INTEGER,
            Self::Float => JsonTypes::FLOAT,
            Self::Boolean => JsonTypes::BOOLEAN,
            Self::QuotedFloat => JsonTypes::STRING | JsonTypes::QUOTED_FLOAT,
            _ => JsonTypes::STRING,
        }
    }
}

/// Whether `text` stands for the lack of a value, as `-`, `n/a`, `NaN` and the empty string do.
pub fn is_placeholder(text: &str) -> bool {
    !text.contains(char::is_alphanumeric)
        || text.eq_ignore_ascii_case("n/a")
        || text.parse().is_ok_and(|float: f64| !float.is_finite())
}

/// A set of the types with which segments store values. The bits are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JsonTypes(u8);

impl JsonTypes {
    pub const STRING: Self = Self(1);
    pub const INTEGER: Self = Self(2);
    /// Numbers with a fraction or an exponent.
    pub const FLOAT: Self = Self(4);
    pub const BOOLEAN: Self = Self(8);
    /// A [`ValueKind::QuotedFloat`]. It is recorded only while [`crate::PathKind::may_gain_fraction`].
    pub const QUOTED_FLOAT: Self = Self(16);

    /// Whether it has more than one of strings, numbers and booleans.
    pub fn is_mixed(self) -> bool {
        [Self::STRING, Self::INTEGER | Self::FLOAT, Self::BOOLEAN]
            .iter()
            .filter(|types| self.0 & types.0 != 0)
            .count()
            > 1
    }

    pub fn has_fractions(self) -> bool {
        self.contains(Self::FLOAT) || self.contains(Self::QUOTED_FLOAT)
    }

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl std::ops::BitOr for JsonTypes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
