//! `dunlin status`.

use anyhow::Result;

use crate::client::{ClusterArguments, ClusterClient};
use crate::console::println;

const NODES_QUERY: &str =
    "v&h=node,role,state,cpu,shards,replicas,searches,cache.memory,cache.disk,store.read";

pub async fn print_status(arguments: &ClusterArguments) -> Result<()> {
    let client = ClusterClient::new(arguments)?;
    let (health, nodes, shards) = tokio::try_join!(
        client.fetch_text(&["_cat", "health"], "h=status"),
        client.fetch_text(&["_cat", "nodes"], NODES_QUERY),
        client.fetch_text(&["_cat", "owners"], "v")
    )?;
    println!("{nodes}\n{shards}\nhealth: {}", health.trim_end());
    Ok(())
}
