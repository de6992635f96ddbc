//! `json`, `kv` and `csv`.

use std::borrow::Cow;

use dunlin_core::{ErrorKind, HashMap, HashSet, Result};
use dunlin_json::{Node, ObjectReader};
use dunlin_pattern::Regex;

use super::text::{remove_trailing_empty_parts, split_text};
use super::{Compiler, FieldPair, SourceField, Transform};
use crate::document::{Document, Insertion, create_field_error};
use crate::path::{FieldName, Path, Root};
use crate::removal::Removals;
use crate::template::ValueTemplate;
use crate::value::Value;

pub(super) struct JsonProcessor {
    fields: FieldPair,
    adds_to_root: bool,
    merges_objects: bool,
    keeps_last_value: bool,
}

impl Transform for JsonProcessor {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        let adds_to_root = options.take_flag("add_to_root")?;
        if adds_to_root && options.has_key("target_field") {
            return Err(options
                .node
                .create_invalid_error("[target_field] and [add_to_root] exclude each other"));
        }
        let strategy =
            options.take_choice("add_to_root_conflict_strategy", &[("replace", false), ("merge", true)])?;
        Ok(Self {
            fields: FieldPair::take_from(options)?,
            adds_to_root,
            merges_objects: strategy == Some(true),
            keeps_last_value: options.take_flag("allow_duplicate_keys")?,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        self.fields.record_overwrite(removals);
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let path = self.fields.source.name.resolve_path(document)?;
        let value = match document.find_value(path)? {
            Some(Value::Null) => Value::Null,
            _ => match self.fields.source.copy_value(document)? {
                None => return Ok(()),
                Some((_, Value::Array(_) | Value::Object(_))) => {
                    return Err(create_field_error(path, "is not a string"));
                }
                Some((_, Value::String(text))) => {
                    Value::parse(text.as_bytes(), document.arena, self.keeps_last_value).map_err(|error| {
                        match error.kind {
                            ErrorKind::InvalidDocument => {
                                create_field_error(path, format_args!("has {error}"))
                            }
                            _ => error,
                        }
                    })?
                }
                Some((_, scalar)) => scalar,
            },
        };
        if !self.adds_to_root {
            return self.fields.set_target(document, value);
        }
        document.record_addition(value.measure_size().0)?;
        let root = &mut document.roots[Root::Source as usize];
        document.budget.charge_steps(root.count_children() * size_of::<Value>())?;
        match (root, value) {
            (root, value @ Value::Object(_)) if self.merges_objects => {
                root.merge_with(value, &|earlier, value| *earlier = value)?
            }
            (Value::Object(members), Value::Object(additions)) => {
                let member_indexes = HashMap::from_iter(members.iter().map(|member| member.0).zip(0..));
                for (key, value) in additions {
                    match member_indexes.get(key) {
                        Some(&index) => members[index].1 = value,
                        None => members.push((key, value)),
                    }
                }
            }
            _ => {
                return Err(create_field_error(
                    path,
                    "cannot be added to the root, since its JSON is not an object",
                ));
            }
        }
        document.changed_roots[Root::Source as usize] = true;
        Ok(())
    }
}

pub(super) struct KeyValue {
    source: SourceField,
    target: Option<FieldName>,
    field_separator: Regex,
    value_separator: Regex,
    included_keys: Option<HashSet<String>>,
    excluded_keys: HashSet<String>,
    prefix: String,
    /// Its first group is a key without the characters of `trim_key` around it.
    trimmed_key: Option<Regex>,
    trimmed_value: Option<Regex>,
    strips_brackets: bool,
}

fn apply_trimming<'a>(pattern: Option<&Regex>, text: &'a str, document: &mut Document) -> Result<&'a str> {
    let Some(pattern) = pattern else { return Ok(text) };
    let range = pattern.find_match(text, 0, document.captures, document.budget)?;
    Ok(&text[range.and_then(|_| document.captures.get_range(1)).unwrap_or_default()])
}

impl Transform for KeyValue {
    fn take_from(options: &mut ObjectReader, compiler: &mut Compiler) -> Result<Self> {
        let read_keys = |node: Node| node.read_strings().map(HashSet::from_iter);
        let mut take_trimming = |key| {
            options.take_value(key, |node| {
                let characters = node.read_text()?;
                node.locate_error(
                    compiler.compile_regex(&format!("(?s)^[{characters}]*+(.*(?![{characters}]).)")),
                )
            })
        };
        Ok(Self {
            trimmed_key: take_trimming("trim_key")?,
            trimmed_value: take_trimming("trim_value")?,
            source: SourceField::take_from(options)?,
            target: options.take_value("target_field", FieldName::read)?,
            field_separator: compiler.read_regex(options.require_node("field_split")?)?,
            value_separator: compiler.read_regex(options.require_node("value_split")?)?,
            included_keys: options.take_value("include_keys", read_keys)?,
            excluded_keys: options.take_value("exclude_keys", read_keys)?.unwrap_or_default(),
            prefix: options.take_value("prefix", Node::read_string)?.unwrap_or_default(),
            strips_brackets: options.take_flag("strip_brackets")?,
        })
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let Some((path, text)) = self.source.read_text(document)? else { return Ok(()) };
        let target = self.target.as_ref().map(|target| target.resolve_path(document)).transpose()?;
        let mut pairs = split_text(text, &self.field_separator, usize::MAX, document)?;
        remove_trailing_empty_parts(&mut pairs);
        for pair in pairs {
            let [key, mut value] = split_text(pair, &self.value_separator, 2, document)?[..] else {
                return Err(create_field_error(path, "has a part without [value_split]"));
            };
            let key = apply_trimming(self.trimmed_key.as_ref(), key, document)?;
            if self.excluded_keys.contains(key)
                || self.included_keys.as_ref().is_some_and(|keys| !keys.contains(key))
            {
                continue;
            }
            if self.strips_brackets {
                value = value.strip_prefix(['(', '[', '<', '"', '\'']).unwrap_or(value);
                value = value.strip_suffix([')', ']', '>', '"', '\'']).unwrap_or(value);
            }
            let value = Value::String(apply_trimming(self.trimmed_value.as_ref(), value, document)?);
            let path = match target {
                Some(target) => Path {
                    keys: document.store_text([target.keys, ".", &self.prefix, key].concat())?,
                    ..target
                },
                None if self.prefix.is_empty() => Path::from_extracted_name(key),
                None => Path::from_extracted_name(document.store_text([&self.prefix, key].concat())?),
            };
            document.insert_value(path, value, Insertion::Append)?;
        }
        Ok(())
    }
}

pub(super) struct Csv {
    source: SourceField,
    targets: Vec<FieldName>,
    separator: char,
    quote: char,
    trims: bool,
    empty_value: Option<ValueTemplate>,
}

impl Csv {
    /// Returns the first cell, and the text after its separator. `None` if a quote is misplaced.
    fn read_cell<'a>(&self, text: &'a str) -> Option<(Cow<'a, str>, Option<&'a str>)> {
        let is_padding = |character| matches!(character, ' ' | '\t') && character != self.separator;
        let Some(quoted) = text.trim_start_matches(is_padding).strip_prefix(self.quote) else {
            let (cell, rest) =
                text.split_once(self.separator).map_or((text, None), |(cell, rest)| (cell, Some(rest)));
            let cell = if self.trims { cell.trim_matches(is_padding) } else { cell };
            return (!cell.contains([self.quote, '\n', '\r'])).then_some((cell.into(), rest));
        };
        let (first_part, mut rest) = quoted.split_once(self.quote)?;
        let mut cell = Cow::Borrowed(first_part);
        while let Some(continuation) = rest.strip_prefix(self.quote) {
            let part;
            (part, rest) = continuation.split_once(self.quote)?;
            cell.to_mut().push(self.quote);
            cell.to_mut().push_str(part);
        }
        match rest.trim_start_matches(is_padding) {
            "" => Some((cell, None)),
            rest => Some((cell, Some(rest.strip_prefix(self.separator)?))),
        }
    }
}

impl Transform for Csv {
    fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
        let read_character = |node: Node| {
            node.read_text()?.parse().map_err(|_| node.create_invalid_error("expected one character"))
        };
        let node = options.require_node("target_fields")?;
        let targets = node.read_list(FieldName::read)?;
        if targets.is_empty() {
            return Err(node.create_invalid_error("the list is empty"));
        }
        Ok(Self {
            source: SourceField::take_from(options)?,
            targets,
            separator: options.take_value("separator", read_character)?.unwrap_or(','),
            quote: options.take_value("quote", read_character)?.unwrap_or('"'),
            trims: options.take_flag("trim")?,
            empty_value: options.take_value("empty_value", ValueTemplate::read)?,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        self.targets.iter().for_each(|target| removals.record_overwrite(target.get_literal()));
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let Some((path, text)) = self.source.read_text(document)? else { return Ok(()) };
        let mut rest = Some(text);
        for target in &self.targets {
            let Some(text) = rest.filter(|text| !text.is_empty()) else { break };
            let cell;
            (cell, rest) = self
                .read_cell(text)
                .ok_or_else(|| create_field_error(path, "has a misplaced quote or line break"))?;
            let value = match &self.empty_value {
                _ if !cell.is_empty() => Value::String(document.store_text(cell)?),
                Some(value) => value.render_value(document)?,
                None => continue,
            };
            let target = target.resolve_path(document)?;
            document.overwrite_value(target, value)?;
        }
        Ok(())
    }
}
