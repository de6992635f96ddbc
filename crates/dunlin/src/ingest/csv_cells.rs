//! Splits CSV into cells. Libraries join the rows after an unclosed quote, and remove the quotes of `"GET /" 200`.
//!
//! Invariant: a quote opens a quoted cell only if that ends at a delimiter or a line's end. Any other is text.

use dunlin_core::limits::MAX_DOCUMENT_BYTES;

pub struct Row {
    /// Of its first line.
    pub line_number: u64,
    pub text: String,
    pub cells: Vec<String>,
}

#[derive(Default)]
pub struct RowSplitter {
    delimiter: char,
    /// Lines, each with a LF. The offsets below refer to it.
    text: String,
    row_offset: usize,
    cell_offset: usize,
    /// The current cell has no closing quote before it.
    scanned_offset: usize,
    /// The current cell has a `\"` that cannot close it, so a backslash escapes its quotes.
    has_backslash_escapes: bool,
    line_number: u64,
    cells: Vec<String>,
}

impl RowSplitter {
    pub fn new(delimiter: char) -> Self {
        Self { delimiter, ..Self::default() }
    }

    pub fn has_incomplete_row(&self) -> bool {
        self.row_offset < self.text.len()
    }

    /// Whether `line` would continue a row, but has the delimiters of a whole one.
    pub fn may_be_withheld_row(&self, line: &str, column_count: usize) -> bool {
        self.has_incomplete_row() && line.split(self.delimiter).count() >= column_count
    }

    /// `take_row` must have returned `None` since the last call.
    pub fn add_line(&mut self, line_number: u64, line: &str) {
        if !self.has_incomplete_row() {
            *self = Self { line_number, ..Self::new(self.delimiter) };
        }
        self.text.extend([line, "\n"]);
    }

    /// `None` if the next row needs more lines.
    pub fn take_row(&mut self, is_input_ended: bool) -> Option<Row> {
        loop {
            let (cell, end_offset) = self.read_cell(is_input_ended)?;
            self.cells.push(cell);
            self.cell_offset = end_offset + 1;
            if self.text[end_offset..].starts_with('\n') {
                let text = self.text[std::mem::replace(&mut self.row_offset, self.cell_offset)..end_offset]
                    .to_owned();
                let line_number = self.line_number;
                self.line_number += text.split('\n').count() as u64;
                return Some(Row { line_number, text, cells: std::mem::take(&mut self.cells) });
            }
        }
    }

    /// Also returns the offset of the delimiter or LF after the cell.
    fn read_cell(&mut self, is_input_ended: bool) -> Option<(String, usize)> {
        let (start, terminators) = (self.cell_offset, [self.delimiter, '\n']);
        if self.text[start..].starts_with('"') {
            let closing_offset = self.find_closing_quote();
            if closing_offset.is_none()
                && !is_input_ended
                && self.text.len() - self.row_offset <= MAX_DOCUMENT_BYTES
            {
                return None;
            }
            self.scanned_offset = 0;
            let has_backslash_escapes = std::mem::take(&mut self.has_backslash_escapes);
            if let Some((end, end_offset)) =
                closing_offset.and_then(|end| Some((end, self.find_terminator(end + 1)?)))
            {
                let escaped_quote = if has_backslash_escapes { "\\\"" } else { "\"\"" };
                return Some((self.text[start + 1..end].replace(escaped_quote, "\""), end_offset));
            }
        }
        let end = start + self.text[start..].find(terminators)?;
        Some((self.text[start..end].to_owned(), end))
    }

    /// The offset of the delimiter or LF that follows `offset` after optional spaces.
    fn find_terminator(&self, offset: usize) -> Option<usize> {
        let rest = self.text[offset..].trim_start_matches(' ');
        rest.starts_with([self.delimiter, '\n']).then(|| self.text.len() - rest.len())
    }

    fn find_closing_quote(&mut self) -> Option<usize> {
        let mut offset = self.scanned_offset.max(self.cell_offset + 1);
        while let Some(distance) = self.text[offset..].find('"') {
            let quote_offset = offset + distance;
            let preceding_text = &self.text[offset..quote_offset];
            let is_escaped = (distance - preceding_text.trim_end_matches('\\').len()) % 2 == 1;
            offset = quote_offset + 1;
            if !self.has_backslash_escapes && self.text[offset..].starts_with('"') {
                offset += 1;
            } else if is_escaped && (self.has_backslash_escapes || self.find_terminator(offset).is_none()) {
                self.has_backslash_escapes = true;
            } else {
                return Some(quote_offset);
            }
        }
        self.scanned_offset = self.text.len();
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_rows(text: &str) -> Vec<Row> {
        let (mut splitter, mut rows) = (RowSplitter::new(','), Vec::new());
        for (line_number, line) in (1..).zip(text.split('\n')) {
            splitter.add_line(line_number, line);
            rows.extend(std::iter::from_fn(|| splitter.take_row(false)));
        }
        rows.extend(std::iter::from_fn(|| splitter.take_row(true)));
        rows
    }

    #[test]
    fn quote_that_encloses_no_cell_is_text() {
        let rows = split_rows("1,\"GET /\" 200\n2,\"cut\n3,b\n4,\"c\nd\" \n5,\"cut\n6,");
        let actual = Vec::from_iter(rows.iter().map(|row| (row.line_number, row.cells[1].as_str())));
        assert_eq!(
            actual,
            [(1, "\"GET /\" 200"), (2, "\"cut"), (3, "b"), (4, "c\nd"), (6, "\"cut"), (7, "")]
        );
    }

    #[test]
    fn backslash_escapes_a_quote_that_cannot_close_its_cell() {
        let lines = [r#""a, \"b\", c"#, r#"\"d\"",1"#, r#""C:\",2"#, r#""\""e\""",3"#];
        let actual = Vec::from_iter(split_rows(&lines.join("\n")).into_iter().map(|row| row.cells));
        assert_eq!(actual, [["a, \"b\", c\n\"d\"", "1"], ["C:\\", "2"], [r#"\"e\""#, "3"]]);
    }

    #[test]
    fn rows_hold_all_of_any_text() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let text = String::from_iter(
                (0..16).filter_map(|_| random.choice(['"', '"', ',', '\n', ' ', 'é', '\\'])),
            );
            assert_eq!(Vec::from_iter(split_rows(&text).into_iter().map(|row| row.text)).join("\n"), text);
        }
    }
}
