//! The allow-lists of mapping options that have no effect.
//!
//! Invariant: an option that is neither implemented nor listed here is refused by name.

use dunlin_core::Result;
use dunlin_json::{Node, ObjectReader};

use crate::{PathRule, RuleEffect};

/// These choose Lucene's data structures or describe a field. `ignore_malformed` changes no search.
const INERT_FIELD_OPTIONS: &[&str] = &[
    "doc_values",
    "eager_global_ordinals",
    "fielddata",
    "ignore_malformed",
    "index_options",
    "index_phrases",
    "index_prefixes",
    "max_shingle_size",
    "meta",
    "norms",
    "skip_list",
    "store",
    "synthetic_source_keep",
    "term_vector",
    "time_series_dimension",
    "time_series_metric",
    "use_similarity",
];

/// Takes the options of a mapping's root that an object lacks, and returns the rule for `_source`. A stored mapping
/// of release 0.1.0 may have any of them.
pub(super) fn take_root_options(root: &mut ObjectReader, is_stored: bool) -> Result<Option<PathRule>> {
    let mut source_rule = None;
    root.ignore_keys(&["_meta", "_field_names", "_data_stream_timestamp"]);
    let unsupported_keys = &["runtime", "derived", "dynamic_date_formats"];
    if is_stored {
        root.ignore_keys(unsupported_keys)
    } else {
        root.refuse_enabled(unsupported_keys)?
    }
    for name in ["_source", "_routing", "_all", "_size"] {
        for (key, node) in root.take_value(name, Node::read_members)?.unwrap_or_default() {
            let is_default = match (name, key) {
                ("_source", "enabled") => !node.is_disabled(),
                ("_source", "mode") => node.read_choice(&[("stored", ()), ("synthetic", ())]).is_ok(),
                _ => node.is_disabled(),
            };
            if !is_default && !node.is_null() && !is_stored {
                return Err(node.create_unsupported_error(format_args!("this value of [{name}.{key}]")));
            }
            if name == "_source" {
                let rule = source_rule
                    .get_or_insert(PathRule { effect: RuleEffect::SourceFilter, ..PathRule::default() });
                match key {
                    _ if is_default || node.is_null() => {}
                    "enabled" => rule.excluded_paths.push("*".to_owned()),
                    "includes" => rule.paths = node.read_strings()?,
                    "excludes" => rule.excluded_paths.extend(node.read_strings()?),
                    _ => {}
                }
            }
        }
    }
    Ok(source_rule)
}

/// Describes the first option left in `field` that would change the result of a search.
pub(super) fn take_unsupported_option(field: &mut ObjectReader) -> Result<Option<String>> {
    let members = field.node.read_members()?;
    let is_disabled = |name| members.iter().any(|(key, node)| *key == name && node.is_disabled());
    if is_disabled("index") && is_disabled("doc_values") {
        return Ok(Some("index: false, doc_values: false".to_owned()));
    }
    field.ignore_keys(INERT_FIELD_OPTIONS);
    Ok(field.take_remaining().find_map(|(key, node)| match (key, node.find_text().unwrap_or("...")) {
        ("analyzer" | "search_analyzer" | "search_quote_analyzer", "standard" | "default")
        | ("boost", "1" | "1.0")
        | ("coerce", "true")
        | ("locale", "ROOT" | "en" | "en-US" | "en_US" | "ENGLISH")
        | ("similarity", "BM25")
        | ("split_queries_on_whitespace", "false") => None,
        ("position_increment_gap", gap) if gap.parse().is_ok_and(|gap: u32| gap >= 100) => None,
        ("value", value) => Some(format!("value: {value}")),
        (_, value) => Some(format!("{key:.100}: {value:.100}")),
    }))
}
