//! Decides, without running a pipeline, whether it could remove any of a line's text.

use dunlin_core::{HashSet, Result};

use crate::path::{Path, Root};
use crate::pipeline::PipelineSet;

/// What the processors of one pipeline remove or overwrite. Conditions are ignored.
#[derive(Default)]
pub(crate) struct Removals {
    pub affects_any_line: bool,
    /// The last key of each overwritten field.
    keys: Vec<String>,
    called_pipelines: Vec<String>,
}

impl Removals {
    /// `name` is `None` if the document determines it.
    pub fn record_overwrite(&mut self, name: Option<&str>) {
        match name.map(Path::parse) {
            Some(path) if path.root == Root::Ingest || (path.root, path.keys) == (Root::Metadata, "_id") => {}
            Some(path) if path.root == Root::Source => {
                // A number selects an array's element, and is no key.
                let keys = path.list_keys().filter(|key| key.parse::<usize>().is_err());
                self.keys.push(keys.last().unwrap_or_default().to_owned());
            }
            // Another `_index` has other pipelines.
            _ => self.affects_any_line = true,
        }
    }

    /// `name` is `None` if the document determines it.
    pub fn record_call(&mut self, name: Option<&str>) {
        self.affects_any_line |= name.is_none();
        self.called_pipelines.extend(name.map(str::to_owned));
    }

    fn affects_line(&self, line: &str) -> bool {
        // An escape can spell any key, and `message` holds a line that has no keys.
        let is_overwritten = |key: &String| key == "message" || line.contains(key) || line.contains("\\u");
        self.affects_any_line || self.keys.iter().any(is_overwritten)
    }
}

impl PipelineSet {
    /// Whether pipeline `name`, or one that it calls, could remove text from `line`, which need not be JSON.
    pub fn can_remove_text(&self, name: &str, line: &str) -> Result<bool> {
        let (mut pending_names, mut visited_names) = (vec![name], HashSet::default());
        while let Some(name) = pending_names.pop() {
            let removals = &self.get_pipeline(name)?.removals;
            if removals.affects_line(line) {
                return Ok(true);
            }
            let called_names = removals.called_pipelines.iter().map(String::as_str);
            pending_names
                .extend(called_names.filter(|&name| self.has_pipeline(name) && visited_names.insert(name)));
        }
        Ok(false)
    }
}
