//! `_source` filtering. What is kept of a document is copied byte for byte, so numbers keep their digits.

use std::borrow::Cow;

use dunlin_core::limits::MAX_QUERY_CLAUSES;
use dunlin_core::{ErrorKind, Result};
use dunlin_query::{HitContent, SourcePatterns};
use dunlin_schema::{Mapping, RuleEffect};

use crate::json::{Json, JsonWriter, Node, write_filtered_source};
use crate::parameters::{Parameters, find_parameter, split_list};

/// A heavier filter is left to the response writer, which runs it at low priority.
const MAX_FETCH_WEIGHT: usize = 8;

/// The default keeps everything.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceFilter {
    is_disabled: bool,
    /// Empty includes everything. A pattern also selects everything below a path that it matches.
    includes: Vec<String>,
    excludes: Vec<String>,
}

impl SourceFilter {
    /// `_source: false`.
    pub const DISABLED: Self = Self { is_disabled: true, includes: Vec::new(), excludes: Vec::new() };

    pub fn count_patterns(&self) -> usize {
        self.includes.len() + self.excludes.len()
    }

    /// Reads `_source`, `_source_includes` and `_source_excludes`. `None` if there is none of them.
    pub fn from_parameters(parameters: &Parameters) -> Option<Self> {
        let [source, includes, excludes] =
            ["_source", "_source_includes", "_source_excludes"].map(|name| find_parameter(parameters, name));
        source.or(includes).or(excludes)?;
        let read_list =
            |list: Option<&str>| split_list(list.unwrap_or_default()).map(str::to_owned).collect();
        Some(Self {
            is_disabled: source == Some("false"),
            includes: read_list(includes.or(source.filter(|source| !matches!(*source, "true" | "false")))),
            excludes: read_list(excludes),
        })
    }

    /// Parses the JSON value of a `_source` member: a boolean, a pattern, an array or an object.
    pub fn parse(json: &[u8]) -> Result<Self> {
        Self::read_from(Node::from_root(&Json::parse(json)?))
    }

    pub(crate) fn read_from(node: Node) -> Result<Self> {
        let is_boolean = |text: &str| ["true", "false"].iter().any(|name| name.eq_ignore_ascii_case(text));
        if node.find_text().is_some_and(is_boolean) {
            return Ok(Self { is_disabled: !node.read_boolean()?, ..Self::default() });
        }
        if !node.is_object() {
            return Ok(Self { includes: read_patterns(node)?, ..Self::default() });
        }
        node.read_object_with(|object| {
            let mut take_patterns = |key, legacy_key| {
                let node = object.take_node(key).or_else(|| object.take_node(legacy_key));
                node.map_or(Ok(Vec::new()), read_patterns)
            };
            Ok(Self {
                is_disabled: false,
                includes: take_patterns("includes", "include")?,
                excludes: take_patterns("excludes", "exclude")?,
            })
        })
    }

    pub fn from_patterns(SourcePatterns { includes, excludes }: &SourcePatterns) -> Self {
        Self { is_disabled: false, includes: includes.clone(), excludes: excludes.clone() }
    }

    /// `None` if `mapping` keeps all of `_source`.
    pub fn from_mapping(mapping: &Mapping) -> Option<Self> {
        let rule = mapping.rules.iter().find(|rule| rule.effect == RuleEffect::SourceFilter)?;
        let filter =
            Self { is_disabled: false, includes: rule.paths.clone(), excludes: rule.excluded_paths.clone() };
        (filter != Self::default()).then_some(filter)
    }

    /// Whether the filter keeps a scalar at `path`.
    pub fn keeps_path(&self, path: &str) -> bool {
        let (mut source, mut output) = (Vec::new(), Vec::new());
        JsonWriter { output: &mut source }.write_raw("{").write_string(path).write_raw(":0}");
        self.write_source(&mut output, &source).is_ok() && output != b"{}"
    }

    /// What a searcher must fetch for this filter alone.
    pub(crate) fn get_hit_content(&self) -> HitContent {
        if self.is_disabled {
            HitContent::Metadata
        } else if self.includes.is_empty() && self.excludes.is_empty()
            || self.estimate_weight() > MAX_FETCH_WEIGHT
        {
            HitContent::Source
        } else {
            let (includes, excludes) = (self.includes.clone(), self.excludes.clone());
            HitContent::FilteredSource(SourcePatterns { includes, excludes }.into())
        }
    }

    /// The cost of matching a document's keys with the patterns, in multiples of that of reading it.
    pub fn estimate_weight(&self) -> usize {
        weigh_patterns(self.includes.iter().chain(&self.excludes))
    }

    /// Whether a response has a `_source` member at all.
    pub fn is_enabled(&self) -> bool {
        !self.is_disabled
    }

    /// Appends what the patterns keep of `source`, a stored document.
    #[inline]
    pub fn write_source(&self, output: &mut Vec<u8>, source: &[u8]) -> Result<()> {
        write_filtered_source(output, source, &self.includes, &self.excludes)
    }
}

/// What responses may show of `source`, a stored document of an index with `mapping`.
pub fn apply_mapping_filter<'a>(mapping: &Mapping, source: &'a [u8]) -> Result<Cow<'a, [u8]>> {
    let Some(filter) = SourceFilter::from_mapping(mapping) else { return Ok(source.into()) };
    let mut output = Vec::new();
    filter.write_source(&mut output, source).map(|()| output.into())
}

pub(crate) fn weigh_patterns<'a>(patterns: impl Iterator<Item = &'a String>) -> usize {
    patterns
        .map(|pattern| if pattern.contains('*') { 8 + pattern.len() / 4 } else { 1 + pattern.len() / 32 })
        .sum::<usize>()
        / 32
}

fn read_patterns(node: Node) -> Result<Vec<String>> {
    if node.iterate_elements().len() > MAX_QUERY_CLAUSES {
        return Err(node.create_error(
            ErrorKind::LimitExceeded,
            format_args!("[_source] has more than the limit of {MAX_QUERY_CLAUSES} patterns"),
        ));
    }
    node.read_strings()
}
