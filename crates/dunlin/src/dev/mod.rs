//! `dunlin dev`: a whole cluster on one machine, with each node in its own process.
//!
//! The data directory holds one directory per process and their logs. Only `blob` is durable state.

mod balancer;
pub mod control;
mod demo;
mod process;
mod supervisor;

use std::fs::File;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::Args;
use serde_json::Value;
use tokio::net::TcpListener;

use self::control::{ControlSocket, ScaleRequest};
use self::supervisor::Supervisor;
use crate::blob_server::StoreProfile;
use crate::console::{eprintln, println};
use crate::node::TlsArguments;
use crate::plain_http::PlainHttpPolicy;
use crate::signal::ShutdownSignal;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(100);
const AUTOSCALING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Args, Debug)]
pub struct DevArguments {
    #[arg(long, env = "DUNLIN_INDEXERS", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    indexers: u16,
    #[arg(long, env = "DUNLIN_SEARCHERS", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    searchers: u16,
    #[arg(long, env = "DUNLIN_COORDINATORS", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    coordinators: u16,
    /// The port of the API on 127.0.0.1. Connections are spread over the searchers. 0 picks a free port.
    #[arg(long, env = "DUNLIN_PORT", default_value_t = 9200)]
    port: u16,
    #[arg(long, env = "DUNLIN_DATA_DIR", default_value = "dunlin-data")]
    data_dir: PathBuf,
    /// The behaviour of the blob service.
    #[arg(long, env = "DUNLIN_PROFILE", value_enum, default_value_t)]
    profile: StoreProfile,
    /// Use this store instead of starting the blob service.
    #[arg(long, env = "DUNLIN_STORE")]
    store: Option<String>,
    /// Stream sample logs into the indexes logs-*.
    #[arg(long, env = "DUNLIN_DEMO")]
    demo: bool,
    /// Follow GET /_autoscaling, between the initial counts and the maximum counts.
    #[arg(long, env = "DUNLIN_AUTOSCALE")]
    autoscale: bool,
    #[arg(long, env = "DUNLIN_MAX_INDEXERS", default_value_t = 8)]
    max_indexers: u16,
    #[arg(long, env = "DUNLIN_MAX_SEARCHERS", default_value_t = 32)]
    max_searchers: u16,
    #[command(flatten)]
    tls: TlsArguments,
    #[command(flatten)]
    plain_http: PlainHttpPolicy,
}

pub async fn run_dev(arguments: DevArguments) -> Result<()> {
    let mut shutdown = ShutdownSignal::install()?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, arguments.port))
        .await
        .with_context(|| format!("cannot listen on port {}; choose another with --port", arguments.port))?;
    let address = listener.local_addr()?;
    let _lock = lock_data_directory(&arguments)?;
    let mut control = ControlSocket::bind(address.port(), &arguments.data_dir)?;
    let mut supervisor = Supervisor::new(&arguments)?;
    tokio::spawn(balancer::run_balancer(listener, supervisor.get_api_ports()));

    let url = format!("{}://{address}", if arguments.tls.tls_cert.is_some() { "https" } else { "http" });
    let result = tokio::select! {
        result = serve_cluster(&arguments, &mut supervisor, &mut control, &url) => result,
        () = shutdown.wait_for_signal() => Ok(()),
    };
    eprintln!("Stopping the cluster.");
    tokio::select! {
        () = supervisor.stop_processes() => {}
        // Dropping the supervisor kills its processes, which loses no acknowledged write.
        () = shutdown.wait_for_signal() => {}
    }
    result
}

fn lock_data_directory(arguments: &DevArguments) -> Result<File> {
    let directory = &arguments.data_dir;
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let file = File::create(directory.join("dev.lock"))?;
    file.try_lock().map_err(|_| {
        anyhow!("another cluster is using {}; choose another --data-dir", directory.display())
    })?;
    Ok(file)
}

/// Returns only if the cluster fails to start.
async fn serve_cluster(
    arguments: &DevArguments,
    supervisor: &mut Supervisor,
    control: &mut ControlSocket,
    url: &str,
) -> Result<()> {
    let client = crate::client::create_child_client()?;
    supervisor.wait_until_ready().await?;
    let _demo = if arguments.demo { Some(demo::start_demo(client.clone(), url).await?) } else { None };
    print_instructions(arguments, url, supervisor.get_store_url());

    let mut supervision = tokio::time::interval(SUPERVISION_INTERVAL);
    let mut autoscaling = tokio::time::interval(AUTOSCALING_INTERVAL);
    loop {
        tokio::select! {
            _ = supervision.tick() => supervisor.reconcile_processes().await,
            Some((request, responder)) = control.receive_request() => {
                supervisor.set_node_counts(request);
                responder.send_response(supervisor.wait_until_ready().await.map(|()| supervisor.get_node_counts())).await;
            }
            _ = autoscaling.tick(), if arguments.autoscale => {
                if let Ok(request) = fetch_desired_counts(&client, arguments, url).await {
                    supervisor.set_node_counts(request);
                }
            }
        }
    }
}

async fn fetch_desired_counts(
    client: &reqwest::Client,
    arguments: &DevArguments,
    url: &str,
) -> Result<ScaleRequest> {
    let response = client.get(format!("{url}/_autoscaling")).timeout(AUTOSCALING_INTERVAL).send().await?;
    let signal: Value = serde_json::from_slice(&response.error_for_status()?.bytes().await?)?;
    let get_count = |tier: &str, minimum: u16, maximum: u16| {
        signal[tier]["desired"].as_u64().map(|count| (count.min(u64::from(maximum)) as u16).max(minimum))
    };
    Ok(ScaleRequest {
        indexers: get_count("indexers", arguments.indexers, arguments.max_indexers),
        searchers: get_count("searchers", arguments.searchers, arguments.max_searchers),
    })
}

fn print_instructions(arguments: &DevArguments, url: &str, store_url: &str) {
    println!("Dunlin is ready at {url}");
    println!(
        "{} indexers, {} searchers; data and logs in {}",
        arguments.indexers,
        arguments.searchers,
        arguments.data_dir.display()
    );
    println!("Store: {store_url}");
    println!("Web page: {url}/_ui");
    println!("\nTry:");
    if !arguments.demo {
        println!(
            "  curl '{url}/logs-app/_doc?refresh=wait_for' -H 'Content-Type: application/json' \
             -d '{{\"level\":\"ERROR\",\"message\":\"upstream timeout\"}}'"
        );
    }
    println!("  curl '{url}/logs-*/_search?q=level:ERROR+AND+timeout&sort=@timestamp:desc&size=3&pretty'");
}
