//! `dunlin query`, and the output of a table that `dunlin patterns` shares with it.

use std::io::{BufWriter, IsTerminal, Write};

use anyhow::{Result, ensure};
use clap::Args;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::csv::{BYTE_ORDER_MARK, format_cell};
use super::{TimeBounds, parse_time_bound};
use crate::client::{ClusterArguments, ClusterClient};
use crate::console::eprintln;
use crate::json_members::decode_value;
use crate::terminal::{escape_json, escape_text};

/// A wider cell is printed whole, but the other rows are not padded to it.
const MAX_PADDED_WIDTH: usize = 80;

#[derive(Args, Debug)]
pub struct EsqlArguments {
    /// ES|QL, such as 'FROM logs-* | STATS COUNT(*) BY level', or `-` to read it from standard input.
    query: String,
    /// Only lines from this time on: a duration such as 15m or 7d, or a time such as '2026-01-02 03:04' (UTC).
    #[arg(long, env = "DUNLIN_SINCE", value_parser = parse_time_bound)]
    since: Option<i128>,
    /// Only lines before this time, written as for --since.
    #[arg(long, env = "DUNLIN_UNTIL", value_parser = parse_time_bound)]
    until: Option<i128>,
    /// Print each row as one line of JSON.
    #[arg(long, env = "DUNLIN_JSON")]
    json: bool,
    /// Print CSV.
    #[arg(long, env = "DUNLIN_CSV", conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Deserialize)]
pub(super) struct Column {
    name: String,
    #[serde(rename = "type")]
    data_type: String,
}

#[derive(Deserialize)]
pub(super) struct Table {
    pub columns: Vec<Column>,
    #[serde(rename = "values")]
    pub rows: Vec<Vec<Box<RawValue>>>,
    /// The texts of the response's `Warning` headers, except that of the default limit.
    #[serde(skip)]
    warnings: Vec<String>,
    #[serde(skip)]
    reaches_default_limit: bool,
}

impl Table {
    pub async fn fetch_result(client: &ClusterClient, request: &Value) -> Result<Self> {
        let (mut table, headers): (Self, _) = client
            .post_json_with_headers(&["_query"], "wait_for_writes=true", request.to_string(), usize::MAX)
            .await?;
        // A proxy may join the headers, whose texts are quoted and have no quotes.
        let values =
            headers.get_all(reqwest::header::WARNING).into_iter().filter_map(|value| value.to_str().ok());
        for text in values.flat_map(|value| value.split('"').skip(1).step_by(2)) {
            if text.starts_with("No limit defined") {
                table.reaches_default_limit = true;
            } else {
                table
                    .warnings
                    .push(percent_encoding::percent_decode_str(text).decode_utf8_lossy().into_owned());
            }
        }
        Ok(table)
    }

    /// Prints aligned text unless `is_json` or `is_csv`, and then the warnings.
    pub fn print_rows(&self, is_json: bool, is_csv: bool) -> Result<()> {
        let mut output = BufWriter::new(std::io::stdout());
        match (is_json, is_csv) {
            (true, _) => self.write_json(&mut output)?,
            (_, true) => self.write_csv(&mut output)?,
            _ => self.write_text(&mut output)?,
        }
        output.flush()?;
        self.warnings.iter().for_each(|warning| eprintln!("warning: {}", escape_text(warning)));
        Ok(())
    }

    fn write_json(&self, output: &mut impl Write) -> std::io::Result<()> {
        self.rows.iter().try_for_each(|row| {
            let members =
                self.columns.iter().zip(row).map(|(column, cell)| format!("{}:{cell}", json!(column.name)));
            writeln!(output, "{{{}}}", escape_json(&Vec::from_iter(members).join(",")))
        })
    }

    fn write_csv(&self, output: &mut impl Write) -> std::io::Result<()> {
        let is_terminal = std::io::stdout().is_terminal();
        let names = self.columns.iter().map(|column| {
            format_cell(&column.name, column.name != dunlin_schema::TIMESTAMP_FIELD, is_terminal)
        });
        write!(output, "{BYTE_ORDER_MARK}{}\r\n", Vec::from_iter(names).join(","))?;
        self.rows.iter().try_for_each(|row| {
            let cells = row.iter().map(|cell| match cell.get() {
                "null" => String::new(),
                json => format_cell(&decode_value(json), json.starts_with('"'), is_terminal),
            });
            write!(output, "{}\r\n", Vec::from_iter(cells).join(","))
        })
    }

    fn write_text(&self, output: &mut impl Write) -> std::io::Result<()> {
        let mut lines = vec![Vec::from_iter(self.columns.iter().map(|column| escape_text(&column.name)))];
        lines.extend(
            self.rows
                .iter()
                .map(|row| row.iter().map(|cell| escape_text(&decode_value(cell.get()))).collect()),
        );
        let measure_column = |index: usize| {
            let widths = lines.iter().filter_map(|line| Some(line.get(index)?.chars().count()));
            widths.max().unwrap_or(0).min(MAX_PADDED_WIDTH)
        };
        let widths = Vec::from_iter((0..self.columns.len()).map(measure_column));
        lines.iter().try_for_each(|line| {
            let cells = line.iter().zip(&self.columns).zip(&widths).map(|((text, column), &width)| {
                match &*column.data_type {
                    "integer" | "long" | "double" => format!("{text:>width$}"),
                    _ => format!("{text:width$}"),
                }
            });
            writeln!(output, "{}", Vec::from_iter(cells).join("  ").trim_end())
        })
    }
}

pub async fn run_query(arguments: EsqlArguments) -> Result<()> {
    let EsqlArguments { query, since, until, .. } = arguments;
    ensure!(since.zip(until).is_none_or(|(start, end)| start < end), "--since is not before --until");
    let query = if query == "-" { std::io::read_to_string(std::io::stdin())? } else { query };
    let mut request = json!({"query": query});
    if let mut range @ Value::Object(_) = (TimeBounds { since, until }).create_range() {
        range["format"] = "epoch_millis".into();
        request["filter"] = json!({"range": {"@timestamp": range}});
    }
    let table = Table::fetch_result(&ClusterClient::new(&arguments.cluster)?, &request).await?;
    table.print_rows(arguments.json, arguments.csv)?;
    match table.rows.len() {
        row_count if table.reaches_default_limit => {
            eprintln!("{row_count} rows, the default limit; add `| LIMIT 10000` for more")
        }
        1 => eprintln!("1 row"),
        row_count => eprintln!("{row_count} rows"),
    }
    Ok(())
}
