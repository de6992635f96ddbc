//! `dunlin verify`.

use std::collections::BTreeSet;
use std::sync::Arc;

use anstream::{eprintln, println};
use anyhow::{Result, ensure};
use clap::Args;
use dunlin_core::Environment;
use dunlin_store::{MissingListAction, Store, StoreGenerations};

use crate::plain_http::PlainHttpPolicy;

#[derive(Args, Debug)]
pub struct VerifyArguments {
    /// `s3://bucket/prefix` with the usual AWS_* variables, or `http://HOST:PORT/bucket`.
    #[arg(long, env = "DUNLIN_STORE")]
    store: String,
    /// The secret of the local S3 service.
    #[arg(long, env = "DUNLIN_CLUSTER_SECRET", hide_env_values = true)]
    cluster_secret: Option<String>,
    #[command(flatten)]
    plain_http: PlainHttpPolicy,
}

pub async fn run_verify(arguments: VerifyArguments) -> Result<()> {
    let backend =
        arguments.plain_http.create_store_backend(&arguments.store, arguments.cluster_secret.as_deref())?;
    let environment = Environment::create_production();
    let store = Store::new(environment.clone(), Arc::new(backend));
    let list_error = match store.check_store_list(MissingListAction::CheckPlacement).await {
        Err(error) if !error.kind.is_transient() => return Err(error.into()),
        result => result.err(),
    };
    let mut report = dunlin_indexer::verify_store(&store).await?;
    ensure!(report.shard_count > 0, "--store holds no shard; check the bucket and the prefix");
    println!(
        "{} shards, {} segments, {} committed documents, {} bytes",
        report.shard_count, report.segment_count, report.document_count, report.segment_bytes
    );
    println!(
        "{} objects referenced, {} pending deletion, {} unreferenced",
        report.referenced_keys.len(),
        report.pending_deletion_keys.len(),
        report.unreferenced_keys.len()
    );
    report.errors.extend(dunlin_node::read_ledger_object(&store).await.err());
    let (record_count, log_errors) = dunlin_indexer::verify_logs(&environment, &store).await?;
    println!("{record_count} log records await a commit");
    report.errors.extend(log_errors.into_iter().chain(list_error));
    let generations = StoreGenerations::new(&environment, &**store.get_backend());
    for index in generations.list_indexes() {
        report.errors.extend(generations.check_generation(index).await.err());
    }
    let mut messages = BTreeSet::new();
    report.errors.retain(|error| messages.insert(error.message.clone()));
    report.errors.iter().for_each(|error| eprintln!("{error}"));
    ensure!(report.errors.is_empty(), "missing or corrupt objects: {}", report.errors.len());
    println!("No referenced object is missing or corrupt.");
    Ok(())
}
