//! Explains the likely mistakes of a query. The web page reads the same rules.

use std::collections::BTreeSet;

use anyhow::Result;
use fancy_regex::Regex;
use serde::Deserialize;
use serde_json::Value;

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
    #[serde(default)]
    needs_empty_result: bool,
}

/// Returns the hints about `query`'s syntax, and the names of its fields.
fn inspect_query(query: &str, is_result_empty: bool) -> Result<(BTreeSet<String>, BTreeSet<String>)> {
    let rules: HintRules = serde_json::from_str(include_str!("../../../dunlin-api/web/hint_rules.json"))?;
    let syntax = Regex::new(&rules.literal)?.try_replacen(query, 0, "_")?;
    let expand_matches = |pattern: &str, template: &str| -> Result<Vec<String>> {
        let expand_template = |captures: fancy_regex::Captures<str>| {
            let mut text = String::new();
            captures.expand(template, &mut text);
            text
        };
        Ok(Regex::new(pattern)?
            .captures_iter(&*syntax)
            .map(|captures| captures.map(expand_template))
            .collect::<Result<_, _>>()?)
    };
    let mut hints = BTreeSet::new();
    for rule in rules.rules.iter().filter(|rule| is_result_empty || !rule.needs_empty_result) {
        hints.extend(expand_matches(&rule.pattern, &rule.hint)?);
    }
    Ok((hints, BTreeSet::from_iter(expand_matches(&rules.field_name, "$1")?)))
}

impl QueryArguments {
    /// A failure prints nothing, since the result is complete without hints.
    pub async fn print_hints(&self, client: &ClusterClient, is_result_empty: bool) {
        let Ok((hints, field_names)) = inspect_query(&self.query, is_result_empty) else { return };
        hints.iter().for_each(|hint| eprintln!("hint: {hint}"));
        if !is_result_empty || field_names.is_empty() {
            return;
        }
        let names = Vec::from_iter(field_names.iter().map(|name| name.trim_end_matches(".keyword")));
        let request = serde_json::json!({"fields": names}).to_string();
        let Ok(response) = client.post_json::<Value>(&[&self.index, "_field_caps"], "", request).await else {
            return;
        };
        for name in names
            .into_iter()
            .filter(|&name| response["indices"][0].is_string() && response["fields"][name].is_null())
        {
            eprintln!("hint: \"{}\" has no field \"{name}\".", self.index);
        }
    }
}
