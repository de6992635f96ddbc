//! Parameters that several queries share.

use dunlin_core::{Result, format_error};
use dunlin_query::{
    DEFAULT_FIELDS_PATTERN, FieldPattern, Fuzziness, MinimumShouldMatch, MinimumShouldMatchRule, Operator,
    Query,
};

use crate::json::{Node, ObjectReader};

const MAX_REGEXP_LENGTH: usize = 1_000;

/// Parameters that limit or tune Lucene's expansion of a pattern. Dunlin always expands it completely.
pub(super) const EXPANSION_KEYS: &[&str] =
    &["rewrite", "fuzzy_rewrite", "max_expansions", "fuzzy_max_expansions", "max_determinized_states"];

pub(super) fn take_boost(object: &mut ObjectReader) -> Result<f32> {
    let Some(node) = object.take_node("boost") else { return Ok(1.0) };
    node.locate_error(parse_boost(node.read_text()?))
}

pub(super) fn parse_boost(text: &str) -> Result<f32> {
    let boost = text.parse::<f32>().ok().filter(|boost| boost.is_finite() && *boost >= 0.0);
    boost.ok_or_else(|| {
        format_error!(InvalidArgument, "[boost] must be a non-negative number, found [{text}]")
    })
}

pub(super) fn apply_boost(query: Query, boost: f32) -> Query {
    if boost == 1.0 { query } else { Query::Boost { query: Box::new(query), boost } }
}

pub(super) fn take_tie_breaker(object: &mut ObjectReader) -> Result<Option<f32>> {
    object.take_value("tie_breaker", |node| match node.read_float()? {
        value @ 0.0..=1.0 => Ok(value as f32),
        value => {
            Err(node
                .create_invalid_error(format_args!("[tie_breaker] must be between 0 and 1, found [{value}]")))
        }
    })
}

pub(super) fn take_operator(object: &mut ObjectReader, key: &str) -> Result<Operator> {
    Ok(object.take_choice(key, &[("or", Operator::Or), ("and", Operator::And)])?.unwrap_or_default())
}

/// Reads `fields`, such as `["message^2", "error.*"]`. The default is the index's default fields.
pub(super) fn take_field_patterns(object: &mut ObjectReader) -> Result<Vec<FieldPattern>> {
    let read_pattern = |node: Node| {
        let text = node.read_text()?;
        let (pattern, boost) = text.rsplit_once('^').unwrap_or((text, "1"));
        Ok(FieldPattern::new(pattern, node.locate_error(parse_boost(boost))?))
    };
    let patterns = object.take_value("fields", |node| node.read_list(read_pattern))?;
    Ok(patterns
        .filter(|patterns| !patterns.is_empty())
        .unwrap_or_else(|| select_field(DEFAULT_FIELDS_PATTERN)))
}

pub(super) fn select_field(pattern: &str) -> Vec<FieldPattern> {
    vec![FieldPattern::new(pattern, 1.0)]
}

/// Reads `lenient`, which is on by default when all fields are searched.
pub(super) fn take_leniency(object: &mut ObjectReader, fields: &[FieldPattern]) -> Result<bool> {
    let is_lenient = object.take_value("lenient", Node::read_boolean)?;
    Ok(is_lenient.unwrap_or_else(|| is_lenient_by_default(fields)))
}

pub(super) fn is_lenient_by_default(fields: &[FieldPattern]) -> bool {
    fields.iter().any(|field| matches!(&*field.pattern, "*" | DEFAULT_FIELDS_PATTERN))
}

pub(super) fn read_minimum_should_match(node: Node) -> Result<MinimumShouldMatch> {
    let parse_rule = |text: &str| {
        let (threshold, amount) = text.split_once('<').unwrap_or(("0", text));
        Some(MinimumShouldMatchRule {
            clause_threshold: threshold.parse().ok()?,
            amount: amount.strip_suffix('%').unwrap_or(amount).parse().ok()?,
            is_percentage: amount.ends_with('%'),
        })
    };
    let text = node.read_text()?.split('<').map(str::trim).collect::<Vec<_>>().join("<");
    let rules: Option<Vec<_>> = text.split_whitespace().map(parse_rule).collect();
    let rules =
        rules.filter(|rules| !rules.is_empty() && rules.is_sorted_by_key(|rule| rule.clause_threshold));
    rules.map(MinimumShouldMatch).ok_or_else(|| node.create_type_error("a value such as 2, -1, 75% or 3<90%"))
}

/// `AUTO`, with the prefix length and transpositions of the two named parameters.
pub(super) fn take_fuzzy_defaults(
    object: &mut ObjectReader,
    prefix_key: &str,
    transpositions_key: &str,
) -> Result<Fuzziness> {
    Ok(Fuzziness {
        one_edit_length: 3,
        two_edit_length: 6,
        prefix_length: object.take_integer(prefix_key)?.unwrap_or(0),
        allows_transpositions: object.take_value(transpositions_key, Node::read_boolean)?.unwrap_or(true),
    })
}

pub(super) fn take_fuzziness(object: &mut ObjectReader, defaults: Fuzziness) -> Result<Option<Fuzziness>> {
    object.take_value("fuzziness", |node| node.locate_error(parse_fuzziness(node.read_text()?, defaults)))
}

/// Parses an edit distance, `AUTO` or `AUTO:low,high`. A distance above 2 counts as 2.
pub(super) fn parse_fuzziness(text: &str, defaults: Fuzziness) -> Result<Fuzziness> {
    let lengths = match text.to_ascii_uppercase().strip_prefix("AUTO") {
        Some("") => Some((3, 6)),
        Some(lengths) => lengths
            .strip_prefix(':')
            .and_then(|lengths| lengths.split_once(','))
            .and_then(|(low, high)| Some((low.parse().ok()?, high.parse().ok()?)))
            .filter(|(low, high)| low <= high),
        None => match text.parse::<f64>() {
            Ok(0.0) => Some((u32::MAX, u32::MAX)),
            Ok(1.0) => Some((0, u32::MAX)),
            Ok(distance) if distance >= 2.0 && distance.fract() == 0.0 => Some((0, 0)),
            _ => None,
        },
    };
    let (one_edit_length, two_edit_length) = lengths.ok_or_else(|| {
        format_error!(InvalidArgument, "[fuzziness] must be 0, 1, 2, AUTO or AUTO:low,high, found [{text}]")
    })?;
    Ok(Fuzziness { one_edit_length, two_edit_length, ..defaults })
}

pub(crate) fn check_regexp_length(pattern: &str) -> Result<()> {
    match pattern.chars().count() {
        ..=MAX_REGEXP_LENGTH => Ok(()),
        length => Err(format_error!(
            LimitExceeded,
            "The length of regex [{length}] used in the Regexp Query request has exceeded the allowed maximum of [{MAX_REGEXP_LENGTH}]"
        )),
    }
}
