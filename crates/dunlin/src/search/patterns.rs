//! `dunlin patterns`: one ES|QL query that groups messages by `CATEGORIZE`.

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use serde_json::value::to_raw_value;
use serde_json::{Value, json};

use super::table::Table;
use super::{QueryArguments, TimeBounds, parse_time_bound};
use crate::client::{ClusterArguments, ClusterClient};
use crate::console::eprintln;

/// In text, a longer pattern or example is cut.
const MAX_TEXT_CHARACTERS: usize = 160;

#[derive(Args, Debug)]
pub struct PatternsArguments {
    #[command(flatten)]
    selection: QueryArguments,
    /// Only lines from this time on: a duration such as 15m or 7d, or a time such as '2026-01-02 03:04' (UTC). Each
    /// pattern is also counted in the window of equal length before it.
    #[arg(long, env = "DUNLIN_SINCE", value_parser = parse_time_bound)]
    since: Option<i128>,
    /// Only lines before this time, written as for --since.
    #[arg(long, env = "DUNLIN_UNTIL", value_parser = parse_time_bound)]
    until: Option<i128>,
    /// The field that has the message.
    #[arg(long, env = "DUNLIN_FIELD", default_value = "message")]
    field: String,
    /// Which patterns come first.
    #[arg(long, env = "DUNLIN_ORDER", value_enum, default_value = "count")]
    order: PatternOrder,
    /// Print this many patterns.
    #[arg(long, short = 'n', env = "DUNLIN_LIMIT", default_value_t = 50)]
    limit: u32,
    /// Print CSV.
    #[arg(long, env = "DUNLIN_CSV", conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum PatternOrder {
    /// The most frequent.
    Count,
    /// New and rising ones. It needs --since.
    Growth,
    /// The least frequent.
    Rarity,
}

impl PatternsArguments {
    /// Times are in whole milliseconds.
    fn create_request(&self, now_milliseconds: i128) -> Result<Value> {
        let [start, end] = [self.since, self.until].map(|time| Some(time?.div_euclid(1_000_000)));
        let length = start.map(|start| end.unwrap_or(now_milliseconds) - start);
        ensure!(length.is_none_or(|length| length > 0), "--since is not before --until, or the present");
        ensure!(start.is_some() || self.order != PatternOrder::Growth, "--order growth needs --since");
        let [since, until] = [start.zip(length).map(|(start, length)| start - length), end]
            .map(|time| Some(time? * 1_000_000));
        let (is_current, earlier_column) = match start {
            Some(start) => (format!("@timestamp >= TO_DATETIME({start})"), "earlier_count, "),
            None => ("true".to_owned(), ""),
        };
        let order = match self.order {
            PatternOrder::Count => "count DESC",
            PatternOrder::Growth => "count / (earlier_count + 1.0) DESC",
            PatternOrder::Rarity => "count ASC",
        };
        let indexes =
            Vec::from_iter(self.selection.index.split(',').map(|name| json!(name).to_string())).join(", ");
        let query = format!(
            "FROM {indexes} | EVAL is_current = {is_current} \
             | STATS count = COUNT(*) WHERE is_current, earlier_count = COUNT(*) WHERE NOT is_current, \
               first_time = MIN(@timestamp) WHERE is_current, example = FIRST(TO_STRING(??field), @timestamp) WHERE is_current \
               BY pattern = CATEGORIZE(TO_STRING(??field)) \
             | WHERE count > 0 | INLINE STATS pattern_count = COUNT(*), line_count = SUM(count) \
             | SORT {order} | LIMIT {} \
             | KEEP count, {earlier_column}first_time, pattern, example, pattern_count, line_count",
            self.limit
        );
        let filter =
            self.selection.create_request(TimeBounds { since, until }.create_range())["query"].take();
        Ok(json!({"query": query, "params": [{"field": self.field}], "filter": filter}))
    }
}

fn truncate_text(text: &str) -> String {
    match text.char_indices().nth(MAX_TEXT_CHARACTERS) {
        Some((offset, _)) => format!("{}…", &text[..offset]),
        None => text.to_owned(),
    }
}

/// Replaces each pattern's regular expression with its words, and cuts long examples.
fn shorten_texts(table: &mut Table) -> Result<()> {
    for row in &mut table.rows {
        let [.., pattern, example] = &mut row[..] else { continue };
        if let Ok(category) = serde_json::from_str::<String>(pattern.get()) {
            let words = Vec::from_iter(dunlin_query::list_category_words(&category)).join(" ");
            *pattern = to_raw_value(&truncate_text(&words))?;
        }
        if let Ok(text) = serde_json::from_str::<String>(example.get()) {
            *example = to_raw_value(&truncate_text(&text))?;
        }
    }
    Ok(())
}

pub async fn run_patterns(arguments: PatternsArguments) -> Result<()> {
    let request = arguments.create_request(jiff::Timestamp::now().as_millisecond().into())?;
    let client = ClusterClient::new(&arguments.cluster)?;
    let mut table = Table::fetch_result(&client, &request).await?;
    arguments.selection.print_hints(&client, table.rows.is_empty()).await;
    let totals = match table.rows.first().map(Vec::as_slice) {
        Some([.., pattern_count, line_count]) => format!("{pattern_count} patterns in {line_count}"),
        _ => "0 patterns in 0".to_owned(),
    };
    let column_count = table.columns.len().saturating_sub(2);
    table.columns.truncate(column_count);
    table.rows.iter_mut().for_each(|row| row.truncate(column_count));
    if !arguments.selection.json && !arguments.csv {
        shorten_texts(&mut table)?;
    }
    table.print_rows(arguments.selection.json, arguments.csv)?;
    eprintln!("{} of {totals} matching lines", table.rows.len());
    Ok(())
}
