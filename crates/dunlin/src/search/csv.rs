//! CSV with a column for every field of any hit, as the explorer exports it.
//!
//! The header is known only after the last hit, so rows wait in a temporary file. Columns are numbered in the order of
//! their first appearance, so an early row lacks only trailing cells.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, IsTerminal, Read, Result, Seek, Write};

use dunlin_schema::TIMESTAMP_FIELD;

use super::Hit;
use super::output::format_time;
use crate::json_members::{decode_value, flatten_members};
use crate::terminal::escape_text;

/// Without it, Excel does not read UTF-8.
pub const BYTE_ORDER_MARK: char = '\u{feff}';

/// Whether a spreadsheet would run `text` as a formula, or `text` looks like an escaped formula.
pub fn needs_formula_escape(text: &str) -> bool {
    text.trim_start_matches('\'').trim_start().starts_with(['=', '+', '-', '@'])
}

pub fn format_cell(text: &str, is_string: bool, is_terminal: bool) -> String {
    let is_formula = is_string && needs_formula_escape(text);
    let cell = [if is_formula { "\"'" } else { "\"" }, &text.replace('"', "\"\""), "\""].concat();
    if is_terminal { escape_text(&cell) } else { cell }
}

pub struct CsvWriter {
    column_indexes: HashMap<String, usize>,
    header: String,
    /// For each row, its cell count and its length as `usize`, and then its text.
    rows: BufWriter<File>,
    is_terminal: bool,
}

impl CsvWriter {
    pub fn new() -> Result<Self> {
        Ok(Self {
            column_indexes: HashMap::new(),
            header: format!("{BYTE_ORDER_MARK}\"_index\""),
            rows: BufWriter::with_capacity(1 << 16, tempfile::tempfile()?),
            is_terminal: std::io::stdout().is_terminal(),
        })
    }

    fn format_cell(&self, text: &str, is_string: bool) -> String {
        format_cell(text, is_string, self.is_terminal)
    }

    pub fn add_row(&mut self, hit: &Hit) -> Result<()> {
        let mut members = flatten_members(hit.source.get());
        let is_absent = |json: &str| matches!(json.trim_matches(['[', ']']).trim(), "" | "null");
        members.retain(|(path, value)| path != TIMESTAMP_FIELD || !is_absent(value));
        let has_own_time = members.iter().any(|(path, _)| path == TIMESTAMP_FIELD);
        let assigned_time =
            if has_own_time { None } else { format_time(hit).map(|time| format!("\"{time}\"")) };
        members.extend(assigned_time.as_deref().map(|time| (TIMESTAMP_FIELD.to_owned(), time)));
        let mut values = vec![Vec::new(); self.column_indexes.len()];
        for (path, value) in members {
            if let Some(&index) = self.column_indexes.get(&path) {
                values[index].push(value);
            } else {
                self.header += &format!(",{}", self.format_cell(&path, true));
                self.column_indexes.insert(path, values.len());
                values.push(vec![value]);
            }
        }
        let mut row = self.format_cell(&hit.index, true);
        for cell_values in &values {
            // A repeated key, or `"a.b"` beside `"a": {"b"}`, gives a path several values.
            let value = cell_values.join(",");
            let value = if cell_values.len() > 1 { format!("[{value}]") } else { value };
            row.push(',');
            row += &self.format_cell(&decode_value(&value), value.starts_with('"'));
        }
        self.rows.write_all([values.len(), row.len()].map(usize::to_ne_bytes).as_flattened())?;
        self.rows.write_all(row.as_bytes())
    }

    pub fn write_table(self, output: &mut impl Write) -> Result<()> {
        let mut rows = BufReader::with_capacity(1 << 16, self.rows.into_inner()?);
        rows.rewind()?;
        write!(output, "{}\r\n", self.header)?;
        let (mut lengths, mut row) = ([[0; size_of::<usize>()]; 2], Vec::new());
        while !rows.fill_buf()?.is_empty() {
            rows.read_exact(lengths.as_flattened_mut())?;
            let [cell_count, byte_count] = lengths.map(usize::from_ne_bytes);
            row.resize(byte_count, 0);
            rows.read_exact(&mut row)?;
            output.write_all(&row)?;
            write!(output, "{}\r\n", ",\"\"".repeat(self.column_indexes.len() - cell_count))?;
        }
        Ok(())
    }
}
