//! The `dunlin` command.
// The command line never runs under simulation.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod allocator;
mod blob_server;
mod client;
mod console;
mod dev;
mod ingest;
mod key;
mod memory_limit;
mod node;
mod plain_http;
mod retire;
mod search;
mod signal;
mod status;
mod store_arguments;
mod tail;
mod terminal;
mod usage;
mod verify;

use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand, ValueEnum};
use dunlin_api::json_members;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::console::eprintln;

/// glibc returns every large buffer to the kernel, which multiplies the cost of a large RPC. See `journal/allocator.md`.
#[global_allocator]
static ALLOCATOR: allocator::CachingAllocator = allocator::CachingAllocator;

/// A log search cluster whose only durable state is an S3 bucket. It speaks the Elasticsearch API.
#[derive(Debug, Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The least severe level to log, or a list such as `warn,dunlin_indexer=debug`.
    #[arg(long, global = true, env = "DUNLIN_LOG_LEVEL", default_value = "info")]
    log_level: String,
    #[arg(long, global = true, env = "DUNLIN_LOG_FORMAT", value_enum, default_value = "text")]
    log_format: LogFormat,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Run a whole cluster on this machine.
    Dev(dev::DevArguments),
    /// Resize a running `dunlin dev` cluster.
    Scale(dev::control::ScaleArguments),
    /// Show a cluster's nodes and shards.
    Status(client::ClusterArguments),
    /// Load a file of NDJSON or plain text.
    Ingest(ingest::IngestArguments),
    /// Print or export the lines that match a query.
    Search(search::SearchArguments),
    /// Run an ES|QL query and print its table.
    Query(search::EsqlArguments),
    /// Group the lines that match a query by the pattern of their message.
    Patterns(search::PatternsArguments),
    /// Print the lines that match a query as they arrive.
    Tail(tail::TailArguments),
    /// Create, change, list and revoke API keys.
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Show the ingested lines and bytes, stored bytes and search CPU time of indexes or API keys.
    Usage(usage::UsageArguments),
    /// Check a bucket for missing and corrupt objects, and whether its cluster stopped cleanly.
    Verify(verify::VerifyArguments),
    /// End all writes to a bucket before it is moved, even by nodes that cannot be stopped.
    Retire(store_arguments::StoreArguments),
    /// Let nodes use a retired bucket, or its copy.
    Activate(retire::ActivateArguments),
    /// Run one node.
    Node(Box<node::NodeArguments>),
    /// Run the local S3 service.
    BlobServer(blob_server::BlobServerArguments),
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

fn main() -> ExitCode {
    // Only a restart needs the path, and reports any error.
    let _ = node::get_executable_path();
    match run_command(Arguments::parse()).and_then(|()| console::check_output()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(arguments: Arguments) -> Result<()> {
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_new(&arguments.log_level)?)
        .with_ansi(std::io::stderr().is_terminal())
        // The report of a failed write would go to stderr too, and panic when the log is on a full disk.
        .log_internal_errors(false)
        .with_writer(std::io::stderr);
    match arguments.log_format {
        LogFormat::Text => logger.init(),
        LogFormat::Json => logger.json().init(),
    }
    // The usual soft limit of 1,024 open files is too low for a server.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });

    let mut builder = match std::thread::available_parallelism()?.get() {
        // `search` renews its point in time on a worker thread while standard output blocks.
        1 if !matches!(arguments.command, Command::Search(_)) => {
            tokio::runtime::Builder::new_current_thread()
        }
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    // While tasks are ready, sockets and yielded tasks get a turn only after this many polls. A poll that receives chunks
    // takes milliseconds, so the default of 61 delayed searches by half a second. See `journal/tenant-isolation.md`.
    let runtime = builder.event_interval(8).enable_all().build()?;
    let result = runtime.block_on(async {
        match arguments.command {
            Command::Dev(arguments) => dev::run_dev(arguments).await,
            Command::Scale(arguments) => dev::control::run_scale(arguments).await,
            Command::Status(arguments) => status::print_status(&arguments).await,
            Command::Ingest(arguments) => ingest::run_ingest(arguments).await,
            Command::Search(arguments) => {
                search::run_search(arguments).await.or_else(search::ignore_broken_pipe)
            }
            Command::Query(arguments) => {
                search::run_query(arguments).await.or_else(search::ignore_broken_pipe)
            }
            Command::Patterns(arguments) => {
                search::run_patterns(arguments).await.or_else(search::ignore_broken_pipe)
            }
            Command::Tail(arguments) => tail::run_tail(arguments).await.or_else(search::ignore_broken_pipe),
            Command::Key(command) => key::run_key_command(command).await.or_else(search::ignore_broken_pipe),
            Command::Usage(arguments) => {
                usage::print_usage(&arguments).await.or_else(search::ignore_broken_pipe)
            }
            Command::Verify(arguments) => verify::run_verify(arguments).await,
            Command::Retire(arguments) => retire::run_retire(arguments).await,
            Command::Activate(arguments) => retire::run_activate(arguments).await,
            Command::Node(arguments) => node::run_node(*arguments).await,
            Command::BlobServer(arguments) => blob_server::run_blob_server(arguments).await,
        }
    });
    runtime.shutdown_background();
    result
}
