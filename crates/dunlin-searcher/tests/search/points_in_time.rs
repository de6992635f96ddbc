//! Points in time and their leases.

use std::time::Duration;

use dunlin_cluster::MemberStatus;
use dunlin_core::{ErrorKind, NodeId, ShardId};
use dunlin_protocol::ViewRequirement;
use dunlin_searcher::{SearchCall, SearchOptions, SearchTarget, SearcherConfig};

use crate::cluster::*;

const KEEP_ALIVE: Duration = Duration::from_secs(400);

fn create_pinned_call(id: &str) -> SearchCall {
    SearchCall {
        target: SearchTarget::PointInTime { id: id.to_owned(), keep_alive: Some(KEEP_ALIVE) },
        ..create_call(&[])
    }
}

#[tokio::test(start_paused = true)]
async fn stays_fixed_renews_its_lease_and_survives_a_holder() {
    for victim in 0..2 {
        let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
        let index = create_index(1, &[1]);
        let segment = cluster.add_segment(&index, 1, 700, Residence::StoreOnly).await;
        let target = create_call(&[&index]).target;
        let id =
            cluster.client.open_point_in_time(target, SearchOptions::default(), KEEP_ALIVE).await.unwrap().id;
        assert_eq!(cluster.owner.lock().view_requests[0].shards[0].requirement, ViewRequirement::Committed);
        let expected = cluster.compute_answer(&[&index]);
        cluster.delete_error(&index, segment);
        cluster.add_segment(&index, 1, 70, Residence::Fresh).await;
        cluster.add_searchers(3).await;
        for round in 0..2 {
            cluster.sleep_millis(290_000).await;
            let response = cluster.searchers[4].get_client().search(create_pinned_call(&id)).await.unwrap();
            assert_eq!((&read_answer(&response), response.indexes.len()), (&expected, 1));
            assert!(!std::mem::take(&mut cluster.owner.lock().renewals).is_empty());
            cluster.sleep_millis(10).await;
            if round == 0 {
                cluster.get_searcher_node(victim).server.stop();
            }
        }
        assert!(cluster.client.close_point_in_time(&id).await.unwrap());
        assert!(!cluster.client.close_point_in_time(&id).await.unwrap());
        cluster.nodes.remove(victim + 2);
        cluster.publish_state(NodeId(0));
        assert_eq!(
            cluster.client.search(create_pinned_call(&id)).await.unwrap_err().kind,
            ErrorKind::NotFound
        );
    }
}

#[tokio::test(start_paused = true)]
async fn expires_and_stops_renewing() {
    let mut cluster = TestCluster::start(3, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await;
    let open = |keep_alive| {
        cluster.client.open_point_in_time(create_call(&[&index]).target, SearchOptions::default(), keep_alive)
    };
    let id = open(Duration::from_secs(10)).await.unwrap().id;
    open(KEEP_ALIVE).await.unwrap();
    assert_eq!(open(Duration::MAX).await.unwrap_err().kind, ErrorKind::InvalidArgument);
    cluster.sleep_millis(12_000).await;
    assert_eq!(cluster.client.search(create_pinned_call(&id)).await.unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!(
        cluster.client.search(create_pinned_call("abc")).await.unwrap_err().kind,
        ErrorKind::InvalidArgument
    );
    assert_eq!(cluster.client.close_all_points_in_time().await.unwrap(), 1);
    cluster.sleep_millis(200_000).await;
    assert!(cluster.owner.lock().renewals.is_empty());
}

#[tokio::test(start_paused = true)]
async fn survives_a_rolling_restart() {
    let mut cluster = TestCluster::start(3, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await;
    let target = create_call(&[&index]).target;
    let id =
        cluster.client.open_point_in_time(target, SearchOptions::default(), KEEP_ALIVE).await.unwrap().id;
    for searcher_index in 0..6 {
        cluster.get_searcher_node(searcher_index).member.status = MemberStatus::Draining;
        cluster.publish_state(NodeId(0));
        cluster.searchers[searcher_index].drain().await;
        cluster.get_searcher_node(searcher_index).server.stop();
        cluster.add_searchers(1).await;
        let response = cluster.client.search(create_pinned_call(&id)).await.unwrap();
        assert_eq!(read_answer(&response), cluster.compute_answer(&[&index]));
    }
    assert!(cluster.client.close_point_in_time(&id).await.unwrap());
    assert_eq!(cluster.list_statuses(|status| status.point_in_time_count)[6..], [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn lists_the_output_of_a_merge_that_followed_an_earlier_point_in_time() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    let mut inputs = Vec::new();
    for _ in 0..2 {
        inputs.push(cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await);
    }
    let target = create_call(&[&index]).target;
    cluster.client.open_point_in_time(target.clone(), SearchOptions::default(), KEEP_ALIVE).await.unwrap();

    // A real merge changes no sequence number.
    let sequence = cluster.owner.lock().shards[&ShardId(1)].sequence;
    cluster.merge_segments(&index, &inputs).await;
    cluster.owner.lock().shards.get_mut(&ShardId(1)).unwrap().sequence = sequence;
    let id =
        cluster.client.open_point_in_time(target, SearchOptions::default(), KEEP_ALIVE).await.unwrap().id;
    let response = cluster.client.search(create_pinned_call(&id)).await.unwrap();
    assert_eq!(read_answer(&response), cluster.compute_answer(&[&index]));
}

async fn open_points_in_time(cluster: &mut TestCluster, count: usize) -> Vec<String> {
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await;
    let mut ids = Vec::new();
    for _ in 0..count {
        let target = create_call(&[&index]).target;
        let opening = cluster.client.open_point_in_time(target, SearchOptions::default(), KEEP_ALIVE);
        ids.push(opening.await.unwrap().id);
    }
    ids
}

#[tokio::test(start_paused = true)]
async fn hands_over_the_search_and_the_two_newest_positions_of_a_scroll() {
    use dunlin_searcher::ScrollValueKey::{Position, Search};
    let mut cluster = TestCluster::start(3, SearcherConfig::default()).await;
    let id = &open_points_in_time(&mut cluster, 1).await[0];
    // The last write is that of a delayed request for an earlier page.
    for key in [Search, Position(1), Position(2), Position(3), Position(1)] {
        cluster.client.write_scroll_value(id, None, key, format!("{key:?}").into()).await.unwrap();
    }
    for searcher_index in 0..6 {
        cluster.get_searcher_node(searcher_index).member.status = MemberStatus::Draining;
        cluster.publish_state(NodeId(0));
        cluster.searchers[searcher_index].drain().await;
        cluster.add_searchers(1).await;
        assert_eq!(cluster.client.add_first_id_uses(id, 1).await.unwrap(), searcher_index as u32 + 1);
        cluster.get_searcher_node(searcher_index).server.stop();
    }
    for key in [Search, Position(2), Position(3)] {
        assert_eq!(cluster.client.read_scroll_value(id, key).await.unwrap().unwrap(), format!("{key:?}"));
    }
    assert_eq!(cluster.client.read_scroll_value(id, Position(1)).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn limits_the_scroll_state_of_each_tenant() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let ids = open_points_in_time(&mut cluster, 6).await;
    let write_search = |index: usize, tenant: &str| {
        let (key, value) = (dunlin_searcher::ScrollValueKey::Search, vec![0; 16 << 20].into());
        cluster.client.write_scroll_value(&ids[index], Some(tenant.to_owned()), key, value)
    };
    for index in 0..4 {
        write_search(index, "first").await.unwrap();
    }
    assert_eq!(write_search(4, "first").await.unwrap_err().kind, ErrorKind::Overloaded);
    write_search(5, "second").await.unwrap();
    cluster.client.close_point_in_time(&ids[0]).await.unwrap();
    write_search(4, "first").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn distinguishes_a_closed_point_in_time_from_one_whose_holders_left() {
    use dunlin_searcher::PointInTimeStatus::{Closed, Open, Unreachable};
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let ids = open_points_in_time(&mut cluster, 2).await;
    cluster.client.close_point_in_time(&ids[1]).await.unwrap();
    assert_eq!(cluster.client.fetch_point_in_time_status(&ids[1]).await.unwrap(), Closed);
    let holders = cluster.nodes.split_off(2);
    cluster.publish_state(NodeId(0));
    cluster.sleep_millis(100).await;
    assert_eq!(cluster.client.fetch_point_in_time_status(&ids[0]).await.unwrap(), Unreachable);
    cluster.nodes.extend(holders);
    cluster.publish_state(NodeId(0));
    cluster.sleep_millis(100).await;
    assert_eq!(cluster.client.fetch_point_in_time_status(&ids[0]).await.unwrap(), Open);
}

async fn search_for_error_kind(cluster: &TestCluster, id: &str) -> Option<ErrorKind> {
    cluster.client.search(create_pinned_call(id)).await.err().map(|error| error.kind)
}

#[tokio::test(start_paused = true)]
async fn renews_its_lease_during_frequent_handovers() {
    let mut cluster = TestCluster::start(3, SearcherConfig::default()).await;
    open_points_in_time(&mut cluster, 1).await;
    for searcher_index in 0..9 {
        cluster.get_searcher_node(searcher_index).member.status = MemberStatus::Draining;
        cluster.publish_state(NodeId(0));
        cluster.searchers[searcher_index].drain().await;
        cluster.get_searcher_node(searcher_index).server.stop();
        cluster.add_searchers(1).await;
        cluster.sleep_millis(3_000).await;
    }
    // Less than one renewal interval has passed, so only a receiver of a copy can have renewed.
    assert!(!cluster.owner.lock().renewals.is_empty());
}

#[tokio::test(start_paused = true)]
async fn replaces_each_lost_holder_with_the_scroll_state() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let (id, key) = (&open_points_in_time(&mut cluster, 1).await[0], dunlin_searcher::ScrollValueKey::Search);
    cluster.client.write_scroll_value(id, None, key, "search".into()).await.unwrap();
    for searcher_index in 0..4 {
        cluster.add_searchers(1).await;
        cluster.sleep_millis(3_000).await;
        let node = cluster.get_searcher_node(searcher_index);
        node.server.stop();
        node.member.status = MemberStatus::Joining;
        cluster.publish_state(NodeId(0));
        assert_eq!(search_for_error_kind(&cluster, id).await, None);
        assert_eq!(cluster.client.read_scroll_value(id, key).await.unwrap().unwrap(), "search");
    }
}

#[tokio::test(start_paused = true)]
async fn is_unavailable_while_its_holders_may_rejoin_and_stays_lost_afterwards() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let ids = open_points_in_time(&mut cluster, 3).await;
    let holders = cluster.nodes.split_off(2);
    cluster.publish_state(NodeId(0));
    assert_eq!(search_for_error_kind(&cluster, &ids[0]).await, Some(ErrorKind::Unavailable));
    assert_eq!(cluster.client.close_point_in_time(&ids[1]).await.unwrap_err().kind, ErrorKind::Unavailable);
    for (is_search_tier_complete, millis, expected) in [
        (true, 0, ErrorKind::Unavailable),
        (false, 30_000, ErrorKind::Unavailable),
        (true, 0, ErrorKind::NotFound),
    ] {
        for node in &cluster.nodes {
            let mut state = (*node.membership.get_state()).clone();
            state.is_search_tier_complete = is_search_tier_complete;
            node.membership.replace_state(state);
        }
        cluster.sleep_millis(millis).await;
        assert_eq!(search_for_error_kind(&cluster, &ids[0]).await, Some(expected));
    }
    cluster.nodes.extend(holders);
    cluster.publish_state(NodeId(0));
    cluster.sleep_millis(100).await;
    for (id, expected) in ids.iter().zip([Some(ErrorKind::NotFound), Some(ErrorKind::NotFound), None]) {
        assert_eq!(search_for_error_kind(&cluster, id).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn uses_newer_searchers_and_reserves_capacity_for_other_tenants() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    cluster.add_searchers(2).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await;
    let open = |tenant: &str, is_request_scoped| {
        let options =
            SearchOptions { tenant: Some(tenant.to_owned()), is_request_scoped, ..Default::default() };
        cluster.client.open_point_in_time(create_call(&[&index]).target, options, KEEP_ALIVE * 10)
    };
    for _ in 0..4_000 {
        open("first", false).await.unwrap();
    }
    assert_eq!(open("first", false).await.unwrap_err().kind, ErrorKind::Overloaded);
    open("first", true).await.unwrap();
    open("second", false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn openings_of_one_tenant_leave_room_for_the_searches_of_another() {
    let mut config = SearcherConfig::default();
    config.scheduler.max_admitted_searches = 16;
    let mut cluster = TestCluster::start(1, config).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await;
    cluster.owner.lock().view_delay = Duration::from_secs(1);
    let create_options =
        |tenant: &str| SearchOptions { tenant: Some(tenant.to_owned()), ..Default::default() };
    let openings = (0..32).map(|_| {
        cluster.client.open_point_in_time(create_call(&[&index]).target, create_options("first"), KEEP_ALIVE)
    });
    let search = async {
        cluster.sleep_millis(100).await;
        cluster
            .client
            .search(SearchCall { options: create_options("second"), ..create_call(&[&index]) })
            .await
    };
    let (openings, search) = futures::join!(futures::future::join_all(openings), search);
    assert_eq!(search.err(), None);
    assert_eq!(openings.iter().flatten().count(), 8);
}

#[tokio::test(start_paused = true)]
async fn value_that_a_holder_missed_is_unavailable_until_it_is_copied() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let (id, key) =
        (&open_points_in_time(&mut cluster, 1).await[0], dunlin_searcher::ScrollValueKey::Position(1));
    let outdated_holder = cluster.nodes.remove(3);
    cluster.publish_state(NodeId(0));
    cluster.client.write_scroll_value(id, None, key, "position".into()).await.unwrap();
    let current_holder = std::mem::replace(&mut cluster.nodes[2], outdated_holder);
    cluster.publish_state(NodeId(0));
    assert_eq!(cluster.client.read_scroll_value(id, key).await.unwrap_err().kind, ErrorKind::Unavailable);
    cluster.nodes.push(current_holder);
    cluster.publish_state(NodeId(0));
    cluster.sleep_millis(3_000).await;
    cluster.nodes.pop().unwrap().server.stop();
    cluster.publish_state(NodeId(0));
    assert_eq!(cluster.client.read_scroll_value(id, key).await.unwrap().unwrap(), "position");
}

#[tokio::test(start_paused = true)]
async fn keep_alive_counts_from_the_end_of_a_request_on_both_holders() {
    // The request succeeds, fails at the view timeout, or is cancelled.
    for (view_delay, client_timeout, expected_success) in
        [(6, 60, Some(true)), (20, 60, Some(false)), (20, 5, None)]
    {
        let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
        let index = create_index(1, &[1]);
        cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await;
        let (target, keep_alive) = (create_call(&[&index]).target, Duration::from_secs(3));
        let id =
            cluster.client.open_point_in_time(target, SearchOptions::default(), keep_alive).await.unwrap().id;
        cluster.owner.lock().view_delay = Duration::from_secs(view_delay);
        let target = SearchTarget::PointInTime { id, keep_alive: Some(keep_alive) };
        let search = cluster.client.search(SearchCall { target, ..create_call(&[]) });
        let result = cluster.environment.run_with_timeout(Duration::from_secs(client_timeout), search).await;
        assert_eq!(result.map(|result| result.is_ok()), expected_success);
        cluster.sleep_millis(2_800).await;
        assert_eq!(cluster.list_statuses(|status| status.point_in_time_count), [1, 1]);
        cluster.sleep_millis(10_000).await;
        assert_eq!(cluster.list_statuses(|status| status.point_in_time_count), [0, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn partial_search_omits_an_index_of_which_no_shard_answers() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let (silent_index, answering_index) = (create_index(1, &[1, 2]), create_index(2, &[1, 3]));
    for index in [&silent_index, &answering_index] {
        for shard in &index.shards {
            cluster.add_segment(index, shard.0, 70, Residence::OwnerAndStore).await;
        }
    }
    let target = create_call(&[&silent_index, &answering_index]).target;
    let id =
        cluster.client.open_point_in_time(target, SearchOptions::default(), KEEP_ALIVE).await.unwrap().id;
    let search_partially = async |timeout| {
        let options = SearchOptions { allow_partial_results: true, timeout, ..SearchOptions::default() };
        let response =
            cluster.client.search(SearchCall { options, ..create_pinned_call(&id) }).await.unwrap();
        (read_answer(&response), response.failures.len())
    };
    for shard in [1, 2] {
        cluster.owner.lock().shards.get_mut(&ShardId(shard)).unwrap().is_unavailable = true;
    }
    for timeout in [None, Some(Duration::from_secs(2))] {
        assert_eq!(search_partially(timeout).await, (cluster.compute_answer(&[&answering_index]), 3));
    }
    cluster.owner.lock().view_delay = Duration::from_secs(20);
    let error = cluster.client.search(create_pinned_call(&id)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    for timeout in [None, Some(Duration::from_secs(2))] {
        assert_eq!(search_partially(timeout).await, (cluster.compute_answer(&[]), 4));
    }
}
