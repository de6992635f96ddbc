//! What views contain, and when.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{ErrorKind, SequenceNumber, ShardId};
use dunlin_indexer::IndexerConfig;
use dunlin_protocol::*;
use futures::future::join_all;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn shows_write_within_one_tick_or_at_once_on_request() {
    let (cluster, index) = (Cluster::start(1, 1, IndexerConfig::default()).await, create_index(1, 1));
    for (line_count, method) in (1..).zip(["tick", "token", "wait_until_visible", "refresh"].repeat(5)) {
        let mut batch = cluster.create_batch(&index, &create_lines(line_count - 1..line_count));
        batch.wait_until_visible = method == "wait_until_visible";
        let receipt = cluster.send_batch(&batch).await.remove(0).unwrap();
        let mut request = create_view_request(&index, ViewRequirement::Recent);
        match method {
            "tick" => cluster.sleep_seconds(1.1).await,
            "token" => request.minimum_sequence = receipt.sequence,
            "refresh" => cluster.call_node(0, &RefreshRequest { shard: ShardId(1) }).await.unwrap(),
            _ => {}
        }
        let documents =
            cluster.read_documents(&index, get_full_list(&cluster.get_view(&request).await)).await;
        assert_eq!(documents.unwrap().len() as u32, line_count, "{method}");
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_token_of_another_cluster() {
    let cluster = Cluster::start(2, 1, IndexerConfig::default()).await;
    let mut request = create_view_request(&create_index(1, 1), ViewRequirement::Recent);
    request.minimum_sequence = SequenceNumber(7);
    assert_eq!(cluster.get_node_view(0, &request).await.unwrap_err().kind, ErrorKind::InvalidArgument);
}

/// One index is searched all the time and the other rarely, so they are refreshed at different times.
#[tokio::test(start_paused = true)]
async fn covers_all_indexes_at_one_sequence_number() {
    let cluster = Cluster::start(3, 1, create_short_config()).await;
    let indexes = [create_index(1, 1), create_index(2, 1)];
    let write_lines = async |index| {
        for number in 0..200 {
            cluster.write_documents(index, &create_lines(number..number + 1)).await;
        }
    };
    let check_views = async {
        for check_number in 0..400 {
            let mut request = create_view_request(&indexes[0], ViewRequirement::Recent);
            if check_number % 37 == 0 {
                request.indexes.extend(create_view_request(&indexes[1], ViewRequirement::Recent).indexes);
            }
            let view = cluster.get_view(&request).await;
            let count_rows = |index_view: &IndexView| match &index_view.segments {
                SegmentListUpdate::Full(entries) => {
                    entries.iter().map(|entry| u64::from(entry.summary.row_count)).sum()
                }
                _ => u64::MAX,
            };
            if view.indexes.len() == 2 {
                assert_eq!(view.indexes.iter().map(count_rows).sum::<u64>(), view.sequence.0);
            }
            cluster.sleep_seconds(0.1).await;
        }
    };
    futures::join!(write_lines(&indexes[0]), write_lines(&indexes[1]), check_views);
}

#[tokio::test(start_paused = true)]
async fn deltas_reproduce_the_full_list() {
    let (cluster, index) = (Cluster::start(4, 2, create_short_config()).await, create_index(1, 1));
    let mut request = create_view_request(&index, ViewRequirement::Recent);
    request.indexes[0].start_time = cluster.environment.get_wall_time() + 10 * SECOND;
    let (mut entries, mut delta_count, mut unchanged_count) = (BTreeMap::new(), 0, 0);
    for number in 0..200 {
        cluster.write_document(&index, create_put(&(number * 7 % 90).to_string(), "{}")).await.unwrap();
        cluster.assign_shard(ShardId(1), number / 120);
        let mut full_request = request.clone();
        full_request.indexes[0].known_version = None;
        cluster.get_view(&full_request).await;
        let views = cluster
            .call_owner(ShardId(1), &ViewRequest { shards: vec![request.clone(), full_request] })
            .await;
        let [view, full_view] = <[_; 2]>::try_from(views.unwrap().views).unwrap().map(Result::unwrap);
        request.indexes[0].known_version = Some(view.indexes[0].version);
        match view.indexes[0].segments.clone() {
            SegmentListUpdate::Full(list) => {
                entries = list.into_iter().map(|entry| (entry.summary.id, entry)).collect()
            }
            SegmentListUpdate::Delta { upserted, removed } => {
                entries.retain(|id, _| !removed.contains(id));
                entries.extend(upserted.into_iter().map(|entry| (entry.summary.id, entry)));
                delta_count += 1;
            }
            _ => unchanged_count += 1,
        }
        assert_eq!(
            entries,
            get_full_list(&full_view).iter().map(|entry| (entry.summary.id, entry.clone())).collect()
        );
    }
    assert!(delta_count > 20 && unchanged_count > 20, "{delta_count} deltas, {unchanged_count} unchanged");
}

#[tokio::test(start_paused = true)]
async fn committed_view_outlives_its_owner() {
    let (cluster, index) = (Cluster::start(5, 1, IndexerConfig::default()).await, create_index(1, 1));
    // Commits are slow, so merges replace the segments of waiting views.
    let mut random = fastrand::Rng::with_seed(5);
    cluster.get_node(0).backend.set_rule(move |method, key| {
        (method == Method::Put && key.ends_with("/head") && random.u32(..5) > 0).then_some(Fault::Lose)
    });
    let take_view = async |number: u32| {
        cluster.sleep_seconds(f64::from(number) / 3.0).await;
        cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        cluster.get_view(&create_view_request(&index, ViewRequirement::Committed)).await
    };
    let views = join_all((0..100).map(take_view)).await;
    cluster.kill_node(0);
    for view in &views {
        let documents = cluster.read_documents(&index, get_full_list(view)).await.unwrap();
        assert_eq!(documents.len() as u64, view.sequence.0);
    }
}

#[tokio::test(start_paused = true)]
async fn serves_replaced_committed_and_inherited_segments_from_cache() {
    let (cluster, index) = (Cluster::start(6, 2, create_short_config()).await, create_index(1, 1));
    let request = create_view_request(&index, ViewRequirement::Acknowledged);
    let mut entries = Vec::new();
    for number in 0..40 {
        cluster.write_documents(&index, &create_lines(number..number + 1)).await;
        entries.extend_from_slice(get_full_list(&cluster.get_view(&request).await));
    }
    for entry in &entries {
        assert!(cluster.read_from_owner(entry).await.unwrap().is_some(), "{entry:?}");
    }
    cluster.assign_shard(ShardId(1), 1);
    cluster.sleep_seconds(6.0).await;
    for entry in get_full_list(&cluster.get_view(&request).await) {
        assert!(cluster.read_from_owner(entry).await.unwrap().is_some(), "{entry:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_late_rows_of_large_index_apart() {
    let (cluster, index) = (Cluster::start(7, 1, IndexerConfig::default()).await, create_index(1, 1));
    let now = cluster.environment.get_wall_time();
    let mut lines = create_lines(0..100_000);
    lines.iter_mut().step_by(50).for_each(|line| line.timestamp = Some(now - 1_800 * SECOND));
    cluster.write_documents(&index, &lines).await;
    let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Acknowledged)).await;
    let segments: Vec<_> = get_full_list(&view)
        .iter()
        .map(|entry| (entry.summary.row_count, entry.summary.time_range.start))
        .collect();
    assert_eq!(segments, [(2_000, now - 1_800 * SECOND), (98_000, now)]);
}

#[tokio::test(start_paused = true)]
async fn one_tenants_slow_builds_delay_only_its_own_views() {
    let cluster = Cluster::start(21, 1, IndexerConfig::default()).await;
    let (slow_index, other_index) = (create_index(1, 1), create_index(2, 1));
    for index in [&slow_index, &other_index] {
        cluster.write_documents(index, &create_lines(0..1)).await;
    }
    for index in [&slow_index, &other_index].repeat(2) {
        cluster.assert_lines(index, 1).await;
    }
    let start_time = cluster.get_time();
    for number in 1..4 {
        // Only a buffer of over `max_inline_advance_bytes` is built as its tenant's job.
        let batch =
            cluster.create_batch(&slow_index, &create_lines(number * 2_000 - 1_999..number * 2_000 + 1));
        cluster.send_batch(&WriteBatch { tenant: Some(20_000), ..batch }).await;
        cluster.write_documents(&other_index, &create_lines(number..number + 1)).await;
        cluster.assert_lines(&other_index, number + 1).await;
    }
    assert!((cluster.get_time() - start_time).as_secs() < 20);
    cluster.assert_lines(&slow_index, 6_001).await;
    assert!((cluster.get_time() - start_time).as_secs() >= 20);
}

fn count_listed_rows(view: &IndexView) -> u32 {
    let SegmentListUpdate::Full(entries) = &view.segments else { panic!("{view:?} is no full list") };
    entries.iter().map(|entry| entry.summary.row_count).sum()
}

#[tokio::test(start_paused = true)]
async fn response_has_each_new_small_segment_once() {
    let (cluster, index) = (Cluster::start(24, 1, IndexerConfig::default()).await, create_index(1, 1));
    let mut request = create_view_request(&index, ViewRequirement::Acknowledged);
    cluster.write_documents(&index, &create_lines(0..1)).await;
    let view = cluster.get_view(&request).await;
    let (mut version, mut number) = (view.indexes[0].version, get_full_list(&view)[0].summary.id.number);
    for line_number in 1..6 {
        cluster.write_documents(&index, &create_lines(line_number..line_number + 1)).await;
        // Commits change the entries of the earlier segments.
        cluster.sleep_seconds(7.0).await;
        (request.indexes[0].known_version, request.indexes[0].known_segment_number) =
            (Some(version), Some(number));
        let response = cluster.call_node(0, &ViewRequest { shards: vec![request.clone()] }).await.unwrap();
        let [(id, bytes)] = &response.segments.value[..] else { panic!("{response:?}") };
        let chunk = dunlin_core::ChunkRange { offset: 0, length: bytes.len() as u32 };
        assert!(id.number > number && dunlin_segment::verify_chunk(*id, chunk, bytes).is_ok());
        (version, number) = (response.views[0].as_ref().unwrap().indexes[0].version, id.number);
    }
}

/// The test host runs the jobs of its tenant after 900 ms.
fn create_set_request(indexes: &[Arc<IndexMetadata>], condition: KeyCondition) -> SetViewRequest {
    let check = ShardSetRequest {
        shard: ShardId(1),
        minimum_sequence: SequenceNumber::default(),
        start_time: 0,
        indexes: indexes.iter().map(|index| index.uuid).collect(),
        known_versions: None,
        known_segment_numbers: Vec::new(),
    };
    SetViewRequest { tenant: 900, requirement: ViewRequirement::Recent, condition, shards: vec![check] }
}

#[tokio::test(start_paused = true)]
async fn view_and_small_set_check_overtake_a_queued_batch_of_builds() {
    let config = IndexerConfig { commit_interval: Duration::from_secs(600), ..IndexerConfig::default() };
    let (cluster, lines) = (Cluster::start(22, 1, config).await, create_lines(0..3));
    let indexes = Vec::from_iter((1..=140).map(|number| create_index(number, 1)));
    join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
    cluster.sleep_seconds(1.5).await;
    let count_set_rows = async |indexes, condition| {
        let mut response = cluster.call_node(0, &create_set_request(indexes, condition)).await.unwrap();
        Vec::from_iter(
            response.views.remove(0).unwrap().changes.iter().map(|(_, view)| count_listed_rows(view)),
        )
    };
    let check_views = async {
        cluster.sleep_seconds(0.1).await;
        let start_time = cluster.get_time();
        let view = cluster.get_view(&create_view_request(&indexes[0], ViewRequirement::Recent)).await;
        assert_eq!((count_listed_rows(&view.indexes[0]), cluster.get_time()), (3, start_time));
        let row_counts = count_set_rows(&indexes[1..5], KeyCondition::accept_all()).await;
        assert_eq!((row_counts, cluster.get_time()), (vec![3; 4], start_time));
    };
    let (row_counts, ()) = futures::join!(count_set_rows(&indexes, KeyCondition::accept_all()), check_views);
    assert_eq!(row_counts, [3; 140]);
    // A look-up computes the keys of new rows itself, and builds no segment of them.
    join_all(indexes[..4].iter().map(|index| cluster.write_documents(index, &lines))).await;
    cluster.sleep_seconds(1.5).await;
    let (start_time, condition) = (cluster.get_time(), KeyCondition::require_all([KeyTest::Key(1)]));
    assert_eq!(
        (count_set_rows(&indexes[1..4], condition).await, cluster.get_time()),
        (vec![3; 3], start_time)
    );
}

#[tokio::test(start_paused = true)]
async fn set_checks_recover_after_a_stall_of_the_pool() {
    for condition in [KeyCondition::require_all([KeyTest::Key(1)]), KeyCondition::accept_all()] {
        let (cluster, lines) = (Cluster::start(24, 1, IndexerConfig::default()).await, create_lines(0..1));
        let indexes = Vec::from_iter((1..=40).map(|number| create_index(number, 1)));
        let write_all = || join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines)));
        write_all().await;
        let request = SetViewRequest { tenant: QUEUED_TENANT, ..create_set_request(&indexes, condition) };
        let write_periodically = async {
            for number in 0..50 {
                if number == 5 {
                    cluster.get_node(0).host.extend_job_queue(Duration::from_secs(4));
                }
                futures::join!(write_all(), cluster.sleep_seconds(0.5));
            }
        };
        let time_check = async |number: u32| {
            cluster.sleep_seconds(f64::from(number) / 30.0).await;
            let start_time = cluster.get_time();
            let _ = cluster.call_node(0, &request).await;
            cluster.get_time() - start_time
        };
        let ((), durations) = futures::join!(write_periodically, join_all((0..600).map(time_check)));
        let max_duration = durations[240..].iter().max().unwrap();
        assert!(*max_duration < Duration::from_millis(500), "after the stall, a check took {max_duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn large_set_check_does_not_wait_for_that_of_another_tenant() {
    let config = IndexerConfig { commit_interval: Duration::from_secs(600), ..IndexerConfig::default() };
    let (cluster, lines) = (Cluster::start(25, 1, config).await, create_lines(0..1));
    let indexes = Vec::from_iter((1..=280).map(|number| create_index(number, 1)));
    join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
    cluster.sleep_seconds(1.5).await;
    let time_check = async |indexes, tenant, delay_seconds| {
        cluster.sleep_seconds(delay_seconds).await;
        let request = SetViewRequest { tenant, ..create_set_request(indexes, KeyCondition::accept_all()) };
        let start_time = cluster.get_time();
        cluster.call_node(0, &request).await.unwrap().views.remove(0).unwrap();
        cluster.get_time() - start_time
    };
    let (_, duration) =
        futures::join!(time_check(&indexes[..140], 900, 0.0), time_check(&indexes[140..], 1, 0.1));
    assert!(duration < Duration::from_millis(200), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn views_do_not_wait_for_advances_that_are_late_by_an_interval() {
    let config = IndexerConfig { max_inline_advance_bytes: 0, ..IndexerConfig::default() };
    let (cluster, index) = (Cluster::start(23, 1, config).await, create_index(1, 1));
    let request = create_view_request(&index, ViewRequirement::Recent);
    cluster.write_documents(&index, &create_lines(0..1)).await;
    for number in 1..60 {
        // The test host runs this tenant's jobs after 1.5 s.
        let batch = cluster.create_batch(&index, &create_lines(number..number + 1));
        cluster.send_batch(&WriteBatch { tenant: Some(1_500), ..batch }).await;
        let start_time = cluster.get_time();
        cluster.get_view(&request).await;
        assert!(number < 20 || cluster.get_time() == start_time, "view {number} has waited");
        cluster.sleep_seconds(0.2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn view_that_needs_a_refresh_waits_for_one_probe_of_a_slow_store() {
    let (cluster, index) = (Cluster::start(0, 1, IndexerConfig::default()).await, create_index(1, 1));
    let latency = Duration::from_secs(3);
    cluster.write_documents(&index, &create_lines(0..1)).await;
    cluster.get_node(0).backend.set_rule(move |_, key| key.contains("seal").then_some(Fault::Delay(latency)));
    cluster.sleep_seconds(5.0).await;
    cluster.write_documents(&index, &create_lines(1..2)).await;
    let start_time = cluster.get_time();
    let view = cluster.get_view(&create_view_request(&index, ViewRequirement::Acknowledged)).await;
    assert_eq!(get_full_list(&view).iter().map(|entry| entry.summary.row_count).sum::<u32>(), 2);
    assert!(cluster.get_time() - start_time < latency, "{:?}", cluster.get_time() - start_time);
}

/// A refresh that ended below the visible sequence number could end within the rows of a commit's checkpoint.
#[tokio::test(start_paused = true)]
async fn late_refresh_extends_to_the_visible_sequence_number() {
    let mut built_counts = Vec::new();
    // With the later delays, only one advance or none still expects a search.
    for delay_seconds in [1.0, 1.4, 1.8, 2.2, 2.6] {
        let commit_interval = std::time::Duration::from_secs(10_000_000);
        let config =
            IndexerConfig { commit_interval, max_inline_advance_bytes: 0, ..IndexerConfig::default() };
        let cluster = Cluster::start(22, 1, config).await;
        // An advance refreshes four indexes of a tenant at once, so the fifth starts after 20 s and ends after 40 s.
        let indexes = [1, 2, 3, 4, 5, 6].map(|uuid| create_index(uuid, 1));
        let write_slow_line = async |index, number| {
            let batch = cluster.create_batch(index, &create_lines(number..number + 1));
            cluster.send_batch(&WriteBatch { tenant: Some(20_000), ..batch }).await;
        };
        let lines = create_lines(0..1);
        futures::future::join_all(indexes.iter().map(|index| cluster.write_documents(index, &lines))).await;
        for _ in 0..2 {
            futures::future::join_all(indexes.iter().map(|index| cluster.assert_lines(index, 1))).await;
        }
        cluster.sleep_seconds(delay_seconds).await;
        futures::future::join_all(indexes[..5].iter().map(|index| write_slow_line(index, 1))).await;
        cluster.sleep_seconds(30.0).await;
        write_slow_line(&indexes[4], 2).await;
        cluster.sleep_seconds(40.0).await;
        built_counts.push(cluster.get_node(0).get_metric("built_rows_total") - 6);
    }
    assert!(built_counts.contains(&6) && !built_counts.contains(&5), "{built_counts:?}");
}
