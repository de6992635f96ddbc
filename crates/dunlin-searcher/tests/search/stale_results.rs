//! Sessions that read cached views while a shard's owner gives none.

use std::sync::Arc;

use dunlin_core::{NodeId, SequenceNumber, SessionToken, ShardId};
use dunlin_protocol::IndexMetadata;
use dunlin_searcher::{SearchClient, SearcherConfig};

use crate::cluster::*;
use crate::index_sets::{add_recent_filter, create_recent_call, create_set};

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

/// Expected failure: see the limits in `journal/stale-results.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the result has a later write without an earlier one")]
async fn stale_result_has_one_state_for_all_indexes_of_a_shard() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let (older, newer) = (create_index(1, &[1]), create_index(2, &[1]));
    cluster.add_segment(&older, 1, 70, Residence::OwnerAndStore).await;
    cluster.assert_search(&[&older]).await;
    cluster.add_segment(&older, 1, 70, Residence::OwnerAndStore).await;
    cluster.add_segment(&newer, 1, 140, Residence::OwnerAndStore).await;
    cluster.assert_search(&[&newer]).await;
    stop_owner(&cluster);
    // The three segments have 10, 10 and 20 matches.
    let (total, omitted_count) =
        search_stale(&cluster.client, &[&older, &newer], &mut SessionToken::default()).await;
    assert_ne!((total, omitted_count), (30, 0), "the result has a later write without an earlier one");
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

#[tokio::test(start_paused = true)]
async fn cached_view_outlasts_a_long_outage_of_its_owner() {
    for index_count in [1, 70] {
        let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
        let indexes = Vec::from_iter((0..index_count).map(|number| create_index(number, &[1])));
        let indexes = Vec::from_iter(&indexes);
        cluster.add_segment(indexes[0], 1, 70, Residence::OwnerAndStore).await;
        cluster.client.search(create_recent_call(&cluster, &indexes)).await.unwrap();
        stop_owner(&cluster);
        for minute in (0..45).step_by(5) {
            let mut call = create_recent_call(&cluster, &indexes);
            (call.options.allow_partial_results, call.options.allow_stale_results) = (true, true);
            let response = cluster.client.search(call).await.unwrap();
            assert_eq!(read_answer(&response).0, 10, "{index_count} indexes in minute {minute}");
            cluster.sleep_millis(300_000).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn stale_search_of_a_set_uses_the_cached_views_of_a_silent_owner() {
    // The partitions of the smaller set depend on the owner.
    for (index_count, is_recent) in [(70, true), (140, true), (70, false)] {
        let mut cluster = TestCluster::start(30, SearcherConfig::default()).await;
        let indexes = create_set(&mut cluster, index_count).await;
        let indexes = Vec::from_iter(&indexes);
        let mut call = if is_recent { create_recent_call(&cluster, &indexes) } else { create_call(&indexes) };
        cluster.owner.lock().omits_buffered_rows = true;
        cluster.client.search(call.clone()).await.unwrap();
        stop_owner(&cluster);
        cluster.publish_state(NodeId(1));
        (call.options.allow_partial_results, call.options.allow_stale_results) = (true, true);
        for number in 0..3 {
            let (response, duration) = cluster.measure(cluster.client.search(call.clone())).await;
            let response = response.unwrap();
            assert_eq!(read_answer(&response), cluster.compute_answer(&indexes));
            assert!(!response.failures.is_empty());
            assert!(
                response.failures.iter().all(|failure| failure.stale_age.is_some() && failure.shard.0 == 1)
            );
            let expected_milliseconds = if number == 0 { 5_000..5_500 } else { 0..250 };
            assert!(
                expected_milliseconds.contains(&duration.as_millis()),
                "search {number} took {duration:?}"
            );
            call.options.session = response.session;
        }
        // The cached views may lack the rows of another query.
        let mut other_call = call.clone();
        other_call.request.query = create_term_query("level", "info");
        if is_recent {
            add_recent_filter(&cluster, &mut other_call);
        }
        let response = cluster.client.search(other_call).await.unwrap();
        assert_eq!(read_answer(&response).0, 8 * (u64::from(index_count) + 3));
        assert_eq!(response.failures.len(), 2 * response.count_failed_shards());
        // A session that has read a later view gets none.
        call.options.session.advance_shard(ShardId(1), SequenceNumber(u64::MAX));
        let response = cluster.client.search(call).await.unwrap();
        assert!(response.failures.iter().all(|failure| failure.stale_age.is_none()));
    }
}

#[tokio::test(start_paused = true)]
async fn token_of_a_connection_hides_no_cached_view() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let (older, newer) = (create_index(1, &[1]), create_index(2, &[1]));
    let mut call = create_partial_call(&[&older]);
    for index in [&older, &newer] {
        cluster.add_segment(index, 1, 70, Residence::OwnerAndStore).await;
        call.options.session =
            cluster.client.search(create_call(&[index])).await.unwrap().session.restrict_to_owners();
    }
    assert_eq!(call.options.session.select_shard(ShardId(1)).get_sequence(ShardId(1)), SequenceNumber(140));
    stop_owner(&cluster);
    call.options.allow_stale_results = true;
    assert_eq!(read_answer(&cluster.client.search(call).await.unwrap()).0, 10);
}

#[tokio::test(start_paused = true)]
async fn load_returns_to_the_owner_while_the_store_is_down() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 70, Residence::OwnerAndStore).await;
    let declined_segments = std::mem::take(&mut cluster.owner.lock().cached_segments);
    cluster.backend.set_outage(true);
    let indexes = [&index];
    let (duration, ()) = futures::join!(cluster.assert_search(&indexes), async {
        cluster.sleep_millis(500).await;
        cluster.owner.lock().cached_segments = declined_segments;
    });
    assert!(duration.as_millis() < 3_000, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn search_of_a_set_waits_once_for_a_shard_without_a_cached_view() {
    let mut cluster = TestCluster::start(8, SearcherConfig::default()).await;
    let indexes = create_set(&mut cluster, 140).await;
    stop_owner(&cluster);
    let mut call = create_recent_call(&cluster, &Vec::from_iter(&indexes));
    (call.options.allow_partial_results, call.options.allow_stale_results) = (true, true);
    let (response, duration) = cluster.measure(cluster.client.search(call)).await;
    assert_eq!(response.unwrap().failures.len(), 36);
    assert!(duration.as_secs() < 9, "{duration:?}");
}
