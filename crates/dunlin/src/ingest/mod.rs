//! `dunlin ingest`.
//!
//! Invariant: each line is stored exactly once or reported. Its id is the run's random prefix and its line number,
//! so a repeated `create` gets a 409, which means that an earlier attempt stored it. A large index compares a
//! `create` only with its id window, so a retry that may be outside that window is a versioned write, which is exact.

mod file_type;
mod input;
mod line_time;
mod records;
mod stack_trace;

use std::fmt::Write;
use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use encoding_rs::Encoding;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::Timestamp;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::sync::mpsc;

use self::input::InputFormat;
use self::line_time::{TimeArguments, TimeParser};
use self::records::RecordReader;
use crate::client::{ClusterArguments, ClusterClient};
use crate::terminal::escape_text;

const MAX_BULK_BYTES: usize = 4 << 20;
const MAX_BULK_LINE_COUNT: usize = 20_000;
/// A bulk from a slow pipe is sent this long after its first line.
const FLUSH_DELAY: Duration = Duration::from_millis(250);
/// How long after a bulk's first attempt a retry may use `create`. The rest of the window is for the retry itself.
const CREATE_RETRY_PERIOD: Duration =
    Duration::from_secs(dunlin_core::limits::MIN_ID_WINDOW_SECONDS as u64 * 2 / 3);
const QUEUED_LINE_COUNT: usize = 256;
const BULK_QUERY: &str = "filter_path=items.*.status,items.*.error";

#[derive(Args, Debug)]
pub struct IngestArguments {
    /// NDJSON or plain text, optionally compressed with gzip or zstd. `-` is standard input.
    file: PathBuf,
    /// The index to write to. It is created if it is missing.
    #[arg(long, env = "DUNLIN_INDEX", default_value = "logs-default")]
    index: String,
    #[arg(long, env = "DUNLIN_FORMAT", value_enum, default_value = "auto")]
    format: InputFormat,
    /// The encoding of a file without a byte order mark, such as latin1, shift_jis or utf-16le. The default is UTF-8.
    #[arg(long, env = "DUNLIN_ENCODING", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// Bulk requests in flight.
    #[arg(long, env = "DUNLIN_CONCURRENCY", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    concurrency: u8,
    /// Store each line of a stack trace as its own document.
    #[arg(long, env = "DUNLIN_NO_MULTILINE")]
    no_multiline: bool,
    #[command(flatten)]
    time: TimeArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Default)]
struct Bulk {
    /// Line numbers and documents.
    documents: Vec<(u64, String)>,
    /// Line numbers and reasons.
    refused_lines: Vec<(u64, String)>,
}

#[derive(Deserialize)]
struct BulkResponse {
    items: Vec<BulkItem>,
}

#[derive(Deserialize)]
struct BulkItem {
    #[serde(alias = "index")]
    create: ItemResult,
}

#[derive(Deserialize)]
struct ItemResult {
    status: u16,
    error: Option<ItemError>,
}

#[derive(Deserialize)]
struct ItemError {
    r#type: String,
    reason: String,
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .context("expected a WHATWG encoding label, such as latin1, shift_jis or utf-16le")
}

pub async fn run_ingest(arguments: IngestArguments) -> Result<()> {
    let IngestArguments { file, index, format, .. } = &arguments;
    let describe_input = || format!("cannot read {}", file.display());
    ensure!(!matches!(index.as_str(), "" | "." | ".."), "--index [{index}] is not an index name");
    let client = ClusterClient::new(&arguments.cluster)?;
    let (input, modification_time, progress) = open_input(file).with_context(describe_input)?;
    client.fetch_text(&[], "").await?;

    let (sender, receiver) = mpsc::channel(QUEUED_LINE_COUNT);
    let (input, format) = (BufReader::with_capacity(1 << 16, progress.wrap_read(input)), *format);
    let reader =
        tokio::task::spawn_blocking(move || input::read_lines(input, format, arguments.encoding, &sender));
    let id_prefix = &format!("{:016x}", fastrand::u64(..));
    let parser = TimeParser::new(arguments.time.clone(), modification_time);
    let mut records =
        RecordReader::new(receiver, parser, !arguments.no_multiline, modification_time.is_none());
    let bulks = stream::unfold(&mut records, |records| async move {
        collect_bulk(records).await.map(|bulk| (bulk, records))
    });
    let results =
        bulks.map(|bulk| send_bulk(&client, index, id_prefix, bulk)).buffered(arguments.concurrency.into());
    let mut results = Box::pin(results);
    let (mut stored_count, mut refused_count) = (0, 0);
    while let Some(result) = results.next().await {
        let (line_count, refused_lines) = result?;
        stored_count += line_count;
        refused_count += refused_lines.len();
        progress.set_message(format!("{stored_count} lines stored"));
        for (number, reason) in refused_lines {
            progress.suspend(|| eprintln!("line {number}: {}", escape_text(&reason)));
        }
    }
    if stored_count > 0 {
        client.post_json::<IgnoredAny>(&[index, "_refresh"], "", String::new()).await?;
    }
    progress.finish_and_clear();
    println!("Stored {stored_count} lines in {index}.");
    drop(results);
    if records.undated_count > 0 {
        eprintln!(
            "note: {} lines have no recognized time, and got the current time; --time-format or --time-field reads other formats",
            records.undated_count
        );
    }
    reader.await?.with_context(describe_input)?;
    ensure!(refused_count == 0, "refused lines: {refused_count}");
    Ok(())
}

/// Also returns the modification time of a regular file. The progress bar is drawn only if standard error is a terminal.
fn open_input(path: &Path) -> Result<(Box<dyn Read + Send>, Option<Timestamp>, ProgressBar)> {
    let (input, byte_count, modification_time): (Box<dyn Read + Send>, u64, _) = if path == Path::new("-") {
        (Box::new(std::io::stdin()), 0, None)
    } else {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        (Box::new(file), metadata.len(), metadata.is_file().then_some(metadata.modified()?.try_into()?))
    };
    let template = match byte_count {
        0 => "{spinner} {bytes} {bytes_per_sec} {msg}",
        _ => "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta} {msg}",
    };
    let progress = ProgressBar::new(byte_count).with_style(ProgressStyle::with_template(template)?);
    Ok((input, modification_time, progress.with_finish(ProgressFinish::AndClear)))
}

/// Returns `None` at the end of the input.
async fn collect_bulk(records: &mut RecordReader) -> Option<Bulk> {
    let (mut bulk, mut byte_count) = (Bulk::default(), 0);
    let mut next_line = Some(records.read_record().await?);
    let fill_bulk = async {
        while let Some((number, document)) = next_line.take() {
            match document {
                Ok(document) => {
                    byte_count += document.len();
                    bulk.documents.push((number, document));
                }
                Err(reason) => bulk.refused_lines.push((number, reason)),
            }
            let line_count = bulk.documents.len() + bulk.refused_lines.len();
            if byte_count < MAX_BULK_BYTES && line_count < MAX_BULK_LINE_COUNT {
                next_line = records.read_record().await;
            }
        }
    };
    // The only cancellation point is `read_record`, which loses no line.
    let _ = tokio::time::timeout(FLUSH_DELAY, fill_bulk).await;
    Some(bulk)
}

/// `elapsed_time` is the time since the first attempt. Both operations get a 409 if the line is stored.
fn format_bulk(documents: &[(u64, String)], id_prefix: &str, elapsed_time: Duration) -> String {
    let (operation, condition) = match elapsed_time < CREATE_RETRY_PERIOD {
        true => ("create", ""),
        false => ("index", r#","version":1,"version_type":"external""#),
    };
    let mut body = String::new();
    for (number, document) in documents {
        let _ =
            writeln!(body, "{{\"{operation}\":{{\"_id\":\"{id_prefix}-{number}\"{condition}}}}}\n{document}");
    }
    body
}

/// Returns the number of stored lines, and the refused lines in order.
async fn send_bulk(
    client: &ClusterClient,
    index: &str,
    id_prefix: &str,
    bulk: Bulk,
) -> Result<(usize, Vec<(u64, String)>)> {
    let Bulk { documents, mut refused_lines } = bulk;
    let Some((first_number, _)) = documents.first() else { return Ok((0, refused_lines)) };
    // Unlike `Instant`, the wall clock advances while the machine is suspended.
    let start_time = SystemTime::now();
    let create_body = || format_bulk(&documents, id_prefix, start_time.elapsed().unwrap_or(Duration::MAX));
    let response: BulkResponse = client
        .post_json_with(&[index, "_bulk"], BULK_QUERY, create_body)
        .await
        .with_context(|| format!("line {first_number} and later lines may not be stored"))?;
    let (item_count, line_count) = (response.items.len(), documents.len());
    ensure!(item_count == line_count, "a bulk of {line_count} lines got {item_count} results");
    let mut stored_count = 0;
    for ((number, _), BulkItem { create }) in documents.into_iter().zip(response.items) {
        match create.error {
            Some(error) if create.status == 403 || error.r#type == "invalid_index_name_exception" => {
                bail!("cannot write to --index: {}", escape_text(&error.reason))
            }
            Some(error) if create.status != 409 => refused_lines.push((number, error.reason)),
            _ => stored_count += 1,
        }
    }
    refused_lines.sort_unstable();
    Ok((stored_count, refused_lines))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_outside_the_minimum_id_window_is_a_versioned_write() {
        let format_attempt = |seconds| format_bulk(&[(7, "{}".into())], "run", Duration::from_secs(seconds));
        assert_eq!(Vec::from_iter(format_attempt(120).lines()), [r#"{"create":{"_id":"run-7"}}"#, "{}"]);
        let expected_action = r#"{"index":{"_id":"run-7","version":1,"version_type":"external"}}"#;
        assert_eq!(Vec::from_iter(format_attempt(240).lines()), [expected_action, "{}"]);
    }
}
