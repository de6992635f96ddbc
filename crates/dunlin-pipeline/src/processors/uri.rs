//! `uri_parts`.

use dunlin_core::Result;
use dunlin_json::ObjectReader;
use dunlin_pattern::{CaptureType, Regex};
use percent_encoding::percent_decode_str;

use super::convert::convert_text;
use super::{Compiler, FieldPair, Transform, take_enabled_flag};
use crate::document::{Document, create_field_error};
use crate::removal::Removals;
use crate::value::Value;

/// The `url` crate refuses relative references, which access logs have, and normalizes paths, which hides attacks.
const URI_PATTERN: &str = concat!(
    r"(?s)^(?:([A-Za-z][A-Za-z0-9+.-]*):(?=/))?+",
    r"(?://(?:(([^/?#:]*):([^/?#]*)|[^/?#]*)@)?(\[[^\]/]*\]|[^/?#:\s]+)?(?::(\d{1,9})?)?(?=[/?#]|\z)|(?!//))",
    r"((?:[^?#]*\.([^?#./]+)|[^?#]*)(?![^?#]))(?:\?([^#]*))?(?:#(.*))?",
);
/// Of the groups of `URI_PATTERN`.
const PART_NAMES: [&str; 10] = [
    "scheme",
    "user_info",
    "username",
    "password",
    "domain",
    "port",
    "path",
    "extension",
    "query",
    "fragment",
];

pub(super) struct UriParts {
    fields: FieldPair,
    pattern: Regex,
    keeps_original: bool,
    removes_source: bool,
}

impl Transform for UriParts {
    fn take_from(options: &mut ObjectReader, compiler: &mut Compiler) -> Result<Self> {
        Ok(Self {
            fields: FieldPair::take_with_default_target(options, "url")?,
            pattern: compiler.compile_regex(URI_PATTERN)?,
            keeps_original: take_enabled_flag(options, "keep_original")?,
            removes_source: options.take_flag("remove_if_successful")?,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        if self.removes_source {
            removals.record_overwrite(None);
        }
        removals.record_overwrite(self.fields.target.get_literal());
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let Some((path, text)) = self.fields.source.read_text(document)? else { return Ok(()) };
        let is_match = self.pattern.find_match(text, 0, document.captures, document.budget)?.is_some();
        if !is_match || document.captures.get_range(1).is_none() && text.contains(' ') {
            return Err(create_field_error(path, "is not a URI"));
        }
        let mut members = Vec::from_iter(self.keeps_original.then_some(("original", Value::String(text))));
        for (name, group) in PART_NAMES.into_iter().zip(1..) {
            let Some(part) = document.captures.get_range(group).map(|range| &text[range]) else { continue };
            let value = match name {
                "port" => convert_text(part, CaptureType::Integer, document).unwrap_or_default(),
                "domain" => Value::String(part),
                _ => Value::String(document.store_text(percent_decode_str(part).decode_utf8_lossy())?),
            };
            members.push((name, value));
        }
        let target = self.fields.target.resolve_path(document)?;
        let removed_value = if self.removes_source { document.remove_value(path)? } else { None };
        document.overwrite_value(target, Value::Object(members)).or_else(|error| {
            removed_value.map_or(Ok(()), |value| document.set_value(path, value)).and(Err(error))
        })
    }
}
