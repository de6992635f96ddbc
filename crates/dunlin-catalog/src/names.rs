//! Validation of names, by Elasticsearch's rules.

use dunlin_core::limits::MAX_INDEX_NAME_BYTES;
use dunlin_core::{Result, format_error, matches_wildcard};

use crate::NameScope;
use crate::limits::{MAX_PATTERN_BYTES, MAX_SCOPE_COMPARISON_COUNT, MAX_TERM_COUNT};

const FORBIDDEN_CHARACTERS: [char; 12] = [' ', '"', '*', '\\', '<', '|', ',', '>', '/', '?', '#', ':'];
const FORBIDDEN_PREFIXES: [char; 3] = ['_', '-', '+'];
const FALLBACK_INDEX_NAME: &str = "logs-unnamed";

fn find_name_defect(name: &str) -> Option<String> {
    if name.is_empty() {
        Some("must not be empty".to_owned())
    } else if name.len() > MAX_INDEX_NAME_BYTES {
        Some(format!("name is too long, ({} > {MAX_INDEX_NAME_BYTES})", name.len()))
    } else if name == "." || name == ".." {
        Some("must not be '.' or '..'".to_owned())
    } else if name.starts_with(FORBIDDEN_PREFIXES) {
        Some("must not start with '_', '-', or '+'".to_owned())
    } else {
        let character = name.chars().find(|&character| is_forbidden_character(character))?;
        Some(format!("must not contain {character:?}"))
    }
}

fn is_forbidden_character(character: char) -> bool {
    FORBIDDEN_CHARACTERS.contains(&character) || character.is_control()
}

/// `name` in lowercase, with `_` for each forbidden character, without a forbidden prefix, and truncated to the limit.
/// `FALLBACK_INDEX_NAME` if that is empty, `.` or `..`.
pub fn repair_index_name(name: &str) -> String {
    let name = name.to_lowercase().replace(is_forbidden_character, "_");
    let name = name.trim_start_matches(FORBIDDEN_PREFIXES);
    let name = &name[..name.floor_char_boundary(MAX_INDEX_NAME_BYTES)];
    find_name_defect(name).map_or(name, |_| FALLBACK_INDEX_NAME).to_owned()
}

/// The start of `name`, so that an error does not repeat a huge one.
fn truncate_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(2 * MAX_INDEX_NAME_BYTES)]
}

/// Fails with `InvalidIndexName`.
pub fn validate_index_name(name: &str) -> Result<()> {
    match find_name_defect(name)
        .or_else(|| (name.to_lowercase() != name).then(|| "must be lowercase".to_owned()))
    {
        Some(defect) => {
            Err(format_error!(InvalidIndexName, "Invalid index name [{}], {defect}", truncate_name(name)))
        }
        None => Ok(()),
    }
}

/// Refuses a pattern that matches no valid index name, since its template would silently never apply.
pub(crate) fn validate_template_pattern(pattern: &str) -> Result<()> {
    let defect = find_name_defect(&pattern.replace('*', "a"))
        .or_else(|| (pattern.to_lowercase() != pattern).then(|| "must be lowercase".to_owned()));
    defect.map_or(Ok(()), |defect| {
        Err(format_error!(InvalidArgument, "Invalid index pattern [{}], {defect}", truncate_name(pattern)))
    })
}

pub fn validate_alias_name(name: &str) -> Result<()> {
    match find_name_defect(name) {
        Some(defect) => {
            Err(format_error!(InvalidArgument, "Invalid alias name [{}]: {defect}", truncate_name(name)))
        }
        None => Ok(()),
    }
}

pub(crate) fn validate_length(noun: &str, name: &str, maximum_length: usize) -> Result<()> {
    if name.is_empty() || name.len() > maximum_length {
        return Err(format_error!(
            InvalidArgument,
            "the {noun} has {} bytes, but must have 1 to {maximum_length}",
            name.len()
        ));
    }
    Ok(())
}

pub(crate) fn check_expression_size(expression: &str, scope: Option<&NameScope>) -> Result<()> {
    if expression.split(',').nth(MAX_TERM_COUNT).is_some() {
        return Err(format_error!(LimitExceeded, "the index expression has over {MAX_TERM_COUNT} terms"));
    }
    if expression.split(',').any(|term| term.len() > MAX_PATTERN_BYTES && term.contains('*')) {
        return Err(format_error!(
            LimitExceeded,
            "the index expression has a wildcard pattern of over {MAX_PATTERN_BYTES} bytes"
        ));
    }
    let Some(NameScope { visible_patterns, .. }) = scope else { return Ok(()) };
    let max_term_count = MAX_SCOPE_COMPARISON_COUNT / visible_patterns.len().max(1);
    if expression.split(',').count() > max_term_count {
        return Err(format_error!(
            LimitExceeded,
            "the index expression has over {max_term_count} terms, the limit for an API key with {} index patterns",
            visible_patterns.len()
        ));
    }
    Ok(())
}

/// For a template or a policy, which must be addressable in a comma-separated list of patterns.
pub(crate) fn validate_definition_name(noun: &str, name: &str) -> Result<()> {
    validate_length(noun, name, crate::limits::MAX_NAME_BYTES)?;
    if name.contains(['*', ',']) {
        return Err(format_error!(InvalidArgument, "the {noun} [{name}] must not contain '*' or ','"));
    }
    Ok(())
}

/// Whether `patterns` select `name`. A `-pattern` removes earlier matches, and an empty list selects nothing.
pub fn matches_name_patterns<'a>(patterns: impl IntoIterator<Item = &'a str>, name: &str) -> bool {
    patterns.into_iter().fold(false, |is_match, pattern| match pattern.strip_prefix('-') {
        // The name of a template or a policy may start with a minus sign.
        Some(excluded) => pattern == name || (is_match && !matches_wildcard(excluded, name)),
        None => is_match || matches_wildcard(pattern, name),
    })
}

/// For a listing by comma-separated `patterns`, where `_all` matches every name.
pub(crate) fn matches_pattern_list(patterns: &str, name: &str) -> bool {
    patterns == "_all" || matches_name_patterns(patterns.split(','), name)
}
