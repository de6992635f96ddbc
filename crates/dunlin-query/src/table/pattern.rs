//! The patterns of a plan. Each travels as text, and is compiled once on each node.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use dunlin_core::{Result, check_step, is_step_interrupted};
use dunlin_pattern::{CaptureType, Captures, Dissect, Grok, Regex, WorkBudget};
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};

use super::text::check_string_length;
use super::{Cell, DataType, convert_value};
use crate::Value;
use crate::matcher::TermMatcher;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PatternSyntax {
    Wildcard,
    /// Anchored at both ends.
    LuceneRegex,
    JavaRegex,
    Grok,
    Dissect {
        append_separator: String,
    },
}

#[derive(Debug)]
enum Program {
    Matcher(TermMatcher),
    Regex(Regex),
    Grok(Grok),
    Dissect(Dissect),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pattern {
    pub syntax: PatternSyntax,
    pub text: String,
    #[serde(skip)]
    program: Arc<OnceLock<Program>>,
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.syntax == other.syntax && self.text == other.text
    }
}

fn get_capture_type(capture_type: CaptureType) -> DataType {
    match capture_type {
        CaptureType::String => DataType::Keyword,
        CaptureType::Integer => DataType::Integer,
        CaptureType::Long => DataType::Long,
        CaptureType::Float | CaptureType::Double => DataType::Double,
        CaptureType::Boolean => DataType::Boolean,
    }
}

impl Pattern {
    pub fn new(syntax: PatternSyntax, text: &str) -> Self {
        Self { syntax, text: text.to_owned(), program: Arc::default() }
    }

    fn get_program(&self) -> Result<&Program> {
        if let Some(program) = self.program.get() {
            return Ok(program);
        }
        let program = match &self.syntax {
            PatternSyntax::Wildcard => Program::Matcher(TermMatcher::from_wildcard(&self.text, false)?),
            PatternSyntax::LuceneRegex => Program::Matcher(TermMatcher::from_regexp(&self.text, false)?),
            PatternSyntax::JavaRegex => Program::Regex(Regex::compile(&self.text)?),
            PatternSyntax::Grok => Program::Grok(Grok::compile(&[&self.text], &BTreeMap::new())?),
            PatternSyntax::Dissect { append_separator } => {
                Program::Dissect(Dissect::compile(&self.text, append_separator)?)
            }
        };
        Ok(self.program.get_or_init(|| program))
    }

    /// Returns the memory of the compiled pattern.
    pub fn compile_program(&self) -> Result<usize> {
        Ok(match self.get_program()? {
            Program::Matcher(matcher) => matcher.get_automaton_size(),
            Program::Regex(regex) => regex.estimate_memory_bytes(),
            Program::Grok(grok) => grok.estimate_memory_bytes(),
            Program::Dissect(dissect) => dissect.estimate_memory_bytes(),
        })
    }

    /// The name and the type of each column that the pattern extracts. `None` is a name that the text supplies.
    pub fn list_outputs(&self) -> Result<Vec<(Option<&str>, DataType)>> {
        Ok(match self.get_program()? {
            Program::Grok(grok) => grok
                .list_fields()
                .iter()
                .map(|field| (Some(&*field.name), get_capture_type(field.capture_type)))
                .collect(),
            Program::Dissect(dissect) => {
                dissect.list_field_names().map(|name| (name, DataType::Keyword)).collect()
            }
            _ => Vec::new(),
        })
    }

    pub(super) fn matches_text(&self, text: &str) -> Result<bool> {
        check_step(text.len())?;
        Ok(matches!(self.get_program()?, Program::Matcher(matcher) if matcher.matches_term(text)))
    }

    /// For GROK and DISSECT: texts that every match contains.
    pub(crate) fn list_required_literals(&self) -> Result<Vec<&Finder<'static>>> {
        Ok(match self.get_program()? {
            Program::Grok(grok) => grok.list_required_literals().collect(),
            Program::Dissect(dissect) => dissect.list_required_literals().collect(),
            _ => Vec::new(),
        })
    }

    /// If `text` matches, calls `visit(output index, value)` with each value of each output, in order.
    #[inline]
    pub(crate) fn visit_outputs(
        &self,
        text: &str,
        captures: &mut Captures,
        mut visit: impl FnMut(usize, &str),
    ) -> Result<()> {
        let budget = &mut WorkBudget::from_input_length(text.len());
        match self.get_program()? {
            Program::Grok(grok) if grok.extract_values(text, captures, budget)?.is_some() => {
                for (index, field) in grok.list_fields().iter().enumerate() {
                    field.list_all_values(text, captures).for_each(|value| visit(index, value));
                }
            }
            Program::Dissect(dissect) => {
                let fields = dissect.extract_fields(text, budget)?.into_iter().flatten();
                fields.enumerate().for_each(|(index, (_, value))| visit(index, &value));
            }
            _ => {}
        }
        Ok(())
    }

    /// A value of [`Self::visit_outputs`] in the type of its output, or `Missing`.
    pub(crate) fn convert_output(&self, index: usize, text: &str) -> Value {
        let value = Value::String(text.to_owned());
        match self.program.get() {
            Some(Program::Grok(grok)) => match get_capture_type(grok.list_fields()[index].capture_type) {
                DataType::Keyword => value,
                data_type => convert_value(&value, data_type).unwrap_or_default(),
            },
            _ => value,
        }
    }

    /// Appends one cell to each used column, with what the pattern extracts from all of `inputs`.
    pub(super) fn append_outputs(
        &self,
        inputs: &[Value],
        captures: &mut Captures,
        columns: &mut [Option<Vec<Cell>>],
    ) -> Result<()> {
        if let [Value::String(text)] = inputs {
            columns.iter_mut().flatten().for_each(|column| column.push(Cell::NULL));
            return self.visit_outputs(text, captures, |index, text| {
                if let Some(cell) = columns.get_mut(index).and_then(|column| column.as_mut()?.last_mut())
                    && !is_step_interrupted(text.len() + cell.estimate_work())
                {
                    *cell =
                        cell.get_values().iter().cloned().chain([self.convert_output(index, text)]).collect();
                }
            });
        }
        let part_count = if inputs.len() > 1 { inputs.len() } else { 0 };
        inputs[..part_count].chunks(1).try_for_each(|input| self.append_outputs(input, captures, columns))?;
        for column in columns.iter_mut().flatten() {
            let parts = Vec::from_iter(column.drain(column.len() - part_count..));
            column.push(parts.iter().flat_map(Cell::get_values).cloned().collect());
        }
        Ok(())
    }

    /// In `replacement`, `$1` and `${name}` are groups and a backslash escapes. `None` if it names an unknown group.
    pub(super) fn replace_matches(
        &self,
        text: &str,
        replacement: &str,
        captures: &mut Captures,
    ) -> Result<Option<String>> {
        let Program::Regex(regex) = self.get_program()? else { return Ok(None) };
        let (mut output, mut copied_end, mut is_valid) = (String::new(), 0, true);
        regex.visit_matches(
            text,
            captures,
            &mut WorkBudget::from_input_length(text.len()),
            |range, captures, budget| {
                budget.charge_steps(replacement.len())?;
                output += text.get(copied_end..range.start).unwrap_or_default();
                copied_end = range.end;
                let mut rest = replacement;
                while let Some(offset) = rest.find(['$', '\\']) {
                    output += &rest[..offset];
                    let (is_escape, after) = (rest[offset..].starts_with('\\'), &rest[offset + 1..]);
                    let reference;
                    (reference, rest) = match after.strip_prefix('{').and_then(|after| after.split_once('}'))
                    {
                        Some(parts) if !is_escape => parts,
                        _ if is_escape => after.split_at(after.ceil_char_boundary(1)),
                        // As in Java, a reference has as many digits as form the number of a group.
                        _ => {
                            let is_group = |length: &usize| {
                                let number =
                                    after.get(..*length).and_then(|digits| digits.parse::<usize>().ok());
                                after.starts_with(char::is_numeric)
                                    && number.is_some_and(|number| number <= regex.count_groups())
                            };
                            after.split_at(
                                (2..).take_while(is_group).last().unwrap_or(after.ceil_char_boundary(1)),
                            )
                        }
                    };
                    let group = reference.parse().ok().or_else(|| regex.find_group_number(reference));
                    match group.filter(|&group| group <= regex.count_groups()) {
                        _ if is_escape => output += reference,
                        Some(0) => output += &text[range.clone()],
                        Some(group) => {
                            output.extend(captures.get_range(group).and_then(|range| text.get(range)))
                        }
                        None => is_valid = false,
                    }
                    check_string_length(output.len().saturating_sub(text.len()))?;
                }
                output += rest;
                check_string_length(output.len().saturating_sub(text.len()))
            },
        )?;
        Ok(is_valid.then(|| output + &text[copied_end..]))
    }
}
