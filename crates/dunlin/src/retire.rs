//! `dunlin retire` and `dunlin activate`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use dunlin_core::Environment;
use dunlin_store::layout::RETIREMENT_KEY;
use dunlin_store::{MissingListAction, Store, StoreGenerations};

use crate::console::println;
use crate::store_arguments::{EMPTY_STORE_MESSAGE, StoreArguments};
use crate::verify::verify_objects;

#[derive(Args, Debug)]
pub struct ActivateArguments {
    #[command(flatten)]
    store: StoreArguments,
    /// Do not repeat `dunlin verify`, which has passed or reports only damage that the original has too.
    #[arg(long, env = "DUNLIN_SKIP_VERIFY")]
    skip_verify: bool,
}

/// Fails unless `--store` is the complete list of one cluster's stores, and none is an outdated copy.
async fn open_cluster_store(arguments: &StoreArguments) -> Result<(Environment, Store)> {
    let (environment, store) = arguments.create_store()?;
    store.check_store_list(MissingListAction::CheckPlacement).await?;
    ensure!(!store.list_claimed_shards().await?.is_empty(), EMPTY_STORE_MESSAGE);
    let generations = StoreGenerations::new(&environment, &**store.get_backend());
    for index in generations.list_identified_indexes().await? {
        generations.check_generation(index).await?;
    }
    Ok((environment, store))
}

pub async fn run_retire(arguments: StoreArguments) -> Result<()> {
    let (environment, store) = open_cluster_store(&arguments).await?;
    // Its fences would hide that the copy lacks the ends of its logs.
    ensure!(
        !store.is_unused_copy().await?,
        "--store is a copy on which no indexer has run; run `dunlin retire` on the original, and then repeat the copy"
    );
    dunlin_indexer::retire_store(&environment, &store).await?;
    println!(
        "The store is retired: no node can write lines to it. Copy it, and run `dunlin activate` on the copy."
    );
    Ok(())
}

pub async fn run_activate(arguments: ActivateArguments) -> Result<()> {
    let (environment, store) = open_cluster_store(&arguments.store).await?;
    if store.get_object(RETIREMENT_KEY).await?.is_some() {
        if !arguments.skip_verify {
            verify_objects(&environment, &store).await.context(
                "--store stays retired; repeat the copy, or add --skip-verify if the original has the same errors",
            )?;
        }
        dunlin_indexer::activate_store(&environment, &store).await?;
        println!("The store is active. Start the nodes with this --store.");
    } else {
        ensure!(
            store.has_own_activation().await?,
            "--store was never retired, or is a copy without [{RETIREMENT_KEY}], which may lack acknowledged writes; run \
             `dunlin retire` on the original, and then repeat the copy"
        );
        println!("The store is already active, so nothing was changed.");
    }
    Ok(())
}
