//! Writes hits to standard output as text, NDJSON or CSV.

use std::io::{BufWriter, ErrorKind, Result, Stdout, Write};

use serde_json::Value;
use serde_json::value::RawValue;

use super::csv::CsvWriter;
use super::{Hit, MISSING_TIME, is_ambiguous_time};
use crate::json_members::{decode_value, list_members};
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

pub fn format_time(hit: &Hit) -> Option<String> {
    if hit.sort.0 == MISSING_TIME || (hit.is_non_date && is_ambiguous_time(hit.sort.0)) {
        return None;
    }
    // `Timestamp` lacks the last day of the year 9999.
    let offset = jiff::SignedDuration::from_millis(hit.sort.0.div_euclid(1_000_000) as i64);
    let time = jiff::civil::date(1970, 1, 1).at(0, 0, 0, 0).saturating_add(offset);
    Some(format!("{time:.3}Z"))
}

/// The time or `-`, the index, `message`, and the other fields as `name=JSON`.
fn format_hit(hit: &Hit) -> String {
    let mut words = vec![format_time(hit).unwrap_or_else(|| "-".to_owned()), hit.index.clone()];
    let mut members = list_members(hit.source.get());
    members.retain(|(name, _)| name != "@timestamp");
    if let Some(index) = members.iter().position(|(name, value)| name == "message" && value.starts_with('"'))
    {
        words.push(decode_value(members.remove(index).1));
    }
    words.extend(members.iter().map(|(name, value)| format!("{name}={}", format_value(value))));
    escape_text(&words.join(" "))
}

/// Removes whitespace and optional string escapes, and keeps each number's text. `json` is part of a stored
/// document, whose depth is limited.
fn format_value(json: &str) -> String {
    let formatted = match json.as_bytes().first() {
        Some(b'{') => {
            let format_member = |(name, value)| format!("{}:{}", Value::String(name), format_value(value));
            let members: Vec<_> = list_members(json).into_iter().map(format_member).collect();
            Some(format!("{{{}}}", members.join(",")))
        }
        Some(b'[') => serde_json::from_str::<Vec<&RawValue>>(json).ok().map(|elements| {
            let elements: Vec<_> = elements.iter().map(|element| format_value(element.get())).collect();
            format!("[{}]", elements.join(","))
        }),
        Some(b'"') => serde_json::from_str::<Value>(json).ok().map(|text| text.to_string()),
        _ => None,
    };
    formatted.unwrap_or_else(|| json.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_output_keeps_nested_numbers() {
        let source = r#"{"a": { "b": [1.10, 1e400, 18446744073709551617], "c": "\u00e9" }, "message": "m"}"#;
        let hit = Hit {
            index: "app".into(),
            source: RawValue::from_string(source.into()).unwrap(),
            ..Hit::default()
        };
        let expected_text =
            r#"1970-01-01T00:00:00.000Z app m a={"b":[1.10,1e400,18446744073709551617],"c":"é"}"#;
        assert_eq!(format_hit(&hit), expected_text);
    }
}
