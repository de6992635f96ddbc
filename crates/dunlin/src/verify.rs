//! `dunlin verify`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::Args;
use dunlin_core::Environment;
use dunlin_store::layout::RETIREMENT_KEY;
use dunlin_store::{MissingListAction, Store, StoreGenerations};

use crate::console::{eprintln, println};
use crate::store_arguments::{EMPTY_STORE_MESSAGE, StoreArguments};

#[derive(Args, Debug)]
pub struct VerifyArguments {
    #[command(flatten)]
    store: StoreArguments,
    /// Fail unless the cluster stopped cleanly. This is implied for a copy whose objects have new dates.
    #[arg(long, env = "DUNLIN_BACKUP")]
    backup: bool,
}

/// Prints whether the cluster stopped cleanly. Fails if it did not, and `store` is a copy or retired.
async fn check_clean_stop(store: &Store, is_backup: bool) -> Result<()> {
    let is_retired = store.get_object(RETIREMENT_KEY).await?.is_some();
    match dunlin_indexer::list_open_shards(store).await?.len() {
        0 if is_retired => {
            println!("The cluster was stopped cleanly by `dunlin retire`. Nodes need `dunlin activate`.")
        }
        0 => println!("The cluster stopped cleanly."),
        open_shard_count => {
            println!(
                "The cluster is running or did not stop cleanly: {open_shard_count} shards have an open log."
            );
            ensure!(
                !(is_backup || is_retired || store.is_unused_copy().await?),
                "a copy of a cluster that did not stop cleanly can lack acknowledged writes; stop every indexer with \
                 SIGTERM or run `dunlin retire` on the original, and then repeat the copy"
            );
        }
    }
    Ok(())
}

pub async fn run_verify(arguments: VerifyArguments) -> Result<()> {
    let (environment, store) = arguments.store.create_store()?;
    verify_objects(&environment, &store).await?;
    check_clean_stop(&store, arguments.backup).await
}

/// Prints a report, and fails if an object is missing or corrupt.
pub async fn verify_objects(environment: &Environment, store: &Store) -> Result<()> {
    let list_error = match store.check_store_list(MissingListAction::CheckPlacement).await {
        Err(error) if !error.kind.is_transient() => return Err(error.into()),
        result => result.err(),
    };
    let mut report = dunlin_indexer::verify_store(store).await?;
    ensure!(report.shard_count > 0, EMPTY_STORE_MESSAGE);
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
    report.errors.extend(dunlin_node::read_ledger_object(store).await.err());
    let (record_count, log_errors) = dunlin_indexer::verify_logs(environment, store).await?;
    println!("{record_count} log records await a commit");
    report.errors.extend(log_errors.into_iter().chain(list_error));
    let generations = StoreGenerations::new(environment, &**store.get_backend());
    let indexes = generations.list_identified_indexes().await.map_err(|error| report.errors.push(error));
    for index in indexes.unwrap_or_default() {
        report.errors.extend(generations.check_generation(index).await.err());
    }
    let mut messages = BTreeSet::new();
    report.errors.retain(|error| messages.insert(error.message.clone()));
    report.errors.iter().for_each(|error| eprintln!("{error}"));
    ensure!(report.errors.is_empty(), "missing or corrupt objects: {}", report.errors.len());
    println!("No referenced object is missing or corrupt.");
    Ok(())
}
