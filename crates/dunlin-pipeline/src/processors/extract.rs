//! `grok` and `dissect`.

use std::collections::BTreeMap;

use dunlin_core::Result;
use dunlin_json::{Node, ObjectReader};
use dunlin_pattern::{CaptureType, Dissect, Grok};

use super::convert::convert_text;
use super::{Compiler, SourceField, Transform};
use crate::document::{Document, create_field_error};
use crate::path::Path;
use crate::removal::Removals;
use crate::value::Value;

const MATCH_INDEX_FIELD: &str = "_ingest._grok_match_index";

pub(super) struct GrokProcessor {
    source: SourceField,
    grok: Grok,
}

impl Transform for GrokProcessor {
    fn take_from(options: &mut ObjectReader, compiler: &mut Compiler) -> Result<Self> {
        let (node, mut definitions) = (options.require_node("patterns")?, BTreeMap::new());
        for (name, definition) in
            options.take_value("pattern_definitions", Node::read_members)?.unwrap_or_default()
        {
            definitions.insert(name.to_owned(), definition.read_string()?);
        }
        let mut patterns = node.read_strings()?;
        if options.take_flag("trace_match")? {
            for (index, pattern) in patterns.iter_mut().enumerate() {
                *pattern = format!("(?<{MATCH_INDEX_FIELD}{index}>{pattern})");
            }
        }
        let grok = node.locate_error(Grok::compile_with(&patterns, &definitions, compiler.strictness))?;
        compiler.record_pattern(grok.estimate_memory_bytes())?;
        if options.take_choice("ecs_compatibility", &[("disabled", false), ("v1", true)])? == Some(true)
            && let Some(field) = grok.list_fields().iter().find(|field| field.is_built_in)
        {
            return Err(node.create_unsupported_error(format_args!(
                "[ecs_compatibility] with a built-in pattern that names the field [{}]",
                field.name
            )));
        }
        Ok(Self { source: SourceField::take_from(options)?, grok })
    }

    fn record_removals(&self, removals: &mut Removals) {
        self.grok.list_fields().iter().for_each(|field| removals.record_overwrite(Some(&field.name)));
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let Some((path, text)) = self.source.read_text(document)? else { return Ok(()) };
        if self.grok.extract_values(text, document.captures, document.budget)?.is_none() {
            return Err(create_field_error(path, "matches none of the grok patterns"));
        }
        for field in self.grok.list_fields() {
            let pattern_index = field.name.strip_prefix(MATCH_INDEX_FIELD);
            let path = Path::parse(pattern_index.map_or(&field.name, |_| MATCH_INDEX_FIELD));
            let mut values: Option<Value> = None;
            for text in field.list_values(text, document.captures) {
                let value = match convert_text(pattern_index.unwrap_or(text), field.capture_type, document) {
                    None if field.capture_type == CaptureType::Boolean => Value::Boolean(false),
                    None => return Err(create_field_error(path, "cannot be converted to a number")),
                    Some(value) => value,
                };
                match &mut values {
                    Some(earlier) => earlier.append_values(value),
                    None => values = Some(value),
                }
            }
            let Some(value) = values else { continue };
            document.overwrite_value(path, value)?;
        }
        Ok(())
    }
}

pub(super) struct DissectProcessor {
    source: SourceField,
    dissect: Dissect,
}

impl Transform for DissectProcessor {
    fn take_from(options: &mut ObjectReader, compiler: &mut Compiler) -> Result<Self> {
        let (node, separator) =
            (options.require_node("pattern")?, options.take_value("append_separator", Node::read_text)?);
        let dissect =
            node.locate_error(Dissect::compile(node.read_text()?, separator.unwrap_or_default()))?;
        compiler.record_pattern(dissect.estimate_memory_bytes())?;
        Ok(Self { source: SourceField::take_from(options)?, dissect })
    }

    fn record_removals(&self, removals: &mut Removals) {
        self.dissect.list_field_names().for_each(|name| removals.record_overwrite(name));
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let Some((path, text)) = self.source.read_text(document)? else { return Ok(()) };
        let fields = self.dissect.extract_fields(text, document.budget)?;
        let fields = fields.ok_or_else(|| create_field_error(path, "does not match the dissect pattern"))?;
        for ((name, text), fixed_name) in fields.zip(self.dissect.list_field_names()) {
            let value = Value::String(document.store_text(text)?);
            document
                .overwrite_value(fixed_name.map_or(Path::from_extracted_name(name), Path::parse), value)?;
        }
        Ok(())
    }
}
