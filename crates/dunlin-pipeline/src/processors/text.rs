//! `lowercase`, `uppercase`, `trim`, `split` and `gsub`.

use dunlin_core::Result;
use dunlin_json::ObjectReader;
use dunlin_pattern::Regex;

use super::{Compiler, FieldPair, Transform, require_text};
use crate::document::{Document, check_length};
use crate::removal::Removals;
use crate::value::Value;

macro_rules! define_text_processor {
    ($name:ident, $convert:path) => {
        pub(super) struct $name(FieldPair);

        impl Transform for $name {
            fn take_from(options: &mut ObjectReader, _: &mut Compiler) -> Result<Self> {
                FieldPair::take_from(options).map(Self)
            }

            fn record_removals(&self, removals: &mut Removals) {
                self.0.record_overwrite(removals);
            }

            fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
                self.0.convert_elements(document, |document, path, value| {
                    document.store_text($convert(require_text(path, value)?)).map(Value::String)
                })
            }
        }
    };
}

define_text_processor!(Lowercase, str::to_lowercase);
define_text_processor!(Uppercase, str::to_uppercase);
define_text_processor!(Trim, crate::value::trim_text);

/// As Java's `String.split` with the limit `max_part_count`.
pub(super) fn split_text<'a>(
    text: &'a str,
    separator: &Regex,
    max_part_count: usize,
    document: &mut Document,
) -> Result<Vec<&'a str>> {
    let (mut parts, mut part_start, mut search_start) = (Vec::new(), 0, 0);
    while parts.len() + 1 < max_part_count
        && let Some(range) = separator.find_match(text, search_start, document.captures, document.budget)?
    {
        parts.extend((range.end > 0).then(|| &text[part_start..range.start]));
        (part_start, search_start) = (range.end, range.end + usize::from(range.is_empty()));
    }
    parts.push(&text[part_start..]);
    Ok(parts)
}

/// As Java's `String.split` without a limit, which keeps a text that has no separator.
pub(super) fn remove_trailing_empty_parts(parts: &mut Vec<&str>) {
    if parts.len() > 1 {
        parts.truncate(parts.iter().rposition(|part| !part.is_empty()).map_or(0, |index| index + 1));
    }
}

pub(super) struct Split {
    fields: FieldPair,
    separator: Regex,
    preserves_trailing: bool,
}

impl Transform for Split {
    fn take_from(options: &mut ObjectReader, compiler: &mut Compiler) -> Result<Self> {
        Ok(Self {
            fields: FieldPair::take_from(options)?,
            separator: compiler.read_regex(options.require_node("separator")?)?,
            preserves_trailing: options.take_flag("preserve_trailing")?,
        })
    }

    fn record_removals(&self, removals: &mut Removals) {
        removals.record_overwrite(self.fields.target.get_literal());
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        let Some((_, text)) = self.fields.source.read_text(document)? else { return Ok(()) };
        let mut parts = split_text(text, &self.separator, usize::MAX, document)?;
        if !self.preserves_trailing {
            remove_trailing_empty_parts(&mut parts);
        }
        self.fields.set_target(document, Value::Array(parts.into_iter().map(Value::String).collect()))
    }
}

pub(super) struct Substitute {
    fields: FieldPair,
    pattern: Regex,
    /// Each is a text, and the group that follows it.
    replacement: Vec<(String, Option<usize>)>,
}

/// Reads the `$1`, `${name}` and backslash escapes of Java's `Matcher.replaceAll`.
fn parse_replacement(text: &str, pattern: &Regex) -> Option<Vec<(String, Option<usize>)>> {
    let (mut parts, mut literal, mut characters) = (Vec::new(), String::new(), text.chars());
    while let Some(character) = characters.next() {
        let (group, rest) = match (character, characters.as_str()) {
            ('$', rest) if let Some(reference) = rest.strip_prefix('{') => {
                let (name, rest) = reference.split_once('}')?;
                (pattern.find_group_number(name)?, rest)
            }
            ('$', rest) => (1..=rest.bytes().take(5).take_while(u8::is_ascii_digit).count()).rev().find_map(
                |length| {
                    Some((
                        rest[..length].parse().ok().filter(|&group| group <= pattern.count_groups())?,
                        &rest[length..],
                    ))
                },
            )?,
            _ => {
                literal.push(if character == '\\' { characters.next()? } else { character });
                continue;
            }
        };
        parts.push((std::mem::take(&mut literal), Some(group)));
        characters = rest.chars();
    }
    parts.push((literal, None));
    Some(parts)
}

impl Transform for Substitute {
    fn take_from(options: &mut ObjectReader, compiler: &mut Compiler) -> Result<Self> {
        let (pattern, node) =
            (compiler.read_regex(options.require_node("pattern")?)?, options.require_node("replacement")?);
        let replacement = parse_replacement(node.read_text()?, &pattern).ok_or_else(|| {
            node.create_invalid_error(r"[$] must precede a group of the pattern, and [\] a character")
        })?;
        Ok(Self { fields: FieldPair::take_from(options)?, pattern, replacement })
    }

    fn record_removals(&self, removals: &mut Removals) {
        let (source, target) = (self.fields.source.name.get_literal(), self.fields.target.get_literal());
        if source == target { removals.record_filter(target) } else { removals.record_overwrite(target) }
    }

    fn redacts_in_place(&self) -> bool {
        self.fields.source.name.get_template().get_source() == self.fields.target.get_template().get_source()
    }

    fn transform_document<'a>(&'a self, document: &mut Document<'a>) -> Result<()> {
        self.fields.convert_elements(document, |document, path, value| {
            let (text, mut output, mut copied_length) = (require_text(path, value)?, String::new(), None);
            self.pattern.visit_matches(
                text,
                document.captures,
                document.budget,
                |range, captures, budget| {
                    output += &text[copied_length.replace(range.end).unwrap_or(0)..range.start];
                    for (literal, group) in &self.replacement {
                        let range = group.and_then(|group| captures.get_range(group));
                        output.extend([literal, &text[range.unwrap_or_default()]]);
                        check_length(output.len())?;
                    }
                    budget.charge_steps(self.replacement.len())
                },
            )?;
            Ok(Value::String(match copied_length {
                Some(length) => document.store_text(output + &text[length..])?,
                None => text,
            }))
        })
    }
}
