//! Explains the likely mistakes of a query. The web page reads the same rules.

use std::collections::BTreeSet;

use anyhow::Result;
use fancy_regex::Regex;
use serde::Deserialize;
use serde_json::{Value, json};

use super::QueryArguments;
use crate::client::ClusterClient;
use crate::console::eprintln;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct HintRules {
    /// Matches escapes, phrases and ranges, which hold no operator and no field name.
    literal: String,
    field_name: String,
    rules: Vec<HintRule>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct HintRule {
    pattern: String,
    hint: String,
    /// A match may be pasted text, so the hint needs an empty result, or a field with the name in group 1.
    #[serde(default)]
    may_be_text: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Hint {
    text: String,
    /// The field that must exist, unless the result is empty.
    required_field: Option<String>,
}

/// Returns the hints about `query`'s syntax, and the names of its fields.
fn inspect_query(query: &str) -> Result<(BTreeSet<Hint>, BTreeSet<String>)> {
    let rules: HintRules = serde_json::from_str(include_str!("../../../dunlin-api/web/hint_rules.json"))?;
    // `syntax` has the byte offsets of `query`.
    let mut syntax = query.to_owned();
    for literal in Regex::new(&rules.literal)?.find_iter(query) {
        let range = literal?.range();
        syntax.replace_range(range.clone(), &"_".repeat(range.len()));
    }
    let list_matches = |pattern: &str| -> Result<Vec<Vec<&str>>> {
        let list_groups = |captures: fancy_regex::Captures<str>| {
            Vec::from_iter(captures.iter().map(|group| group.and_then(|group| query.get(group.range()))))
        };
        let regex = Regex::new(pattern)?;
        let matches = regex.captures_iter(syntax.as_str()).map(|captures| captures.map(list_groups));
        matches.map(|groups| Ok(groups?.into_iter().map(Option::unwrap_or_default).collect())).collect()
    };
    let get_field_name = |groups: &[&str]| groups.get(1).map(|name| name.replace('\\', ""));
    let mut hints = BTreeSet::new();
    for rule in &rules.rules {
        for groups in list_matches(&rule.pattern)? {
            let mut parts = rule.hint.split('$');
            let mut text = parts.next().unwrap_or_default().to_owned();
            for part in parts {
                let (group_index, rest) = part.split_at(1);
                text.extend([groups[group_index.parse::<usize>()?], rest]);
            }
            hints.insert(Hint { text, required_field: get_field_name(&groups).filter(|_| rule.may_be_text) });
        }
    }
    Ok((hints, list_matches(&rules.field_name)?.iter().filter_map(|groups| get_field_name(groups)).collect()))
}

impl QueryArguments {
    /// A failure prints nothing, since the result is complete without hints.
    pub async fn print_hints(&self, client: &ClusterClient, is_result_empty: bool) {
        let Ok((hints, field_names)) = inspect_query(&self.query) else { return };
        let names = match is_result_empty {
            true => Vec::from_iter(&field_names),
            false => Vec::from_iter(hints.iter().filter_map(|hint| hint.required_field.as_ref())),
        };
        let names = Vec::from_iter(names.into_iter().map(|name| name.trim_end_matches(".keyword")));
        let mut response = Value::Null;
        if !names.is_empty() {
            let request = json!({"fields": names}).to_string();
            response = client.post_json(&[&self.index, "_field_caps"], "", request).await.unwrap_or_default();
        }
        let has_field = |name: &str| !response["fields"][name.trim_end_matches(".keyword")].is_null();
        for Hint { text, required_field } in &hints {
            if is_result_empty || required_field.as_deref().is_none_or(has_field) {
                eprintln!("hint: {text}");
            }
        }
        if is_result_empty && response["indices"][0].is_string() {
            for name in names.into_iter().filter(|name| !has_field(name)) {
                eprintln!("hint: \"{}\" has no field \"{name}\".", self.index);
            }
        }
    }
}
