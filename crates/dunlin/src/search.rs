//! `dunlin search`, and the query and output that `dunlin tail` shares with it.

use std::io::{ErrorKind, Write};

use anyhow::{Context, Result, ensure};
use clap::Args;
use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use crate::client::{ClusterArguments, ClusterClient};
use crate::terminal::{escape_json, escape_text};

#[derive(Args, Debug)]
pub struct QueryArguments {
    /// Lucene syntax, such as 'level:error AND timeout'. Put `--` before a query that starts with `-`.
    #[arg(default_value = "*")]
    query: String,
    /// Index names or patterns, separated by commas.
    #[arg(long, env = "DUNLIN_INDEX", default_value = "*")]
    index: String,
    /// Print each document as one line of JSON.
    #[arg(long, env = "DUNLIN_JSON")]
    json: bool,
}

#[derive(Args, Debug)]
pub struct SearchArguments {
    #[command(flatten)]
    selection: QueryArguments,
    /// Only lines newer than this duration, such as 15m or 7d.
    #[arg(long, env = "DUNLIN_SINCE", value_parser = parse_duration)]
    since: Option<SignedDuration>,
    /// Print this many of the newest matches, oldest first.
    #[arg(long, short = 'n', env = "DUNLIN_LIMIT", default_value_t = 100, value_parser = clap::value_parser!(u16).range(..=10_000))]
    limit: u16,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Deserialize)]
pub struct SearchResponse {
    pub hits: Hits,
    #[serde(default)]
    pub aggregations: Value,
}

#[derive(Deserialize)]
pub struct Hits {
    #[serde(default)]
    total: Value,
    pub hits: Vec<Hit>,
}

#[derive(Deserialize)]
pub struct Hit {
    #[serde(rename = "_index")]
    pub index: String,
    #[serde(rename = "_source", default)]
    source: Box<RawValue>,
    /// The timestamp in nanoseconds, and `_doc`.
    pub sort: (i128, i128),
}

pub fn parse_duration(text: &str) -> Result<SignedDuration> {
    let duration = text.parse::<Span>()?.to_duration(SpanRelativeTo::days_are_24_hours())?;
    ensure!(!duration.is_negative(), "the duration is negative");
    Ok(duration)
}

impl QueryArguments {
    /// `time_bounds` are those of a `range` query, in milliseconds, or `null`.
    pub fn create_request(&self, mut time_bounds: Value) -> Value {
        let options = json!({"query": self.query, "default_operator": "AND", "match_fragments": true});
        let mut filters = vec![json!({"query_string": options})];
        if !time_bounds.is_null() {
            time_bounds["format"] = "epoch_millis".into();
            filters.push(json!({"range": {"@timestamp": time_bounds}}));
        }
        json!({"query": {"bool": {"filter": filters}}, "track_total_hits": false})
    }

    pub async fn send_search(
        &self,
        client: &ClusterClient,
        parameters: &str,
        request: &Value,
    ) -> Result<SearchResponse> {
        client.post_json(&[self.index.as_str(), "_search"], parameters, request.to_string()).await
    }

    /// Returns false once the reader of standard output has exited.
    pub fn print_hits<'a>(&self, hits: impl Iterator<Item = &'a Hit>) -> Result<bool> {
        let format_line = |hit: &Hit| if self.json { escape_json(hit.source.get()) } else { format_hit(hit) };
        let text: String = hits.map(|hit| format_line(hit) + "\n").collect();
        match std::io::stdout().write_all(text.as_bytes()) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
            result => result.map(|()| true).context("cannot write to standard output"),
        }
    }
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

pub async fn run_search(arguments: SearchArguments) -> Result<()> {
    let (client, selection) = (ClusterClient::new(&arguments.cluster)?, &arguments.selection);
    let start_time = arguments.since.map(|duration| Timestamp::now().checked_sub(duration)).transpose()?;
    let mut request =
        selection.create_request(json!(start_time.map(|time| json!({"gte": time.as_millisecond()}))));
    request["sort"] =
        json!([{"@timestamp": {"order": "desc", "numeric_type": "date_nanos"}}, {"_doc": "desc"}]);
    request["size"] = arguments.limit.into();
    request["track_total_hits"] = true.into();
    let Hits { total, hits } = selection.send_search(&client, "wait_for_writes=true", &request).await?.hits;
    selection.print_hits(hits.iter().rev())?;
    eprintln!("{} of {} matching lines", hits.len(), total["value"]);
    Ok(())
}
