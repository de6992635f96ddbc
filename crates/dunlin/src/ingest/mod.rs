//! `dunlin ingest`.
//!
//! Invariant: each line is stored exactly once or reported. Its id is the run's random prefix and its line number,
//! so a repeated `create` gets a 409, which means that an earlier attempt stored it. Every document has
//! `@timestamp`, so this also holds outside an id window, which it therefore accepts in any index.

mod bulk_sender;
mod container;
mod csv_cells;
mod csv_rows;
mod file_type;
mod input;
mod invalid_json;
mod line_format;
mod line_time;
mod records;
mod stack_trace;
mod time_sequence;
mod time_suffix;
mod upload_window;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::BufReader;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, ValueEnum};
use dunlin_date::DateFormat;
use encoding_rs::Encoding;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use jiff::Timestamp;
use serde_json::Value;
use tokio::sync::mpsc;

use self::bulk_sender::BulkSender;
use self::input::InputFormat;
use self::line_format::LineFormat;
use self::line_time::{TimeArguments, TimeParser};
use self::records::RecordReader;
use crate::client::{ClusterArguments, ClusterClient};
use crate::console::{eprintln, println};
use crate::signal::ShutdownSignal;
use crate::terminal::escape_text;

const MAX_BULK_BYTES: usize = 4 << 20;
const MAX_BULK_LINE_COUNT: usize = 20_000;
/// A bulk from a slow pipe is sent this long after its first line.
const FLUSH_DELAY: Duration = Duration::from_millis(250);
/// How long a pipe is read after SIGINT or SIGTERM, which its writer may have got too.
const PIPE_DRAIN_DURATION: Duration = Duration::from_millis(500);
const QUEUED_LINE_COUNT: usize = 256;

#[derive(Args, Debug)]
pub struct IngestArguments {
    /// NDJSON, CSV or plain text, optionally compressed with gzip or zstd. `-` is standard input.
    file: PathBuf,
    /// The index to write to. It is created if it is missing.
    #[arg(long, env = "DUNLIN_INDEX", default_value = "logs-default")]
    index: String,
    #[arg(long, env = "DUNLIN_FORMAT", default_value = "auto", value_parser = create_format_parser())]
    format: (InputFormat, Option<LineFormat>),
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
    /// Every earlier line is in this bulk or in an earlier one.
    first_pending_number: u64,
    /// The indexes that hold its lines, which a pipeline may have chosen.
    index_names: BTreeSet<String>,
    stored_count: usize,
    dropped_count: usize,
    /// The lines with an `_id` from a pipeline that conflicted in a retry, perhaps with their own first attempt.
    conflict_count: usize,
    /// The stored lines that an earlier attempt may also have stored in another index.
    uncertain_count: usize,
}

/// A named format implies `text`.
fn create_format_parser() -> impl TypedValueParser<Value = (InputFormat, Option<LineFormat>)> {
    let input_formats = InputFormat::value_variants().iter().filter_map(ValueEnum::to_possible_value);
    let line_formats = LineFormat::value_variants().iter().filter_map(ValueEnum::to_possible_value);
    PossibleValuesParser::new(input_formats.chain(line_formats)).map(|name| {
        (
            InputFormat::from_str(&name, false).unwrap_or(InputFormat::Text),
            LineFormat::from_str(&name, false).ok(),
        )
    })
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .context("expected a WHATWG encoding label, such as latin1, shift_jis or utf-16le")
}

pub async fn run_ingest(arguments: IngestArguments) -> Result<()> {
    let IngestArguments { file, index, format: (format, required_format), time, .. } = &arguments;
    ensure!(
        required_format.is_none()
            || time.time_field.is_none() && time.time_format.is_none() && !time.no_parse_time,
        "a named --format excludes --time-field, --time-format and --no-parse-time"
    );
    let describe_input = || format!("cannot read {}", file.display());
    crate::client::parse_index_expression(index).context("--index")?;
    let client = ClusterClient::new(&arguments.cluster)?;
    let (input, modification_time, progress) = open_input(file).with_context(describe_input)?;
    client.fetch_text(&[], "").await?;

    let mut shutdown = ShutdownSignal::install()?;
    let (sender, receiver) = mpsc::channel(QUEUED_LINE_COUNT);
    let (input, format) =
        (BufReader::with_capacity(1 << 16, progress.wrap_read(input)), format.apply_file_name(file));
    let reader =
        tokio::task::spawn_blocking(move || input::read_lines(input, format, arguments.encoding, &sender));
    let mut parser = TimeParser::new(time.clone(), modification_time);
    parser.required_format = *required_format;
    let mut records =
        RecordReader::new(receiver, parser, !arguments.no_multiline, modification_time.is_none());
    let (stop_notification, is_interrupted) = (records.stop_notification.clone(), Cell::new(false));
    let wait_for_second_signal = async {
        shutdown.wait_for_signal().await;
        is_interrupted.set(true);
        progress.suspend(|| eprintln!("note: storing the lines that were read; a second signal aborts"));
        let stop_input = async {
            if modification_time.is_none() {
                tokio::time::sleep(PIPE_DRAIN_DURATION).await;
            }
            stop_notification.notify_one();
            std::future::pending().await
        };
        tokio::select! {
            () = shutdown.wait_for_signal() => {}
            () = stop_input => {}
        }
    };
    let (mut stored_count, mut refused_count, mut uncertain_count, mut first_pending_number) = (0, 0, 0, 1);
    let (mut dropped_count, mut conflict_count) = (0, 0);
    let store_records = async {
        if !records.wait_for_first_line().await {
            return Ok(());
        }
        let (sender, mut written_names) = (BulkSender::open_index(&client, index).await?, BTreeSet::new());
        records.parser.declared_format =
            sender.first_write_index.timestamp_format.as_deref().map(DateFormat::parse).transpose()?;
        let bulks = stream::unfold(&mut records, |records| async move {
            collect_bulk(records).await.map(|bulk| (bulk, records))
        });
        let results = bulks.map(|bulk| sender.send_bulk(bulk));
        let mut results = Box::pin(results.buffered(arguments.concurrency.into()));
        while let Some(result) = results.next().await {
            let bulk = result?;
            first_pending_number = bulk.first_pending_number;
            stored_count += bulk.stored_count;
            uncertain_count += bulk.uncertain_count;
            dropped_count += bulk.dropped_count;
            conflict_count += bulk.conflict_count;
            written_names.extend(bulk.index_names);
            refused_count += bulk.refused_lines.len();
            progress.set_message(format!("{stored_count} lines stored"));
            for (number, reason) in bulk.refused_lines {
                progress.suspend(|| eprintln!("line {number}: {}", escape_text(&reason)));
            }
        }
        refresh_indexes(&client, &written_names).await
    };
    let result = tokio::select! {
        result = store_records => result,
        () = wait_for_second_signal => Err(anyhow!("aborted by a second signal")),
    };
    let describe_pending_lines = || format!("line {first_pending_number} and later lines may not be stored");
    result.with_context(describe_pending_lines)?;
    progress.finish_and_clear();
    println!("Stored {stored_count} lines in {index}.");
    for (format, line_count) in records.format_counts.iter().filter(|_| !time.no_parse_time) {
        println!("Read the time of {line_count} lines in the format {}.", format.format_name());
    }
    records.list_notes().iter().for_each(|note| eprintln!("note: {note}"));
    if dropped_count > 0 {
        eprintln!("note: a pipeline dropped {dropped_count} lines");
    }
    if conflict_count > 0 {
        eprintln!(
            "note: {conflict_count} more lines had an existing _id in a retry, so they or other lines with that _id are stored"
        );
    }
    if uncertain_count > 0 {
        eprintln!(
            "note: {uncertain_count} lines may also be in an index that left {index} during their retry"
        );
    }
    // The reader may be blocked on a pipe.
    ensure!(!is_interrupted.get(), "interrupted by a signal; {}", describe_pending_lines());
    reader.await?.with_context(describe_input)?;
    ensure!(refused_count == 0, "refused lines: {refused_count}");
    Ok(())
}

async fn refresh_indexes(client: &ClusterClient, names: &BTreeSet<String>) -> Result<()> {
    for name in names {
        let response: Value =
            client.post_json(&[name, "_refresh"], "ignore_unavailable=true", String::new()).await?;
        // The API key covers this index only through an alias, which a pipeline may have chosen.
        if response["_shards"]["total"] == 0 {
            return client.post_json::<Value>(&["*", "_refresh"], "", String::new()).await.map(drop);
        }
    }
    Ok(())
}

/// Also returns the modification time of a regular file. The progress bar is drawn only if standard error is a terminal.
fn open_input(path: &Path) -> Result<(File, Option<Timestamp>, ProgressBar)> {
    let input = if path == Path::new("-") {
        File::from(std::io::stdin().as_fd().try_clone_to_owned()?)
    } else {
        File::open(path)?
    };
    let metadata = input.metadata()?;
    let byte_count = if metadata.is_file() { metadata.len() } else { 0 };
    // A regular file of length 0, such as `/proc/kmsg`, can block as a pipe does.
    let modification_time = if byte_count > 0 { Some(metadata.modified()?.try_into()?) } else { None };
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
    bulk.first_pending_number = records.get_first_pending_number();
    Some(bulk)
}
