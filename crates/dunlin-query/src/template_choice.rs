//! Chooses between the dynamic templates that select one path for different JSON types.
//!
//! Elasticsearch takes the first template that selects a field's first value. Here it is the first that selects any of its
//! live values in the search's time range. If that one gives its type to every value, the root declares the field in a
//! copy of the mapping, which the search and its response then use.

use std::collections::BTreeMap;

use dunlin_core::write_options::{JSON_TYPES_OPTION_PREFIX, list_implied_types};
use dunlin_core::{
    FieldMapping, FieldTemplate, FieldType, Mapping, PathRule, Result, RuleEffect, TimeRange,
    check_job_cancellation,
};

use crate::plan::pattern::have_equal_literals;
use crate::*;

/// The template of `rule`, if it is dynamic and supported, and gives its type to every value.
fn get_typing_template(rule: &PathRule) -> Option<&FieldTemplate> {
    let template = rule.get_template().filter(|_| rule.is_dynamic_template())?;
    (!template.is_for_strings_only && template.field.unsupported_option.is_none()).then_some(template)
}

/// Whether `rule` selects only strings or only numbers, and leaves a field undeclared.
fn is_partial_template(rule: &PathRule) -> bool {
    match &rule.effect {
        RuleEffect::Template(template) => template.is_for_strings_only,
        RuleEffect::Numbers { .. } => rule.effect != RuleEffect::INERT_TEMPLATE,
        effect => matches!(effect, RuleEffect::TextStrings | RuleEffect::KeywordStrings),
    }
}

/// False only if no text matches a pattern of each list. An empty list matches every text.
fn may_patterns_overlap(left: &[String], right: &[String]) -> bool {
    let overlaps = |left: &String| {
        right.iter().any(|right| {
            have_equal_literals(left.bytes(), right.bytes())
                && have_equal_literals(left.bytes().rev(), right.bytes().rev())
        })
    };
    left.is_empty() || right.is_empty() || left.iter().any(overlaps)
}

/// Past this many pairs of patterns, [`has_template_choices`] assumes an overlap.
const MAX_COMPARISON_COUNT: usize = 1 << 16;

/// False only if [`choose_template`] returns nothing for any path of `mapping`.
pub fn has_template_choices(mapping: &Mapping) -> bool {
    let mut comparison_count = 0;
    let mut may_overlap = |left: &PathRule, right: &PathRule| {
        comparison_count += 1 + left.paths.len() * right.paths.len() + left.names.len() * right.names.len();
        comparison_count > MAX_COMPARISON_COUNT
            || may_patterns_overlap(&left.paths, &right.paths)
                && may_patterns_overlap(&left.names, &right.names)
    };
    let mut partial_rules = Vec::new();
    mapping.rules.iter().any(|rule| {
        partial_rules.extend(is_partial_template(rule).then_some(rule));
        get_typing_template(rule).is_some() && partial_rules.iter().any(|earlier| may_overlap(earlier, rule))
    })
}

/// Whether the values at `path` decide its template.
pub(crate) fn has_template_choice(mapping: &Mapping, path: &str) -> bool {
    mapping.rules.iter().any(|rule| get_typing_template(rule).is_some() && rule.selects_path(path))
        && path != TIMESTAMP_FIELD
        && mapping.find_field(path).is_none()
        && mapping.find_excluding_option(path, false).is_none()
}

/// If a template types the undeclared `path` only because its values have `kinds`, that template's index in `mapping.rules`.
pub fn choose_template(mapping: &Mapping, path: &str, kinds: ValueKinds) -> Option<usize> {
    if !has_template_choice(mapping, path) {
        return None;
    }
    // A string may be a date in the format of a template.
    let has_date_format =
        mapping.find_date_template(path).is_some_and(|(_, field)| field.get_custom_date_format().is_some());
    let find_index = |kinds: ValueKinds| {
        let is_held = |json_type: &str| match json_type {
            "string" => kinds.has_strings || kinds.has_dates && mapping.has_text_dates(),
            "date" => kinds.has_dates && !mapping.has_text_dates() || kinds.has_strings && has_date_format,
            "long" => kinds.has_integers,
            "double" => kinds.has_floats,
            "boolean" => kinds.has_booleans,
            _ => false,
        };
        let selects_value = |rule: &PathRule| {
            let mut options = mapping.list_write_options().filter(|option| option.names.contains(&rule.name));
            match options.find_map(|option| option.name.strip_prefix(JSON_TYPES_OPTION_PREFIX)) {
                Some(json_types) => json_types.split(',').any(is_held),
                None => list_implied_types(&rule.effect).iter().any(|json_type| is_held(json_type)),
            }
        };
        mapping
            .rules
            .iter()
            .position(|rule| rule.is_dynamic_template() && rule.selects_path(path) && selects_value(rule))
    };
    let get_field_type = |index: &usize| Some(get_typing_template(&mapping.rules[*index])?.field.field_type);
    // One quoted number or placeholder must not turn a field's epoch seconds into milliseconds.
    find_index(ValueKinds { has_strings: false, has_dates: false, has_booleans: false, ..kinds })
        .filter(|index| matches!(get_field_type(index), Some(FieldType::Date | FieldType::DateNanos)))
        .or_else(|| find_index(kinds).filter(|index| get_field_type(index).is_some()))
}

/// `mapping`, with a declaration for each of `fields` for which [`choose_template`] has a template. `None` if it has none.
pub fn declare_chosen_fields(
    mapping: &Mapping,
    fields: &BTreeMap<String, ValueKinds>,
) -> Result<Option<Mapping>> {
    let mut declarations = BTreeMap::new();
    for (path, &kinds) in fields {
        check_job_cancellation()?;
        let index = choose_template(mapping, path, kinds);
        let Some(template) = index.and_then(|index| mapping.rules[index].get_template()) else { continue };
        declarations.insert(path.clone(), template.field.clone());
        for (suffix, field) in &template.multi_fields {
            let field = FieldMapping { source_path: Some(path.clone()), ..field.clone() };
            declarations.insert(format!("{path}{suffix}"), field);
        }
    }
    Ok((!declarations.is_empty()).then(|| {
        declarations.extend(mapping.fields.clone());
        Mapping { fields: declarations, rules: mapping.rules.clone() }
    }))
}

impl SearchRequest {
    /// The request whose result has the `fields` for [`declare_chosen_fields`].
    pub fn create_template_inspection(time_range: TimeRange) -> Self {
        let create_bound = |time, unbounded_time| {
            (time != unbounded_time).then(|| RangeBound {
                value: Literal::from_timestamp(time),
                is_inclusive: true,
                is_normalized: false,
            })
        };
        let query = match (
            create_bound(time_range.start, TimeRange::ALL.start),
            create_bound(time_range.end, TimeRange::ALL.end),
        ) {
            (None, None) => Query::MatchAll,
            (lower, upper) => Query::from_predicate(TIMESTAMP_FIELD, Predicate::Range { lower, upper }),
        };
        Self { kind: RequestKind::InspectTemplates, size: 0, query, ..Self::default() }
    }
}
