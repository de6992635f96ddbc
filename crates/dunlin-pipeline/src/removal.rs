//! Decides what may be stored of a line on which a pipeline has failed. See `journal/write-outcomes.md`.
//!
//! Invariant: the result has no text that a successful run of the pipelines could have removed.

use bytes::Bytes;
use dunlin_core::{ErrorKind, HashSet, Result};

use crate::line_keys::LineKeys;
use crate::path::{Path, Root};
use crate::pipeline::PipelineSet;
use crate::{DocumentKind, Metadata, PipelineRunner, RunOutcome};

/// What the processors of one pipeline remove or overwrite. Conditions are ignored.
#[derive(Default)]
pub(crate) struct Removals {
    /// By `remove`, `gsub`, `drop` and `foreach`, which need no result of another processor.
    filtered: AffectedFields,
    overwritten: AffectedFields,
    /// The last keys of the fields whose text becomes an object, so that a removal below them affects it.
    expanded_keys: Vec<String>,
    /// Each with whether it may be missing.
    called_pipelines: Vec<(String, bool)>,
    /// The strings of a line may then hold further keys.
    pub parses_json: bool,
}

#[derive(Default)]
struct AffectedFields {
    has_any_field: bool,
    /// For each field, the keys that a line must have to be affected.
    keys: Vec<Vec<String>>,
    /// Those above any of the fields.
    parent_keys: HashSet<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Removal {
    None,
    Filter,
    Overwrite,
}

impl AffectedFields {
    fn add_field(&mut self, name: Option<&str>) {
        match name.map(Path::parse) {
            Some(path) if path.root == Root::Ingest || (path.root, path.keys) == (Root::Metadata, "_id") => {}
            Some(path) if path.root == Root::Source => {
                self.parent_keys.extend(path.keys.rsplit('.').skip(1).map(str::to_owned));
                // Below the root, a number may select an array's element.
                let keys = path.list_keys().filter(|key| key.parse::<usize>().is_err());
                self.keys.extend(keys.last().or(path.list_keys().next()).map(|key| vec![key.to_owned()]));
            }
            // Another `_index` has other pipelines.
            _ => self.has_any_field = true,
        }
    }

    fn is_empty(&self) -> bool {
        !self.has_any_field && self.keys.is_empty()
    }

    fn affects_line(&self, line: &LineKeys) -> bool {
        // `message` holds a line that has no keys.
        self.has_any_field
            || self.keys.iter().any(|keys| keys.iter().all(|key| key == "message" || line.may_have_key(key)))
    }
}

impl Removals {
    /// In each of these methods, `name` is `None` if the document determines it.
    pub fn record_filter(&mut self, name: Option<&str>) {
        self.filtered.add_field(name);
    }

    pub fn record_overwrite(&mut self, name: Option<&str>) {
        self.overwritten.add_field(name);
    }

    /// For a `target_field`, whose last key is often that of its source, as in `level` and `log.level`.
    pub fn record_target(&mut self, name: Option<&str>) {
        match name.map(Path::parse).filter(|path| path.root == Root::Source && path.keys.contains('.')) {
            Some(path) => {
                let keys = path.list_keys().filter(|key| key.parse::<usize>().is_err());
                self.overwritten.keys.push(keys.map(str::to_owned).collect());
            }
            None => self.record_overwrite(name),
        }
    }

    pub fn record_expansion(&mut self, name: Option<&str>) {
        self.expanded_keys.extend(name.and_then(|name| name.rsplit('.').next()).map(str::to_owned));
    }

    pub fn record_call(&mut self, name: Option<&str>, may_be_missing: bool) {
        self.overwritten.has_any_field |= name.is_none();
        self.called_pipelines.extend(name.map(|name| (name.to_owned(), may_be_missing)));
    }

    pub fn is_empty(&self) -> bool {
        self.filtered.is_empty() && self.overwritten.is_empty() && self.called_pipelines.is_empty()
    }

    pub fn merge_from(&mut self, other: Self) {
        for (own, added) in [(&mut self.filtered, other.filtered), (&mut self.overwritten, other.overwritten)]
        {
            own.has_any_field |= added.has_any_field;
            own.keys.extend(added.keys);
            own.parent_keys.extend(added.parent_keys);
        }
        self.expanded_keys.extend(other.expanded_keys);
        self.called_pipelines.extend(other.called_pipelines);
        self.parses_json |= other.parses_json;
    }

    fn classify_line(&self, line: &LineKeys) -> Removal {
        if self.overwritten.affects_line(line) {
            Removal::Overwrite
        } else if self.filtered.affects_line(line) || (line.is_plain_text() && !self.filtered.is_empty()) {
            Removal::Filter
        } else {
            Removal::None
        }
    }
}

impl PipelineSet {
    /// What the pipelines `names`, and those that they call, could do to `source`, which need not be JSON.
    fn find_removal(&self, names: &[impl AsRef<str>], source: &[u8]) -> Result<Removal> {
        let mut pending_names = Vec::from_iter(names.iter().map(AsRef::as_ref));
        let (mut visited_names, mut all_removals) = (HashSet::default(), Vec::new());
        while let Some(name) = pending_names.pop() {
            let removals = &self.get_pipeline(name)?.removals;
            for (name, may_be_missing) in &removals.called_pipelines {
                if (!may_be_missing || self.has_pipeline(name)) && visited_names.insert(name) {
                    pending_names.push(name);
                }
            }
            all_removals.push(removals);
        }
        let line = LineKeys::new(source, all_removals.iter().any(|removals| removals.parses_json));
        let is_removed_below = |key: &String| {
            let mut fields =
                all_removals.iter().flat_map(|removals| [&removals.filtered, &removals.overwritten]);
            fields.any(|fields| fields.parent_keys.contains(key)) && line.may_have_key(key)
        };
        let is_expansion_affected =
            all_removals.iter().flat_map(|removals| &removals.expanded_keys).any(is_removed_below);
        let least_removal = if is_expansion_affected { Removal::Filter } else { Removal::None };
        Ok(all_removals
            .iter()
            .map(|removals| removals.classify_line(&line))
            .fold(least_removal, Removal::max))
    }
}

/// For a line that is not JSON because its sender did not escape the string of its last member. The result is JSON unless
/// the line has another error. `None` if a quote in that string may be its real end, since another field could follow.
fn escape_last_string(line: &[u8]) -> Option<Bytes> {
    serde_json::from_slice::<serde::de::IgnoredAny>(line).err()?;
    let text = str::from_utf8(line).ok()?.trim_end().strip_suffix('}')?.trim_end().strip_suffix('"')?;
    let value = text.rsplit_once(r#"":"#)?.1.trim_start().strip_prefix('"')?;
    let (mut output, mut characters) = (text[..text.len() - value.len()].to_owned(), value.chars());
    while let Some(character) = characters.next() {
        match (character, characters.as_str()) {
            ('"', rest) if rest.trim_start().starts_with([',', ':', '}']) => return None,
            // `\token` may be a tab and `oken`, or literal text. The wrong reading would hide it from a redaction.
            ('\\', rest) if rest.starts_with(['b', 'f', 'n', 'r', 't']) => return None,
            ('\\', rest)
                if rest.starts_with(['"', '\\', '/'])
                    || matches!(rest.as_bytes().get(..5), Some([b'u', digits @ ..]) if digits.iter().all(u8::is_ascii_hexdigit)) =>
            {
                output.extend([character, characters.next()?])
            }
            ('"' | '\\', _) => output.extend(['\\', character]),
            (..' ', _) => output += &format!("\\u{:04x}", u32::from(character)),
            _ => output.push(character),
        }
    }
    Some((output + r#""}"#).into())
}

impl PipelineRunner<'_> {
    /// Returns what may be stored of `source`, which has failed in the first of the pipelines `names` and has not passed
    /// the others. Empty if no part may be. Fails with `PipelineMissing` if one of them, or one that they call, is.
    pub fn redact_failed_source(
        &mut self,
        names: &[impl AsRef<str>],
        mut source: Bytes,
        metadata: &Metadata,
    ) -> Result<Bytes> {
        let pipelines = self.pipelines;
        match pipelines.find_removal(names, &source)? {
            Removal::None => return Ok(source),
            Removal::Filter => source = escape_last_string(&source).unwrap_or(source),
            Removal::Overwrite => return Ok(Bytes::new()),
        }
        for name in names {
            let (pipeline, mut output) = (pipelines.get_pipeline(name.as_ref())?, Vec::new());
            match self.run_pipeline(
                pipeline,
                &source,
                DocumentKind::Failed,
                &mut metadata.clone(),
                &mut output,
            ) {
                Ok(RunOutcome::Unchanged) => {}
                Ok(RunOutcome::Changed) => source = output.into(),
                Err(error) if error.kind.is_transient() || error.kind == ErrorKind::Cancelled => {
                    return Err(error);
                }
                Ok(RunOutcome::Dropped) | Err(_) => return Ok(Bytes::new()),
            }
        }
        Ok(source)
    }
}
