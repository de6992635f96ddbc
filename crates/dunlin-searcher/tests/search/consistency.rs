//! P3, P4 and P7 without faults of searchers.

use std::time::Duration;

use dunlin_core::{ErrorKind, NodeId, SequenceNumber, ShardId, TimeRange};
use dunlin_protocol::ViewRequirement;
use dunlin_query::*;
use dunlin_searcher::{HitContent, SearchTarget, SearcherConfig};

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn follows_writes_deletes_and_merges_with_deltas() {
    for config in [
        SearcherConfig::default(),
        create_distributed_config(),
        SearcherConfig { result_cache_bytes: 0, ..SearcherConfig::default() },
    ] {
        let has_result_cache = config.result_cache_bytes > 0;
        let mut cluster = TestCluster::start(4, config).await;
        let index = create_index(1, &[1, 2]);
        cluster.assert_search(&[&index]).await;
        let mut segments = Vec::new();
        for residence in [Residence::StoreOnly, Residence::OwnerAndStore, Residence::Fresh] {
            segments.push(cluster.add_segment(&index, 1, 3_000, residence).await);
            cluster.add_segment(&index, 2, 50, residence).await;
            cluster.assert_search(&[&index]).await;
        }
        for _ in 0..2 {
            cluster.delete_error(&index, segments[2]);
            cluster.assert_search(&[&index]).await;
        }
        cluster.merge_segments(&index, &segments).await;
        cluster.assert_search(&[&index]).await;
        assert_eq!(cluster.owner.lock().full_view_count, 2);
        assert_eq!(cluster.sum_statuses(|status| status.result_cache_hit_count) > 0, has_result_cache);
    }
}

#[tokio::test(start_paused = true)]
async fn searches_many_indexes_with_one_view_per_shard() {
    let mut cluster = TestCluster::start(12, create_distributed_config()).await;
    let indexes: Vec<_> = (0..12).map(|number| create_index(number, &[number as u16 % 2])).collect();
    for round in 0..3 {
        for index in &indexes {
            let row_count = if index.uuid.0 == 5 && round < 2 { 1_500 } else { 10 };
            cluster.add_segment(index, index.shards[0].0, row_count, Residence::OwnerAndStore).await;
        }
    }
    let indexes: Vec<_> = indexes.iter().collect();
    cluster.assert_search(&indexes).await;
    let checks: Vec<_> =
        cluster.owner.lock().view_requests.iter().map(|request| request.shards.len()).collect();
    assert_eq!(checks, [2]);
    let mut call = create_call(&indexes);
    call.options.hit_content = HitContent::Metadata;
    let response = cluster.client.search(call).await.unwrap();
    assert_eq!(response.shard_count, 12);
    let (index, row) = response.get_row(&response.result.hits[0]).unwrap();
    assert_eq!((index.name.as_str(), row.source.len()), ("logs-11", 0));
}

#[tokio::test(start_paused = true)]
async fn applies_each_filter_to_its_own_index() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let (plain, filtered) = (create_index(1, &[1]), create_index(2, &[1]));
    cluster.add_segment(&plain, 1, 70, Residence::Fresh).await;
    cluster.add_segment(&filtered, 1, 70, Residence::Fresh).await;
    let mut call = create_call(&[&plain, &filtered]);
    let SearchTarget::Indexes(indexes) = &mut call.target else { unreachable!() };
    indexes[1].filter = Some(create_term_query("level", "info").into());
    assert_eq!(read_answer(&cluster.client.search(call).await.unwrap()), cluster.compute_answer(&[&plain]));
}

#[tokio::test(start_paused = true)]
async fn never_reuses_a_check_that_was_sent_before_it_arrived() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.owner.lock().view_delay = Duration::from_millis(100);
    let (client, call) = (cluster.client.clone(), create_call(&[&index]));
    cluster.environment.spawn_task(async move { drop(client.search(call).await) });
    cluster.sleep_millis(10).await;
    assert_eq!(cluster.owner.lock().view_requests.len(), 1);
    cluster.add_segment(&index, 1, 10, Residence::Fresh).await;
    cluster.assert_search(&[&index]).await;
}

#[tokio::test(start_paused = true)]
async fn sends_and_advances_the_session_token() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 10, Residence::Fresh).await;
    let mut call = create_call(&[&index]);
    call.options.wait_for_writes = true;
    call.options.session.advance_shard(ShardId(1), SequenceNumber(15));
    call.options.session.advance_shard(ShardId(3), SequenceNumber(99));
    let client = cluster.client.clone();
    let (response, ()) = futures::join!(client.search(call), async {
        cluster.sleep_millis(500).await;
        cluster.add_segment(&index, 1, 10, Residence::Fresh).await;
    });
    let response = response.unwrap();
    assert_eq!(read_answer(&response), cluster.compute_answer(&[&index]));
    assert_eq!([1, 3].map(|shard| response.session.get_sequence(ShardId(shard)).0), [20, 99]);
    assert_eq!(cluster.owner.lock().view_requests[0].shards[0].requirement, ViewRequirement::Acknowledged);
}

#[tokio::test(start_paused = true)]
async fn waits_through_a_failover() {
    let mut cluster = TestCluster::start(2, SearcherConfig::default()).await;
    let (index, bystander) = (create_index(1, &[1]), create_index(2, &[2]));
    cluster.add_segment(&index, 1, 100, Residence::Fresh).await;
    cluster.assert_search(&[&index]).await;
    cluster.add_segment(&index, 1, 100, Residence::OwnerAndStore).await;
    cluster.network.isolate_address(&cluster.nodes[0].member.rpc_address);
    cluster.owner.lock().shards.entry(ShardId(1)).or_default().is_unavailable = true;
    let (duration, ()) = futures::join!(async { cluster.assert_search(&[&index]).await }, async {
        cluster.sleep_millis(1_000).await;
        cluster.publish_state(NodeId(1));
        assert!(cluster.assert_search(&[&bystander]).await < Duration::from_millis(50));
        cluster.sleep_millis(2_000).await;
        cluster.owner.lock().shards.entry(ShardId(1)).or_default().is_unavailable = false;
    });
    assert!((3_000..3_400).contains(&duration.as_millis()), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn refuses_or_labels_a_search_without_a_confirmed_view() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1, 2]);
    cluster.add_segment(&index, 1, 70, Residence::OwnerAndStore).await;
    cluster.add_segment(&index, 2, 140, Residence::OwnerAndStore).await;
    cluster.assert_search(&[&index]).await;
    cluster.add_segment(&index, 1, 70, Residence::OwnerAndStore).await;
    let set_unavailable = |is_unavailable| {
        cluster.owner.lock().shards.entry(ShardId(1)).or_default().is_unavailable = is_unavailable
    };
    set_unavailable(true);

    let (result, duration) = cluster.measure(cluster.client.search(create_call(&[&index]))).await;
    let error = result.unwrap_err();
    assert_eq!((error.kind, duration.as_secs()), (ErrorKind::Unavailable, 8));
    assert!(
        error.message.contains("shard 1 of index [logs-1]") && error.message.contains("not confirmed"),
        "{error}"
    );

    // The cached view of shard 1 would give a total of 30. Shard 2 alone has 20.
    for session_sequence in [0, 140, 141] {
        let mut call = create_partial_call(&[&index]);
        call.options.session.advance_shard(ShardId(1), SequenceNumber(session_sequence));
        let (response, duration) = cluster.measure(cluster.client.search(call)).await;
        let response = response.unwrap();
        assert!(duration < Duration::from_millis(500));
        assert_eq!(read_answer(&response).0, 20);
        assert_eq!(response.failures.iter().map(|failure| failure.shard).collect::<Vec<_>>(), [ShardId(1)]);
    }

    // Once the cause has ended, the next failover is waited for again.
    set_unavailable(false);
    cluster.sleep_millis(2_000).await;
    set_unavailable(true);
    futures::join!(async { cluster.assert_search(&[&index]).await }, async {
        cluster.sleep_millis(3_000).await;
        set_unavailable(false);
    });
}

/// One check fails after 4 s at a slow owner. The shard then gives no view for 6 s, which is below `VIEW_TIMEOUT`.
#[tokio::test(start_paused = true)]
async fn slow_check_before_a_failover_does_not_shorten_the_wait_of_later_searches() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 70, Residence::OwnerAndStore).await;
    let set_unavailable = |is_unavailable| {
        cluster.owner.lock().shards.entry(ShardId(1)).or_default().is_unavailable = is_unavailable
    };
    set_unavailable(true);
    cluster.owner.lock().view_delay = Duration::from_secs(4);
    let recover_shard = async {
        cluster.sleep_millis(3_000).await;
        cluster.owner.lock().view_delay = Duration::ZERO;
        cluster.sleep_millis(7_000).await;
        set_unavailable(false);
    };
    let search_after_delay = async {
        cluster.sleep_millis(9_000).await;
        cluster.assert_search(&[&index]).await;
    };
    let (result, (), ()) =
        futures::join!(cluster.client.search(create_call(&[&index])), recover_shard, search_after_delay);
    assert_eq!(result.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn refuses_or_labels_a_search_that_times_out() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await;
    cluster.add_segment(&index, 1, 140, Residence::Fresh).await;
    let mut call = create_call(&[&index]);
    call.options.timeout = Some(Duration::from_millis(10));
    let error = cluster.client.search(call.clone()).await.unwrap_err();
    assert!(error.kind == ErrorKind::Unavailable && error.message.contains("timeout of 10ms"), "{error}");
    call.options.allow_partial_results = true;
    let response = cluster.client.search(call).await.unwrap();
    assert!(response.timed_out);
    assert_eq!(read_answer(&response).0, 20);
}

#[tokio::test(start_paused = true)]
async fn reports_a_deleted_index() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    cluster.add_segment(&index, 1, 10, Residence::Fresh).await;
    cluster.assert_search(&[&index]).await;
    cluster.owner.lock().deleted_indexes.push(index.uuid);
    assert_eq!(
        cluster.client.search(create_call(&[&index])).await.unwrap_err().kind,
        ErrorKind::IndexNotFound
    );
}

#[tokio::test(start_paused = true)]
async fn stops_at_the_newest_segments_when_no_total_is_needed() {
    let mut cluster = TestCluster::start(4, create_distributed_config()).await;
    let index = create_index(1, &[1]);
    cluster.assign_replicas(&index, [(0, dunlin_cluster::ReplicaState::Serving)]);
    for _ in 0..6 {
        cluster.add_segment(&index, 1, 1_000, Residence::StoreOnly).await;
    }
    cluster.add_segment(&index, 1, 500, Residence::Fresh).await;
    let mut call = create_call(&[&index]);
    call.request.track_total_hits = TrackTotalHits::Disabled;
    assert_eq!(cluster.client.search(call).await.unwrap().rows.len(), HIT_COUNT);
    assert_eq!(cluster.sum_statuses(|status| status.bytes_from_store), 0);
}

#[tokio::test(start_paused = true)]
async fn moving_range_reuses_the_parts_of_a_large_segment() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let index = create_index(1, &[1]);
    let first_time = cluster.environment.get_wall_time() - 630_000_000_000;
    // One row per millisecond, of which every seventh is an error.
    cluster.add_segment(&index, 1, 280_000, Residence::OwnerAndStore).await;
    let Answer(_, newest_sources) = cluster.compute_answer(&[&index]);
    for skipped_count in (0..280_000u64).step_by(4_999) {
        let start = first_time + skipped_count as i64 * 1_000_000;
        let value =
            Literal { time_range: Some(TimeRange { start, end: start }), ..Literal::from_text("date") };
        let Query::Field(mut range) = create_term_query(TIMESTAMP_FIELD, "") else { unreachable!() };
        range.predicate = Predicate::Range {
            lower: Some(RangeBound { value, is_inclusive: true, is_normalized: false }),
            upper: None,
        };
        let mut call = create_call(&[&index]);
        call.request.query = Query::Bool(BoolQuery {
            filter: vec![call.request.query, Query::Field(range)],
            ..BoolQuery::default()
        });
        let Answer(total, sources) = read_answer(&cluster.client.search(call).await.unwrap());
        assert_eq!(total, 40_000 - skipped_count.div_ceil(7));
        assert_eq!(sources, newest_sources[..HIT_COUNT.min(total as usize)]);
    }
    let status = cluster.searchers[0].get_status();
    assert!(status.result_cache_hit_count >= 50, "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_first_searches_load_their_views_once() {
    let mut cluster = TestCluster::start(1, SearcherConfig::default()).await;
    let indexes = [1, 2, 3, 4].map(|number| create_index(number, &[1]));
    for index in &indexes {
        cluster.add_segment(index, 1, 100, Residence::OwnerAndStore).await;
    }
    cluster.owner.lock().view_delay = Duration::from_millis(100);
    let search_after = async |milliseconds| {
        cluster.environment.sleep(Duration::from_millis(milliseconds)).await;
        cluster.assert_search(&indexes.each_ref()).await;
    };
    futures::future::join_all([0, 10, 20, 30].map(search_after)).await;
    assert_eq!(cluster.owner.lock().full_view_count, indexes.len());
}

#[tokio::test(start_paused = true)]
async fn view_checks_share_a_request_only_within_a_tenant() {
    for (tenants, expected_count) in [([1, 1], 1), ([1, 2], 2)] {
        let cluster = TestCluster::start(1, SearcherConfig::default()).await;
        let search_as = |(number, tenant)| {
            let identity = dunlin_core::RequestIdentity { tenant, request_id: number };
            let search = cluster.client.search(create_call(&[&create_index(number, &[1])]));
            dunlin_core::run_with_identity(Some(identity), search)
        };
        futures::future::try_join_all((0..).zip(tenants).map(search_as)).await.unwrap();
        assert_eq!(cluster.owner.lock().view_requests.len(), expected_count, "tenants {tenants:?}");
    }
}
