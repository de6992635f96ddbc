//! Chooses the kind of a path whose first value is unknown.
//!
//! Releases up to 0.4.0 read a field by all its live values: quoted numbers beside plain ones were numbers. The chosen
//! kind keeps that reading for most of the values.

use serde::{Deserialize, Serialize};

use crate::{JsonTypes, ValueKind};

/// Of kinds that fit equally many values, the earlier one is chosen.
const PRECEDENCE: [ValueKind; 9] = [
    ValueKind::Float,
    ValueKind::Integer,
    ValueKind::Boolean,
    ValueKind::Text,
    ValueKind::Date,
    ValueKind::FormattedDate,
    ValueKind::QuotedFloat,
    ValueKind::QuotedInteger,
    ValueKind::Placeholder,
];

/// The estimated number of one path's values of each kind, by its discriminant.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KindCounts([u64; ValueKind::ALL.len()]);

impl KindCounts {
    pub fn add_values(&mut self, kind: ValueKind, count: u64) {
        self.0[kind as usize] = self.0[kind as usize].saturating_add(count);
    }

    pub fn add_counts(&mut self, other: &Self) {
        ValueKind::ALL.into_iter().for_each(|kind| self.add_values(kind, other.0[kind as usize]));
    }

    /// Multiplies each count by `factor`, rounding up.
    pub fn scale_counts(&mut self, factor: f64) {
        self.0 = self.0.map(|count| (count as f64 * factor).ceil() as u64);
    }

    pub fn count_values(&self, kinds: &[ValueKind]) -> u64 {
        kinds.iter().fold(0, |total, &kind| total.saturating_add(self.0[kind as usize]))
    }

    fn list_present_kinds(&self) -> impl DoubleEndedIterator<Item = ValueKind> {
        PRECEDENCE.into_iter().filter(|&kind| self.0[kind as usize] > 0)
    }

    pub fn get_json_types(&self) -> JsonTypes {
        self.list_present_kinds().fold(JsonTypes::default(), |types, kind| types | kind.get_json_type())
    }

    /// `None` without a value.
    pub fn choose_kind(&self) -> Option<ValueKind> {
        use ValueKind::*;
        let has_numbers = self.count_values(&[Float, Integer]) > 0;
        let count_fitting_values = |kind: &ValueKind| {
            self.count_values(match kind {
                Date | FormattedDate => &[Date, FormattedDate],
                Float | Integer => &[Float, Integer, QuotedFloat, QuotedInteger],
                Boolean => &[Boolean],
                Placeholder => &[],
                _ if has_numbers => &[Text],
                _ => &[Text, QuotedFloat, QuotedInteger],
            })
        };
        // Of equal elements, `max_by_key` returns the last.
        self.list_present_kinds().rev().max_by_key(count_fitting_values)
    }
}

#[cfg(test)]
mod tests {
    use ValueKind::*;

    use super::*;

    #[test]
    fn chooses_the_kind_that_keeps_the_reading_of_most_values() {
        for (sample, expected) in [
            (&[(QuotedInteger, 9), (Integer, 1), (Placeholder, 50)][..], Some(Integer)),
            (&[(QuotedInteger, 9), (QuotedFloat, 1)], Some(QuotedFloat)),
            (&[(QuotedInteger, 9), (Text, 1)], Some(Text)),
            (&[(Integer, 9), (Float, 1), (Text, 1)], Some(Float)),
            (&[(Integer, 1), (Date, 1), (Text, 9)], Some(Text)),
            (&[(Date, 1), (Text, 1)], Some(Text)),
            (&[(Date, 1), (Placeholder, 9)], Some(Date)),
            (&[(Placeholder, 9)], Some(Placeholder)),
            (&[], None),
        ] {
            let mut counts = KindCounts::default();
            sample.iter().for_each(|&(kind, count)| counts.add_values(kind, count));
            assert_eq!(counts.choose_kind(), expected, "{sample:?}");
        }
    }
}
