//! A document while a pipeline runs.
//!
//! Invariant: every access is charged to the budget, and every addition is checked against the limits of size and depth.

use std::borrow::Cow;

use bumpalo::Bump;
use dunlin_core::limits::{MAX_DOCUMENT_BYTES, MAX_DOCUMENT_DEPTH};
use dunlin_core::{Error, Result, format_error};
use dunlin_json::JsonWriter;
use dunlin_pattern::{Captures, WorkBudget};

use crate::dotted_keys::{Location, list_dotted_locations};
use crate::path::{Path, Root};
use crate::value::{Value, create_depth_error, store_text};

/// Of all texts and values that the processors of one document create, whether or not it keeps them.
const MAX_ADDED_BYTES: usize = 8 * MAX_DOCUMENT_BYTES;

/// The fields `_index` and `_id`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Metadata<'a> {
    pub index: Cow<'a, str>,
    pub id: Option<Cow<'a, str>>,
}

pub(crate) struct Document<'a> {
    /// By `Root`. Each is an object.
    pub roots: [Value<'a>; 3],
    pub arena: &'a Bump,
    pub budget: &'a mut WorkBudget,
    pub captures: &'a mut Captures,
    /// In UTC, at the time of ingestion.
    pub current_year: i16,
    /// See `DocumentKind::Partial`.
    pub is_partial: bool,
    /// The document that the partial one updates, if it has been read.
    pub stored_source: Option<Value<'a>>,
    /// The running processor, or one that encloses it, has a condition that reads an unknown field.
    pub is_condition_assumed: bool,
    /// The fields of a partial document whose value a skipped `set` or `append` would have copied.
    pub uncopied_fields: Vec<&'a str>,
    /// The names of the fields that a processor has read from a key with periods.
    pub dotted_sources: Vec<String>,
    /// The last keys of the fields that were set under an assumed condition.
    pub assumed_keys: Vec<&'a str>,
    /// A processor has succeeded only because the document is partial, and no handler has been checked for that.
    pub has_skipped_failure: bool,
    /// By `Root`.
    pub changed_roots: [bool; 3],
    pub added_bytes: usize,
}

/// What happens to a field that exists.
#[derive(Clone, Copy)]
pub(crate) enum Insertion {
    Replace,
    Append,
}

impl Insertion {
    /// Returns whether `target` has changed.
    fn apply_to<'a>(self, target: &mut Value<'a>, value: Value<'a>) -> bool {
        match self {
            Self::Replace if *target == value => return false,
            Self::Replace => *target = value,
            Self::Append => target.append_values(value),
        }
        true
    }
}

pub(crate) fn check_length(byte_count: usize) -> Result<()> {
    match byte_count > MAX_DOCUMENT_BYTES {
        true => {
            Err(format_error!(LimitExceeded, "the document exceeds the limit of {MAX_DOCUMENT_BYTES} bytes"))
        }
        false => Ok(()),
    }
}

pub(crate) fn create_field_error(path: Path, cause: impl std::fmt::Display) -> Error {
    format_error!(InvalidArgument, "field [{:.255}] {cause}", path.label)
}

/// No handler catches it, since the skipped processor may be a redaction.
pub(crate) fn create_unknown_field_error(name: &str) -> Error {
    format_error!(
        Validation,
        "the result depends on the field [{name:.255}], so [doc] of an update must have it"
    )
}

/// No handler catches it either.
pub(crate) fn create_assumption_error() -> Error {
    format_error!(
        Validation,
        "the result depends on a condition or a failure that a missing field decides, so [doc] of an update must have that field"
    )
}

/// The index of the member or the element `key`.
#[inline]
fn find_child_index(parent: &Value, key: &str, budget: &mut WorkBudget) -> Result<Option<usize>> {
    Ok(match parent {
        Value::Object(members) => {
            budget.charge_steps(members.len() * (1 + key.len() / 32))?;
            members.iter().position(|member| member.0 == key)
        }
        _ => key.parse().ok().filter(|&index| index < parent.count_children()),
    })
}

fn get_child<'a, 'b>(parent: &'b mut Value<'a>, index: Option<usize>) -> Option<&'b mut Value<'a>> {
    parent.get_descendant(&[index?])
}

fn find_descendant<'a, 'b>(
    root: &'b mut Value<'a>,
    path: Path,
    budget: &mut WorkBudget,
) -> Result<Option<&'b mut Value<'a>>> {
    let mut value = root;
    for key in path.list_keys() {
        let index = find_child_index(value, key, budget)?;
        let Some(child) = get_child(value, index) else { return Ok(None) };
        value = child;
    }
    Ok(Some(value))
}

impl<'a> Document<'a> {
    /// Empty if the field can only be nested.
    fn list_locations(&mut self, path: Path) -> Result<Vec<Location>> {
        let locations = list_dotted_locations(&self.roots[path.root as usize], path.keys, self.budget)?;
        Ok(match path.spelling {
            Some(index) => locations.into_iter().skip(index).take(1).collect(),
            None => locations,
        })
    }

    /// A path for each spelling of the field, which reads and writes it in place. Empty if it can only be nested.
    pub fn list_spellings(&mut self, path: Path<'a>) -> Result<Vec<Path<'a>>> {
        Ok((0..self.list_locations(path)?.len())
            .map(|index| Path { spelling: Some(index), ..path })
            .collect())
    }

    /// Of several spellings, selects the most nested one that is not null.
    pub fn select_spelling<'b>(&mut self, path: Path<'b>) -> Result<Path<'b>> {
        let locations = self.list_locations(path)?;
        let root = &mut self.roots[path.root as usize];
        let rank_location = |&index: &usize| {
            (!matches!(root.get_descendant(&locations[index]), Some(Value::Null)), locations[index].len())
        };
        Ok(Path { spelling: path.spelling.or((0..locations.len()).max_by_key(rank_location)), ..path })
    }

    pub fn find_value(&mut self, path: Path) -> Result<Option<&Value<'a>>> {
        let path = self.select_spelling(path)?;
        if path.spelling.is_none() {
            return self.find_nested_value(path);
        }
        let (location, root) = (self.list_locations(path)?.pop(), &mut self.roots[path.root as usize]);
        Ok(location.and_then(|location| root.get_descendant(&location)).map(|value| &*value))
    }

    /// Whether a value that is no object lies above `path`, at a name of over `min_length` bytes.
    pub fn has_scalar_parent(&mut self, path: Path, min_length: usize) -> Result<bool> {
        for (length, _) in path.keys.match_indices('.').filter(|(length, _)| *length > min_length) {
            match self.find_nested_value(Path { keys: &path.keys[..length], ..path })? {
                Some(Value::Object(_)) => {}
                parent => return Ok(parent.is_some()),
            }
        }
        Ok(false)
    }

    /// Each period of `path` separates two keys.
    pub fn find_nested_value(&mut self, path: Path) -> Result<Option<&Value<'a>>> {
        Ok(find_descendant(&mut self.roots[path.root as usize], path, self.budget)?.map(|value| &*value))
    }

    /// Whether `name` is missing here, although the stored document may have it, or has an assumed value.
    pub fn is_unknown_variable(&mut self, name: &str) -> Result<bool> {
        Ok(self.is_partial
            && Path::parse(name).root == Root::Source
            && (self.find_value(Path::parse(name))?.is_none() || self.has_assumed_value(Path::parse(name))))
    }

    /// Whether the stored document has been read, and has no value for `name`.
    pub fn is_absent_from_stored_source(&mut self, name: &str) -> Result<bool> {
        let Some(stored_source) = self.stored_source.take() else { return Ok(false) };
        let partial_source = std::mem::replace(&mut self.roots[Root::Source as usize], stored_source);
        let result = self
            .find_value(Path::parse(name))
            .map(|value| matches!(value, None | Some(Value::Null | Value::String(""))));
        self.stored_source = Some(std::mem::replace(&mut self.roots[Root::Source as usize], partial_source));
        result
    }

    pub fn copy_value(&mut self, path: Path) -> Result<Option<Value<'a>>> {
        // The assumed change may have hidden text from this processor. A selected spelling belongs to the running one.
        if !self.assumed_keys.is_empty() && path.spelling.is_none() && self.has_assumed_value(path) {
            return Err(create_assumption_error());
        }
        let path = self.select_spelling(path)?;
        if path.spelling.is_some() && !self.is_dotted_source(path)? {
            self.dotted_sources.push(path.keys.to_owned());
        }
        let byte_count = self.find_value(path)?.map_or(0, |value| value.measure_size().0);
        self.budget.charge_steps(byte_count)?;
        Ok(self.find_value(path)?.cloned())
    }

    pub fn record_addition(&mut self, byte_count: usize) -> Result<()> {
        self.added_bytes += byte_count;
        if self.added_bytes > MAX_ADDED_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "processing exceeds the limit of {MAX_ADDED_BYTES} added bytes for one document"
            ));
        }
        self.budget.charge_steps(byte_count)
    }

    pub fn store_text(&mut self, text: impl Into<Cow<'a, str>>) -> Result<&'a str> {
        let text = text.into();
        self.record_addition(if let Cow::Owned(text) = &text { text.len() } else { 0 })?;
        Ok(store_text(self.arena, text))
    }

    fn is_dotted_source(&mut self, path: Path) -> Result<bool> {
        self.budget.charge_steps(self.dotted_sources.len() * (1 + path.keys.len() / 32))?;
        Ok(self.dotted_sources.iter().any(|keys| keys == path.keys))
    }

    /// Sets the spelling that `path` selects or that a processor has read, since `value` may be its redaction. Otherwise
    /// sets the nested one, with the missing objects above it.
    pub fn set_value(&mut self, mut path: Path<'a>, value: Value<'a>) -> Result<()> {
        if self.is_dotted_source(path)? {
            path = self.select_spelling(path)?;
        }
        match path.spelling {
            Some(_) => self.set_spellings(path, value),
            None => self.insert_value(path, value, Insertion::Replace),
        }
    }

    /// Leaves no spelling of the field with its earlier value, which `value` may be meant to hide.
    pub fn overwrite_value(&mut self, path: Path<'a>, value: Value<'a>) -> Result<()> {
        match self.is_dotted_source(path)? && self.list_locations(path)?.len() == 1 {
            true => self.set_value(path, value),
            false => self.set_spellings(path, value),
        }
    }

    /// As [`Self::set_value`], and also overwrites the other spellings, whose values a `set` may be meant to hide.
    pub fn set_spellings(&mut self, path: Path<'a>, value: Value<'a>) -> Result<()> {
        let locations = self.list_locations(path)?;
        for location in &locations {
            let (byte_count, depth) = value.measure_size();
            self.record_addition(byte_count)?;
            if depth + location.len() > MAX_DOCUMENT_DEPTH {
                return Err(create_depth_error());
            }
            let target = self.roots[path.root as usize].get_descendant(location);
            let is_changed = target.is_some_and(|target| Insertion::Replace.apply_to(target, value.clone()));
            if is_changed {
                self.record_change(path);
            }
        }
        if !locations.is_empty() && (path.spelling.is_some() || self.has_scalar_parent(path, 0)?) {
            return Ok(());
        }
        self.insert_value(path, value, Insertion::Replace)
    }

    /// Each period of `path` separates two keys.
    pub fn insert_value(&mut self, path: Path<'a>, value: Value<'a>, insertion: Insertion) -> Result<()> {
        let (byte_count, mut depth) = value.measure_size();
        self.record_addition(byte_count + path.keys.len() + size_of::<Value>())?;
        if path.keys.is_empty() {
            return Err(create_field_error(path, "has an empty name"));
        }
        let (mut target, mut is_new) = (&mut self.roots[path.root as usize], false);
        for key in path.list_keys() {
            depth += 1;
            if depth > MAX_DOCUMENT_DEPTH {
                return Err(create_depth_error());
            }
            let mut index = find_child_index(target, key, self.budget)?;
            if let (None, Value::Object(members)) = (index, &mut *target) {
                (index, is_new) = (Some(members.len()), true);
                members.push((key, Value::Object(Vec::new())));
            }
            target = get_child(target, index).ok_or_else(|| {
                create_field_error(path, "cannot be set, since its parent is not an object")
            })?;
        }
        let is_changed = if is_new { Insertion::Replace } else { insertion }.apply_to(target, value);
        if is_new || is_changed {
            self.record_change(path);
        }
        Ok(())
    }

    fn record_change(&mut self, path: Path<'a>) {
        self.changed_roots[path.root as usize] = true;
        if self.is_condition_assumed && path.root == Root::Source && !self.has_assumed_value(path) {
            self.assumed_keys.extend(path.keys.rsplit('.').next());
        }
    }

    fn has_assumed_value(&self, path: Path) -> bool {
        path.keys.rsplit('.').next().is_some_and(|key| self.assumed_keys.contains(&key))
    }

    /// Returns `error`, unless the document is partial: the stored one may have the field that this one lacks.
    pub fn fail_if_whole(&mut self, error: impl FnOnce() -> Error) -> Result<()> {
        self.has_skipped_failure |= self.is_partial;
        if self.is_partial { Ok(()) } else { Err(error()) }
    }

    /// Removes every spelling, unless `path` selects one.
    pub fn remove_value(&mut self, path: Path) -> Result<Option<Value<'a>>> {
        let (locations, root) = (self.list_locations(path)?, &mut self.roots[path.root as usize]);
        // From the end, so that no removal moves another location.
        let mut values =
            Vec::from_iter(locations.iter().rev().filter_map(|location| root.remove_descendant(location)));
        if let Some(value) = values.pop() {
            self.changed_roots[path.root as usize] = true;
            return Ok(Some(value));
        }
        match path.keys.rsplit_once('.') {
            Some((keys, key)) => self.remove_child(path.root, Some(Path { keys, ..path }), key),
            None => self.remove_child(path.root, None, path.keys),
        }
    }

    /// Removes `key`, which may have periods, from the value at `parent`, or else from `root`.
    pub fn remove_child(&mut self, root: Root, parent: Option<Path>, key: &str) -> Result<Option<Value<'a>>> {
        let root_value = &mut self.roots[root as usize];
        let parent = match parent {
            Some(path) => find_descendant(root_value, path, self.budget)?,
            None => Some(root_value),
        };
        let Some(parent) = parent else { return Ok(None) };
        self.budget.charge_steps(parent.count_children())?;
        let value =
            find_child_index(parent, key, self.budget)?.and_then(|index| parent.remove_descendant(&[index]));
        self.changed_roots[root as usize] |= value.is_some();
        Ok(value)
    }

    /// Sets the field, or with `None` removes it. Returns its earlier value.
    pub fn replace_value(&mut self, path: Path<'a>, value: Option<Value<'a>>) -> Result<Option<Value<'a>>> {
        let earlier = self.remove_value(path)?;
        value.map_or(Ok(()), |value| self.set_value(path, value)).map(|()| earlier)
    }

    pub fn write_root(&self, root: Root, output: &mut Vec<u8>) {
        self.roots[root as usize].write_json(&mut JsonWriter { output });
    }

    /// Copies the changes of `_index` and `_id` to `metadata`.
    pub fn update_metadata(&mut self, metadata: &mut Metadata) -> Result<()> {
        let mut find_text = |name| match self.find_value(Path::parse(name))? {
            None | Some(Value::Null) => Ok(None),
            Some(Value::String(text) | Value::Number(text)) => Ok(Some(*text)),
            Some(_) => Err(create_field_error(Path::parse(name), "is not a string")),
        };
        let index =
            find_text("_index")?.ok_or_else(|| create_field_error(Path::parse("_index"), "is missing"))?;
        let id = find_text("_id")?;
        if metadata.index != index {
            metadata.index = index.to_owned().into();
        }
        if metadata.id.as_deref() != id {
            metadata.id = id.map(|id| id.to_owned().into());
        }
        Ok(())
    }
}
