//! Sessions that read cached views while a shard's owner gives none.

use std::sync::Arc;

use dunlin_core::{SessionToken, ShardId};
use dunlin_protocol::IndexMetadata;
use dunlin_searcher::{SearchClient, SearcherConfig};

use crate::cluster::*;

/// Returns the total and the number of omitted parts, and advances `session`.
async fn search_stale(
    client: &SearchClient,
    indexes: &[&Arc<IndexMetadata>],
    session: &mut SessionToken,
) -> (u64, usize) {
    let mut call = create_partial_call(indexes);
    call.options.allow_stale_results = true;
    call.options.session = SessionToken::decode(&session.encode().unwrap()).unwrap();
    let response = client.search(call).await.unwrap();
    session.clone_from(&response.session);
    (read_answer(&response).0, response.failures.iter().filter(|failure| failure.stale_age.is_none()).count())
}

fn stop_owner(cluster: &TestCluster) {
    cluster.owner.lock().shards.get_mut(&ShardId(1)).unwrap().is_unavailable = true;
}

#[tokio::test(start_paused = true)]
async fn newer_stale_view_of_one_index_omits_no_other_index() {
    for shards in [&[1][..], &[1, 2]] {
        let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
        let (older, newer) = (create_index(1, shards), create_index(2, shards));
        for index in [&older, &newer] {
            cluster.add_segment(index, 1, 70, Residence::OwnerAndStore).await;
            cluster.assert_search(&[index]).await;
        }
        stop_owner(&cluster);
        let mut session = SessionToken::default();
        for indexes in [&[&older][..], &[&newer], &[&older], &[&older, &newer], &[&older, &newer]] {
            let expected_total = cluster.compute_answer(indexes).0;
            assert_eq!(search_stale(&cluster.client, indexes, &mut session).await, (expected_total, 0));
        }
        // The session has read the whole shard at that sequence number, so the older view may lack what it has seen.
        session.advance_shard(ShardId(1), session.get_sequence(ShardId(1)));
        assert_eq!(search_stale(&cluster.client, &[&older], &mut session).await, (0, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn session_finds_the_replica_with_its_stale_view() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    for searcher_index in 0..2 {
        cluster.assign_replicas(&index, [(searcher_index, dunlin_cluster::ReplicaState::Serving)]);
        cluster.add_segment(&index, 1, 70, Residence::OwnerAndStore).await;
        cluster.assert_search(&[&index]).await;
    }
    cluster.assign_to_all_searchers(&index);
    stop_owner(&cluster);
    let (mut session, mut totals) = (SessionToken::default(), Vec::new());
    for _ in 0..30 {
        // A new session reads either replica, and one that has read the newer view must keep it.
        if totals.last() != Some(&20) {
            session = SessionToken::default();
        }
        let (total, omitted_count) = search_stale(&cluster.client, &[&index], &mut session).await;
        assert_eq!(omitted_count, 0);
        totals.push(total);
    }
    assert!(totals.is_sorted() && totals[15] == 20, "{totals:?}");
}
