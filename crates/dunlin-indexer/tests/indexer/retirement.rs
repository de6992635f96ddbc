//! A copy of a retired store holds every acknowledged write.

use std::cell::Cell;

use dunlin_core::ShardId;
use dunlin_indexer::{IndexerConfig, activate_store, list_open_shards, retire_store};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn running_and_new_indexers_acknowledge_no_write_that_starts_after_a_retirement() {
    for seed in 0..24 {
        let (cluster, index) = (Cluster::start(seed, 2, IndexerConfig::default()).await, create_index(1, 1));
        let acknowledged_count = Cell::new(0);
        let write_lines = async {
            for number in 0.. {
                cluster.write_documents(&index, &create_lines(number..number + 1)).await;
                acknowledged_count.set(number + 1);
            }
        };
        let retire = async {
            cluster.sleep_seconds(2.0).await;
            // The new owner's first slot and its claim race with the retirement.
            cluster.assign_shard(ShardId(1), cluster.start_node().await);
            cluster.sleep_seconds(seed as f64 * 0.05).await;
            retire_store(&cluster.environment, &cluster.store).await.unwrap();
            let retired_count = acknowledged_count.get();
            cluster.sleep_seconds(8.0).await;
            cluster.assign_shard(ShardId(1), cluster.start_node().await);
            cluster.sleep_seconds(8.0).await;
            retired_count
        };
        let retired_count = tokio::select! {
            biased;
            () = write_lines => unreachable!(),
            count = retire => count,
        };
        assert!(acknowledged_count.get() <= retired_count + 1, "seed {seed}");
        assert_eq!(list_open_shards(&cluster.store).await.unwrap(), [], "seed {seed}");
        activate_store(&cluster.environment, &cluster.store).await.unwrap();
        cluster.restart_all_nodes().await;
        assert!(
            cluster.list_documents(&index).await.len() >= acknowledged_count.get() as usize,
            "seed {seed}"
        );
    }
}
