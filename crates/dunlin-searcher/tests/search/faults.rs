//! Lost segments, corrupt bytes, and searchers that pause, die or drain.

use std::time::Duration;

use dunlin_cluster::MemberStatus;
use dunlin_core::{ErrorKind, NodeId, ShardId};
use dunlin_query::{BoolQuery, Query, SortKey};
use dunlin_searcher::SearcherConfig;
use futures::future::join_all;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn restarts_when_segments_of_its_view_are_gone() {
    for (residence, is_partial) in
        [(Residence::Fresh, false), (Residence::StoreOnly, false), (Residence::Fresh, true)]
    {
        let mut cluster = TestCluster::start(4, create_distributed_config()).await;
        let index = create_index(1, &[1]);
        let mut segments = Vec::new();
        for _ in 0..4 {
            segments.push(cluster.add_segment(&index, 1, 1_000, residence).await);
        }
        cluster.owner.lock().view_delay = Duration::from_millis(20);
        let (client, call) =
            (cluster.client.clone(), if is_partial { create_partial_call } else { create_call }(&[&index]));
        let (response, ()) = futures::join!(client.search(call), async {
            cluster.sleep_millis(10).await;
            cluster.merge_segments(&index, &segments).await;
        });
        assert_eq!(read_answer(&response.unwrap()), cluster.compute_answer(&[&index]));
        assert_eq!(cluster.owner.lock().view_requests.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_copy_costs_time_and_corrupt_object_is_named() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    let flip_bytes = |bytes: &[u8]| bytes::Bytes::from_iter(bytes.iter().map(|byte| byte ^ 1));
    let segment = cluster.add_segment(&index, 1, 700, Residence::OwnerAndStore).await;
    cluster.owner.lock().cached_segments.entry(segment).and_modify(|bytes| *bytes = flip_bytes(bytes));
    cluster.assert_search(&[&index]).await;
    let intact_answer = cluster.compute_answer(&[&index]);

    let key = get_object_key(cluster.add_segment(&index, 1, 700, Residence::StoreOnly).await);
    let bytes = cluster.store.get_object(&key).await.unwrap().unwrap().bytes;
    cluster.store.put_object(&key, vec![flip_bytes(&bytes)]).await.unwrap();
    let error = cluster.client.search(create_call(&[&index])).await.unwrap_err();
    assert!(error.kind == ErrorKind::Corrupt && error.message.contains(&key), "{error}");
    let response = cluster.client.search(create_partial_call(&[&index])).await.unwrap();
    assert!(response.failures[0].error.message.contains(&key));
    assert_eq!(read_answer(&response), intact_answer);

    cluster.store.put_object(&key, vec![bytes]).await.unwrap();
    cluster.assert_search(&[&index]).await;
}

#[tokio::test(start_paused = true)]
async fn searches_with_a_cache_that_holds_nothing() {
    let mut cluster = TestCluster::start(
        0,
        SearcherConfig { reader_cache_bytes: 1, view_cache_bytes: 1, ..SearcherConfig::default() },
    )
    .await;
    cluster.cache_bytes = 1;
    cluster.add_searchers(2).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 250_000, Residence::OwnerAndStore).await;
    cluster.assert_search(&[&index]).await;
}

#[tokio::test(start_paused = true)]
async fn paused_or_killed_searcher_fails_no_search() {
    for (victim, is_killed) in (0..4).flat_map(|victim| [(victim, false), (victim, true)]) {
        let mut cluster = TestCluster::start(4, create_distributed_config()).await;
        let index = create_index(1, &[1]);
        for _ in 0..12 {
            cluster.add_segment(&index, 1, 1_000, Residence::OwnerAndStore).await;
        }
        cluster.assert_search(&[&index]).await;
        let network = cluster.network.clone();
        let node = cluster.get_searcher_node(victim);
        if is_killed {
            node.server.stop()
        } else {
            network.isolate_address(&node.member.rpc_address)
        }
        cluster.add_segment(&index, 1, 1_000, Residence::Fresh).await;
        let duration = cluster.assert_search(&[&index]).await;
        assert!(duration <= Duration::from_millis(300), "{duration:?}");
        let second_duration = cluster.assert_search(&[&index]).await;
        assert!(second_duration < Duration::from_millis(20), "{second_duration:?} after {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_connections_do_not_prolong_the_wait_for_a_silent_root() {
    let mut durations = Vec::new();
    for survivor in 0..8 {
        let mut cluster = TestCluster::start(8, SearcherConfig::default()).await;
        let index = create_index(1, &[1]);
        cluster.add_segment(&index, 1, 100, Residence::Fresh).await;
        // The client then has a connection to the first root only. Its attempts at the others fail after 1.5 s.
        cluster.assert_search(&[&index]).await;
        let mut isolated_nodes = cluster.nodes.split_off(2);
        cluster.nodes.push(isolated_nodes.remove(survivor));
        isolated_nodes.iter().for_each(|node| cluster.network.isolate_address(&node.member.rpc_address));
        let indexes = [&index];
        let (duration, ()) = futures::join!(cluster.assert_search(&indexes), async {
            cluster.sleep_millis(1_700).await;
            cluster.publish_state(NodeId(0));
        });
        durations.push(duration.as_millis());
    }
    let max_duration = durations.iter().max().unwrap();
    assert!((2_000..2_700).contains(max_duration), "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn fails_in_bounded_time_without_searchers_and_recovers() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 100, Residence::Fresh).await;
    cluster.nodes[2..].iter().for_each(|node| cluster.network.isolate_address(&node.member.rpc_address));
    let (result, duration) = cluster.measure(cluster.client.search(create_call(&[&index]))).await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
    assert!(duration < Duration::from_secs(12), "{duration:?}");
    cluster.network.restore_links();
    cluster.assert_search(&[&index]).await;
}

#[tokio::test(start_paused = true)]
async fn dropping_a_search_frees_its_root() {
    let cluster = TestCluster::start(1, SearcherConfig::default()).await;
    cluster.owner.lock().view_delay = Duration::from_secs(5);
    let mut search = Box::pin(cluster.client.search(create_call(&[&create_index(1, &[1])])));
    assert!(cluster.environment.run_with_timeout(Duration::from_secs(1), &mut search).await.is_none());
    assert_eq!(cluster.sum_statuses(|status| status.admitted_count), 1);
    drop(search);
    cluster.sleep_millis(10).await;
    assert_eq!(cluster.sum_statuses(|status| status.admitted_count), 0);
}

#[tokio::test(start_paused = true)]
async fn draining_searcher_finishes_its_searches_and_gets_no_more() {
    let mut cluster = TestCluster::start(3, SearcherConfig::default()).await;
    let indexes: Vec<_> = (0..20).map(|number| create_index(number, &[1])).collect();
    for index in &indexes {
        cluster.add_segment(index, 1, 20, Residence::StoreOnly).await;
    }
    cluster.get_searcher_node(0).member.status = MemberStatus::Draining;
    cluster.owner.lock().view_delay = Duration::from_secs(3);
    let search_all = || join_all(indexes.iter().map(async |index| cluster.assert_search(&[index]).await));
    let (_, drain_duration) = futures::join!(search_all(), async {
        cluster.sleep_millis(10).await;
        cluster.publish_state(NodeId(0));
        cluster.measure(cluster.searchers[0].drain()).await.1
    });
    assert!((3..8).contains(&drain_duration.as_secs()), "{drain_duration:?}");
    let search_count = cluster.searchers[0].get_status().search_count;
    search_all().await;
    assert!(search_count > 0 && cluster.searchers[0].get_status().search_count == search_count);
}

#[tokio::test(start_paused = true)]
async fn drain_under_load_outlasts_its_replicas_and_its_last_searches() {
    let mut cluster = TestCluster::start(3, SearcherConfig::default()).await;
    let indexes: Vec<_> = (0..60).map(|number| create_index(number, &[1])).collect();
    for index in &indexes {
        cluster.add_segment(index, 1, 20, Residence::Fresh).await;
    }
    cluster.get_searcher_node(0).member.status = MemberStatus::Draining;
    cluster.assign_replicas(&indexes[0], [(0, dunlin_cluster::ReplicaState::Draining)]);
    cluster.assignment.units.clear();
    cluster.owner.lock().view_delay = Duration::from_secs(1);
    let remove_replica = async {
        cluster.sleep_millis(10_000).await;
        cluster.publish_state(NodeId(0));
    };
    let search_repeatedly = async {
        for _ in 0..20 {
            join_all(indexes.iter().map(async |index| cluster.assert_search(&[index]).await)).await;
        }
    };
    let drain = async {
        let (_, duration) = cluster.measure(cluster.searchers[0].drain()).await;
        (duration, cluster.searchers[0].get_status())
    };
    let ((), (), (duration, status)) = futures::join!(remove_replica, search_repeatedly, drain);
    assert!((10..=15).contains(&duration.as_secs()), "{duration:?}");
    assert_eq!(
        (status.admitted_count, status.search_count),
        (0, cluster.searchers[0].get_status().search_count)
    );
}

#[tokio::test(start_paused = true)]
async fn parked_searches_send_no_checks_of_their_own() {
    let cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let set_unavailable = |is_unavailable| {
        cluster.owner.lock().shards.entry(ShardId(1)).or_default().is_unavailable = is_unavailable
    };
    set_unavailable(true);
    let search_after_delay = async |number| {
        cluster.sleep_millis(number * 5).await;
        cluster.assert_search(&[&create_index(number, &[1])]).await
    };
    futures::join!(join_all((0..500).map(search_after_delay)), async {
        cluster.sleep_millis(3_000).await;
        let check_count: usize =
            cluster.owner.lock().view_requests.iter().map(|request| request.shards.len()).sum();
        assert!(check_count < 100, "{check_count} checks");
        set_unavailable(false);
    });
}

#[tokio::test(start_paused = true)]
async fn partial_search_waits_once_for_a_failing_store() {
    for (has_cached_columns, timeout_seconds) in
        [(false, None), (true, None), (false, Some(10)), (true, Some(1))]
    {
        let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
        let index = create_index(1, &[1]);
        for _ in 0..12 {
            cluster.add_segment(&index, 1, 20_000, Residence::StoreOnly).await;
        }
        cluster.add_segment(&index, 1, 21, Residence::Fresh).await;
        let mut call = create_partial_call(&[&index]);
        if has_cached_columns {
            let mut call = call.clone();
            (call.request.sort, call.request.size) = (Vec::new(), 10_000);
            call.options.hit_content = dunlin_searcher::HitContent::Metadata;
            cluster.client.search(call).await.unwrap();
        }
        cluster.backend.set_outage(true);
        call.options.timeout = timeout_seconds.map(Duration::from_secs);
        let (response, duration) = cluster.measure(cluster.client.search(call)).await;
        let response = response.unwrap();
        assert!(duration.as_secs() < timeout_seconds.map_or(17, |seconds| seconds + 2), "{duration:?}");
        assert_eq!(response.failures.len(), 1);
        assert_eq!(response.timed_out, timeout_seconds == Some(1));
        assert_eq!(read_answer(&response).1, cluster.compute_answer(&[&index]).1[..3]);
        assert_eq!(read_answer(&response).0, 3, "the total counts segments whose hits were omitted");
    }
}

#[tokio::test(start_paused = true)]
async fn timeout_covers_the_wait_for_a_searcher() {
    let cluster = TestCluster::start(2, SearcherConfig::default()).await;
    cluster.nodes[2..].iter().for_each(|node| node.server.stop());
    for create in [create_call, create_partial_call] {
        let mut call = create(&[&create_index(1, &[1])]);
        call.options.timeout = Some(Duration::from_millis(300));
        let (result, duration) = cluster.measure(cluster.client.search(call)).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
        assert!(duration <= Duration::from_secs(1), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn partial_search_ends_soon_after_its_timeout_if_searchers_do_not_answer() {
    let cluster = TestCluster::start(2, SearcherConfig::default()).await;
    cluster.nodes[2..].iter().for_each(|node| cluster.network.isolate_address(&node.member.rpc_address));
    let mut call = create_partial_call(&[&create_index(1, &[1])]);
    call.options.timeout = Some(Duration::from_millis(300));
    let (result, duration) = cluster.measure(cluster.client.search(call)).await;
    assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
    assert!(duration <= Duration::from_secs(3), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn fetch_on_a_second_replica_keeps_the_deadline_of_a_partial_search() {
    for victim in 0..4 {
        let mut cluster = TestCluster::start(4, create_distributed_config()).await;
        let index = create_index(1, &[1]);
        for _ in 0..12 {
            cluster.add_segment(&index, 1, 20_000, Residence::StoreOnly).await;
        }
        let mut call = create_partial_call(&[&index]);
        (call.request.sort, call.request.size) = (Vec::new(), 10_000);
        let mut metadata_call = call.clone();
        metadata_call.options.hit_content = dunlin_searcher::HitContent::Metadata;
        cluster.client.search(metadata_call).await.unwrap();
        cluster.backend.set_outage(true);
        call.options.timeout = Some(Duration::from_millis(100));
        let ((response, duration), ()) =
            futures::join!(cluster.measure(cluster.client.search(call)), async {
                cluster.sleep_millis(1_040).await;
                cluster.network.isolate_address(&cluster.nodes[2 + victim].member.rpc_address);
            });
        let response = response.unwrap();
        assert!(response.timed_out || !response.failures.is_empty());
        assert!(duration <= Duration::from_millis(2_120), "victim {victim}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn partial_search_omits_the_rows_whose_type_an_unavailable_shard_may_decide() {
    use dunlin_schema::{FirstValue, FirstValues, ValueKind};
    for (provisional_path, omits_rows) in [("level", true), ("other", false)] {
        let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
        let (index, other_index) = (create_index(1, &[1, 2]), create_index(2, &[1]));
        for index in [&index, &other_index] {
            cluster.add_segment(index, 1, 100, Residence::OwnerAndStore).await;
        }
        let values = FirstValues::default()
            .record_values([(provisional_path, FirstValue::from_arrival(ValueKind::Text, 1))]);
        let values = values.record_values([("level", FirstValue::from_arrival(ValueKind::Text, 1))]);
        let decisions =
            values.convert_values(|path, value| (path != provisional_path).then_some(value)).decide_values();
        let shard_ids = [1, 2].map(dunlin_core::ShardId);
        cluster.owner.lock().shards.entry(shard_ids[0]).or_default().first_values =
            Some(values.adopt_decisions(decisions.get_kinds()));
        cluster.owner.lock().shards.entry(shard_ids[1]).or_default().is_unavailable = true;
        let response = cluster.client.search(create_partial_call(&[&index, &other_index])).await.unwrap();
        let expected = cluster.compute_answer(&[&other_index, &index][..2 - usize::from(omits_rows)]);
        let failed_shards = Vec::from_iter(response.failures.iter().map(|failure| failure.shard.0));
        let expected_shards = if omits_rows { vec![2, 1] } else { vec![2] };
        assert_eq!((read_answer(&response), failed_shards), (expected, expected_shards));
    }
}

#[tokio::test(start_paused = true)]
async fn partial_result_counts_no_run_whose_hits_it_lacks() {
    for timeout in [None, Some(Duration::from_secs(1))] {
        // The sort's column must be only in the store.
        let config =
            SearcherConfig { warms_homes: false, min_run_segment_bytes: 0, ..SearcherConfig::default() };
        let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
        for _ in 0..12 {
            cluster.add_segment(&index, 1, 20_000, Residence::StoreOnly).await;
        }
        // Each query is new, so the run gets indexes, and no result is cached.
        let create_new_call = |number: u32| {
            let mut call = create_partial_call(&[&index]);
            let must_not = vec![create_term_query("level", &format!("level{number}"))];
            call.request.add_filter(&Query::Bool(BoolQuery { must_not, ..BoolQuery::default() }));
            call
        };
        for number in 0..30 {
            let mut call = create_new_call(number);
            call.request.size = 0;
            cluster.client.search(call).await.unwrap();
            cluster.sleep_millis(100).await;
        }
        cluster.backend.set_outage(true);
        let (mut call, run_count) =
            (create_new_call(30), cluster.sum_statuses(|status| status.executed_run_count));
        call.request.sort[0].key = SortKey::Field("trace.keyword".to_owned());
        (call.options.hit_content, call.options.timeout) = (dunlin_searcher::HitContent::Metadata, timeout);
        let response = cluster.client.search(call).await.unwrap();
        assert!(cluster.sum_statuses(|status| status.executed_run_count) > run_count);
        assert!(response.timed_out || !response.failures.is_empty());
        let (total, hits) = (response.result.total.unwrap().value, response.result.hits);
        assert_eq!(hits.len(), HIT_COUNT.min(total as usize), "the total is {total} with {timeout:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn missing_object_leaves_a_partial_search_time_for_the_other_segments() {
    for (index_count, milliseconds) in [(2, 300), (2, 2_000), (70, 300), (70, 2_000)] {
        let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
        cluster.owner.lock().view_delay = Duration::from_millis(5);
        let indexes = Vec::from_iter((0..index_count).map(|number| create_index(number, &[1])));
        let segment = cluster.add_segment(&indexes[0], 1, 70, Residence::StoreOnly).await;
        cluster.store.delete_objects(&[get_object_key(segment)]).await.unwrap();
        cluster.add_segment(&indexes[1], 1, 70, Residence::OwnerAndStore).await;
        for _ in 0..10 {
            let mut call = create_partial_call(&Vec::from_iter(&indexes));
            call.options.timeout = Some(Duration::from_millis(milliseconds));
            let response = cluster.client.search(call).await.unwrap();
            assert_eq!(read_answer(&response).0, 10, "{index_count} indexes in {milliseconds} ms");
        }
    }
}
