//! Queries whose values are not analyzed.

use dunlin_core::{ErrorKind, Result};
use dunlin_query::{CaseMode, FieldPattern, Fuzziness, MAX_TERM_COUNT, Predicate, Query, RangeBound};

use super::options::{
    EXPANSION_KEYS, apply_boost, check_regexp_length, take_boost, take_fuzziness, take_fuzzy_defaults,
};
use super::{QueryOrigin, QueryParser};
use crate::json::{Node, ObjectReader};

const MAX_CATEGORY_FIELD_COUNT: usize = 16;

fn read_bounded_list<'a, T>(node: Node<'a>, read: impl FnMut(Node<'a>) -> Result<T>) -> Result<Vec<T>> {
    match node.iterate_elements().len() {
        ..=MAX_TERM_COUNT => node.read_list(read),
        count => Err(node.create_error(
            ErrorKind::LimitExceeded,
            format_args!("The number of terms [{count}] exceeds the limit of [{MAX_TERM_COUNT}]"),
        )),
    }
}

/// Takes the `FIELD: VALUE` member of a query on one field.
fn take_single_field<'a>(
    parser: &QueryParser,
    object: &mut ObjectReader<'a>,
) -> Result<(FieldPattern, Node<'a>)> {
    let (name, value) = object.take_only_member("field")?;
    match parser.origin {
        QueryOrigin::NewAliasFilter if name.contains('*') => Err(value
            .create_unsupported_error("[*] in the field name of a single-field query in an alias filter")),
        QueryOrigin::StoredAliasFilter => Ok((FieldPattern::new(name, 1.0), value)),
        _ => Ok((FieldPattern::from_name(name), value)),
    }
}

pub(super) fn read_ids(_: &QueryParser, object: &mut ObjectReader, _: usize) -> Result<Query> {
    let ids = object.take_value("values", |node| read_bounded_list(node, Node::read_string))?;
    Ok(Query::Ids(ids.unwrap_or_default()))
}

pub(super) fn read_exists(_: &QueryParser, object: &mut ObjectReader, _: usize) -> Result<Query> {
    Ok(Query::from_predicate(object.require_node("field")?.read_text()?, Predicate::Exists))
}

pub(super) fn read_category(parser: &QueryParser, object: &mut ObjectReader, _: usize) -> Result<Query> {
    let node = object.require_node("fields")?;
    let names = node.read_strings()?;
    if !(1..=MAX_CATEGORY_FIELD_COUNT).contains(&names.len()) {
        return Err(node.create_invalid_error(format_args!("expected 1 to {MAX_CATEGORY_FIELD_COUNT} names")));
    }
    parser.count_fields(&Vec::from_iter(names.iter().map(|name| FieldPattern::from_name(name))))?;
    Ok(dunlin_query::create_category_query(&names, object.require_node("value")?.read_string()?))
}

pub(super) fn read_terms(parser: &QueryParser, object: &mut ObjectReader, _: usize) -> Result<Query> {
    object.refuse_enabled(&["_name"])?;
    let (field, values) = take_single_field(parser, object)?;
    if values.is_object() {
        return Err(values.create_unsupported_error("a [terms] lookup"));
    }
    let values = read_bounded_list(values, |value| parser.dates.read_literal(value))?;
    Ok(Query::from_field(field, Predicate::Terms(values)))
}

/// Reads `{FIELD: {...}}` with `read`. The short form `{FIELD: VALUE}` stands for `{FIELD: {value_key: VALUE}}`.
pub(super) fn read_field_options(
    parser: &QueryParser,
    body: Node,
    value_key: &'static str,
    read: impl FnOnce(FieldPattern, &mut ObjectReader) -> Result<Query>,
) -> Result<Query> {
    let (field, options) = take_single_field(parser, &mut body.read_object()?)?;
    let read_boosted = |object: &mut ObjectReader| {
        let boost = take_boost(object)?;
        Ok(apply_boost(read(field, object)?, boost))
    };
    if options.is_object() {
        return options.read_object_with(read_boosted);
    }
    options.read_text()?;
    let mut object = ObjectReader::from_member(value_key, options);
    let query = read_boosted(&mut object)?;
    object.refuse_remaining().map(|()| query)
}

pub(super) fn read_field_query(parser: &QueryParser, name: &str, body: Node) -> Result<Query> {
    read_field_options(parser, body, "value", |field, object| {
        let predicate =
            if name == "range" { read_range(parser, object)? } else { read_pattern(parser, name, object)? };
        Ok(Query::from_field(field, predicate))
    })
}

fn read_pattern(parser: &QueryParser, name: &str, object: &mut ObjectReader) -> Result<Predicate> {
    let is_case_insensitive = object.take_flag("case_insensitive")?;
    let case_mode = if is_case_insensitive { CaseMode::Insensitive } else { CaseMode::Sensitive };
    let alias = if name == "wildcard" { object.take_node("wildcard") } else { None };
    let value = alias.map_or_else(|| object.require_node("value"), Ok)?;
    object.ignore_keys(EXPANSION_KEYS);
    Ok(match name {
        "term" => Predicate::Term { value: parser.dates.read_literal(value)?, is_case_insensitive },
        "prefix" => Predicate::Prefix { prefix: value.read_string()?, case_mode },
        "wildcard" => Predicate::Wildcard { pattern: value.read_string()?, case_mode },
        "regexp" => {
            value.locate_error(check_regexp_length(value.read_text()?))?;
            let pattern = escape_disabled_operators(value.read_text()?, object.take_node("flags"))?;
            Predicate::Regexp { pattern, case_mode }
        }
        _ => {
            let defaults: Fuzziness = take_fuzzy_defaults(object, "prefix_length", "transpositions")?;
            let fuzziness = take_fuzziness(object, defaults)?.unwrap_or(defaults);
            Predicate::Fuzzy { term: value.read_string()?, fuzziness, case_mode }
        }
    })
}

/// Escapes the optional regexp operators that `flags` leaves off, which makes them literal characters.
fn escape_disabled_operators(pattern: &str, flags: Option<Node>) -> Result<String> {
    let Some(flags) = flags else { return Ok(pattern.to_owned()) };
    let mut disabled = String::from("~#<&@");
    for flag in flags.read_text()?.split('|') {
        let enabled = match flag.trim().to_ascii_uppercase().as_str() {
            "ALL" | "" => "~#<&@",
            "NONE" => "",
            "COMPLEMENT" => "~",
            "EMPTY" => "#",
            "INTERVAL" => "<",
            "INTERSECTION" => "&",
            "ANYSTRING" => "@",
            _ => return Err(flags.create_invalid_error(format_args!("unknown regexp flag [{flag}]"))),
        };
        disabled.retain(|operator| !enabled.contains(operator));
    }
    let mut escaped = String::new();
    let (mut is_escaped, mut is_quoted, mut is_in_class) = (false, false, false);
    for character in pattern.chars() {
        match character {
            _ if is_escaped => is_escaped = false,
            '"' if !is_in_class => is_quoted = !is_quoted,
            _ if is_quoted => {}
            '\\' => is_escaped = true,
            '[' | ']' => is_in_class = character == '[',
            _ if disabled.contains(character) => escaped.push('\\'),
            _ => {}
        }
        escaped.push(character);
    }
    Ok(escaped)
}

fn read_range(parser: &QueryParser, object: &mut ObjectReader) -> Result<Predicate> {
    let dates = parser.dates.clone().take_format(object)?.take_time_zone(object)?;
    // The relation only matters for range-typed fields, which do not exist.
    object.take_choice("relation", &[("intersects", ()), ("contains", ()), ("within", ())])?;
    let mut take_bound = |inclusive_key, exclusive_key, legacy_key, legacy_flag_key| {
        let legacy_flag = object.take_value(legacy_flag_key, Node::read_boolean)?;
        let keys = [(inclusive_key, true), (exclusive_key, false), (legacy_key, legacy_flag.unwrap_or(true))];
        let mut bounds =
            keys.into_iter().filter_map(|(key, is_inclusive)| Some((object.take_node(key)?, is_inclusive)));
        let Some((node, is_inclusive)) = bounds.next() else { return Ok(None) };
        if let Some((other, _)) = bounds.next() {
            return Err(other.create_invalid_error(format_args!(
                "[range] takes only one of [{inclusive_key}], [{exclusive_key}] and [{legacy_key}]"
            )));
        }
        if legacy_flag == Some(!is_inclusive) && parser.origin != QueryOrigin::StoredAliasFilter {
            let key = if is_inclusive { inclusive_key } else { exclusive_key };
            return Err(node.create_invalid_error(format_args!(
                "[{key}] contradicts [{legacy_flag_key}: {}]",
                !is_inclusive
            )));
        }
        let value = dates.read_literal(node)?;
        if dates.format.is_some() && value.time_range.is_none() {
            dates.read_time_range(node)?;
        }
        Ok(Some(RangeBound { value, is_inclusive, is_normalized: false }))
    };
    let lower = take_bound("gte", "gt", "from", "include_lower")?;
    let upper = take_bound("lte", "lt", "to", "include_upper")?;
    Ok(if lower.is_none() && upper.is_none() { Predicate::Exists } else { Predicate::Range { lower, upper } })
}

#[cfg(test)]
mod tests {
    use super::{ErrorKind, Query};
    use crate::{parse_query, validate_alias_filter};

    fn find_error_kind(query: &str) -> Option<ErrorKind> {
        validate_alias_filter(query.as_bytes()).err().map(|error| error.kind)
    }

    #[test]
    fn stored_alias_filters_keep_their_meaning() {
        let parse_filter = |json: &str| parse_query(json.as_bytes(), 0).unwrap();
        assert!(
            matches!(parse_filter(r#"{"match": {"*": "err"}}"#), Query::Field(query) if !query.fields[0].is_literal)
        );
        let range = r#"{"range": {"a": {"gte": 3, "include_lower": false}}}"#;
        assert_eq!(parse_filter(range), parse_filter(r#"{"range": {"a": {"gte": 3}}}"#));
        assert_eq!(find_error_kind(range), Some(ErrorKind::InvalidArgument));
    }

    #[test]
    fn new_alias_filters_refuse_field_patterns_only_in_single_field_queries() {
        for query in [
            r#"{"term": {"a*": 1}}"#,
            r#"{"terms": {"a*": [1]}}"#,
            r#"{"range": {"a*": {"lt": 1}}}"#,
            r#"{"prefix": {"a*": "b"}}"#,
            r#"{"match": {"a*": "b"}}"#,
        ] {
            assert_eq!(find_error_kind(query), Some(ErrorKind::Unsupported), "{query}");
        }
        for query in [
            r#"{"exists": {"field": "a*"}}"#,
            r#"{"multi_match": {"query": "b", "fields": ["a*"]}}"#,
            r#"{"query_string": {"query": "b", "default_field": "a*"}}"#,
        ] {
            assert_eq!(find_error_kind(query), None, "{query}");
        }
    }
}
