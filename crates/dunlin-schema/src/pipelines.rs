//! The settings `index.default_pipeline` and `index.final_pipeline`. They are part of the mapping, so that an index's
//! shards refuse the lines of a node that has not learned of a change.

use std::hash::Hash;

use crate::{Mapping, RuleEffect};

pub const PIPELINE_SETTINGS: [&str; 2] = ["default_pipeline", "final_pipeline"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct IndexPipelines<'a> {
    pub default_pipeline: Option<&'a str>,
    pub final_pipeline: Option<&'a str>,
}

impl Mapping {
    /// Empty, or a name for each of [`PIPELINE_SETTINGS`].
    pub(crate) fn list_pipeline_names(&self) -> &[String] {
        self.rules
            .iter()
            .find(|rule| matches!(rule.effect, RuleEffect::Pipelines))
            .map_or(&[], |rule| &rule.paths)
    }

    pub fn get_pipelines(&self) -> IndexPipelines<'_> {
        let names = self.list_pipeline_names();
        let get_name = |index: usize| names.get(index).map(String::as_str).filter(|name| !name.is_empty());
        IndexPipelines { default_pipeline: get_name(0), final_pipeline: get_name(1) }
    }

    /// Takes a value for each of [`PIPELINE_SETTINGS`]. `None` keeps a pipeline, and `_none` or an empty text removes it.
    pub fn update_pipelines(&mut self, [default_pipeline, final_pipeline]: [Option<&str>; 2]) {
        let current = self.get_pipelines();
        let names =
            [default_pipeline.or(current.default_pipeline), final_pipeline.or(current.final_pipeline)];
        let names = names.map(|name| name.filter(|name| *name != "_none").unwrap_or_default().to_owned());
        self.set_path_list(RuleEffect::Pipelines, if names == ["", ""] { Vec::new() } else { names.into() });
    }

    /// Zero without a pipeline.
    pub fn hash_pipelines(&self) -> u64 {
        match self.list_pipeline_names() {
            [] => 0,
            names => {
                let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
                names.hash(&mut hasher);
                hasher.digest() | 1
            }
        }
    }
}
