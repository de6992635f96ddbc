//! Writes hits to standard output as text, NDJSON or CSV.

use std::io::{BufWriter, ErrorKind, Result, Stdout, Write};

use serde_json::{Map, Value};

use super::Hit;
use super::csv::CsvWriter;
use crate::terminal::{escape_json, escape_text};

pub enum OutputFormat {
    Text,
    Json,
    Csv(CsvWriter),
}

pub struct HitWriter {
    format: OutputFormat,
    output: BufWriter<Stdout>,
}

impl HitWriter {
    pub fn new(format: OutputFormat) -> Self {
        Self { format, output: BufWriter::with_capacity(1 << 16, std::io::stdout()) }
    }

    pub fn write_hits<'a>(&mut self, hits: impl IntoIterator<Item = &'a Hit>) -> Result<()> {
        for hit in hits {
            match &mut self.format {
                OutputFormat::Text => writeln!(self.output, "{}", format_hit(hit))?,
                OutputFormat::Json => writeln!(self.output, "{}", escape_json(hit.source.get()))?,
                OutputFormat::Csv(table) => table.add_row(hit)?,
            }
        }
        self.output.flush()
    }

    /// Only the text format has annotations.
    pub fn write_annotation(&mut self, text: &str) -> Result<()> {
        if matches!(self.format, OutputFormat::Text) {
            self.output.write_all(text.as_bytes())
        } else {
            Ok(())
        }
    }

    pub fn finish_output(mut self) -> Result<()> {
        if let OutputFormat::Csv(table) = self.format {
            table.write_table(&mut self.output)?;
        }
        self.output.flush()
    }
}

/// The exit of the reader of standard output, such as `head`, is no failure.
pub fn ignore_broken_pipe(error: anyhow::Error) -> anyhow::Result<()> {
    let kind = error.downcast_ref().map(std::io::Error::kind);
    if kind == Some(ErrorKind::BrokenPipe) { Ok(()) } else { Err(error) }
}

/// The time, the index, `message`, and the other fields as `name=JSON`.
fn format_hit(hit: &Hit) -> String {
    // `Timestamp` lacks the last day of the year 9999.
    let offset = jiff::SignedDuration::from_millis(hit.sort.0.div_euclid(1_000_000) as i64);
    let time = jiff::civil::date(1970, 1, 1).at(0, 0, 0, 0).saturating_add(offset);
    let mut words = vec![format!("{time:.3}Z"), hit.index.clone()];
    match serde_json::from_str::<Map<String, Value>>(hit.source.get()) {
        Ok(mut fields) => {
            fields.shift_remove("@timestamp");
            if let Some(Value::String(message)) = fields.get("message") {
                words.push(message.clone());
                fields.shift_remove("message");
            }
            words.extend(fields.iter().map(|(name, value)| format!("{name}={value}")));
        }
        Err(_) => words.push(hit.source.get().to_owned()),
    }
    escape_text(&words.join(" "))
}
