//! Turns the rows of a CSV file with a header into JSON objects.

use std::fmt::Write;
use std::sync::Arc;

use serde_json::Value;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::csv_cells::{Row, RowSplitter};
use super::input::{InputFormat, InputLine, LineContent};
use super::records::RECORD_TIMEOUT;
use crate::search::csv::needs_formula_escape;

const DELIMITERS: [char; 4] = ['|', '\t', ';', ','];
/// One of these ends the name of a time column, in lowercase.
const TIME_COLUMN_SUFFIXES: [&str; 4] = ["time", "timestamp", "date", "_at"];
/// A longer number is an identifier, which a double would round.
const MAX_INTEGER_DIGIT_COUNT: usize = 15;

pub struct CsvReader {
    splitter: RowSplitter,
    column_names: Vec<String>,
    /// The header has spaces around its names, so those around cells are no data either.
    is_padded: bool,
    /// The header starts as that of `dunlin search --csv` and of the page's export.
    is_own_export: bool,
}

/// Exports put `'` before text that a spreadsheet would run. Dunlin's also put it before a quotation such as `'--force'`.
/// In a file of unknown origin, the apostrophes that such a quotation closes are text.
fn remove_formula_escape(cell: &str, is_own_export: bool) -> &str {
    let Some(text) = cell.strip_prefix('\'').filter(|text| needs_formula_escape(text)) else { return cell };
    let quotation = text.trim_start_matches('\'');
    let closing_count = (quotation.match_indices('\''))
        .map(|(offset, _)| quotation.split_at(offset))
        // One inside a word, as in `isn't`, neither opens nor closes.
        .find(|(before, rest)| before.ends_with(' ') || !rest[1..].starts_with(char::is_alphanumeric))
        .filter(|(before, _)| !before.ends_with(' '))
        .map_or(0, |(_, rest)| rest.len() - rest.trim_start_matches('\'').len());
    if is_own_export || cell.len() - quotation.len() > closing_count { text } else { cell }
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
            let mut splitter = RowSplitter::new(delimiter);
            splitter.add_line(0, first_line);
            let cells = splitter.take_row(true).map(|row| row.cells).unwrap_or_default();
            let is_own_export = first_line.starts_with("\"_index\",");
            Self {
                splitter,
                is_own_export,
                column_names: cells
                    .iter()
                    .map(|cell| remove_formula_escape(cell.trim(), is_own_export).to_owned())
                    .collect(),
                is_padded: cells.iter().any(|cell| cell != cell.trim()),
            }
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

    /// Omits the unnamed columns, such as the one before a leading delimiter.
    pub fn list_column_names(&self) -> Vec<String> {
        self.column_names.iter().filter(|name| !name.is_empty()).cloned().collect()
    }

    /// Returns the rows that `line` completes.
    fn add_line(&mut self, line_number: u64, line: &str) -> Vec<InputLine> {
        self.splitter.add_line(line_number, line);
        self.take_rows(false)
    }

    /// Joins `lines` into rows until they end, or those that are queued at `stop_notification` do. A row of a pipe waits
    /// for its closing quote only until `RECORD_TIMEOUT`, if a line after it looks like a row.
    pub async fn forward_rows(
        mut self,
        mut lines: mpsc::Receiver<InputLine>,
        sender: mpsc::Sender<InputLine>,
        stop_notification: Arc<Notify>,
        is_pipe: bool,
    ) {
        let (mut batch, mut deadline, batch_size) = (Vec::new(), None, lines.max_capacity());
        let mut has_later_row = false;
        loop {
            let wait_for_deadline = async {
                tokio::time::sleep_until(deadline?).await;
                deadline
            };
            tokio::select! {
                biased;
                () = stop_notification.notified() => {
                    lines.close();
                    continue;
                }
                _ = lines.recv_many(&mut batch, batch_size) => {}
                Some(_) = wait_for_deadline => {}
            }
            let mut rows = if batch.is_empty() { self.take_rows(true) } else { Vec::new() };
            for line in batch.drain(..) {
                match line.content {
                    Ok(LineContent::CsvLine(text)) => {
                        has_later_row |= self.splitter.may_be_withheld_row(&text, self.column_names.len());
                        rows.extend(self.add_line(line.number, &text));
                        has_later_row &= self.splitter.has_incomplete_row();
                    }
                    _ => rows.push(line),
                }
            }
            let earlier_deadline = deadline.filter(|_| rows.is_empty());
            for row in rows {
                let Ok(()) = sender.send(row).await else { return };
            }
            let has_incomplete_row = self.splitter.has_incomplete_row();
            if !has_incomplete_row && lines.is_closed() && lines.is_empty() {
                return;
            }
            has_later_row &= has_incomplete_row;
            deadline = (is_pipe && has_later_row)
                .then(|| earlier_deadline.unwrap_or_else(|| Instant::now() + RECORD_TIMEOUT));
        }
    }

    /// With `is_input_ended`, an unclosed quote is text.
    fn take_rows(&mut self, is_input_ended: bool) -> Vec<InputLine> {
        let mut lines = Vec::new();
        while let Some(row) = self.splitter.take_row(is_input_ended) {
            lines.extend(self.convert_row(row));
        }
        lines
    }

    /// `None` if it is empty or repeats the header.
    fn convert_row(&self, Row { line_number, text, cells }: Row) -> Option<InputLine> {
        let list_trimmed_cells = || cells.iter().map(|cell| cell.trim());
        if list_trimmed_cells().all(str::is_empty) || list_trimmed_cells().eq(&self.column_names) {
            return None;
        }
        let column_count = self.column_names.len();
        let content = if cells.len() >= column_count && cells[column_count..].iter().all(String::is_empty) {
            LineContent::CsvRow(self.format_object(&cells))
        } else {
            LineContent::InvalidCsvRow(text)
        };
        Some(InputLine { number: line_number, content: Ok(content) })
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
                false => write!(
                    members,
                    "{separator}{key}:{}",
                    Value::from(remove_formula_escape(cell, self.is_own_export))
                ),
            };
        }
        format!("{{{members}}}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_cell(header: &str, cell: &str) -> Value {
        let mut reader = CsvReader::read_header(header, InputFormat::Csv).unwrap();
        match reader.add_line(2, &format!("logs,{cell}")).remove(0).content {
            Ok(LineContent::CsvRow(json)) => serde_json::from_str::<Value>(&json).unwrap()["message"].take(),
            _ => Value::Null,
        }
    }

    #[test]
    fn removes_only_the_apostrophe_of_a_formula_escape() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2_000 {
            let text =
                String::from_iter((0..4).filter_map(|_| random.choice(['\'', '\'', '=', '-', ' ', 'a'])));
            let cell = crate::search::csv::format_cell(&text, true, false);
            assert_eq!(read_cell(r#""_index","message""#, &cell), text);
        }
        for text in ["'--force' isn't valid", "'@bob'", "''-1''"] {
            assert_eq!(read_cell("name,message", text), text);
        }
        for text in ["-1 isn't valid", "-bash: 'ls': not found", "'-f' is not valid"] {
            assert_eq!(read_cell("name,message", &format!("'{text}")), text);
        }
    }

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
            let rows = text.split('\n').flat_map(|line| reader.add_line(1, line)).filter_map(|row| match row
                .content
            {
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
