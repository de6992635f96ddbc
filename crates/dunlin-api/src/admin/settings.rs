//! Index settings. A few take effect, those that only tune Elasticsearch are stored and reported, and the rest
//! are refused, so that a misspelled `retention` cannot cost data.

use std::collections::BTreeMap;

use dunlin_catalog::{INTERNAL_SETTING_KEYS, IndexDescription, IndexSettings, Retention};
use dunlin_core::limits::DELETED_VERSION_LIFETIME;
use dunlin_core::{ErrorKind, Result};
use dunlin_date::NANOSECONDS_PER_MILLISECOND;
use dunlin_dsl::json::{Json, Node};
use dunlin_schema::PIPELINE_SETTINGS;
use dunlin_schema::write_options::IGNORE_MALFORMED_SETTING;
use serde_json::{Map, Value, json};

use super::indexes::list_uuids;
use super::{matches_name_list, serialize_node};
use crate::transport::response::create_validation_error;
use crate::transport::{Reply, Request};

/// The first components of the names that are stored without effect.
const INERT_SETTINGS: &str = "analysis analyze auto_expand_replicas blocks codec compound_format \
    gc_deletes highlight indexing load_fixed_bitset_filters_eagerly look_ahead_time \
    look_back_time mapping merge mode number_of_replicas number_of_routing_shards opendistro plugins priority \
    queries query refresh_interval replication requests routing routing_partition_size search shard similarity \
    soft_deletes sort store translog unassigned write";

/// Whole names that are stored. Any other below `lifecycle` or `max_` could be meant as a retention.
const STORED_SETTINGS: &str = "lifecycle.indexing_complete lifecycle.origination_date \
    lifecycle.parse_origination_date lifecycle.prefer_ilm lifecycle.rollover_alias lifecycle.skip \
    lifecycle.step.wait_time_threshold max_adjacency_matrix_filters max_docvalue_fields_search \
    max_inner_result_window max_ngram_diff max_refresh_listeners max_regex_length max_rescore_window \
    max_result_window max_script_fields max_shingle_diff max_slices_per_pit max_slices_per_scroll max_terms_count";

/// A nested name repeats the keys above it for each setting.
const MAX_SETTING_NAME_BYTES: usize = 512;

/// Of `mapping.*`: Dunlin has its own limits.
const INERT_MAPPING_SUFFIXES: [&str; 3] =
    [".limit", ".ignore_dynamic_beyond_limit", ".synthetic_source_keep"];

/// These definitions apply to fields that do not name them. A search on a field that names another is refused.
const DEFAULT_DEFINITION_PREFIXES: [&str; 6] = [
    "analysis.analyzer.default.",
    "analysis.analyzer.default_search.",
    "analysis.analyzer.default_search_quoted.",
    "analysis.analyzer.standard.",
    "analysis.normalizer.default.",
    "similarity.default.",
];

pub(super) fn read_settings(root: Node) -> Result<IndexSettings> {
    let (mut nodes, mut settings) = (BTreeMap::new(), IndexSettings::default());
    collect_members(root, "", &mut nodes)?;
    // Resets come first, so that a request can reset a group and set one of its members.
    let (resets, values): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|(_, node)| node.is_null());
    for (name, node) in resets {
        read_reset(&name, node, &mut settings)?;
    }
    for (name, node) in values {
        read_setting(&name, node, &mut settings)?;
    }
    Ok(settings)
}

/// Nested objects and dotted names are equivalent, and the prefix `index.` is optional.
fn collect_members<'a>(object: Node<'a>, prefix: &str, nodes: &mut BTreeMap<String, Node<'a>>) -> Result<()> {
    for (key, node) in object.read_members()? {
        if prefix.len() + key.len() > MAX_SETTING_NAME_BYTES {
            let message =
                format_args!("a setting's name exceeds the limit of {MAX_SETTING_NAME_BYTES} bytes");
            return Err(object.create_error(ErrorKind::LimitExceeded, message));
        }
        let name = format!("{prefix}{key}");
        if node.is_object() {
            collect_members(node, &format!("{name}."), nodes)?;
            continue;
        }
        let name = name.strip_prefix("index.").unwrap_or(&name);
        let previous = nodes.insert(name.to_owned(), node);
        if previous.is_some_and(|previous| serialize_node(previous) != serialize_node(node)) {
            return Err(node.create_invalid_error(format_args!("the setting [index.{name}] has two values")));
        }
    }
    Ok(())
}

/// `null` resets a setting, a group such as `lifecycle`, or the names that start with the text before a final `*`.
fn read_reset(name: &str, node: Node, settings: &mut IndexSettings) -> Result<()> {
    let prefix = match name.strip_suffix('*') {
        Some(prefix) => prefix.to_owned(),
        None if name == "lifecycle" => "lifecycle.".to_owned(),
        None => {
            read_setting(name, node, settings)?;
            format!("{name}.")
        }
    };
    // Resetting either by accident would delete lines or duplicate ids.
    if prefix.contains('*') || ["retention", "id_window"].iter().any(|name| name.starts_with(&prefix)) {
        return Err(node.create_unsupported_error(format_args!("resetting the pattern [index.{name}]")));
    }
    for name in ["hidden", "lifecycle.name", "query.default_field", IGNORE_MALFORMED_SETTING]
        .into_iter()
        .chain(PIPELINE_SETTINGS)
    {
        if name.starts_with(&prefix) {
            read_setting(name, node, settings)?;
        }
    }
    settings.other.insert(format!("{prefix}*"), String::new());
    Ok(())
}

fn read_setting(name: &str, node: Node, settings: &mut IndexSettings) -> Result<()> {
    let text = match node.value {
        Json::Null => String::new(),
        Json::Array(_) => String::from_utf8_lossy(&serialize_node(node)).into_owned(),
        _ => node.read_string()?,
    };
    let group = name.split('.').next().unwrap_or_default();
    let changes_results = match (group, text.as_str()) {
        (_, "") => false,
        ("gc_deletes", value) => {
            value != "-1" && node.locate_error(dunlin_dsl::parse_duration(value))? > DELETED_VERSION_LIFETIME
        }
        ("lifecycle", _) if name == "lifecycle.origination_date" => {
            node.read_integer::<i64>()? > jiff::Timestamp::now().as_millisecond()
        }
        ("opendistro" | "plugins", _) => name.ends_with("policy_id"),
        ("blocks", value) => value != "false",
        ("mode", value) => !matches!(value, "standard" | "logsdb"),
        ("mapping", value) if name == "mapping.coerce" => value != "true",
        ("mapping", value) if name == "mapping.source.mode" => value.eq_ignore_ascii_case("disabled"),
        ("mapping", _) => !INERT_MAPPING_SUFFIXES.iter().any(|suffix| name.ends_with(suffix)),
        ("query", value) => !matches!(
            (name, value),
            ("query.default_field", _) | ("query.parse.allow_unmapped_fields", "true")
        ),
        _ => DEFAULT_DEFINITION_PREFIXES.iter().any(|prefix| name.starts_with(prefix)),
    };
    let is_stored = INERT_SETTINGS.split(' ').any(|inert| inert == group)
        || STORED_SETTINGS.split(' ').any(|stored| stored == name);
    match name {
        "number_of_shards" => settings.home_shard_count = Some(node.read_integer()?),
        "retention" if node.is_null() => drop(settings.other.insert(name.to_owned(), text)),
        "retention" => settings.retention = Some(read_retention(node)?),
        "id_window" => settings.id_window = Some(read_retention(node)?),
        "lifecycle.name" => settings.lifecycle_policy = Some(text),
        "hidden" => settings.is_hidden = Some(!node.is_null() && node.read_boolean()?),
        "lifecycle.prefer_ilm" | "lifecycle.skip" | IGNORE_MALFORMED_SETTING if !node.is_null() => {
            settings.other.insert(name.to_owned(), node.read_boolean()?.to_string());
        }
        _ if PIPELINE_SETTINGS.contains(&name) => drop(settings.other.insert(name.to_owned(), text)),
        // A copy of another index's settings has these.
        "uuid" | "creation_date" | "provided_name" | "version.created" => {}
        _ if changes_results => {
            return Err(node.create_unsupported_error(format_args!("the setting [index.{name}]")));
        }
        _ if is_stored && !name.contains('*') => {
            settings.other.insert(name.to_owned(), text);
        }
        _ => return Err(node.create_invalid_error(format_args!("unknown setting [index.{name}]"))),
    }
    Ok(())
}

/// A duration of at least a second, or -1 to keep lines forever.
pub(super) fn read_retention(node: Node) -> Result<Retention> {
    match node.read_text()? {
        "-1" => Ok(Retention::Forever),
        text => {
            match node.locate_error(dunlin_dsl::parse_duration(text))? {
                duration if duration.as_secs() == 0 => Err(node
                    .create_invalid_error("the retention or window must be at least 1s, or -1 for no limit")),
                duration => Ok(Retention::Seconds(dunlin_catalog::round_up_to_seconds(duration))),
            }
        }
    }
}

pub(super) fn format_retention(seconds: Option<u64>) -> String {
    let Some(seconds) = seconds else { return "-1".to_owned() };
    let units = [(86_400, "d"), (3_600, "h"), (60, "m")];
    let (length, unit) =
        units.into_iter().find(|(length, _)| seconds.is_multiple_of(*length)).unwrap_or((1, "s"));
    format!("{}{unit}", seconds / length)
}

/// By name without the prefix `index.`.
fn list_settings(settings: &IndexSettings) -> BTreeMap<String, String> {
    let format_setting = |retention| {
        format_retention(if let Retention::Seconds(seconds) = retention { Some(seconds) } else { None })
    };
    let effective_settings = [
        ("number_of_shards", settings.home_shard_count.map(|count| count.to_string())),
        ("retention", settings.retention.map(format_setting)),
        ("id_window", settings.id_window.map(format_setting)),
        ("lifecycle.name", settings.lifecycle_policy.clone()),
        ("hidden", settings.is_hidden.map(|is_hidden| is_hidden.to_string())),
    ];
    let effective_settings =
        effective_settings.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?)));
    settings
        .other
        .clone()
        .into_iter()
        .chain(effective_settings)
        .filter(|(name, value)| !value.is_empty() && !INTERNAL_SETTING_KEYS.contains(&name.as_str()))
        .collect()
}

fn format_settings(settings: BTreeMap<String, String>, name_patterns: &str, is_flat: bool) -> Value {
    let mut root = Map::new();
    for (name, text) in settings {
        let name = format!("index.{name}");
        if matches_name_list(name_patterns, &name) {
            let list = serde_json::from_str(&text).ok().filter(Value::is_array);
            insert_setting(&mut root, &name, list.unwrap_or(text.into()), is_flat);
        }
    }
    root.into()
}

/// A name below one that has a value stays dotted.
fn insert_setting(object: &mut Map<String, Value>, name: &str, value: Value, is_flat: bool) {
    let parts = name.split_once('.').filter(|(_, rest)| !is_flat && rest.matches('.').count() < 16);
    match parts.map(|(key, rest)| (object.entry(key).or_insert(json!({})), rest)) {
        Some((Value::Object(child), rest)) => insert_setting(child, rest, value, is_flat),
        _ => drop(object.insert(name.to_owned(), value)),
    }
}

pub(super) fn describe_settings(settings: &IndexSettings, is_flat: bool) -> Value {
    format_settings(list_settings(settings), "*", is_flat)
}

/// `retention` is the one in force, whether it comes from the setting, a policy or the default.
pub(super) fn describe_index_settings(index: &IndexDescription, name_patterns: &str, is_flat: bool) -> Value {
    let (mut settings, metadata) = (list_settings(&index.settings), &index.metadata);
    settings.entry("number_of_shards".to_owned()).or_insert(metadata.home_shard_count.to_string());
    settings.entry("number_of_replicas".to_owned()).or_insert("0".to_owned());
    let derived_settings = [
        ("retention", format_retention(metadata.retention_seconds)),
        ("uuid", metadata.uuid.to_string()),
        ("provided_name", metadata.name.clone()),
        ("creation_date", (metadata.creation_time / NANOSECONDS_PER_MILLISECOND).to_string()),
    ];
    settings.extend(derived_settings.map(|(name, value)| (name.to_owned(), value)));
    settings.extend(
        metadata
            .id_window_seconds
            .filter(|&seconds| seconds != dunlin_core::limits::UNLIMITED_ID_WINDOW_SECONDS)
            .map(|seconds| ("id_window".to_owned(), format_retention(Some(seconds.into())))),
    );
    format_settings(settings, name_patterns, is_flat)
}

pub(crate) async fn serve_listing(request: &Request<'_>) -> Result<Reply> {
    let (is_flat, patterns) = (request.read_flag("flat_settings")?, request.get_name().to_owned());
    let describe_index = move |index: &IndexDescription| {
        (index.metadata.name.clone(), json!({"settings": describe_index_settings(index, &patterns, is_flat)}))
    };
    let format = |indexes: Vec<_>| Ok(Reply::from_json(Value::from_iter(indexes.iter().map(describe_index))));
    request.format_listing(request.describe_indexes().await?, format).await
}

pub(crate) async fn serve_update(request: &Request<'_>) -> Result<Reply> {
    let settings = {
        request.admit_inline_parsing()?;
        let body = Json::parse(&request.body)?;
        let root = Node::from_root(&body);
        read_settings(if let [("settings", inner)] = root.read_members()?[..] { inner } else { root })?
    };
    if settings == IndexSettings::default() {
        return Err(create_validation_error("no settings to update"));
    }
    request
        .get_catalog_with_quota()?
        .update_settings(list_uuids(&request.describe_indexes().await?), settings)
        .await?;
    Ok(Reply::create_acknowledgement())
}
