//! Renders a `_cat` table as aligned text or JSON, with the parameters `h`, `s`, `v`, `bytes` and `help`.

use dunlin_core::{Result, format_error, matches_wildcard};
use dunlin_dsl::{Parameters, find_parameter, read_flag, split_list};
use http::header::ACCEPT;
use serde_json::Value;

use crate::transport::{Reply, Request};

const BYTE_UNITS: [&str; 6] = ["b", "kb", "mb", "gb", "tb", "pb"];

/// `None` is a value that does not apply or is unknown.
pub(super) type Cell = Option<CellValue>;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CellValue {
    /// Text that is a number has it first, so that it sorts as one.
    Text(Option<i64>, String),
    ByteCount(u64),
}

pub(super) fn format_cell(value: impl ToString) -> Cell {
    let text = value.to_string();
    Some(CellValue::Text(text.parse().ok(), text))
}

pub(super) fn format_bytes(byte_count: u64) -> Cell {
    Some(CellValue::ByteCount(byte_count))
}

impl CellValue {
    /// `unit` is an index into `BYTE_UNITS`.
    fn render(&self, unit: Option<usize>) -> String {
        match (self, unit) {
            (Self::Text(_, text), _) => text.clone(),
            (Self::ByteCount(count), Some(unit)) => (count >> (10 * unit)).to_string(),
            (Self::ByteCount(count), None) => {
                let unit = (count.max(&1).ilog2() as usize / 10).min(BYTE_UNITS.len() - 1);
                let number = format!("{:.1}", *count as f64 / (1_u64 << (10 * unit)) as f64);
                format!("{}{}", number.trim_end_matches(".0"), BYTE_UNITS[unit])
            }
        }
    }
}

pub(super) async fn render_table<const N: usize>(
    request: &Request<'_>,
    columns: [&'static str; N],
    rows: Vec<[Cell; N]>,
) -> Result<Reply> {
    render_items(request, columns, rows, |row| vec![row]).await
}

/// Calls `create_rows` on the CPU pool if there are many items.
pub(super) async fn render_items<T: Send + 'static, const N: usize>(
    request: &Request<'_>,
    columns: [&'static str; N],
    items: Vec<T>,
    create_rows: impl Fn(T) -> Vec<[Cell; N]> + Send + 'static,
) -> Result<Reply> {
    let accepts_json = request
        .head
        .headers
        .get(ACCEPT)
        .is_some_and(|value| value.as_bytes().starts_with(b"application/json"));
    let default_format = ("format".to_owned(), if accepts_json { "json" } else { "text" }.to_owned());
    let parameters = [&[default_format], request.parameters].concat();
    request
        .format_listing(items, move |items| {
            render_rows(&parameters, columns, items.into_iter().flat_map(create_rows).collect())
        })
        .await
}

fn render_rows<const N: usize>(
    parameters: &Parameters,
    columns: [&str; N],
    mut rows: Vec<[Cell; N]>,
) -> Result<Reply> {
    if read_flag(parameters, "help")? {
        return Ok(Reply::from_text(columns.join("\n") + "\n"));
    }
    let find_columns = |pattern: &str| {
        let positions: Vec<usize> =
            (0..N).filter(|&column| matches_wildcard(pattern, columns[column])).collect();
        let create_error =
            || format_error!(InvalidArgument, "the column [{pattern}] is not one of {columns:?}");
        Some(positions).filter(|positions| !positions.is_empty()).ok_or_else(create_error)
    };
    let sort_keys: Vec<&str> =
        split_list(find_parameter(parameters, "s").unwrap_or_default()).take(N).collect();
    for key in sort_keys.into_iter().rev() {
        let column = find_columns(key.trim_end_matches(":asc").trim_end_matches(":desc"))?[0];
        let (left, right) = if key.ends_with(":desc") { (1, 0) } else { (0, 1) };
        rows.sort_by(|first, second| [first, second][left][column].cmp(&[first, second][right][column]));
    }
    let patterns = split_list(find_parameter(parameters, "h").unwrap_or("*")).take(N);
    let selected = patterns.map(find_columns).collect::<Result<Vec<_>>>()?.concat();
    let find_unit = |name: &str| {
        let position = BYTE_UNITS.iter().position(|unit| *unit == name || unit[..1] == *name);
        position.ok_or_else(|| {
            format_error!(InvalidArgument, "[bytes] must be one of {BYTE_UNITS:?}, found [{name}]")
        })
    };
    let unit = find_parameter(parameters, "bytes").map(find_unit).transpose()?;
    let render_row = |row: &[Cell; N]| {
        Vec::from_iter(selected.iter().map(|&column| row[column].as_ref().map(|value| value.render(unit))))
    };
    let mut rows: Vec<Vec<Option<String>>> = rows.iter().map(render_row).collect();
    let names = selected.iter().map(|&column| columns[column]);
    match find_parameter(parameters, "format").unwrap_or_default() {
        "json" => Ok(Reply::from_json(Value::from_iter(
            rows.into_iter().map(|row| Value::from_iter(names.clone().zip(row))),
        ))),
        "text" | "txt" => {
            if read_flag(parameters, "v")? {
                rows.insert(0, names.map(|name| Some(name.to_owned())).collect());
            }
            Ok(Reply::from_text(align_rows(&rows, selected.len())))
        }
        format => Err(format_error!(Unsupported, "[format] must be [text] or [json], found [{format}]")),
    }
}

/// A wider cell is printed whole, but the other rows are not padded to it.
const MAX_PADDED_WIDTH: usize = 1_024;

fn align_rows(rows: &[Vec<Option<String>>], column_count: usize) -> String {
    fn get_text(cell: &Option<String>) -> &str {
        cell.as_deref().unwrap_or("-")
    }
    let measure_column =
        |column: usize| rows.iter().map(|row| get_text(&row[column]).chars().count()).max().unwrap_or(0);
    let widths: Vec<usize> =
        (0..column_count).map(|column| measure_column(column).min(MAX_PADDED_WIDTH)).collect();
    let align_row = |row: &Vec<Option<String>>| {
        let line: String =
            row.iter().zip(&widths).map(|(cell, width)| format!("{:width$} ", get_text(cell))).collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(align_row).collect()
}
