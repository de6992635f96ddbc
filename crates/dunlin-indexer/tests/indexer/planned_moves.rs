//! A planned move releases a shard only after its final commit is uploaded.

use std::time::Duration;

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
        let config = IndexerConfig { commit_interval: Duration::from_secs(1_000_000), ..Default::default() };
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
        let deadline = cluster.get_time() + Duration::from_secs(60);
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

/// The log is congested, so commits upload one at a time, and those of shard 2 take 2.5 s each.
#[tokio::test(start_paused = true)]
async fn moving_shard_does_not_queue_behind_the_commits_of_a_congested_owner() {
    let cluster = Cluster::start(1, 2, create_short_config()).await;
    let (owner, indexes) =
        (cluster.get_node(0), [create_index(1, 1), create_index(2, 2), create_index(3, 0)]);
    owner.backend.set_rule(|method, key| {
        let millis = match key {
            _ if method != Method::Put => return None,
            _ if key.starts_with("log-") => 400,
            _ if key.starts_with("data-") && !key.contains("/00001/") => 2_500,
            _ => return None,
        };
        Some(Fault::Delay(Duration::from_millis(millis)))
    });
    let write_lines = async |index| {
        for number in 0.. {
            cluster.write_documents(index, &create_lines(number..number + 1)).await;
        }
    };
    let move_shard = async {
        cluster.sleep_seconds(20.0).await;
        owner.membership.replace_departing_shards(vec![ShardId(1)]);
        let deadline = cluster.get_time() + Duration::from_secs(12);
        while serves_shard(&cluster).await {
            assert!(cluster.get_time() < deadline, "shard 1 was not released");
            cluster.sleep_seconds(0.05).await;
        }
    };
    tokio::select! {
        biased;
        () = move_shard => {}
        _ = futures::future::join_all(indexes.iter().map(write_lines)) => unreachable!(),
    }
}
