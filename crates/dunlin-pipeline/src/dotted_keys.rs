//! Finds a field whose name is spelled with periods inside keys, as `a.b.c` is in `{"a": {"b.c": 1}}`.
//!
//! Searches read every spelling as one field, so a processor must too: a redaction would otherwise skip its value.

use dunlin_core::Result;
use dunlin_pattern::WorkBudget;

use crate::value::Value;

/// The index of a child at each level.
pub(crate) type Location = Vec<usize>;

/// What follows `key` and a period in `keys`, or nothing if they are equal.
fn strip_key<'a>(keys: &'a str, key: &str) -> Option<Option<&'a str>> {
    match keys.strip_prefix(key)? {
        "" => Some(None),
        rest => rest.strip_prefix('.').map(Some),
    }
}

/// Calls `visit` with each child of `parent` whose key starts `keys`, its index, whether that key has a period, and the other keys.
fn visit_children<'a, 'b>(
    parent: &Value<'a>,
    keys: &'b str,
    budget: &mut WorkBudget,
    mut visit: impl FnMut(&Value<'a>, (usize, bool), Option<&'b str>, &mut WorkBudget) -> Result<()>,
) -> Result<()> {
    let (first_key, other_keys) = keys.split_once('.').map_or((keys, None), |(key, rest)| (key, Some(rest)));
    match parent {
        Value::Object(members) => {
            budget.charge_steps(members.len() * (1 + keys.len() / 32))?;
            members.iter().enumerate().try_for_each(|(index, (key, child))| match strip_key(keys, key) {
                Some(rest) => visit(child, (index, key.len() > first_key.len()), rest, budget),
                None => Ok(()),
            })
        }
        Value::Array(elements)
            if let Some(index) = first_key.parse().ok().filter(|&index| index < elements.len()) =>
        {
            visit(&elements[index], (index, false), other_keys, budget)
        }
        _ => Ok(()),
    }
}

/// Allocates nothing.
fn has_dotted_spelling(parent: &Value, keys: &str, budget: &mut WorkBudget) -> Result<bool> {
    let mut is_found = false;
    if keys.contains('.') {
        visit_children(parent, keys, budget, |child, (_, is_dotted), rest, budget| {
            is_found = is_found || is_dotted || has_dotted_spelling(child, rest.unwrap_or_default(), budget)?;
            Ok(())
        })?;
    }
    Ok(is_found)
}

/// In the order of the document.
fn list_locations(parent: &Value, keys: &str, budget: &mut WorkBudget) -> Result<Vec<Location>> {
    let mut locations = Vec::new();
    visit_children(parent, keys, budget, |child, (index, _), rest, budget| {
        let tails = rest.map_or(Ok(vec![Vec::new()]), |rest| list_locations(child, rest, budget))?;
        budget.charge_steps(tails.len())?;
        locations.extend(tails.into_iter().map(|tail| [&[index], &tail[..]].concat()));
        Ok(())
    })?;
    Ok(locations)
}

/// Every spelling of the field, in the order of the document. Empty if no key with a period can hold it.
pub(crate) fn list_dotted_locations(
    root: &Value,
    keys: &str,
    budget: &mut WorkBudget,
) -> Result<Vec<Location>> {
    if has_dotted_spelling(root, keys, budget)? { list_locations(root, keys, budget) } else { Ok(Vec::new()) }
}
