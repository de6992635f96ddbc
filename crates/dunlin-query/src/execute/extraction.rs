//! Runs GROK or DISSECT on a stored string column, and converts each distinct output once. See `journal/esql-speed.md`.
//!
//! A template that lacks one of the pattern's literals matches in no row. If no delimiter of a DISSECT can overlap a
//! variable, the template is split once, and each output is then a constant or is built from variables.
//!
//! Invariant: the result equals that of `Stage::Extract` on the rebuilt texts.

use std::collections::BTreeMap;
use std::io::Write;
use std::rc::Rc;

use dunlin_core::{Result, check_step, is_step_interrupted};
use dunlin_pattern::Captures;
use dunlin_segment::{Interner, StringColumn, TemplateReader, convert_to_str};
use memchr::memmem::Finder;

use super::group::{StoredColumn, ValueColumn};
use super::rows::Rows;
use crate::table::batch::{Codes, Column};
use crate::table::{Cell, Pattern, PatternSyntax};

/// Follows each value of an output. No UTF-8 text has it.
const VALUE_END: u8 = 0xff;
/// The code of an output without a value.
const NULL_CODE: u32 = 0;
/// A template is split with each variable replaced by its position, in this many digits.
const POSITION_LENGTH: usize = 4;

/// A longer literal of the pattern is assumed to overlap a variable.
const MAX_TESTED_LENGTH: usize = 256;

/// The literals before, between and after the variables of an output, and the position of each in its template.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct OutputFormat {
    literals: Vec<Vec<u8>>,
    positions: Vec<u32>,
}

#[derive(Clone, Copy)]
enum OutputSource {
    Constant { code: u32 },
    Variable { format: u32, position: u32 },
    Variables { format: u32 },
}

#[derive(Clone, Copy, PartialEq)]
enum TemplatePlan {
    Unknown,
    NoMatch,
    /// The pattern runs on each entry.
    Rebuild,
    /// As `Rebuild`, for the entries in which a variable has this byte.
    RebuildWithByte(u8),
    /// An index of each [`Output::sources`].
    Split(u32),
}

struct Output<'a> {
    pattern: &'a Pattern,
    /// Among the pattern's outputs.
    index: usize,
    /// By code. Two may be equal.
    cells: Vec<Cell>,
    /// Buffers that have occurred, and by their id the code.
    texts: Interner,
    text_codes: Vec<u32>,
    /// The values of the current entry, each with [`VALUE_END`].
    buffer: Vec<u8>,
    /// Parallel to the extracted entries.
    codes: Vec<u32>,
    sources: Vec<OutputSource>,
    formats: Vec<OutputFormat>,
    format_ids: BTreeMap<OutputFormat, u32>,
    /// By variable id: the last format that had only this variable, and the code. Empty until it is used.
    variable_codes: Vec<[u32; 2]>,
}

impl<'a> Output<'a> {
    fn new(pattern: &'a Pattern, index: usize, entry_count: usize) -> Self {
        let (texts, text_codes, buffer, sources, formats, format_ids, variable_codes) = Default::default();
        let (cells, codes) = (vec![Cell::NULL], vec![NULL_CODE; entry_count]);
        Self {
            pattern,
            index,
            cells,
            texts,
            text_codes,
            buffer,
            codes,
            sources,
            formats,
            format_ids,
            variable_codes,
        }
    }

    /// Returns a new code for the values in `buffer`.
    fn add_cell(&mut self) -> u32 {
        let convert_value = |value: &[u8]| self.pattern.convert_output(self.index, convert_to_str(value));
        let Some((_, values)) = self.buffer.split_last() else { return NULL_CODE };
        let cell = match values.contains(&VALUE_END) {
            true => values.split(|&byte| byte == VALUE_END).map(convert_value).collect(),
            false => Cell::Single(convert_value(values)),
        };
        self.cells.push(cell);
        self.cells.len() as u32 - 1
    }

    /// As [`Self::add_cell`], but equal buffers get one code.
    #[inline]
    fn intern_cell(&mut self) -> u32 {
        let id = self.texts.intern(&self.buffer) as usize;
        if id == self.text_codes.len() {
            let code = self.add_cell();
            self.text_codes.push(code);
        }
        self.text_codes[id]
    }

    /// `buffer` has the result for a template whose variables were replaced by their positions.
    fn add_source(&mut self) {
        let mut format = OutputFormat { literals: vec![Vec::new()], positions: Vec::new() };
        for run in self.buffer.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit()) {
            if !run[0].is_ascii_digit() {
                format.literals[format.positions.len()] = run.to_vec();
                continue;
            }
            for digits in run.chunks(POSITION_LENGTH) {
                format
                    .positions
                    .push(digits.iter().fold(0, |position, digit| position * 10 + u32::from(digit - b'0')));
                format.literals.push(Vec::new());
            }
        }
        if format.positions.is_empty() {
            let code = self.intern_cell();
            return self.sources.push(OutputSource::Constant { code });
        }
        let position = if let [position] = format.positions[..] { Some(position) } else { None };
        let format = *self.format_ids.entry(format).or_insert_with_key(|format| {
            self.formats.push(format.clone());
            self.formats.len() as u32 - 1
        });
        self.sources.push(position.map_or(OutputSource::Variables { format }, |position| {
            OutputSource::Variable { format, position }
        }));
    }

    fn fill_buffer(&mut self, reader: &TemplateReader, format: u32, entry: u32) -> Result<()> {
        let OutputFormat { literals, positions } = &self.formats[format as usize];
        self.buffer.clear();
        for (literal, &position) in literals.iter().zip(positions) {
            self.buffer.extend_from_slice(literal);
            reader.append_variable(reader.get_variable_id(entry, position), &mut self.buffer);
        }
        self.buffer.extend_from_slice(&literals[positions.len()]);
        check_step(16 + self.buffer.len())
    }

    #[inline(always)]
    fn find_code(&mut self, reader: &TemplateReader, source: u32, entry: u32) -> Result<u32> {
        match self.sources[source as usize] {
            OutputSource::Constant { code } => Ok(code),
            OutputSource::Variables { format } => {
                self.fill_buffer(reader, format, entry).map(|()| self.intern_cell())
            }
            OutputSource::Variable { format, position } => {
                if self.variable_codes.is_empty() {
                    self.variable_codes = vec![[0, NULL_CODE]; reader.count_variables() as usize + 1];
                }
                let id = reader.get_variable_id(entry, position).min(reader.count_variables()) as usize;
                let [known_format, mut code] = self.variable_codes[id];
                if known_format != format || code == NULL_CODE {
                    self.fill_buffer(reader, format, entry)?;
                    code = self.add_cell();
                    self.variable_codes[id] = [format, code];
                }
                Ok(code)
            }
        }
    }
}

struct Extractor<'a> {
    pattern: &'a Pattern,
    outputs: Vec<Output<'a>>,
    /// By the pattern's output: an index of `outputs`, or `usize::MAX`.
    output_indexes: Vec<usize>,
    captures: Captures,
}

impl Extractor<'_> {
    /// Fills the buffer of each output.
    #[inline]
    fn run_pattern(&mut self, text: &[u8]) -> Result<()> {
        self.outputs.iter_mut().for_each(|output| output.buffer.clear());
        let (text, mut byte_count) = (convert_to_str(text), 0);
        self.pattern.visit_outputs(text, &mut self.captures, |index, value| {
            if let Some(output) =
                self.output_indexes.get(index).and_then(|&index| self.outputs.get_mut(index))
                && !is_step_interrupted(value.len())
            {
                output.buffer.extend_from_slice(value.as_bytes());
                output.buffer.push(VALUE_END);
                byte_count += value.len();
            }
        })?;
        check_step(self.outputs.len() + byte_count)
    }

    /// `index` is that of the entry with `text`.
    #[inline]
    fn extract_text(&mut self, index: usize, text: &[u8]) -> Result<()> {
        self.run_pattern(text)?;
        for output in self.outputs.iter_mut().filter(|output| !output.buffer.is_empty()) {
            output.codes[index] = output.intern_cell();
        }
        Ok(())
    }

    #[cold]
    fn plan_template(
        &mut self,
        reader: &mut TemplateReader,
        template: u32,
        needles: &[&Finder],
    ) -> Result<TemplatePlan> {
        let Some(variable_count) = reader.render_template(template) else { return Ok(TemplatePlan::Rebuild) };
        let (literals, mut has_overlap) = (reader.list_literals(template), false);
        let byte_count = variable_count + literals.clone().map(<[u8]>::len).sum::<usize>();
        let mut rebuild_plan = TemplatePlan::Rebuild;
        for needle in needles {
            let may_overlap = variable_count > 0 && needle.needle().len() > MAX_TESTED_LENGTH
                || reader.may_overlap_variable(template, needle.needle());
            check_step(byte_count + variable_count * needle.needle().len())?;
            match (literals.clone().any(|literal| needle.find(literal).is_some()), needle.needle()) {
                (true, _) => {}
                _ if !may_overlap => return Ok(TemplatePlan::NoMatch),
                (_, &[byte]) => rebuild_plan = TemplatePlan::RebuildWithByte(byte),
                _ => {}
            }
            has_overlap |= may_overlap;
        }
        let has_digit = |text: &[u8]| text.iter().any(u8::is_ascii_digit);
        let can_split = matches!(&self.pattern.syntax, PatternSyntax::Dissect { append_separator } if !has_digit(append_separator.as_bytes()))
            && !has_overlap
            && variable_count < 10_usize.pow(POSITION_LENGTH as u32)
            && !literals.clone().any(has_digit);
        if !can_split {
            return Ok(rebuild_plan);
        }
        let mut text = Vec::with_capacity(byte_count + POSITION_LENGTH * variable_count);
        for (position, literal) in literals.enumerate() {
            text.extend_from_slice(literal);
            if position < variable_count {
                _ = write!(text, "{position:0POSITION_LENGTH$}");
            }
        }
        self.run_pattern(&text)?;
        self.outputs.iter_mut().for_each(Output::add_source);
        Ok(self
            .outputs
            .first()
            .map_or(TemplatePlan::NoMatch, |output| TemplatePlan::Split(output.sources.len() as u32 - 1)))
    }

    fn extract_entries(&mut self, strings: &StringColumn, entries: &[u32]) -> Result<()> {
        let mut buffer = Vec::new();
        let Some(mut reader) = strings.open_templates() else {
            let mut entries = entries.iter().enumerate();
            return entries.try_for_each(|(index, &entry)| {
                self.extract_text(index, strings.get_entry_bytes(entry, &mut buffer))
            });
        };
        let (mut templates, needles) = (Vec::new(), self.pattern.list_required_literals()?);
        reader.gather_templates(entries, &mut templates);
        // The last plan is for the templates of a malformed column.
        let mut plans = vec![TemplatePlan::Unknown; reader.count_templates() + 1];
        let (mut candidates, mut candidate_count) = (vec![0; entries.len()], 0);
        for (index, template) in (0_u32..).zip(&mut templates) {
            *template = (*template).min(plans.len() as u32 - 1);
            let plan = &mut plans[*template as usize];
            if *plan == TemplatePlan::Unknown {
                *plan = self.plan_template(&mut reader, *template, &needles)?;
            }
            candidates[candidate_count] = index;
            candidate_count += usize::from(match *plan {
                TemplatePlan::RebuildWithByte(byte) => {
                    reader.has_variable_with_byte(entries[index as usize], byte)
                }
                plan => !matches!(plan, TemplatePlan::NoMatch),
            });
        }
        let has_rebuilds =
            plans.iter().any(|plan| matches!(plan, TemplatePlan::Rebuild | TemplatePlan::RebuildWithByte(_)));
        for indexes in candidates[..candidate_count].chunks(TemplateReader::BATCH_LENGTH) {
            check_step(indexes.len() * self.outputs.len())?;
            if has_rebuilds {
                reader.prefetch_entries(indexes.iter().map(|&index| entries[index as usize]));
            }
            for index in indexes.iter().map(|&index| index as usize) {
                let (entry, template) = (entries[index], templates[index]);
                if let TemplatePlan::Split(source) = plans[template as usize] {
                    for output in &mut self.outputs {
                        output.codes[index] = output.find_code(&reader, source, entry)?;
                    }
                } else {
                    reader.read_entry(entry, template, &mut buffer);
                    self.extract_text(index, &buffer)?;
                }
            }
        }
        Ok(())
    }
}

/// The strings of `stored`, if it has at most one for each row, and its conversion changes none.
pub(super) fn find_plain_strings<'a, 'b>(stored: &'a [ValueColumn<'b>]) -> Option<&'a ValueColumn<'b>> {
    let [column @ ValueColumn { stored: StoredColumn::Strings(_), conversion, .. }] = stored else {
        return None;
    };
    (!column.may_be_multi_valued() && conversion.keeps_strings_up_to(usize::MAX)).then_some(column)
}

/// Returns a column for each of `output_indexes`. `column` is a result of [`find_plain_strings`].
pub(super) fn extract_columns(
    pattern: &Pattern,
    output_indexes: &[usize],
    column: &ValueColumn,
    rows: &[u32],
) -> Result<Vec<Column>> {
    let StoredColumn::Strings(strings) = &column.stored else { return Ok(Vec::new()) };
    let mut entries = Vec::new();
    column.gather_codes(Rows::List(rows), &mut Vec::new(), &mut entries);
    // If entries repeat or are absent: for each row, an index of the distinct entries, or one past them.
    let entry_indexes = (column.has_shared_codes()
        || entries.iter().any(|&entry| entry >= column.code_count))
    .then(|| {
        let (mut indexes, mut distinct_entries) = (vec![u32::MAX; column.code_count as usize], Vec::new());
        let mut row_indexes = std::mem::take(&mut entries);
        for entry in &mut row_indexes {
            *entry = indexes.get_mut(*entry as usize).map_or(u32::MAX, |index| {
                if *index == u32::MAX {
                    *index = distinct_entries.len() as u32;
                    distinct_entries.push(*entry);
                }
                *index
            });
        }
        entries = distinct_entries;
        row_indexes
    });
    let mut extractor = Extractor {
        pattern,
        outputs: Vec::new(),
        output_indexes: vec![usize::MAX; output_indexes.iter().max().map_or(0, |index| index + 1)],
        captures: Captures::default(),
    };
    for &index in output_indexes {
        check_step(entries.len())?;
        extractor.output_indexes[index] = extractor.outputs.len();
        extractor.outputs.push(Output::new(pattern, index, entries.len()));
    }
    extractor.extract_entries(strings, &entries)?;
    let create_column = |Output { cells, mut codes, .. }| {
        if let Some(indexes) = &entry_indexes {
            codes = indexes
                .iter()
                .map(|&index| codes.get(index as usize).copied().unwrap_or(NULL_CODE))
                .collect();
        }
        Column { codes: Codes::new(codes, cells.len()), cells: Rc::new(cells) }
    };
    Ok(extractor.outputs.into_iter().map(create_column).collect())
}
