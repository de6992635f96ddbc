//! Derives the probes of the segments' identifier filters from a query.

use dunlin_segment::{ColumnInfo, FilterProbe, ValueType};

use super::node::{Leaf, Node};
use crate::Value;
use crate::conversion::Conversion;

/// More probes than this would read filter chunks that cost more than they save.
const MAX_PROBE_COUNT: usize = 64;
/// Every integer of a smaller magnitude is a distinct `f64`.
const EXACT_FLOAT_LIMIT: u64 = 1 << 53;

/// How a stored number that matches a leaf relates to the leaf's integers.
#[derive(Clone, Copy)]
enum NumberMatch {
    /// Its integer part is one of them, apart from the sign.
    Exact,
    /// It is rounded to one of them.
    Rounded,
    /// Its value may be any, as for the token `1234567` in `1e-1234567`.
    Unrelated,
}

/// For a leaf that compares numbers only with long integers: one probe for each of those.
pub(crate) struct NumberProbes {
    pub probes: Vec<FilterProbe>,
    pub magnitudes: Vec<u64>,
    integer_match: NumberMatch,
    float_match: NumberMatch,
}

impl NumberProbes {
    fn new(
        values: impl ExactSizeIterator<Item = Option<u64>>,
        [integer_match, float_match]: [NumberMatch; 2],
    ) -> Option<Self> {
        if !(1..=MAX_PROBE_COUNT).contains(&values.len()) {
            return None;
        }
        let magnitudes: Vec<_> = values.collect::<Option<_>>()?;
        let probes = magnitudes.iter().copied().map(FilterProbe::from_magnitude).collect::<Option<_>>()?;
        Some(Self { probes, magnitudes, integer_match, float_match })
    }

    /// Whether a group that passes none of the probes has no match in `column`.
    pub fn covers_column(&self, column: ColumnInfo) -> bool {
        let number_match = match column.value_type {
            // A string can spell a number in many ways.
            ValueType::String => return false,
            ValueType::Float => self.float_match,
            _ => self.integer_match,
        };
        match number_match {
            NumberMatch::Exact => true,
            NumberMatch::Rounded => column.has_only_short_numbers,
            NumberMatch::Unrelated => false,
        }
    }

    /// Whether [`Self::covers_column`] holds for every column of numbers or booleans.
    pub fn covers_all_numbers(&self) -> bool {
        matches!((self.integer_match, self.float_match), (NumberMatch::Exact, NumberMatch::Exact))
    }
}

/// The absolute value of `value`, if it is an integer of up to 64 bits.
fn find_magnitude(value: &Value) -> Option<u64> {
    match *value {
        Value::Integer(integer) => Some(integer.unsigned_abs()),
        Value::Unsigned(integer) => Some(integer),
        Value::Float(float) => {
            (float.fract() == 0.0 && float.abs() < u64::MAX as f64).then(|| float.abs() as u64)
        }
        _ => None,
    }
}

/// As [`find_magnitude`], for an integer that is spelled without a fraction or an exponent.
fn parse_magnitude(text: &str) -> Option<u64> {
    text.parse().map(i64::unsigned_abs).or_else(|_| text.parse()).ok()
}

/// How stored integers and stored floats match `points` under `conversion`.
fn classify_conversion(conversion: &Conversion, points: &[Value]) -> Option<[NumberMatch; 2]> {
    use NumberMatch::{Exact, Rounded};
    match conversion {
        Conversion::Scalars
        | Conversion::Numbers
        | Conversion::PlainNumbers
        | Conversion::Long
        | Conversion::Mixed(_) => Some([Exact; 2]),
        Conversion::Double => {
            let is_exact =
                points.iter().filter_map(find_magnitude).all(|magnitude| magnitude < EXACT_FLOAT_LIMIT);
            Some([if is_exact { Exact } else { Rounded }, Exact])
        }
        Conversion::Float | Conversion::Rounded(_) => Some([Rounded; 2]),
        Conversion::Adjusted(inner, options) if !options.has_text_scalars => {
            let [integer_match, float_match] = classify_conversion(inner, points)?;
            // A stored float without a fraction is rounded as an integer.
            Some(match (options.integer_type, options.float_type) {
                (Some(_), _) => [Rounded; 2],
                (None, Some(_)) => [integer_match, Rounded],
                (None, None) => [integer_match, float_match],
            })
        }
        _ => None,
    }
}

impl Leaf {
    pub fn create_number_probes(&self) -> Option<NumberProbes> {
        use NumberMatch::{Exact, Unrelated};
        match self {
            Self::Values(conversion, values)
                if values.ranges.is_empty() && values.points.len() <= MAX_PROBE_COUNT =>
            {
                NumberProbes::new(
                    values.points.iter().map(find_magnitude),
                    classify_conversion(conversion, &values.points)?,
                )
            }
            Self::Keyword { text, .. } => NumberProbes::new([parse_magnitude(text)].into_iter(), [Exact; 2]),
            Self::Pattern(Conversion::ScalarText | Conversion::Keyword { .. }, matcher) => match matcher
                .get_term_set()
            {
                Some(terms) => NumberProbes::new(terms.iter().map(|term| parse_magnitude(term)), [Exact; 2]),
                None => NumberProbes::new(
                    [parse_magnitude(matcher.get_single_token()?)].into_iter(),
                    [Exact, Unrelated],
                ),
            },
            _ => None,
        }
    }
}

impl Node {
    /// The distinct probes with which a search skips row groups. Words never displace identifiers.
    pub(super) fn list_probes(&self) -> Vec<FilterProbe> {
        let (mut identifiers, mut words) = (Vec::new(), Vec::new());
        self.visit_positive_leaves(&mut |leaf| {
            let number_probes = leaf.create_number_probes().into_iter().flat_map(|numbers| numbers.probes);
            for probe in leaf.get_probe().cloned().into_iter().chain(number_probes) {
                let probes = if probe.has_identifier() { &mut identifiers } else { &mut words };
                if probes.len() <= 2 * MAX_PROBE_COUNT && !probes.contains(&probe) {
                    probes.push(probe);
                }
            }
        });
        // A numeric identifier has a probe as a token and another as a number.
        if identifiers.len() > 2 * MAX_PROBE_COUNT {
            identifiers.clear();
        }
        if identifiers.len() + words.len() <= MAX_PROBE_COUNT {
            identifiers.append(&mut words);
        }
        identifiers
    }
}
