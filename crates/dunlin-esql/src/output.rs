//! Writes a result as JSON, CSV, TSV or aligned text.

use std::borrow::Cow;

use dunlin_core::{Result, check_step, format_error};
use dunlin_dsl::{Parameters, check_response_size, find_parameter};
use dunlin_json::JsonWriter;
use dunlin_query::Value;
use dunlin_query::table::{Cell, DataType, Table, format_value};

use crate::QueryPlan;
use crate::binder::Column;

/// A wider cell is printed whole, but the other rows are not padded to it.
const MAX_PADDED_WIDTH: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Format {
    Json { is_columnar: bool, drops_null_columns: bool },
    Csv { delimiter: char, has_header: bool },
    Tsv,
    Text,
}

impl Format {
    /// The parameter `format` overrides `accepted_types`, the `Accept` header.
    pub fn from_parameters(parameters: &Parameters, accepted_types: &str, is_columnar: bool) -> Result<Self> {
        let media_types = [("text/csv", "csv"), ("text/tab-separated-values", "tsv"), ("text/plain", "txt")];
        let accepted = media_types.iter().find(|(media_type, _)| accepted_types.starts_with(media_type));
        match find_parameter(parameters, "format").unwrap_or(accepted.map_or("json", |entry| entry.1)) {
            "json" => Ok(Self::Json {
                is_columnar,
                drops_null_columns: dunlin_dsl::read_flag(parameters, "drop_null_columns")?,
            }),
            "csv" | "tsv" | "txt" if is_columnar => {
                Err(format_error!(InvalidArgument, "[columnar] needs the format [json]"))
            }
            "csv" => match find_parameter(parameters, "delimiter").unwrap_or(",").parse() {
                Ok('"' | '\n' | '\r') | Err(_) => Err(format_error!(
                    InvalidArgument,
                    "[delimiter] must be one character other than a quote or a line break"
                )),
                Ok(delimiter) => Ok(Self::Csv {
                    delimiter,
                    has_header: find_parameter(parameters, "header") != Some("absent"),
                }),
            },
            "tsv" => Ok(Self::Tsv),
            "txt" => Ok(Self::Text),
            other => Err(format_error!(
                Unsupported,
                "[format] must be [json], [csv], [tsv] or [txt], found [{other}]"
            )),
        }
    }

    pub fn get_content_type(self) -> &'static str {
        match self {
            Self::Json { .. } => "application/json",
            Self::Csv { .. } => "text/csv; charset=utf-8",
            Self::Tsv => "text/tab-separated-values; charset=utf-8",
            Self::Text => "text/plain; charset=utf-8",
        }
    }
}

/// A column of mixed types has no cells.
type OutputColumn<'a> = (&'a Column, &'a [Cell]);

fn get_values(cells: &[Cell], row: usize) -> Result<&[Value]> {
    let Some(cell) = cells.get(row) else { return check_step(1).map(|()| &[][..]) };
    check_step(cell.estimate_work()).map(|()| cell.get_values())
}

/// `table` is a result of `plan`.
pub fn write_table(
    plan: &QueryPlan,
    table: &Table,
    format: Format,
    took_milliseconds: u64,
) -> Result<Vec<u8>> {
    let columns = plan.columns.iter().zip(&table.columns);
    let mut columns = Vec::from_iter(columns.map(|(column, (_, cells))| {
        (column, if column.data_type == DataType::Mixed { &[][..] } else { cells })
    }));
    let Format::Json { is_columnar, drops_null_columns } = format else {
        return write_lines(&columns, table.row_count, format);
    };
    let mut output = Vec::new();
    let mut json = JsonWriter { output: &mut output };
    json.write_raw(r#"{"took":"#).write_integer(took_milliseconds).write_raw(r#","is_partial":false"#);
    if drops_null_columns {
        write_column_list(json.write_key("all_columns"), &columns);
        columns.retain(|(_, cells)| cells.iter().any(|cell| !cell.get_values().is_empty()));
    }
    write_column_list(json.write_key("columns"), &columns);
    json.write_key("values").write_raw("[");
    let (outer_count, inner_count) =
        if is_columnar { (columns.len(), table.row_count) } else { (table.row_count, columns.len()) };
    for outer in 0..outer_count {
        json.write_separator().write_raw("[");
        for inner in 0..inner_count {
            let (column, row) = if is_columnar { (outer, inner) } else { (inner, outer) };
            write_json_values(json.write_separator(), get_values(columns[column].1, row)?);
        }
        check_response_size(json.write_raw("]").output, None)?;
    }
    json.write_raw("]}");
    Ok(output)
}

fn write_column_list(json: &mut JsonWriter, columns: &[OutputColumn]) {
    json.write_raw("[");
    for (column, _) in columns {
        json.write_separator().write_raw(r#"{"name":"#).write_string(&column.name);
        json.write_key("type").write_string(column.data_type.get_name()).write_raw("}");
    }
    json.write_raw("]");
}

fn write_json_values(json: &mut JsonWriter, values: &[Value]) {
    match values {
        [] => json.write_raw("null"),
        [Value::Boolean(boolean)] => json.write_boolean(*boolean),
        [Value::Integer(integer)] => json.write_integer(*integer),
        [Value::Unsigned(integer)] => json.write_integer(*integer),
        [Value::Float(float)] => json.write_double(*float),
        [value] => json.write_string(&format_value(value)),
        _ => {
            json.write_raw("[");
            values.chunks(1).for_each(|value| write_json_values(json.write_separator(), value));
            json.write_raw("]")
        }
    };
}

fn escape_text(text: &str, is_string: bool, format: Format) -> String {
    // A spreadsheet would run such a string as a formula.
    let is_formula =
        is_string && format != Format::Text && text.trim_start().starts_with(['=', '+', '-', '@']);
    let prefix = if is_formula { "'" } else { "" };
    match format {
        Format::Csv { delimiter, .. } if text.contains([delimiter, '"', '\n', '\r']) => {
            format!("\"{prefix}{}\"", text.replace('"', "\"\""))
        }
        Format::Csv { .. } => format!("{prefix}{text}"),
        _ => text.chars().fold(prefix.to_owned(), |mut output, character| {
            if character.is_control() || character == '\\' && format == Format::Tsv {
                output.extend(character.escape_default())
            } else {
                output.push(character)
            }
            output
        }),
    }
}

fn write_lines(columns: &[OutputColumn], row_count: usize, format: Format) -> Result<Vec<u8>> {
    let format_name = |(column, _): &OutputColumn| {
        escape_text(&column.name, column.name != dunlin_schema::TIMESTAMP_FIELD, format)
    };
    let format_cell = |cells, row| -> Result<String> {
        let values = get_values(cells, row)?;
        let text = match values {
            [] => Cow::Borrowed(if format == Format::Text { "null" } else { "" }),
            [value] => format_value(value),
            _ => format!("[{}]", Vec::from_iter(values.iter().map(format_value)).join(", ")).into(),
        };
        Ok(escape_text(&text, matches!(values, [Value::String(_)]), format))
    };
    let mut widths = vec![0; columns.len()];
    for (width, column) in widths.iter_mut().zip(columns).filter(|_| format == Format::Text) {
        *width = format_name(column).chars().count();
        for row in 0..row_count {
            *width = format_cell(column.1, row)?.chars().count().max(*width);
        }
        *width = MAX_PADDED_WIDTH.min(*width);
    }
    let (delimiter, line_end) = match format {
        Format::Csv { delimiter, .. } => (delimiter, "\r\n"),
        Format::Tsv => ('\t', "\n"),
        _ => ('|', "\n"),
    };
    let mut output = Vec::new();
    let mut write_line = |texts: Vec<String>| {
        let padded = Vec::from_iter(texts.iter().zip(&widths).map(|(text, width)| format!("{text:width$}")));
        output.extend_from_slice((padded.join(&delimiter.to_string()) + line_end).as_bytes());
        check_response_size(&output, None)
    };
    if !matches!(format, Format::Csv { has_header: false, .. }) {
        write_line(columns.iter().map(format_name).collect())?;
    }
    if format == Format::Text {
        write_line(widths.iter().map(|&width| "-".repeat(width)).collect())?;
    }
    (0..row_count).try_for_each(|row| {
        write_line(columns.iter().map(|(_, cells)| format_cell(cells, row)).collect::<Result<_>>()?)
    })?;
    Ok(output)
}
