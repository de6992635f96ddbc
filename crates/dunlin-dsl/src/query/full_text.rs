//! The `match` family and `multi_match`.

use dunlin_core::Result;
use dunlin_query::{FieldPattern, FieldQuery, Literal, MatchOptions, Operator, Predicate, Query};

use super::QueryParser;
use super::options::{
    EXPANSION_KEYS, read_minimum_should_match, take_field_patterns, take_fuzziness, take_fuzzy_defaults,
    take_leniency, take_operator, take_tie_breaker,
};
use super::term_level::read_field_options;
use crate::json::{Node, ObjectReader};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MatchType {
    BestFields,
    MostFields,
    CrossFields,
    Phrase,
    PhrasePrefix,
    BoolPrefix,
}

impl MatchType {
    pub fn take_from(object: &mut ObjectReader) -> Result<Self> {
        let choices = [
            ("best_fields", Self::BestFields),
            ("most_fields", Self::MostFields),
            ("cross_fields", Self::CrossFields),
            ("phrase", Self::Phrase),
            ("phrase_prefix", Self::PhrasePrefix),
            ("bool_prefix", Self::BoolPrefix),
        ];
        Ok(object.take_choice("type", &choices)?.unwrap_or(Self::BestFields))
    }

    pub fn get_default_tie_breaker(self) -> f32 {
        if matches!(self, Self::MostFields | Self::BoolPrefix) { 1.0 } else { 0.0 }
    }

    /// `slop` applies to the phrase types, and `options` other than its value to the rest.
    pub fn build_predicate(self, mut options: MatchOptions, slop: u32) -> Predicate {
        match self {
            Self::Phrase | Self::PhrasePrefix => {
                return Predicate::Phrase {
                    value: options.value,
                    slop,
                    is_prefix: self == Self::PhrasePrefix,
                    fragment: None,
                };
            }
            Self::CrossFields if options.operator == Operator::And => {
                options.operator = Operator::AndAcrossFields
            }
            Self::CrossFields => options.operator = Operator::OrAcrossFields,
            Self::BoolPrefix => (options.is_prefix, options.requires_prefix_at_end) = (true, true),
            _ => {}
        }
        Predicate::Match(options)
    }
}

pub(super) fn read_match(parser: &QueryParser, name: &str, body: Node) -> Result<Query> {
    let match_type = match name {
        "match_phrase" => MatchType::Phrase,
        "match_phrase_prefix" => MatchType::PhrasePrefix,
        "match_bool_prefix" => MatchType::BoolPrefix,
        _ => MatchType::BestFields,
    };
    read_field_options(parser, body, "query", |field, object| {
        read_text_query(parser, object, match_type, vec![field], 0.0)
    })
}

pub(super) fn read_multi_match(parser: &QueryParser, object: &mut ObjectReader, _: usize) -> Result<Query> {
    let match_type = MatchType::take_from(object)?;
    let fields = take_field_patterns(object)?;
    parser.count_fields(&fields)?;
    let tie_breaker = take_tie_breaker(object)?.unwrap_or(match_type.get_default_tie_breaker());
    read_text_query(parser, object, match_type, fields, tie_breaker)
}

fn read_text_query(
    parser: &QueryParser,
    object: &mut ObjectReader,
    match_type: MatchType,
    fields: Vec<FieldPattern>,
    tie_breaker: f32,
) -> Result<Query> {
    object.ignore_keys(EXPANSION_KEYS);
    // There are no synonyms.
    object.ignore_keys(&["auto_generate_synonyms_phrase_query"]);
    let value: Literal = parser.dates.read_literal(object.require_node("query")?)?;
    let fuzzy_defaults = take_fuzzy_defaults(object, "prefix_length", "fuzzy_transpositions")?;
    let options = MatchOptions {
        minimum_should_match: object.take_value("minimum_should_match", read_minimum_should_match)?,
        fuzziness: take_fuzziness(object, fuzzy_defaults)?,
        matches_all_without_tokens: object
            .take_choice("zero_terms_query", &[("none", false), ("all", true)])?
            .unwrap_or(false),
        ..MatchOptions::new(value, take_operator(object, "operator")?)
    };
    let slop = object.take_integer("slop")?.unwrap_or(0);
    if slop > 0 && match_type == MatchType::BoolPrefix {
        return Err(object.node.create_invalid_error("[slop] not allowed for type [bool_prefix]"));
    }
    if options.fuzziness.is_some()
        && matches!(match_type, MatchType::Phrase | MatchType::PhrasePrefix | MatchType::CrossFields)
    {
        return Err(object
            .node
            .create_invalid_error("[fuzziness] is not allowed for phrase and cross_fields queries"));
    }
    let predicate = if options.matches_all_without_tokens && !options.value.has_tokens() {
        Predicate::Match(options)
    } else {
        match_type.build_predicate(options, slop)
    };
    let is_lenient = take_leniency(object, &fields)?;
    Ok(Query::Field(FieldQuery { fields, predicate, tie_breaker, is_lenient, checks_date_bounds: false }))
}
