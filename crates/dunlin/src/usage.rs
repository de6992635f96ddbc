//! `dunlin usage`.

use std::io::Write;

use anyhow::Result;
use clap::Args;

use crate::client::{ClusterArguments, ClusterClient};
use crate::terminal::escape_text;

#[derive(Args, Debug)]
pub struct UsageArguments {
    /// Index names or wildcards, separated by commas.
    #[arg(env = "DUNLIN_INDEX", default_value = "*", value_parser = crate::client::parse_index_expression)]
    index: String,
    /// Show API keys and their quotas instead of indexes.
    #[arg(long, env = "DUNLIN_KEYS")]
    keys: bool,
    /// Sort by this column, largest first.
    #[arg(long, env = "DUNLIN_SORT", value_name = "COLUMN")]
    sort: Option<String>,
    /// Print JSON, with sizes in bytes.
    #[arg(long, env = "DUNLIN_JSON")]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn print_usage(arguments: &UsageArguments) -> Result<()> {
    let path: &[&str] = if arguments.keys {
        &["_cat", "usage", "keys"]
    } else {
        &["_cat", "usage", "indices", &arguments.index]
    };
    let mut query = if arguments.json { "format=json&bytes=b" } else { "v" }.to_owned();
    query.extend(arguments.sort.as_ref().map(|column| format!("&s={column}:desc")));
    let text = ClusterClient::new(&arguments.cluster)?.fetch_text(path, &query).await?;
    let text: String = text.lines().map(|line| escape_text(line) + "\n").collect();
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}
