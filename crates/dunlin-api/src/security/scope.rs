//! Narrows an index expression to the names that the caller may use.
//!
//! A wildcard is replaced with its intersection with the key's patterns. The catalog therefore never expands
//! it over other tenants' indexes: the cost and the errors depend only on the caller's own. Exclusions are
//! narrowed too, since excluding an alias removes its indexes and would reveal that the alias exists.

use std::collections::BTreeSet;

use dunlin_catalog::{INDEX_EXCLUSION_PREFIX, IndexDescription, ResolveOptions};
use dunlin_core::limits::MAX_INDEX_NAME_BYTES;
use dunlin_core::{Result, format_error, matches_wildcard};

use super::Privileges;
use crate::index_names::{evaluate_expression, evaluate_name};
use crate::transport::Request;
use crate::transport::request::read_resolve_options;

/// A wildcard that matches nothing, since no name starts with an underscore.
const EMPTY_WILDCARD: &str = "_none*";
/// For all the intersections of one expression.
const MAX_INTERSECTION_STEPS: usize = 200_000;

impl Request<'_> {
    /// Evaluates date math in one index, alias or data stream name, and checks the endpoint's privileges on it.
    pub fn authorize_name(&self, name: &str) -> Result<String> {
        let name = evaluate_name(name, self.get_wall_time())?;
        self.principal.check_privileges(&name, self.privileges)?;
        Ok(name.into_owned())
    }

    /// The expression and the options to give to the catalog in place of the client's.
    pub async fn authorize_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
    ) -> Result<(String, ResolveOptions)> {
        let expression = evaluate_expression(expression, self.get_wall_time())?;
        let is_one_name = !expression.contains(['*', ',']) && !matches!(&*expression, "" | "_all");
        if self.principal.is_cluster_admin()
            || (is_one_name && self.principal.has_privileges(&expression, self.privileges))
        {
            return Ok((expression.into_owned(), options));
        }
        Box::pin(self.narrow_expression(&expression, options)).await
    }

    async fn narrow_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
    ) -> Result<(String, ResolveOptions)> {
        let catalog = self.get_catalog()?;
        let lenient_options = ResolveOptions { ignore_unavailable: true, allow_no_indices: true, ..options };
        let has_indexes = async |terms: &str| {
            catalog.fetch_expression(terms, lenient_options).await.map(|indexes| !indexes.is_empty())
        };
        // The catalog recognizes an exclusion only after a wildcard.
        let mut terms = vec![EMPTY_WILDCARD.to_owned()];
        let (mut has_wildcard, mut remaining_steps) = (false, MAX_INTERSECTION_STEPS);
        for term in expression.split(',') {
            let term = if expression.is_empty() || term == "_all" { "*" } else { term };
            if let Some(exclusion) = term.strip_prefix('-').filter(|_| has_wildcard) {
                let patterns = self.narrow_exclusion(exclusion, &mut remaining_steps)?;
                if !patterns.contains(exclusion) {
                    // An index that was selected through an alias is visible by its own name too.
                    terms.push(format!("{INDEX_EXCLUSION_PREFIX}{exclusion}"));
                }
                terms.extend(patterns.iter().map(|pattern| format!("-{pattern}")));
            } else if !term.contains('*') {
                match self.principal.check_privileges(term, self.privileges) {
                    Ok(()) if term.starts_with('-') => {
                        return Err(format_error!(IndexNotFound, "no such index [{term}]"));
                    }
                    Ok(()) => terms.push(term.to_owned()),
                    Err(_) if options.ignore_unavailable => {}
                    Err(error) => return Err(error),
                }
            } else {
                has_wildcard = true;
                let (first_term, mut patterns) = (terms.len(), BTreeSet::new());
                for allowed in self.principal.list_patterns(self.privileges).filter(|_| options.expand_open) {
                    intersect_patterns(
                        term,
                        allowed,
                        &mut String::new(),
                        &mut patterns,
                        &mut remaining_steps,
                    )?;
                }
                // Only exclusions may start with a minus sign, and a missing name would be an error.
                for pattern in patterns.into_iter().filter(|pattern| !pattern.starts_with(['-', '_'])) {
                    if pattern.contains('*') || has_indexes(&pattern).await? {
                        terms.push(pattern);
                    }
                }
                if !options.allow_no_indices
                    && (terms.len() == first_term || !has_indexes(&terms[first_term..].join(",")).await?)
                {
                    return Err(format_error!(IndexNotFound, "no such index [{term}]"));
                }
            }
        }
        // A list of plain names resolves from the cache, and a wildcard does not.
        let is_redundant = terms.get(1).is_some() && !terms.iter().any(|term| term.starts_with('-'));
        let narrowed = terms[usize::from(is_redundant)..].join(",");
        if !options.allow_no_indices && !has_indexes(&narrowed).await? {
            return Err(format_error!(IndexNotFound, "no such index [{expression}]"));
        }
        Ok((narrowed, ResolveOptions { allow_no_indices: true, ..options }))
    }

    /// Patterns for the names that match `exclusion` and are visible to the caller. Any privilege suffices,
    /// so that a deletion honours the exclusion of an alias that the caller can list but not change.
    fn narrow_exclusion(&self, exclusion: &str, remaining_steps: &mut usize) -> Result<BTreeSet<String>> {
        let visible_patterns: BTreeSet<_> = self.principal.list_patterns(Privileges::ANY).collect();
        // A pattern that matches the text of `exclusion`, asterisks included, matches every name that it does.
        if visible_patterns.iter().any(|pattern| matches_wildcard(pattern, exclusion)) {
            return Ok([exclusion.to_owned()].into());
        }
        let mut patterns = BTreeSet::new();
        for pattern in visible_patterns.into_iter().filter(|_| exclusion.contains('*')) {
            intersect_patterns(exclusion, pattern, &mut String::new(), &mut patterns, remaining_steps)?;
        }
        Ok(patterns)
    }

    /// Each description holds only the aliases that the caller may know of.
    pub async fn describe_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
    ) -> Result<Vec<IndexDescription>> {
        let (expression, options) = self.authorize_expression(expression, options).await?;
        let mut indexes = self.get_catalog()?.describe_indexes(&expression, options).await?;
        for index in &mut indexes {
            index.aliases.retain(|alias, _| self.principal.has_privileges(alias, self.privileges));
        }
        Ok(indexes)
    }

    /// The indexes of the path's expression.
    pub async fn describe_indexes(&self) -> Result<Vec<IndexDescription>> {
        self.describe_expression(self.get_expression(), read_resolve_options(self.parameters)?).await
    }
}

/// Adds patterns, each starting with `prefix`, that together match exactly what both `left` and `right` match.
fn intersect_patterns(
    left: &str,
    right: &str,
    prefix: &mut String,
    output: &mut BTreeSet<String>,
    remaining_steps: &mut usize,
) -> Result<()> {
    *remaining_steps =
        remaining_steps.checked_sub(1).filter(|_| left.len() <= MAX_INDEX_NAME_BYTES).ok_or_else(|| {
            format_error!(LimitExceeded, "the index expression has too many or too long wildcard patterns")
        })?;
    let (mut left_rest, mut right_rest) = (left.chars(), right.chars());
    let heads = (left_rest.next(), right_rest.next());
    let (left_rest, right_rest) = (left_rest.as_str(), right_rest.as_str());
    let mut recurse = |character: Option<char>, left, right| {
        let length = prefix.len();
        prefix.extend(character.filter(|&character| character != '*' || !prefix.ends_with('*')));
        let result = intersect_patterns(left, right, prefix, output, remaining_steps);
        prefix.truncate(length);
        result
    };
    match heads {
        (None, None) => drop(output.insert(prefix.clone())),
        (Some('*'), Some('*')) => {
            recurse(Some('*'), left_rest, right)?;
            recurse(Some('*'), left, right_rest)?;
        }
        (Some('*'), character) => {
            recurse(None, left_rest, right)?;
            character.map(|_| recurse(character, left, right_rest)).transpose()?;
        }
        (character, Some('*')) => {
            recurse(None, left, right_rest)?;
            character.map(|_| recurse(character, left_rest, right)).transpose()?;
        }
        (left, right) if left == right => recurse(left, left_rest, right_rest)?,
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_strings(alphabet: &str, max_length: usize) -> Vec<String> {
        let mut strings = vec![String::new()];
        for start in 0.. {
            let Some(prefix) = strings.get(start).filter(|prefix| prefix.len() < max_length).cloned() else {
                break;
            };
            strings.extend(alphabet.chars().map(|character| format!("{prefix}{character}")));
        }
        strings
    }

    #[test]
    fn intersection_matches_exactly_what_both_patterns_match() {
        let (patterns, names) = (list_strings("ab*", 4), list_strings("ab", 6));
        for (left, right) in patterns.iter().flat_map(|left| patterns.iter().map(move |right| (left, right)))
        {
            let mut output = BTreeSet::new();
            intersect_patterns(
                left,
                right,
                &mut String::new(),
                &mut output,
                &mut MAX_INTERSECTION_STEPS.clone(),
            )
            .unwrap();
            for name in &names {
                let expected = matches_wildcard(left, name) && matches_wildcard(right, name);
                assert_eq!(
                    output.iter().any(|pattern| matches_wildcard(pattern, name)),
                    expected,
                    "{left} {right} {name}"
                );
            }
        }
    }

    #[test]
    fn refuses_exponential_intersection() {
        let (left, right) = ("*a".repeat(100), "*b".repeat(100) + "*");
        assert!(
            intersect_patterns(&left, &right, &mut String::new(), &mut BTreeSet::new(), &mut 10_000).is_err()
        );
    }
}
