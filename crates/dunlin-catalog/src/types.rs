//! What callers give to the catalog and get from it. JSON is carried as opaque bytes.
//!
//! These types are stored by position: a change to one needs a new version of the entry format.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{IndexUuid, matches_wildcard};
use dunlin_protocol::IndexMetadata;
use dunlin_schema::Mapping;
use serde::{Deserialize, Serialize};

pub const DEFAULT_RETENTION_SECONDS: u64 = 30 * 86_400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retention {
    Seconds(u64),
    Forever,
}

/// `None` leaves a setting to a template or the default, or in an update unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSettings {
    /// `number_of_shards`, 1 by default. It is capped at the cluster's shard count and never changes.
    pub home_shard_count: Option<u16>,
    /// Takes precedence over the lifecycle policy. With neither, the retention is 30 days.
    pub retention: Option<Retention>,
    /// The policy need not exist yet. In an update, an empty name removes the policy.
    pub lifecycle_policy: Option<String>,
    /// See `IndexMetadata::id_window_seconds`. Only a data stream has one by default.
    pub id_window: Option<Retention>,
    /// Wildcards skip a hidden index, also if they match one of its aliases.
    pub is_hidden: Option<bool>,
    /// Any other settings by flat name, kept only to be reported. In an update, an empty value removes one.
    pub other: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AliasDefinition {
    /// A query that searches through the alias must also match.
    pub filter: Option<Bytes>,
    pub is_write_index: Option<bool>,
}

/// The body of an index creation, or the part of a template that is applied to new indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDefinition {
    pub mapping: Mapping,
    /// The JSON from which `mapping` was parsed; may be empty.
    pub mapping_source: Bytes,
    pub settings: IndexSettings,
    /// In a template, `{index}` in a name stands for the index's name.
    pub aliases: BTreeMap<String, AliasDefinition>,
}

/// Each kind has a namespace of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TemplateKind {
    /// `_index_template`: the match with the highest priority applies, over its components.
    Composable,
    /// `_component_template`.
    Component,
    /// `_template`: if no composable template matches, every match applies, in ascending priority.
    Legacy,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Template {
    pub kind: TemplateKind,
    pub name: String,
    pub patterns: Vec<String>,
    pub priority: i64,
    /// Component templates, in ascending precedence. A missing one is skipped.
    pub composed_of: Vec<String>,
    /// Whether a write to a matching unknown name creates a data stream.
    pub is_data_stream: bool,
    pub definition: IndexDefinition,
    /// The user's whole JSON.
    pub source: Bytes,
}

/// Those of `templates` that apply to a new index called `name`, in ascending precedence.
pub fn select_templates<'a>(
    templates: impl Iterator<Item = &'a Arc<Template>> + Clone,
    name: &str,
) -> Vec<Arc<Template>> {
    let list_matches = |kind| {
        let templates = templates.clone().filter(move |template| template.kind == kind);
        templates.filter(|template| template.patterns.iter().any(|pattern| matches_wildcard(pattern, name)))
    };
    let Some(template) = list_matches(TemplateKind::Composable).max_by_key(|template| template.priority)
    else {
        let mut templates: Vec<_> = list_matches(TemplateKind::Legacy).cloned().collect();
        templates.sort_by_key(|template| template.priority);
        return templates;
    };
    let find_component = |name: &String| {
        templates.clone().find(|template| template.kind == TemplateKind::Component && template.name == *name)
    };
    template.composed_of.iter().filter_map(find_component).chain([template]).cloned().collect()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LifecyclePolicy {
    pub name: String,
    /// The `min_age` of the delete phase. Without one, the policy leaves the default retention.
    pub delete_after_seconds: Option<u64>,
    /// The user's whole JSON.
    pub source: Bytes,
}

/// Everything that the catalog holds of an index. A data stream is one index of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexDescription {
    pub metadata: Arc<IndexMetadata>,
    pub is_data_stream: bool,
    /// The template with the highest precedence at creation.
    pub template_name: Option<String>,
    pub settings: IndexSettings,
    pub aliases: BTreeMap<String, AliasDefinition>,
    /// Every non-empty `mapping_source` that was applied, in ascending precedence.
    pub mapping_sources: Vec<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AliasAction {
    /// Must not be empty.
    pub indexes: Vec<IndexUuid>,
    pub change: AliasChange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AliasChange {
    /// Fails with `IndexNotFound` if all the indexes were deleted.
    Add { aliases: Vec<String>, definition: AliasDefinition },
    /// `patterns` are names, wildcards and exclusions, and match the aliases from before the request. With `must_exist`,
    /// fails with `NotFound` unless each name and wildcard matches an alias of one of the indexes.
    Remove { patterns: Vec<String>, must_exist: bool },
}

/// The authorized expression of an alias removal, which also applies to the indexes that have matched it since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovalWildcard {
    pub action_index: usize,
    pub expression: String,
    pub scope: Option<Arc<NameScope>>,
}

/// The names that an API key may use in one request, as patterns. Other names behave as if they did not exist.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NameScope {
    /// The indexes and aliases that the request may select or change.
    pub granted_patterns: Vec<String>,
    /// For a request that needs two privileges which different patterns grant: a selected name must also match one
    /// of these.
    pub required_patterns: Option<Vec<String>>,
    /// The aliases that the request may exclude. Excluding any other would reveal that it exists.
    pub visible_patterns: Vec<String>,
}

impl NameScope {
    pub(crate) fn is_granted(&self, name: &str) -> bool {
        let has_match =
            |patterns: &Vec<String>| patterns.iter().any(|pattern| matches_wildcard(pattern, name));
        has_match(&self.granted_patterns) && self.required_patterns.as_ref().is_none_or(has_match)
    }
}

/// The defaults are those of a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResolveOptions {
    /// Skips a name that does not exist, instead of failing with `IndexNotFound`.
    pub ignore_unavailable: bool,
    /// If false, a wildcard that matches nothing, or an empty result, fails with `IndexNotFound`.
    pub allow_no_indices: bool,
    /// Wildcards match indexes that are not hidden (`expand_wildcards=open`).
    pub expand_open: bool,
    /// Wildcards match hidden indexes too.
    pub expand_hidden: bool,
    /// If false, wildcards skip aliases, and an alias name fails with `InvalidArgument`.
    pub allow_aliases: bool,
}

impl Default for ResolveOptions {
    fn default() -> Self {
        Self {
            ignore_unavailable: false,
            allow_no_indices: true,
            expand_open: true,
            expand_hidden: false,
            allow_aliases: true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResolvedIndex {
    pub metadata: Arc<IndexMetadata>,
    /// If not empty, the index was reached only through filtered aliases, and a row must match at least one.
    pub alias_filters: Vec<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteTarget {
    pub metadata: Arc<IndexMetadata>,
    pub is_alias: bool,
    pub is_data_stream: bool,
}

impl WriteTarget {
    /// Whether a write with `auto_create` may go to this target.
    pub(crate) fn satisfies(&self, auto_create: AutoCreate) -> bool {
        match auto_create {
            AutoCreate::Never | AutoCreate::Index => true,
            AutoCreate::RequireAlias => self.is_alias,
            // Elasticsearch's built-in template makes every such name a data stream, and shippers rely on that.
            AutoCreate::DataStream => {
                self.is_data_stream || dunlin_core::matches_wildcard("logs-*-*", &self.metadata.name)
            }
            AutoCreate::RequireUuid(uuid) => self.metadata.uuid == uuid,
        }
    }
}

/// An API key's `max_indexes`. The catalog checks it in the transaction that creates an index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexQuota {
    pub key_name: String,
    /// Selects the indexes that count, hidden ones included.
    pub expression: String,
    pub max_index_count: u32,
    /// Exempts the key from `MAX_KEY_DEFINITION_BYTES`, which would otherwise limit the whole cluster.
    pub is_cluster_admin: bool,
}

/// What a write to an unknown name may create, and what it requires of an existing one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AutoCreate {
    /// Nothing: the call fails with `IndexNotFound`.
    Never,
    /// An index, or a data stream if the matching template says so.
    Index,
    /// A data stream, even without a template. A plain index fails with `IndexNotFound`.
    DataStream,
    /// Nothing, and any name but an alias fails with `IndexNotFound`.
    RequireAlias,
    /// Nothing, and any index but this one fails with `IndexNotFound`, whatever has replaced it under its name.
    RequireUuid(IndexUuid),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResourceCondition {
    None,
    /// Fails with `VersionConflict` if the key exists.
    Absent,
    /// Fails with `VersionConflict` unless the key holds this value.
    Equals(Bytes),
    /// Fails with `VersionConflict` if the namespace has `limit` keys or more, apart from `ignored_keys`.
    CountBelow {
        limit: usize,
        ignored_keys: Vec<String>,
    },
}
