//! A planned move releases a shard only after its final commit is uploaded.

use dunlin_core::ShardId;
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::{ShardStatusRequest, ViewRequirement};

use crate::harness::*;

async fn serves_shard(cluster: &Cluster) -> bool {
    let statuses = cluster.call_node(0, &ShardStatusRequest { indexes: Vec::new() }).await.unwrap();
    statuses.iter().any(|status| status.shard == ShardId(1))
}

/// Uploads of data fail from the first commit of the move on, or only from its final commit on.
#[tokio::test(start_paused = true)]
async fn owner_that_cannot_commit_keeps_serving_and_moves_afterwards() {
    for fails_first_commit in [true, false] {
        let config = IndexerConfig {
            commit_interval: std::time::Duration::from_secs(1_000_000),
            ..Default::default()
        };
        let (cluster, index) = (Cluster::start(1, 2, config).await, create_index(1, 1));
        cluster.write_documents(&index, &create_lines(0..1)).await;
        cluster.sleep_seconds(2.0).await;
        let (owner, mut is_failing) = (cluster.get_node(0), fails_first_commit);
        owner.backend.set_rule(move |method, key| {
            is_failing |= method == Method::Put && key.ends_with("/head");
            (is_failing && method == Method::Put && key.starts_with("data-") && !key.ends_with("/head"))
                .then_some(Fault::Lose)
        });
        owner.membership.replace_departing_shards(vec![ShardId(1)]);
        let write_lines = async {
            for number in 1..60 {
                cluster.write_documents(&index, &create_lines(number..number + 1)).await;
            }
        };
        let check_views = async {
            for _ in 0..200 {
                cluster
                    .get_node_view(0, &create_view_request(&index, ViewRequirement::Recent))
                    .await
                    .unwrap();
                assert!(serves_shard(&cluster).await);
                cluster.sleep_seconds(0.1).await;
            }
        };
        futures::join!(write_lines, check_views);

        owner.backend.clear_rule();
        let deadline = cluster.get_time() + std::time::Duration::from_secs(60);
        while serves_shard(&cluster).await {
            assert!(cluster.get_time() < deadline, "shard 1 was not released");
            cluster.sleep_seconds(0.05).await;
        }
        owner.membership.replace_departing_shards(Vec::new());
        cluster.assign_shard(ShardId(1), 1);
        cluster.assert_lines(&index, 60).await;
        cluster.restart_all_nodes().await;
        cluster.assert_lines(&index, 60).await;
    }
}
