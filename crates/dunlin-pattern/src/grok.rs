//! Grok: regular expressions with references to named patterns, as in `%{IP:client} %{INT:status:int}`.

use std::collections::BTreeMap;

use dunlin_core::{HashMap, Result, format_error};
use memchr::memmem::Finder;

use crate::regex::{Dialect, MAX_PATTERN_BYTES};
use crate::{Captures, Regex, Strictness, WorkBudget};

const MAX_REFERENCE_DEPTH: usize = 32;
/// Where Elasticsearch's patterns differ from the `grok` crate's: a pattern, the crate's field and Elasticsearch's.
const RENAMED_FIELDS: [(&str, &str, &str); 3] = [
    ("HTTPD20_ERRORLOG", "message", "errormsg"),
    ("HTTPD24_ERRORLOG", "clientip", "client"),
    ("HTTPD24_ERRORLOG", "proxy_message", "proxy_errormessage"),
];
const ADDED_PATTERNS: &[(&str, &str)] = &[("ISO8601_HOUR", "[01][0-9]|2[0-3]")];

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
    /// The groups of each distinct reference, such as `%{INT:size}`, that captures the field.
    groups: Vec<Vec<usize>>,
    /// The same groups, in the order of the pattern.
    ordered_groups: Vec<usize>,
}

impl GrokField {
    /// After a match of `text`, the value of each capture that took part in it, in the order of the pattern.
    pub fn list_all_values<'text>(
        &self,
        text: &'text str,
        captures: &Captures,
    ) -> impl Iterator<Item = &'text str> {
        self.ordered_groups.iter().filter_map(|&group| text.get(captures.get_range(group)?))
    }

    /// After a match of `text`, the first value of each distinct reference that took part in it.
    pub fn list_values<'text>(
        &self,
        text: &'text str,
        captures: &Captures,
    ) -> impl Iterator<Item = &'text str> {
        self.groups
            .iter()
            .filter_map(|groups| text.get(groups.iter().find_map(|&group| captures.get_range(group))?))
    }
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
    /// The index in `fields` and the pattern name of each capture. Capture N is the group `gN`.
    capture_fields: Vec<(usize, &'a str)>,
    keeps_unnamed_groups: bool,
}

impl Grok {
    /// The leftmost match of any of `patterns` counts, and of those at one position the first pattern's. `definitions`
    /// add to the built-in patterns, and replace those of the same name.
    pub fn compile(patterns: &[impl AsRef<str>], definitions: &BTreeMap<String, String>) -> Result<Self> {
        Self::compile_with(patterns, definitions, Strictness::Exact)
    }

    pub fn compile_with(
        patterns: &[impl AsRef<str>],
        definitions: &BTreeMap<String, String>,
        strictness: Strictness,
    ) -> Result<Self> {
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
            expansion.expand_pattern(pattern.as_ref(), None, 0)?;
            expansion.output += ")";
        }
        let (regex, mut fields) =
            (Regex::compile_dialect(&expansion.output, Dialect::Grok, strictness)?, expansion.fields);
        let mut reference_indexes = HashMap::default();
        for (capture, reference) in expansion.capture_fields.into_iter().enumerate() {
            let groups = &mut fields[reference.0].groups;
            let index = *reference_indexes.entry(reference).or_insert_with(|| {
                groups.push(Vec::new());
                groups.len() - 1
            });
            let group = regex.find_group_number(&format!("g{capture}"));
            groups[index].extend(group);
            fields[reference.0].ordered_groups.extend(group);
        }
        Ok(Self { regex, fields })
    }

    /// In the order of their first captures. A name with several types is listed once for each.
    pub fn list_fields(&self) -> &[GrokField] {
        &self.fields
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.regex.estimate_memory_bytes()
    }

    /// Texts that every match contains.
    pub fn list_required_literals(&self) -> impl Iterator<Item = &Finder<'static>> {
        self.regex.list_required_literals()
    }

    /// If `text` matches, returns the first value of each of [`Self::list_fields`], or `None` for one outside the match.
    pub fn extract_values<'text, 'a>(
        &'a self,
        text: &'text str,
        captures: &'a mut Captures,
        budget: &mut WorkBudget,
    ) -> Result<Option<impl Iterator<Item = Option<&'text str>> + use<'text, 'a>>> {
        let range = self.regex.find_match(text, 0, captures, budget)?;
        let get_value = |field: &GrokField| field.list_values(text, captures).next();
        Ok(range.map(|_| self.fields.iter().map(get_value)))
    }
}

impl<'a> Expansion<'a> {
    /// `built_in` names the built-in pattern whose definition is `rest`.
    fn expand_pattern(&mut self, mut rest: &'a str, built_in: Option<&str>, depth: usize) -> Result<()> {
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
                    self.expand_reference(reference, built_in, depth)?;
                    rest = after;
                    0
                }
                [b'\\', b'k', b'<', ..] => {
                    let (name, after) = split_name(&rest[3..], '>')?;
                    let field_index = self.field_indexes.get(name);
                    let capture =
                        self.capture_fields.iter().rposition(|(index, _)| Some(index) == field_index);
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
                    rest = self.open_group(&rest[1..], built_in)?;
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
    fn open_group(&mut self, rest: &'a str, built_in: Option<&str>) -> Result<&'a str> {
        match rest.strip_prefix('?') {
            None => self.output += if self.keeps_unnamed_groups && built_in.is_none() { "(" } else { "(?:" },
            Some(group) if group.starts_with('<') && !group[1..].starts_with(['=', '!']) => {
                let (name, after) = split_name(&group[1..], '>')?;
                self.open_capture("", name, built_in)?;
                return Ok(after);
            }
            Some(_) => self.output += "(",
        }
        Ok(rest)
    }

    /// `reference` is `PATTERN`, `PATTERN:field` or `PATTERN:field:type`.
    fn expand_reference(&mut self, reference: &'a str, built_in: Option<&str>, depth: usize) -> Result<()> {
        let (name, capture) =
            reference.split_once(':').map_or((reference, None), |(name, capture)| (name, Some(capture)));
        let find_built_in = || {
            grok::patterns()
                .iter()
                .chain(ADDED_PATTERNS)
                .find(|pattern| pattern.0 == name)
                .map(|pattern| pattern.1)
        };
        let custom = self.definitions.get(name).map(String::as_str);
        let definition = custom
            .or_else(find_built_in)
            .ok_or_else(|| format_error!(InvalidArgument, "the grok pattern [{name:.100}] is not defined"))?;
        match capture {
            Some(capture) => self.open_capture(name, capture, built_in)?,
            None => self.output += "(?:",
        }
        // `IP` would otherwise try its eight alternatives on every IPv4 address.
        if custom.is_none() && name == "IPV6" {
            self.output += "(?=[0-9A-Fa-f]{0,4}:)";
        }
        self.expand_pattern(definition, custom.is_none().then_some(name), depth + 1)?;
        self.output += ")";
        Ok(())
    }

    fn open_capture(
        &mut self,
        pattern_name: &'a str,
        capture: &'a str,
        built_in: Option<&str>,
    ) -> Result<()> {
        let renaming =
            RENAMED_FIELDS.iter().find(|renaming| (Some(renaming.0), renaming.1) == (built_in, capture));
        let capture = renaming.map_or(capture, |renaming| renaming.2);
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
                is_built_in: built_in.is_some(),
                ordered_groups: Vec::new(),
                groups: Vec::new(),
            });
            self.fields.len() - 1
        });
        self.output += &format!("(?<g{}>", self.capture_fields.len());
        self.capture_fields.push((field_index, pattern_name));
        Ok(())
    }
}

fn split_name(text: &str, terminator: char) -> Result<(&str, &str)> {
    text.split_once(terminator)
        .ok_or_else(|| format_error!(InvalidArgument, "[{terminator}] is missing after [{text:.100}]"))
}
