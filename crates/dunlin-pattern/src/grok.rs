//! Grok: regular expressions with references to named patterns, as in `%{IP:client} %{INT:status:int}`.

use std::collections::BTreeMap;

use dunlin_core::{HashMap, Result, format_error};

use crate::regex::{Dialect, MAX_PATTERN_BYTES};
use crate::{Captures, Regex, WorkBudget};

const MAX_REFERENCE_DEPTH: usize = 32;

/// The conversion that a capture asks for. The caller applies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CaptureType {
    String,
    Integer,
    Long,
    Float,
    Double,
    Boolean,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GrokField {
    pub name: String,
    pub capture_type: CaptureType,
    /// A built-in pattern names the field, as `COMMONAPACHELOG` names `clientip`.
    pub is_built_in: bool,
    /// The first that took part in a match gives the value.
    groups: Vec<usize>,
}

#[derive(Debug)]
pub struct Grok {
    regex: Regex,
    fields: Vec<GrokField>,
}

struct Expansion<'a> {
    definitions: &'a BTreeMap<String, String>,
    output: String,
    fields: Vec<GrokField>,
    /// By name and type, as written.
    field_indexes: HashMap<&'a str, usize>,
    /// The index in `fields` of each capture. Capture N is the group `gN`.
    capture_fields: Vec<usize>,
    keeps_unnamed_groups: bool,
}

impl Grok {
    /// The leftmost match of any of `patterns` counts, and of those at one position the first pattern's. `definitions`
    /// add to the built-in patterns, and replace those of the same name.
    pub fn compile(patterns: &[impl AsRef<str>], definitions: &BTreeMap<String, String>) -> Result<Self> {
        if patterns.is_empty() {
            return Err(format_error!(InvalidArgument, "the list of patterns is empty"));
        }
        let mut texts = patterns.iter().map(AsRef::as_ref).chain(definitions.values().map(String::as_str));
        let has_backreference =
            |text: &str| text.as_bytes().windows(2).any(|pair| matches!(pair, [b'\\', b'1'..=b'9']));
        let mut expansion = Expansion {
            definitions,
            output: String::new(),
            fields: Vec::new(),
            field_indexes: HashMap::default(),
            capture_fields: Vec::new(),
            keeps_unnamed_groups: texts.any(has_backreference),
        };
        for (index, pattern) in patterns.iter().enumerate() {
            expansion.output += if index == 0 { "(?:" } else { "|(?:" };
            expansion.expand_pattern(pattern.as_ref(), false, 0)?;
            expansion.output += ")";
        }
        let (regex, mut fields) =
            (Regex::compile_dialect(&expansion.output, Dialect::Grok)?, expansion.fields);
        for (name, group) in regex.list_named_groups() {
            let capture = name.strip_prefix('g').and_then(|number| number.parse::<usize>().ok());
            if let Some(&field_index) = capture.and_then(|capture| expansion.capture_fields.get(capture)) {
                fields[field_index].groups.push(*group);
            }
        }
        fields.iter_mut().for_each(|field| field.groups.sort_unstable());
        Ok(Self { regex, fields })
    }

    /// In the order of their first captures. A name with several types is listed once for each.
    pub fn list_fields(&self) -> &[GrokField] {
        &self.fields
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.regex.estimate_memory_bytes()
    }

    /// If `text` matches, returns the value of each of [`Self::list_fields`], or `None` for one outside the match.
    pub fn extract_values<'text, 'a>(
        &'a self,
        text: &'text str,
        captures: &'a mut Captures,
        budget: &mut WorkBudget,
    ) -> Result<Option<impl Iterator<Item = Option<&'text str>> + use<'text, 'a>>> {
        let range = self.regex.find_match(text, 0, captures, budget)?;
        let get_value =
            |field: &GrokField| text.get(field.groups.iter().find_map(|&group| captures.get_range(group))?);
        Ok(range.map(|_| self.fields.iter().map(get_value)))
    }
}

impl<'a> Expansion<'a> {
    fn expand_pattern(&mut self, mut rest: &'a str, is_built_in: bool, depth: usize) -> Result<()> {
        if depth > MAX_REFERENCE_DEPTH || self.output.len() > MAX_PATTERN_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "the grok pattern has a circular reference, or exceeds {MAX_REFERENCE_DEPTH} nested references or {MAX_PATTERN_BYTES} bytes"
            ));
        }
        let mut class_depth = 0_usize;
        while !rest.is_empty() {
            let copied_length = match rest.as_bytes() {
                [b'%', b'{', next, ..] if next.is_ascii_alphabetic() || *next == b'_' => {
                    let (reference, after) = split_name(&rest[2..], '}')?;
                    self.expand_reference(reference, is_built_in, depth)?;
                    rest = after;
                    0
                }
                [b'\\', b'k', b'<', ..] => {
                    let (name, after) = split_name(&rest[3..], '>')?;
                    let field_index = self.field_indexes.get(name);
                    let capture = self.capture_fields.iter().rposition(|index| Some(index) == field_index);
                    let capture = capture
                        .ok_or_else(|| format_error!(InvalidArgument, "no capture is named [{name:.100}]"))?;
                    self.output += &format!(r"\k<g{capture}>");
                    rest = after;
                    0
                }
                [b'\\', ..] => 2,
                [bracket @ (b'[' | b']'), ..] => {
                    class_depth =
                        if *bracket == b'[' { class_depth + 1 } else { class_depth.saturating_sub(1) };
                    ["[^]", "[]"]
                        .iter()
                        .find(|start| rest.starts_with(**start))
                        .map_or(1, |start| start.len())
                }
                [b'(', ..] if class_depth == 0 => {
                    rest = self.open_group(&rest[1..], is_built_in)?;
                    0
                }
                _ => 1,
            };
            let (copied, after) = rest.split_at(rest.ceil_char_boundary(copied_length));
            self.output += copied;
            rest = after;
        }
        Ok(())
    }

    /// `rest` follows an opening parenthesis. Returns the part that is not yet translated.
    fn open_group(&mut self, rest: &'a str, is_built_in: bool) -> Result<&'a str> {
        match rest.strip_prefix('?') {
            None => self.output += if self.keeps_unnamed_groups && !is_built_in { "(" } else { "(?:" },
            Some(group) if group.starts_with('<') && !group[1..].starts_with(['=', '!']) => {
                let (name, after) = split_name(&group[1..], '>')?;
                self.open_capture(name, is_built_in)?;
                return Ok(after);
            }
            // The flag `m` lets a period match a newline.
            Some(group) => {
                let after = group.trim_start_matches(['i', 'm', 'x', '-']);
                self.output.extend(["(?", &group[..group.len() - after.len()].replace('m', "s")]);
                return Ok(after);
            }
        }
        Ok(rest)
    }

    /// `reference` is `PATTERN`, `PATTERN:field` or `PATTERN:field:type`.
    fn expand_reference(&mut self, reference: &'a str, is_built_in: bool, depth: usize) -> Result<()> {
        let (name, capture) =
            reference.split_once(':').map_or((reference, None), |(name, capture)| (name, Some(capture)));
        let find_built_in =
            || grok::patterns().iter().find(|pattern| pattern.0 == name).map(|pattern| pattern.1);
        let custom = self.definitions.get(name).map(String::as_str);
        let definition = custom
            .or_else(find_built_in)
            .ok_or_else(|| format_error!(InvalidArgument, "the grok pattern [{name:.100}] is not defined"))?;
        match capture {
            Some(capture) => self.open_capture(capture, is_built_in)?,
            None => self.output += "(?:",
        }
        // `IP` would otherwise try its eight alternatives on every IPv4 address.
        if custom.is_none() && name == "IPV6" {
            self.output += "(?=[0-9A-Fa-f]{0,4}:)";
        }
        self.expand_pattern(definition, custom.is_none(), depth + 1)?;
        self.output += ")";
        Ok(())
    }

    fn open_capture(&mut self, capture: &'a str, is_built_in: bool) -> Result<()> {
        let (name, type_name) = capture.split_once(':').unwrap_or((capture, "string"));
        let capture_type = match type_name {
            "int" => CaptureType::Integer,
            "long" => CaptureType::Long,
            "float" => CaptureType::Float,
            "double" => CaptureType::Double,
            "boolean" => CaptureType::Boolean,
            // Published pipelines also have types such as `ip`, which Elasticsearch ignores.
            _ => CaptureType::String,
        };
        if name.is_empty() {
            return Err(format_error!(InvalidArgument, "a capture has an empty name"));
        }
        let field_index = *self.field_indexes.entry(capture).or_insert_with(|| {
            self.fields.push(GrokField {
                name: name.to_owned(),
                capture_type,
                is_built_in,
                groups: Vec::new(),
            });
            self.fields.len() - 1
        });
        self.output += &format!("(?<g{}>", self.capture_fields.len());
        self.capture_fields.push(field_index);
        Ok(())
    }
}

fn split_name(text: &str, terminator: char) -> Result<(&str, &str)> {
    text.split_once(terminator)
        .ok_or_else(|| format_error!(InvalidArgument, "[{terminator}] is missing after [{text:.100}]"))
}
