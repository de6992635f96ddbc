//! Turns the rows of a CSV file with a header into JSON objects.

use std::fmt::Write;

use csv_core::{ReadFieldResult, ReaderBuilder, Terminator};
use dunlin_core::limits::MAX_DOCUMENT_BYTES;
use serde_json::Value;

use super::input::{InputFormat, InputLine, LineContent};

const DELIMITERS: [u8; 4] = *b"|\t;,";
/// One of these ends the name of a time column, in lowercase.
const TIME_COLUMN_SUFFIXES: [&str; 4] = ["time", "timestamp", "date", "_at"];
/// A longer number is an identifier, which a double would round.
const MAX_INTEGER_DIGIT_COUNT: usize = 15;

pub struct CsvReader {
    parser: csv_core::Reader,
    column_names: Vec<String>,
    /// The header has spaces around its names, so those around cells are no data either.
    is_padded: bool,
    /// The lines of the current row, each with a LF. A quoted cell can span lines.
    row_text: String,
    first_line_number: u64,
    /// The unquoted cells of the current row, and the end offset of each complete one.
    cell_bytes: Vec<u8>,
    cell_ends: Vec<usize>,
}

/// Exports, Dunlin's too, put `'` before text that a spreadsheet would run.
fn remove_formula_escape(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| text.trim_start().starts_with(['=', '+', '-', '@'])).unwrap_or(cell)
}

fn is_column_name(cell: &str) -> bool {
    !cell.starts_with(|first: char| !first.is_alphabetic() && !"_@".contains(first))
        && cell.chars().all(|character| character.is_alphanumeric() || "_@.-/()%$ ".contains(character))
}

pub fn is_time_column(name: &str) -> bool {
    let name = name.to_lowercase();
    name == "ts" || !name.contains(' ') && TIME_COLUMN_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

/// As `is_time_column`, but the suffix must be a whole word, unlike in `update` or `RUNTIME`.
fn ends_with_time_word(name: &str) -> bool {
    let is_word_boundary = |pair: &[u8]| {
        !pair[0].is_ascii_alphabetic() || pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase()
    };
    let word_start = name.as_bytes().windows(2).rposition(is_word_boundary).map_or(0, |index| index + 1);
    let is_last_word = |word: &str| name.as_bytes()[word_start..].eq_ignore_ascii_case(word.as_bytes());
    is_time_column(name)
        && ["ts", "time", "timestamp", "date", "datetime", "at"].into_iter().any(is_last_word)
}

/// Leading zeros and exponents are more likely part of an identifier.
fn is_decimal_number(cell: &str) -> bool {
    let digits = cell.strip_prefix('-').unwrap_or(cell);
    let (integer, fraction) = digits.split_once('.').unwrap_or((digits, "0"));
    [integer, fraction].iter().all(|part| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit()))
        && integer.len() <= MAX_INTEGER_DIGIT_COUNT
        && (integer == "0" || !integer.starts_with('0'))
}

impl CsvReader {
    /// Returns `None` unless `format` reads `first_line` as a header.
    pub fn read_header(first_line: &str, format: InputFormat) -> Option<Self> {
        if matches!(format, InputFormat::Ndjson | InputFormat::Text) {
            return None;
        }
        let parse_header = |delimiter| {
            let mut reader = Self {
                parser: ReaderBuilder::new().delimiter(delimiter).terminator(Terminator::Any(b'\n')).build(),
                column_names: Vec::new(),
                is_padded: false,
                row_text: String::new(),
                first_line_number: 0,
                cell_bytes: Vec::new(),
                cell_ends: Vec::new(),
            };
            reader.parse_line(first_line);
            let cells = reader.take_cells();
            reader.is_padded = cells.iter().any(|cell| cell != cell.trim());
            reader.column_names =
                cells.iter().map(|cell| remove_formula_escape(cell.trim()).to_owned()).collect();
            reader
        };
        let reader =
            DELIMITERS.map(parse_header).into_iter().max_by_key(|reader| reader.column_names.len())?;
        let names = &reader.column_names;
        let is_header = format == InputFormat::Csv
            || names.len() > 1
                && names.iter().all(|name| is_column_name(name))
                && (format == InputFormat::AutoWithCsvExtension
                    || names.iter().any(|name| ends_with_time_word(name)));
        is_header.then_some(reader)
    }

    /// Returns whether `line` ends the row.
    fn parse_line(&mut self, line: &str) -> bool {
        let mut offset = self.row_text.len();
        self.row_text.extend([line, "\n"]);
        let mut length = self.cell_bytes.len();
        // The parser needs a free byte even to read a terminator.
        self.cell_bytes.resize(length + line.len() + 2, 0);
        let mut is_complete = false;
        while offset < self.row_text.len() {
            let (result, input_length, output_length) =
                self.parser.read_field(&self.row_text.as_bytes()[offset..], &mut self.cell_bytes[length..]);
            (offset, length) = (offset + input_length, length + output_length);
            if let ReadFieldResult::Field { record_end } = result {
                self.cell_ends.push(length);
                is_complete = record_end;
            }
        }
        self.cell_bytes.truncate(length);
        is_complete
    }

    /// Starts the next row.
    fn take_cells(&mut self) -> Vec<String> {
        let mut start = 0;
        let decode_cell =
            |end| String::from_utf8_lossy(&self.cell_bytes[std::mem::replace(&mut start, end)..end]).into();
        let cells = self.cell_ends.drain(..).map(decode_cell).collect();
        self.cell_bytes.clear();
        self.row_text.clear();
        self.parser.reset();
        cells
    }

    /// Returns the row that `line` completes, unless it is empty or repeats the header.
    pub fn add_line(&mut self, line_number: u64, line: &str) -> Option<InputLine> {
        if self.row_text.is_empty() {
            self.first_line_number = Some(line_number).filter(|_| !line.trim().is_empty())?;
        }
        if !self.parse_line(line) {
            return (self.row_text.len() > MAX_DOCUMENT_BYTES).then(|| self.take_incomplete_row())?;
        }
        let (mut text, cells) = (std::mem::take(&mut self.row_text), self.take_cells());
        let list_trimmed_cells = || cells.iter().map(|cell| cell.trim());
        if list_trimmed_cells().all(str::is_empty) || list_trimmed_cells().eq(&self.column_names) {
            return None;
        }
        let column_count = self.column_names.len();
        let content = if cells.len() >= column_count && cells[column_count..].iter().all(String::is_empty) {
            LineContent::CsvRow(self.format_object(&cells))
        } else {
            text.pop();
            LineContent::InvalidCsvRow(text)
        };
        Some(InputLine { number: self.first_line_number, content: Ok(content) })
    }

    pub fn take_incomplete_row(&mut self) -> Option<InputLine> {
        let line_count = Some(self.row_text.lines().count()).filter(|count| *count > 0)?;
        self.take_cells();
        let reason = format!("a quoted cell does not end, so {line_count} lines were not stored");
        Some(InputLine { number: self.first_line_number, content: Err(reason) })
    }

    fn format_object(&self, cells: &[String]) -> String {
        let mut members = String::new();
        for (index, (name, cell)) in
            self.column_names.iter().zip(cells).enumerate().filter(|(_, (_, cell))| !cell.is_empty())
        {
            let key =
                Value::from(if name.is_empty() { format!("column_{}", index + 1) } else { name.clone() });
            let cell = if self.is_padded { cell.trim() } else { cell };
            let separator = if members.is_empty() { "" } else { "," };
            let _ = match is_decimal_number(cell) {
                true => write!(members, "{separator}{key}:{cell}"),
                false => write!(members, "{separator}{key}:{}", Value::from(remove_formula_escape(cell))),
            };
        }
        format!("{{{members}}}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_random_quoted_cells_and_makes_valid_json_of_any_line() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut generate_text = || -> String {
            (0..random.usize(1..8))
                .map(|_| random.choice(['"', ',', '\n', '\\', 'é', '0', '1', '.', '-']).unwrap())
                .collect()
        };
        let read_rows = |text: &str| {
            let mut reader = CsvReader::read_header("a,b", InputFormat::Csv).unwrap();
            let rows = text.split('\n').filter_map(|line| match reader.add_line(1, line)?.content {
                Ok(LineContent::CsvRow(json)) => Some(serde_json::from_str::<Value>(&json).unwrap()),
                _ => None,
            });
            rows.collect::<Vec<_>>()
        };
        for _ in 0..2_000 {
            let cells = [generate_text() + "x", generate_text() + "x"];
            let text = cells.each_ref().map(|cell| format!("\"{}\"", cell.replace('"', "\"\""))).join(",");
            assert_eq!(read_rows(&text), [serde_json::json!({"a": cells[0], "b": cells[1]})]);
            read_rows(&[generate_text(), generate_text()].join(","));
        }
    }
}
